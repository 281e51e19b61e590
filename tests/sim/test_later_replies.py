"""An erasure that a cell hears of late spares the replies that began after it."""

import pytest
from msgspec.msgpack import decode
from msgspec.structs import replace
from sim.test_erasures_spread import put, some
from sim.test_expiry_by_line import QUIET, holders
from simulated import LONG, Probe, running, stored, target

from draftcell.lab.sim.disk import ERASURES
from draftcell.lab.sim.records import RecordClient
from draftcell.protocol import phone as wire
from draftcell.sessions.births import new_birth, new_id
from draftcell.sessions.erasures import owner

ERASURE = owner("probe") + bytes(8)
EARLIER, LATER = wire.Request("Where is my bag?", 1, 5), wire.Request("Where is the exit?", 2, 5)


def stamped(sim, after_s=0.0, name="probe"):
    """An erasure whose id holds its date, as the command's do. `ERASURE` has none, like those of earlier releases."""
    return owner(name) + new_id(sim.world.date() + after_s, 0)


def reply(sim, ask):
    probe = Probe(sim)
    probe.send(replace(ask, vouch=probe.wait_for(wire.Status).doubt))
    probe.finish()
    probe.send(wire.Leave())
    sim.run_for(5)
    return probe


def erased_during_a_cut(site=False, dated=True):
    sim = running(QUIET, servers=4, for_s=4, stations=[{"server": 0, "site_disk": True}] * site)
    heal = sim.faults.inject_into("backhaul_cut", [sim.machines["s0"]]) if site else sim.store.cut_off(None)
    sim.run_for(5)
    sim.watch.erased.add(reply(sim, wire.Ask(1, EARLIER)).all(wire.Admit)[0].session)
    put(sim.store, stamped(sim) if dated else ERASURE)
    sim.run_for(20)
    return sim, heal


@pytest.mark.parametrize("site", [False, True])
def test_the_earlier_reply_goes_and_the_later_one_stays_on_every_disk(site):
    sim, heal = erased_during_a_cut(site)
    shown = reply(sim, wire.Ask(1, LATER)).tokens()
    sim.run_for(60)
    reply(sim, wire.Ask(1, wire.Request("And the lift?", 3, 5)))
    heal()
    sim.run_for(15)
    sim.faults.inject("power_cut")()
    sim.run_for(5)
    assert holders(sim, EARLIER) == []
    assert stored(sim, LATER) == shown and len(holders(sim, LATER)) >= 3


@pytest.mark.parametrize("first", ["s0", "s1"])
def test_a_running_reply_goes_on_whichever_server_hears_first(first):
    sim, heal = erased_during_a_cut()
    (probe := Probe(sim)).ask(request := wire.Request(LONG.prompt, LONG.seed, 300))
    for name in sim.machines.keys() - {first}:
        sim.store.cut_off(name)
    heal()
    for _ in range(100):
        if probe.all(wire.Wait):
            probe.resume(request, len(probe.tokens()))
            break
        probe.send(wire.Alive())
        sim.run_for(0.1)
    probe.finish()
    assert holders(sim, EARLIER) == probe.all(wire.Error) == []
    assert probe.tokens() == target(request) and len(holders(sim, request)) >= 3


def test_a_later_request_that_quotes_an_erased_one_goes_with_it():
    sim, heal = erased_during_a_cut()
    quote = wire.Blocks(wire.session_id("probe", EARLIER), 0, 1)
    name = reply(sim, wire.Compose(1, LATER, 0, [quote, None])).all(wire.Admit)[0].session
    sim.watch.erased.add(name)
    heal()
    sim.run_for(15)
    assert sim.primary().node.copies[0].table.get(name) is None


def test_an_erasure_with_no_date_wins():
    sim, heal = erased_during_a_cut(dated=False)
    sim.watch.erased.add(reply(sim, wire.Ask(1, LATER)).all(wire.Admit)[0].session)
    heal()
    sim.run_for(15)
    assert holders(sim, EARLIER) == holders(sim, LATER) == []


