"""A cell's notice: how it is kept, what phones are sent, and what verifiers prefill."""

from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace
from simulated import Probe, events, fleet, running, scenario, target

from draftcell.client.phone import NoDrafter, Phone
from draftcell.client.session import Listener
from draftcell.errors import UserError
from draftcell.lab.check.checker import Checker
from draftcell.lab.check.notices import Notices
from draftcell.lab.check.verdicts import Verdicts
from draftcell.lab.scenario.notices import posting, published
from draftcell.lab.scenario.spec import VerifierSpec, draw_phones
from draftcell.lab.sim.cluster import as_events
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.radio import Handset
from draftcell.lab.sim.trial import Trial
from draftcell.models import notices
from draftcell.models.chats import chat_blocks
from draftcell.models.standin.words import Words
from draftcell.models.text import ChatMessage
from draftcell.protocol import phone as wire
from draftcell.sessions.texts import digest
from draftcell.settings import ControlSettings, cell_urls

CACHED = {"max_batch": 8, "fixed_ms": 20, "prefill_token_ms": 0.5}
SYSTEM = "You help riders of Harrow Transit. " * 40
CLOSED, OPEN = ("The lift at platform 4 is closed. " * 60).strip(), ("All lifts are working again. " * 60).strip()
TOOLS = [{"name": "departures", "description": "The next train. " * 40, "parameters": {"type": "object"}}]


def publish(sim, text, tools=(), cell=0):
    answers, saved = [], notices.checked(msgspec.json.encode({"text": text, "tools": tools}))
    sim.run_until(lambda: sim.serving(cell), 10, "a primary")
    sim.call(sim.primary(cell), lambda: sim.primary(cell).node.board(cell).publish(saved, answers.append))
    sim.run_until(lambda: answers, 5, "the notice to be published")
    assert answers == [""]
    return notices.read(saved)


def current(sim):
    sim.run_until(sim.serving, 10, "a primary")
    return sim.primary().node.board(0).current


def prefilled(sim, since_s=0.0):
    counts = Counter()
    for batch in events(sim, "batch", since_s):
        for name, tokens, *_ in batch["jobs"]:
            counts[batch["server"], name] += tokens
    return +counts


class App(Listener):
    """A phone with no drafter."""

    def __init__(self, sim, name="app"):
        self.sim, self.error = sim, None
        self.handset = Handset(replace(draw_phones(sim.scenario)[0], phone=name, channel=1.0), sim.stations[0])
        self.phone = Phone(sim.world, self.handset, NoDrafter(), cell_urls(sim.fleet, 0), 0, name, Words())

    def ended(self, error):
        self.error = error

    def notice(self, text=None):
        self.sim.run_until(lambda: self.phone.notice(text), 10, "the notice")
        return self.phone.notice(text)

    def ask(self, notice, question="Lifts?"):
        self.session = self.phone.ask(chat(notice, question), self, new=True)

    def reply(self):
        self.sim.run_until(lambda: self.session.over, 30, "the reply's end")
        return self.session.tokens


def chat(notice, question="Lifts?"):
    turns = [ChatMessage("system", notice.after(SYSTEM)), ChatMessage("user", question)]
    prefix, prompt = chat_blocks(Words(), turns, notice.tools)
    return wire.Request(prompt, 7, 10, prefix=prefix)


def quiet(**keys):
    sim = fleet(CACHED, {"count": 1, "join_s": 900}, **keys)
    sim.reload(replace(sim.fleet, prefixes={"help": SYSTEM}))
    return sim


@pytest.mark.parametrize("fault", ["kill", "wipe", "rollback", "power_cut", "drain"])
def test_the_latest_notice_outlasts_a_fault_even_if_it_repeats_an_earlier_one(fault):
    sim = running(2)
    sim.faults.keep_backups()
    publish(sim, CLOSED)
    publish(sim, OPEN)
    sim.run_for(6)
    latest = publish(sim, CLOSED)
    repair = sim.faults.inject(fault)
    sim.run_for(4)
    repair()
    sim.settle()
    assert current(sim) == latest
    sim.conclude()