@pytest.mark.parametrize("site", [False, True])
@pytest.mark.parametrize("returns_after_s", [None, 0, 12])
def test_a_later_reply_is_spared_although_its_primary_has_restarted(site, returns_after_s):
    sim, heal = erased_during_a_cut(site)
    shown = reply(sim, wire.Ask(1, LATER)).tokens()
    start = sim.faults.inject("kill", sim.machines["s0"])
    first, second = (heal, start) if returns_after_s is None else (start, heal)
    first()
    sim.run_for(10 if returns_after_s is None else returns_after_s)
    second()
    sim.run_for(15)
    sim.faults.inject("power_cut")()
    sim.run_for(5)
    assert holders(sim, EARLIER) == []
    assert stored(sim, LATER) == shown and len(holders(sim, LATER)) >= 3


def test_of_two_replies_that_moved_during_the_cut_the_later_one_stays():
    def moved(request):
        shown, probe = reply(sim, wire.Ask(1, request)).tokens(), Probe(sim, cell=1)
        probe.resume(request, 0, from_cell=0)
        probe.finish()
        return shown

    sim = running(QUIET, QUIET | {"cell": 1}, servers=4, for_s=4)
    heal, names = sim.store.cut_off(None), [wire.session_id("probe", each) for each in (EARLIER, LATER)]
    sim.watch.erased.update(names)
    moved(EARLIER)
    put(sim.store, stamped(sim))
    sim.run_for(20)
    shown = moved(LATER)
    heal()
    sim.run_for(15)
    earlier, later = map(sim.primary(1).node.copies[1].table.get, names)
    assert earlier is None and later is not None and later.tokens.tolist() == shown


@pytest.mark.parametrize("cell", [0, 1])
def test_an_earlier_reply_gains_nothing_from_meeting_a_later_one_to_the_same_request(cell):
    sim, request = running(QUIET, QUIET | {"cell": 1}, servers=4, for_s=4), wire.Request(LONG.prompt, LONG.seed, 100)
    sim.watch.erased.add(name := reply(sim, wire.Ask(1, request)).all(wire.Admit)[0].session)
    heal = sim.store.cut_off(None)
    put(sim.store, stamped(sim))
    sim.run_for(20)
    Probe(sim, cell=1).ask(request)
    Probe(sim, cell=cell).resume(request, 0, from_cell=1 - cell)
    sim.run_for(2)
    heal()
    sim.run_for(15)
    assert not any(each.node.copies[cell].table.get(name) for each in sim.machines.values())


def test_a_later_reply_is_spared_whole_although_only_a_stale_standby_has_not_restarted():
    sim, heal = erased_during_a_cut()
    sim.watch.erased.add((probe := Probe(sim)).ask(request := wire.Request(LONG.prompt, LONG.seed, 100)))
    sim.run_for(2)
    wake = sim.faults.inject("pause", sim.machines["s2"])
    rejoin = sim.faults.inject("partition", sim.machines["s2"])
    probe.finish()
    sim.faults.inject_into("kill", [sim.machines[name] for name in ("s0", "s1", "s3")])()
    for repair in heal, wake, rejoin:
        repair()
        sim.run_for(12)
    assert stored(sim, request) == probe.tokens() == target(request)


def test_a_later_request_from_a_gateways_memory_goes_too():
    sim, heal = erased_during_a_cut()
    recalled = wire.Request(EARLIER.prompt, 2, 5, circle=wire.Circle(bytes(16), 0, ()))
    sim.watch.erased.add(name := reply(sim, wire.Ask(1, recalled)).all(wire.Admit)[0].session)
    heal()
    sim.run_for(15)
    assert sim.primary().node.copies[0].table.get(name) is None


@pytest.mark.parametrize("asked", ["in the cut", "after it"])
@pytest.mark.parametrize(("recalled_s", "kept"), [(10, True), (30, False)])
def test_unless_the_gateway_shows_that_its_text_came_after_the_erasure_too(asked, recalled_s, kept):
    sim, heal = erased_during_a_cut()
    circle = wire.Circle(bytes(16), 0, (), born=new_birth(sim.world.date() - recalled_s))
    sim.watch.erased.add(name := wire.session_id("probe", recalled := replace(LATER, circle=circle)))
    if asked == "after it":
        heal()
        sim.run_for(15)
    Probe(sim).send(wire.Ask(1, recalled))
    sim.run_for(2)
    if asked == "in the cut":
        heal()
    sim.run_for(15)
    assert (sim.primary().node.copies[0].table.get(name) is not None) == kept