@pytest.mark.parametrize("into_the_second_s", [0.91, 0.93, 0.95, 0.97, 0.99])
def test_the_notice_outlasts_an_edit_that_shortens_the_retention(into_the_second_s):
    sim = quiet()
    notice, shorter = publish(sim, CLOSED), replace(sim.fleet, retention_s=15)
    for machine in (each for each in sim.machines.values() if each is not sim.primary()):  # it hears last
        machine.node.reload(shorter)
    sim.run_for(20)
    table = sim.primary().node.copies[0].table
    second = table.clock
    while table.clock == second:
        sim.run_for(0.005)
    sim.run_for(into_the_second_s)
    sim.reload(shorter)
    sim.run_for(3)
    assert current(sim) == notice


def test_the_notice_outlasts_a_recovery_and_a_successor_with_a_shorter_retention():
    sim = quiet()
    notice = publish(sim, CLOSED)
    sim.faults.inject("power_cut")()
    sim.run_for(25)
    for machine in (each for each in sim.machines.values() if each is not sim.primary()):
        machine.node.reload(replace(sim.fleet, retention_s=15))
    sim.faults.inject("kill")
    sim.run_for(3)
    assert current(sim) == notice


def test_a_notice_stays_for_good_and_a_replaced_one_only_while_requests_name_it():
    sim = quiet(retention_s=15)
    first, app = publish(sim, CLOSED), App(sim)
    marked = app.notice()
    sim.run_for(50)
    second = publish(sim, OPEN)
    for question in "abc":
        sim.run_for(9)
        app.ask(marked, question)
        assert app.reply() == target(chat(first, question))
    sim.run_for(25)
    app.ask(marked)
    assert app.reply() == [] and app.error.code == "unknown_notice"
    sim.faults.inject("kill")
    sim.run_for(3)
    assert current(sim) == second
    assert all(
        each.node.cells[0].context.copy.table.get(bytes.fromhex(first.version)) is None for each in sim.members()
    )


def test_a_request_keeps_its_version_through_a_change_and_a_failover():
    sim = quiet()
    first, app = publish(sim, CLOSED, TOOLS), App(sim)
    marked = app.notice()
    publish(sim, OPEN)
    sim.faults.inject("kill")
    app.ask(marked)
    assert app.reply() == target(chat(first))


def test_a_phone_is_sent_its_own_cells_text_once_and_only_if_it_wants_it():
    sim = running(3, 3, notice_bytes=500, servers=4)
    sent = []
    sim.watch.listeners.append(lambda machine, message: sent.append(message))
    old, app = Probe(sim, prefixes=0), App(sim)
    notice = publish(sim, CLOSED, TOOLS)
    notice = replace(notice, version=notice.version + "0" * 8)  # of cell 0
    assert app.notice() == replace(notice, text=None)
    sim.run_for(40)
    posted = [message for message in sent if isinstance(message, wire.Posted)]
    assert Counter(message.text for message in posted) == {None: 1, CLOSED: 3}
    assert not old.all(wire.Posted | wire.Prefixes)
    assert app.notice(text=True) == notice


def test_riders_share_the_prefix_the_notice_and_its_tools_and_find_the_next_one_prefilled():
    sim = quiet()
    for round_, text in enumerate((CLOSED, OPEN)):
        notice, apps = publish(sim, text, TOOLS), [App(sim, f"app{round_}{number}") for number in range(4)]
        sim.run_for(0.2)
        since_s = sim.now_s
        for number, app in enumerate(apps):
            app.ask(app.notice(text=number % 2 == 0))
        assert all(app.reply() == target(chat(notice)) for app in apps)
        sim.run_for(3)
        counts, whole = prefilled(sim, since_s), Words().count(chat(notice).text)
        for server in range(3):
            tokens = sum(count for (each, _), count in counts.items() if each == server)
            assert tokens < 100 if round_ else tokens < whole + 100 and (server or whole <= tokens)


def test_a_notice_that_a_rider_has_altered_or_that_is_another_cells_is_not_shared():
    sim = fleet(CACHED, {"count": 1, "join_s": 900}, {"cell": 1, "count": 1, "join_s": 900})
    publish(sim, CLOSED)
    publish(sim, OPEN, cell=1)
    for text in OPEN, "x" + CLOSED:
        since_s = sim.now_s
        for name in "ab":
            probe = Probe(sim, name=name)
            probe.ask(wire.Request("?", 1, 2, prefix=(text,)))
            probe.finish()
        assert prefilled(sim, since_s)[0, digest(text)] == 2 * Words().count(text)