def test_a_later_reply_is_spared_although_the_erasure_is_slow_to_be_read(monkeypatch):
    (sim, heal), read = erased_during_a_cut(), RecordClient.read_erasures
    shown = reply(sim, wire.Ask(1, LATER)).tokens()
    sim.run_for(60)
    monkeypatch.setattr(RecordClient, "read_erasures", lambda *call: sim.world.after(6, lambda: read(*call)))
    heal()
    sim.run_for(15)
    assert stored(sim, LATER) == shown


def erased_during_an_outage(outage):
    """Servers that lose their connections distrust the store afterwards, so the next primary then needs a recovery."""
    sim = running(QUIET, servers=4, for_s=4)
    heal = sim.faults.inject("etcd_down") if outage == "break" else sim.store.cut_off(None)
    sim.run_for(2)
    sim.watch.erased.add(Probe(sim, name="earlier").ask(LONG))
    sim.run_for(2)
    put(sim.store, stamped(sim) + stamped(sim, name="earlier"))
    sim.run_for(8)
    return sim, heal


OUTAGES = pytest.mark.parametrize("outage", ["cut", "break"])


@OUTAGES
@pytest.mark.parametrize("restarts", ["never", "with the store", "before the store"])
def test_an_unfinished_later_reply_goes_on_although_its_primary_has_died(outage, restarts):
    sim, heal = erased_during_an_outage(outage)
    sim.watch.erased.add((first := Probe(sim)).ask(LONG))
    sim.run_for(2)
    start = sim.faults.inject("kill")
    if restarts != "never":
        start()
    if restarts == "before the store":
        sim.run_for(2)
    heal()
    sim.run_until(lambda: sim.record(0).epoch > 1 and sim.serving(), 5, "a successor", step_s=0.001)
    earlier = wire.session_id("earlier", LONG)
    assert not any(each.node.copies[0].table.get(earlier) for each in sim.machines.values() if each.process.alive)
    doubt = (probe := Probe(sim)).wait_for(wire.Status).doubt
    if (outage, restarts) != ("break", "with the store"):  # a race decides whether that recovery goes on without it
        assert bool(doubt) == (outage == "break" and restarts == "never")
    probe.send(wire.Resume(1, wire.session_id("probe", LONG), len(first.tokens()), vouch=doubt))
    sim.run_for(2)
    shown = first.tokens() + probe.tokens()
    assert probe.tokens() and shown == target(LONG)[: len(shown)] and len(holders(sim, LONG)) >= 3


@OUTAGES
@pytest.mark.parametrize("others_restart", [False, True])
def test_a_later_reply_is_spared_whole_although_its_successor_had_missed_a_write(outage, others_restart):
    sim, heal = erased_during_an_outage(outage)
    sim.watch.erased.add((probe := Probe(sim)).ask(LONG))
    sim.run_for(2)
    table = sim.machines["s1"].node.copies[0].table
    second = table.clock
    sim.run_until(lambda: table.clock > second, 2, "a second to begin, which saves each disk's progress", step_s=0.001)
    sim.faults.cut([("s0", "s1")])
    sim.run_for(0.7)
    assert len(probe.tokens()) > len(table.get(wire.session_id("probe", LONG)).tokens)
    others = [sim.machines[name] for name in ("s0", "s2", "s3")]
    sim.faults.inject_into("kill", others if others_restart else others[:1])()
    for machine in others:  # so that only s1 can claim
        sim.faults.cut_from_records(machine)
    heal()
    sim.run_until(lambda: sim.record(0).epoch > 1 and sim.serving(), 10, "a successor")
    assert sim.primary().name == "s1"
    sim.run_for(2)
    assert stored(sim, LONG)[: len(probe.tokens())] == probe.tokens()


def test_a_successor_that_hears_of_the_erasure_only_later_spares_the_reply_too():
    """It has read the store since the erasure, which was not there."""
    sim = running(QUIET, servers=4, for_s=4)
    heal, erasure = sim.store.cut_off(None), stamped(sim)
    sim.run_for(10)
    sim.watch.erased.add((first := Probe(sim)).ask(LONG))
    sim.run_for(2)
    sim.faults.inject("kill")
    heal()
    sim.run_until(lambda: sim.record(0).epoch > 1 and sim.serving(), 5, "a successor")
    Probe(sim).resume(LONG, len(first.tokens()))
    sim.run_for(1)
    sim.call(sim.primary(), lambda: sim.primary().node.erasures.add(erasure))
    sim.run_for(2)
    assert stored(sim, LONG)[: len(first.tokens())] == first.tokens()


@pytest.mark.parametrize("teller", ["the site", "the store"])
@pytest.mark.parametrize("untimed_s", [0, 6, 60])
def test_an_erasure_from_a_cut_off_site_spares_a_later_reply_in_a_cell_that_read_the_store_meanwhile(untimed_s, teller):
    stations = [{"server": 0, "site_disk": True}]
    sim = running(QUIET, QUIET | {"cell": 1}, servers=4, for_s=4, stations=stations)
    site, inside, erasure = sim.machines["s0"], {"s0", "s0-disk"}, stamped(sim)
    heal = sim.faults.inject_into("backhaul_cut", [site])
    sim.run_for(untimed_s)  # the command waits for the store and for the other servers
    sim.call(site, lambda: site.node.erasures.add(erasure))
    sim.run_for(20)
    sim.watch.erased.add(name := (probe := Probe(sim, cell=1)).ask(LATER))
    probe.finish()
    sim.run_for(5)
    if teller == "the site":
        for each in sorted(inside):
            sim.faults.cut_from_records(sim.machines[each])
    else:
        sim.faults.cut([(one, other) for one in sorted(inside) for other in sorted(sim.machines.keys() - inside)])
    heal()
    sim.run_for(20)
    primary = sim.primary(1).node
    assert erasure in primary.erasures and primary.copies[1].table.get(name) is not None


@pytest.mark.parametrize("ahead_s", [3600, -15])
def test_a_later_reply_is_spared_and_an_earlier_one_is_not_although_every_servers_date_is_wrong(ahead_s):
    sim = running(QUIET, servers=4, for_s=4)
    for machine in sim.machines.values():
        machine.process.date_error_s = ahead_s
    heal = sim.store.cut_off(None)
    sim.watch.erased.add(reply(sim, wire.Ask(1, EARLIER)).all(wire.Admit)[0].session)
    put(sim.store, stamped(sim))
    sim.run_for(20)
    sim.watch.erased.add(reply(sim, wire.Ask(1, LATER)).all(wire.Admit)[0].session)
    heal()
    sim.run_for(15)
    assert holders(sim, EARLIER) == [] and len(holders(sim, LATER)) >= 3


def test_a_later_reply_that_moved_away_and_back_stays():
    sim = running(QUIET, QUIET | {"cell": 1}, servers=4, for_s=4)
    heal = sim.store.cut_off(None)
    put(sim.store, stamped(sim))
    sim.run_for(20)
    sim.watch.erased.add(Probe(sim).ask(LONG))
    for cell in 1, 0:
        (probe := Probe(sim, cell=cell)).resume(LONG, 0, from_cell=1 - cell)
        sim.run_for(1)
    heal()
    sim.run_for(15)
    assert probe.tokens() and stored(sim, LONG)[: len(probe.tokens())] == probe.tokens()


@pytest.mark.parametrize("cut_for_s", [0.1, 0.5])
def test_a_primary_that_hears_of_an_erasure_just_after_a_cut_leaves_no_short_copy(cut_for_s):
    sim = running(QUIET, servers=4, for_s=4)
    old, heal = sim.primary(), sim.store.cut_off(None)
    put(sim.store, erasure := stamped(sim))
    sim.run_for(20)
    sim.watch.erased.add((first := Probe(sim)).ask(LONG))
    sim.run_for(1)
    repairs = sim.faults.inject("partition", old), sim.faults.cut_from_records(old)
    sim.run_for(cut_for_s)
    old.node.erasures.add(erasure)
    first.link.close()
    heal()
    sim.run_until(lambda: sim.record(0).epoch > 1 and sim.primary() is not old and sim.serving(), 5, "a successor")
    (probe := Probe(sim)).resume(LONG, 0)
    sim.run_for(13)
    for repair in repairs:
        repair()
    sim.run_for(15)
    assert probe.tokens() and stored(sim, LONG)[: len(probe.tokens())] == probe.tokens()


@pytest.mark.parametrize("others", [500, 3000])
def test_a_later_reply_is_spared_however_many_erasures_the_cut_hid(others):
    sim, heal = erased_during_a_cut()
    put(sim.store, some(others))
    shown = reply(sim, wire.Ask(1, LATER)).tokens()
    heal()
    sim.run_for(15)
    assert len(sim.primary().node.erasures) == others + 1
    assert holders(sim, EARLIER) == []
    assert stored(sim, LATER) == shown and len(holders(sim, LATER)) >= 3