@pytest.mark.parametrize("keys", [{}, {"lend": True, "servers": 4}], ids=["alone", "lending"])
def test_each_verifier_prefills_each_version_once_and_no_change_stalls_a_reply(keys):
    riders = {"count": 40, "prefix": "trips", "reply_tokens": [20, 100]}
    sim = fleet(CACHED, riders, prefix_bytes={"trips": 2000}, notice_bytes=12_000, notice_every_s=8, **keys)
    sim.run_for(30)
    names = {row["name"] for row in events(sim, "notice")}
    checker = sim.conclude()
    counts = {key: tokens for key, tokens in prefilled(sim).items() if key[1] in names}
    assert len(names) >= 4 and set(counts.values()) == {3000} and {server for server, _ in counts} > {0}
    assert checker.waits.longest_without_fault_s < 2


def test_the_checker_catches_a_stale_notice_and_one_that_was_never_prefilled():
    sim = fleet(CACHED, 3, notice_bytes=400, notice_every_s=7)
    sim.run_for(20)
    scenario, rows = sim.end(), sim.history()
    first, second, _ = (row for row in rows if row["event"] == "notice")

    def broken(rows):
        verdicts = Checker(scenario, "flow").judge(as_events(sorted(rows, key=lambda row: row["t"])))
        return " ".join(example for verdict in verdicts.values() for example in verdict.examples)

    def unread(row):
        return row | {"jobs": [[name, 0 if name == second["name"] else n, *rest] for name, n, *rest in row["jobs"]]}

    assert not broken(rows)
    assert "did not ask with the notice" in broken([row | {"t": -6} if row in (first, second) else row for row in rows])
    assert f"of the prefix {second['name']}" in broken([unread(row) if "jobs" in row else row for row in rows])


@pytest.mark.parametrize(
    ("every_s", "call_s", "enough"), [(2, 3.1, True), (2, 0.1, False), (3, 3.1, True), (2, 9, False)]
)
def test_only_slow_calls_excuse_notices_that_were_never_published(every_s, call_s, enough):
    plan = replace(scenario(notice_bytes=32, notice_every_s=every_s), duration_s=60)
    judge = Notices(verdicts := Verdicts(), plan, 0)
    for number in range(int(60 / (apart_s := max(call_s, 3.1)))):
        text, at_s = f"{number:032}", number * apart_s
        for event in as_events([posting(0, text, at_s), published(0, text, at_s, at_s + call_s)]):
            judge.posted(event)
    judge.finish()
    assert (not verdicts["bench"].examples) == enough


@pytest.mark.parametrize(
    ("body", "reason"),
    [
        (b'{"text": "%s"}' % (b"x" * 32_769), "32769 bytes, and may have 32768"),
        (b'{"txt": "x"}', "unknown field `txt`"),
        (b'{"tools": [{"name": "a"}, {"name": "a"}]}', "a name of their own"),
        (
            b'{"tools": [{"name": "a", "strict": true, "parameters": {"properties": {"b": {"pattern": "[a&&b]"}}}}]}',
            "a: ",
        ),
        (b'{"text": "\xff"}', "must be JSON"),
    ],
    ids=["large", "misspelt", "twice", "schema", "bytes"],
)
def test_a_bad_notice_is_refused_with_its_reason(body, reason):
    with pytest.raises(UserError, match=reason):
        notices.checked(body)


def test_a_notice_is_the_same_however_it_was_saved():
    plain = notices.checked(b'{"text": "a\\nb", "tools": [{"name": "x"}]}')
    nested = b'\xef\xbb\xbf{"text": " a\\r\\nb\\r\\n", "tools": [{"type": "function", "function": {"name": "x"}}]}'
    assert notices.checked(nested) == plain


def test_a_hubs_workers_prefill_their_stations_notice_once():
    riders = {"count": 1, "join_s": 900, "cell": 3, "cells": 2}
    plan = replace(scenario(riders, stations=[{"server": 0, "cells": [3, 4]}]), verifier=VerifierSpec(**CACHED))
    sim = Trial(plan, ControlSettings(), Hardware(workers=2), 1)
    for cell in 3, 4:
        publish(sim, CLOSED, cell=cell)
        probe = Probe(sim, cell=cell)
        probe.ask(wire.Request("?", cell, 2, prefix=(CLOSED,)))
        probe.finish()
    assert len(sim.primary(3).nodes) == 2 and prefilled(sim)[0, digest(CLOSED)] == Words().count(CLOSED)