@pytest.mark.parametrize("others", [500, 3000])
def test_a_later_reply_is_spared_although_a_restarted_server_hears_of_many_erasures_first(others):
    sim, heal = erased_during_a_cut()
    put(sim.store, some(others))
    shown = reply(sim, wire.Ask(1, LATER)).tokens()
    sim.faults.inject("kill", sim.machines["s1"])()
    for name in sim.machines.keys() - {"s1"}:
        sim.store.cut_off(name)
    heal()
    sim.run_for(15)
    assert holders(sim, EARLIER) == []
    assert stored(sim, LATER) == shown


@pytest.mark.parametrize("dies_after_s", [2, 0.05])
@pytest.mark.parametrize("resumes", [False, True])
def test_a_later_reply_is_spared_although_its_primary_dies_just_after_a_request(resumes, dies_after_s):
    sim, heal = erased_during_an_outage("cut")
    sim.watch.erased.add((first := Probe(sim)).ask(LONG))
    if resumes:
        sim.run_for(2)
        first.link.close()
        Probe(sim).resume(LONG, len(first.tokens()))
    sim.run_for(dies_after_s)
    sim.faults.inject("kill")
    heal()
    sim.run_until(lambda: sim.record(0).epoch > 1 and sim.serving(), 5, "a successor")
    sim.run_for(2)
    assert stored(sim, LONG) is not None


def test_a_later_reply_is_spared_although_its_primary_and_a_standby_are_lost():
    sim, heal = erased_during_an_outage("cut")
    sim.watch.erased.add((probe := Probe(sim)).ask(LONG))
    sim.run_for(2)
    sim.faults.inject_into("kill", [sim.machines["s0"], sim.machines["s1"]])()
    heal()
    sim.run_for(8)
    assert stored(sim, LONG)[: len(probe.tokens())] == probe.tokens()


@pytest.mark.parametrize("hears_first", [0, 1])
@pytest.mark.parametrize("after_s", [0.0, 0.002, 0.004, 0.008, 0.016, 0.032])
def test_a_later_reply_is_spared_in_the_middle_of_a_move(hears_first, after_s):
    sim = running(QUIET, QUIET | {"cell": 1}, servers=4, for_s=4)
    sim.store.cut_off(None)
    erasure = stamped(sim)
    sim.run_for(19)
    sim.watch.erased.add((first := Probe(sim)).ask(LONG))
    sim.run_for(1)
    probe, hearer = Probe(sim, cell=1), sim.primary(hears_first)
    probe.wait_for(wire.Status)
    probe.send(wire.Resume(1, wire.session_id("probe", LONG), 0, from_cell=0))
    sim.run_for(after_s)
    sim.call(hearer, lambda: hearer.node.erasures.add(erasure))
    sim.run_for(2)
    assert probe.all(wire.Error) == []
    assert len(probe.tokens()) > len(first.tokens()) and probe.tokens() == target(LONG)[: len(probe.tokens())]


def test_a_spared_reply_outlasts_a_crash_just_as_the_erasure_is_saved():
    sim, heal = erased_during_a_cut()
    shown = reply(sim, wire.Ask(1, LATER)).tokens()

    def kill_those_that_have_saved_it():
        for name, machine in sim.machines.items():
            if name not in starts and machine.folder.archive(ERASURES).erasures:
                machine.folder._syncing.clear()  # of the writes under way, none lands
                starts[name] = sim.faults.kill(machine)
        return len(starts) == len(sim.machines)

    starts = {}
    heal()
    sim.run_until(kill_those_that_have_saved_it, 30, "every server to save the erasure", step_s=0.0002)
    for start in starts.values():
        start()
    sim.run_for(10)
    assert holders(sim, EARLIER) == [] and stored(sim, LATER) == shown


def assert_only_the_later_stays(sim, shown):
    sim.run_for(20)
    assert holders(sim, EARLIER) == []
    assert stored(sim, LATER) == shown and len(holders(sim, LATER)) >= 3


@pytest.mark.parametrize("site", [False, True])
def test_a_later_reply_is_spared_although_every_server_has_lost_power(site):
    sim, heal = erased_during_a_cut(site)
    shown = reply(sim, wire.Ask(1, LATER)).tokens()
    sim.faults.inject("power_cut")()
    heal()
    assert_only_the_later_stays(sim, shown)


def test_so_is_one_that_a_cut_off_site_gave_after_it_had_lost_power():
    sim, heal = erased_during_a_cut(site=True)
    sim.faults.inject_into("power_loss", [sim.machines["s0"], sim.machines["s0-disk"]])()
    sim.run_for(5)
    shown = reply(sim, wire.Ask(1, LATER)).tokens()
    heal()
    assert_only_the_later_stays(sim, shown)


def test_so_is_one_whose_last_copy_is_on_a_standbys_full_disk_when_that_server_restarts():
    sim, heal = erased_during_a_cut()
    shown, (_, last, _) = reply(sim, wire.Ask(1, LATER)).tokens(), sim.members()
    make_room, others = (
        sim.faults.inject("full_disk", last),
        [each for each in sim.machines.values() if each is not last],
    )
    starts = list(map(sim.faults.kill, others))
    for each in others:
        each.folder.contents = {}
    heal()
    sim.run_until(lambda: len(last.node.erasures), 15, "the erasure")
    starts.append(sim.faults.kill(last))
    make_room()
    for start in starts:
        start()
    assert_only_the_later_stays(sim, shown)


@pytest.mark.parametrize("site", [False, True])
@pytest.mark.parametrize(("cut_before_s", "cut_after_s"), [(5, 600), (600, 5)])
def test_three_seconds_tell_the_two_apart_however_long_the_cut(site, cut_before_s, cut_after_s):
    sim = running(QUIET, servers=4, for_s=4, stations=[{"server": 0, "site_disk": True}] * site)
    heal = sim.faults.inject_into("backhaul_cut", [sim.machines["s0"]]) if site else sim.faults.inject("etcd_down")
    sim.run_for(cut_before_s)
    sim.watch.erased.add(Probe(sim).ask(EARLIER))
    put(sim.store, stamped(sim))
    sim.run_for(2.5)
    shown = reply(sim, wire.Ask(1, LATER)).tokens()
    sim.run_for(cut_after_s)
    heal()
    assert_only_the_later_stays(sim, shown)


def test_a_spared_reply_is_admitted_as_one_that_has_met_the_erasure():
    """Otherwise its phone would forget it."""
    sim, heal = erased_during_a_cut()
    reply(sim, wire.Ask(1, LATER))
    heal()
    sim.run_for(15)
    probe, frames = Probe(sim), []
    probe.received = frames.append
    probe.resume(LATER, 0)
    sim.run_for(1)
    (admit,) = (
        decode(each, type=wire.NamingAdmit) for each in frames if type(wire.to_phone.decode(each)) is wire.Admit
    )
    assert admit.erasures == tuple(sim.primary().node.erasures.ids(owner("probe"))) != ()


@pytest.mark.parametrize(
    ("quoted_user", "erased", "kept"), [("bob", "ada", True), ("ada", "ada", False), ("bob", "probe", False)]
)
def test_a_later_request_goes_with_a_quoted_one_only_if_the_erasure_takes_that(quoted_user, erased, kept):
    def of(user, request):
        return replace(request, circle=wire.Circle(bytes(16), user=owner(user)))

    sim = running(QUIET, servers=4, for_s=4)
    heal, first = sim.store.cut_off(None), reply(sim, wire.Ask(1, of(quoted_user, EARLIER))).all(wire.Admit)[0].session
    put(sim.store, stamped(sim, name=erased))
    sim.run_for(15)
    name = reply(sim, wire.Compose(1, of("ada", LATER), 0, [wire.Blocks(first, 0, 1), None])).all(wire.Admit)[0].session
    sim.watch.erased.update([first, name])
    heal()
    sim.run_for(15)
    assert (sim.primary().node.copies[0].table.get(name) is not None) == kept


def test_a_start_reads_hundreds_of_erasures_in_a_few_calls(monkeypatch):
    sim, read, calls = running(QUIET, for_s=4), RecordClient.read_erasures, []
    monkeypatch.setattr(RecordClient, "read_erasures", lambda *call: (calls.append(call[0]), read(*call)))
    repair = sim.faults.inject("power_cut")
    put(sim.store, some(800))
    repair()
    sim.run_until(sim.serving, 10, "a recovery")
    assert len(sim.primary().node.erasures) == 800 and max(map(calls.count, calls)) <= 3