def test_riders_who_move_finish_with_their_old_notice_and_go_on_with_the_new_cells():
    riders = {"count": 8, "move_s": [3, 6], "reply_tokens": [50, 150]}
    sim = fleet(CACHED, riders, {"cell": 1, "count": 2}, notice_bytes=1000, notice_every_s=5, lend=True)
    sim.run_for(20)
    checker = sim.conclude()
    assert sum(bool(reply.moves) for reply in checker.replies.values()) > 8


def test_a_mark_that_a_rider_types_is_never_filled_in():
    sim = quiet()
    notice, app = publish(sim, CLOSED), App(sim)
    typed = app.notice().spelled
    for said in notices.Notice(), replace(notice, text=None):
        with pytest.raises(UserError, match="only in a system message"):
            app.ask(said, typed)
        app.ask(said, typed[:24])
        assert app.reply() == target(chat(notice if said.version else said, typed[:24]))


def test_a_cell_returns_to_a_home_whose_notices_keep_changing():
    riders = {"count": 3, "cell": 3, "cells": 4, "prefix": "trips", "reply_tokens": 300}
    texts = {"prefix_bytes": {"trips": 3000}, "notice_bytes": 1200, "notice_every_s": 2}
    plan = scenario(riders, stations=[{"server": 0, "cells": [3, 4, 5, 6]}], **texts)
    verifier = VerifierSpec(max_batch=8, fixed_ms=60, prefill_token_ms=2, max_batch_tokens=64, cache_tokens=8000)
    sim = Trial(replace(plan, verifier=verifier), ControlSettings(), Hardware(workers=3), 1)
    sim.run_for(10)
    wake = sim.faults.inject("hang_worker", cell=4)
    sim.run_for(3)
    wake()
    sim.settle()


def test_a_phone_with_no_drafter_keeps_its_notice_if_it_moves_before_it_is_admitted():
    sim = fleet(CACHED, {"count": 1, "join_s": 900}, {"cell": 1, "count": 1, "join_s": 900})
    notice, app = publish(sim, CLOSED), App(sim)
    app.ask(app.notice())
    app.handset.station = sim.stations[1]
    app.phone.move(cell_urls(sim.fleet, 1), 1)
    assert app.reply() == target(chat(notice)), app.error.code


@pytest.mark.parametrize("cell", [0, 1, 7, 2**32 - 1])
def test_a_mark_that_no_cell_can_fill_in_is_an_error_and_cannot_name_a_session(cell):
    sim = fleet(CACHED, {"count": 1, "join_s": 900}, {"cell": 1, "count": 1})
    sim.run_for(3)
    app = App(sim)
    app.ask(notices.Notice(f"{events(sim, 'admit')[-1]['session']}{cell:08x}", None))
    assert app.reply() == [] and app.error.code == "unknown_notice" and sim.now_s < 6


def test_a_notice_that_a_rider_brought_is_not_served_for_long_after_it_has_expired_in_its_own_cell():
    sim = fleet(CACHED, {"count": 1, "join_s": 900}, {"cell": 1, "count": 1, "join_s": 900}, retention_s=15)
    app, marked = App(sim), notices.Notice(f"{publish(sim, CLOSED, cell=1).version}{1:08x}", None)
    app.ask(marked)
    assert app.reply()
    publish(sim, OPEN, cell=1)
    sim.run_for(40)
    app.ask(marked, "And now?")
    assert app.reply() == [] and app.error.code == "unknown_notice"


def test_a_call_that_is_repeated_does_not_wait_for_the_prefill_again():
    """An operator repeats a call that a change of primary has cut short, by when phones may have the notice."""
    sim = fleet(CACHED | {"prefill_token_ms": 10}, {"count": 1, "join_s": 900})
    sim.reload(replace(sim.fleet, prefixes={"help": SYSTEM}))
    publish(sim, "All is well.")
    (app := App(sim)).ask(app.notice())
    app.reply()
    took_s = []
    for _ in range(2):
        called_s = sim.now_s
        publish(sim, 3 * CLOSED)
        took_s.append(sim.now_s - called_s)
    assert took_s[0] > 2.5 and took_s[1] < 0.5
