"""Each check of a phone record finds a violation planted in a record that otherwise holds."""

import pytest
from independent.check_record import RecordCheck
from independent.record import ACK, ADMIT, ASK, ERROR, PREFIXES, REFUSE, RESUME, STATUS
from independent.target import follow, other, reply

REQUEST = ["Next train to Harrow?", 2, 5]
TOKENS = [1102, 31688, 21140, 31551, 12641]


def event(t, name, /, **keys):
    return {"t": t, "event": name, "phone": 0, **keys}


def send(t, link, *message):
    return event(t, "send", link=link, message=list(message))


def recv(t, link, *message):
    return event(t, "recv", link=link, message=list(message))


def ack(t, link, start, end, finish=0, ticket=1):
    return recv(t, link, ACK, ticket, start, TOKENS[start:end], finish, 0, [0, 0, 0, 0])


def want(t, why, ticket, expect=None, request=REQUEST):
    return event(t, "want", why=why, ticket=ticket, request=request, cell=0, cells=[0], expect=expect)


def fault(t, servers, name="fault", stops=False):
    return event(t, name, kind="kill", servers=servers, stops=stops)


def shares(t, epoch, table):
    return event(t, "shares", cell=0, epoch=epoch, set=table)


def good():
    """One reply through a failover, then read back, then a resume that must fail."""
    return {
        "start": event(0, "start", model_seed=1, urls=["a", "b"]),
        "open": event(0, "open", link=0, server=0, cell=0),
        "spare": event(0, "open", link=1, server=1, cell=0),
        "status": recv(0, 0, STATUS, 1, True, [], 0),
        "want": want(0, "ask", 1),
        "ask": send(0, 0, ASK, 1, REQUEST),
        "shares": shares(0.1, 1, {"0": 0.001, "1": 0.999}),
        "admit": recv(0.1, 0, ADMIT, 1, "id"),
        "empty": ack(0.1, 0, 0, 0),
        "first": ack(1, 0, 0, 2),
        "second": ack(2.9, 0, 2, 3),
        "fault": fault(3, [0]),
        "takeover": recv(4, 1, STATUS, 2, True, [], 0),
        "new shares": shares(4, 2, {}),
        "resume": send(4.1, 1, RESUME, 1, "id", 1),
        "readmit": recv(4.2, 1, ADMIT, 1, "id"),
        "saved": ack(4.2, 1, 1, 3),
        "last": ack(7.9, 1, 3, 5, finish=2),
        "want back": want(20, "read_back", 2),
        "read back": send(20, 1, RESUME, 2, "id", 0),
        "admit back": recv(20, 1, ADMIT, 2, "id"),
        "stored": ack(20, 1, 0, 5, finish=2, ticket=2),
        "probe": want(21, "probe", 3, expect="unknown_session"),
        "error": recv(21, 1, ERROR, 3, "unknown_session", ""),
        "gave up": event(21, "gave_up", ticket=3, code="unknown_session"),
    }


def found(changes):
    events = sorted(filter(None, (good() | changes).values()), key=lambda each: each["t"])
    return {violation.check for violation in RecordCheck(events).violations}


def test_the_target_gives_the_documented_reply():
    assert reply(1, *REQUEST) == TOKENS


def test_the_good_record_holds():
    assert found({}) == set()


def test_a_seat_may_end_after_ten_silent_seconds():
    assert found({"a": event(5, "away", keeps_seat=True), "b": shares(10.2, 2, {"0": 0}), "last": None}) == set()


def test_an_answer_may_be_to_a_resume_that_was_sent_before_the_server_said_that_it_serves():
    early = {"a": send(2, 1, RESUME, 1, "id", 2), "b": recv(4.15, 1, ADMIT, 1, "id"), "c": ack(4.15, 1, 2, 2)}
    assert found(early) == set()
    assert found(early | {"saved": ack(4.2, 1, 1, 2)}) == {"lost"}


def call(wrong, times):
    return event(19, "call", route="/v1/responses", cell=0, outcome="replies", wrong=wrong, times=times)


IN_DOUBT = {
    "doubt": event(3, "must_doubt", cells=[0]),
    "spare": event(3.5, "open", link=1, server=1, cell=0),
    "resume": send(4.1, 1, RESUME, 1, "id", 1, 0, None, None, 77),
    "over": event(10, "must_doubt", cells=[]),
}
ABSENCE = {
    "away": fault(3, []) | {"kind": "absence"},
    "back": fault(10, [], "repair") | {"kind": "absence"},
    "last": ack(14.9, 1, 3, 5, 2),
}
UNVOUCHED = {"unvouched": event(4, "cannot_vouch")}


@pytest.mark.parametrize("changes", [IN_DOUBT, ABSENCE | UNVOUCHED], ids=["vouches", "waits"])
def test_a_phone_in_doubt_vouches_or_waits(changes):
    assert found(changes) == set()


def refused_until(last_s, served_s, doubt=77):
    """She asks at 20 s for a reply that expired at 17 s, and the missing server brings it back."""
    return {
        "start": event(0, "start", model_seed=1, urls=["a", "b"], retention_s=9),
        "in doubt": recv(19, 1, STATUS, 2, True, [], 0, False, 0, 0, 0, doubt),
        **{f"refused at {t}": recv(t, 1, REFUSE, 2, 1000) for t in range(20, last_s + 1)},
        "read again": send(served_s - 0.1, 1, RESUME, 2, "id", 0),
        "admit back": recv(served_s, 1, ADMIT, 2, "id"),
        "stored": ack(served_s, 1, 0, 5, finish=2, ticket=2),
        **dict.fromkeys(("probe", "error", "gave up")),
    }


@pytest.mark.parametrize(
    ("changes", "checks"),
    [
        (refused_until(40, 41), set()),
        (refused_until(40, 45.1), {"resume"}),
        (refused_until(40, 41, doubt=0), {"resume", "expiry"}),
    ],
    ids=["while it is refused", "not after that", "not outside doubt"],
)
def test_a_request_in_doubt_may_wait_for_text_that_has_expired(changes, checks):
    assert found(changes) == checks


PLANTED = {
    "a wrong token": ("exact", {"first": recv(1, 0, ACK, 1, 0, [1102, 5], 0, 0, [])}),
    "a token after the end": ("exact", {"stored": recv(20, 1, ACK, 2, 0, [*TOKENS, 9], 2, 0, [])}),
    "the wrong finish": ("finish", {"last": ack(7.9, 1, 3, 5, finish=1)}),
    "no finish": ("finish", {"stored": ack(20, 1, 0, 5, ticket=2)}),
    "a gap": ("gap", {"early": ack(0.5, 1, 1, 2)}),
    "a takeover that forgot a token": ("lost", {"saved": ack(4.2, 1, 1, 2)}),
    "a forgotten token, after a resume that was ignored": (
        "lost",
        {"a": send(2, 1, RESUME, 1, "id", 2), "saved": ack(4.2, 1, 1, 2)},
    ),
    "a short answer to an early resume": (
        "lost",
        {"a": send(3.5, 1, RESUME, 1, "id", 2), "b": recv(4.05, 1, ADMIT, 1, "id"), "c": ack(4.05, 1, 2, 2)},
    ),
    "a short read-back": ("lost", {"stored": ack(20, 1, 0, 4, ticket=2)}),
    "a forgotten session": ("lost", {"stored": event(20, "gave_up", ticket=2, code="unknown_session")}),
    "a position committed twice": ("once", {"second": ack(2.9, 0, 1, 3)}),
    "a changed id": ("session_id", {"readmit": recv(4.2, 1, ADMIT, 1, "other")}),
    "one id for two requests": (
        "session_id",
        {"a": want(22, "ask", 4, request=["", 3, 5]), "b": recv(22, 1, ADMIT, 4, "id")},
    ),
    "two primaries in an epoch": ("two_primaries", {"takeover": recv(4, 1, STATUS, 1, True, [], 0)}),
    "a deposed primary answers": ("deposed", {"a": send(5, 0, RESUME, 1, "id", 3), "b": recv(5, 0, ADMIT, 1, "id")}),
    "another's session is served": ("owner", {"error": recv(21, 1, ADMIT, 3, "theirs")}),
    "the wrong error": ("error", {"gave up": event(21, "gave_up", ticket=3, code="replaced")}),
    "a denial": ("denied", {"a": event(9, "close", link=0, reason="by server: denied: no such cell")}),
    "a slow token": ("progress", {"first": ack(2.2, 0, 0, 2)}),
    "a standby's fault earns nothing": ("progress", {"fault": fault(3, [1])}),
    "a wait that was too long before the fault": ("progress", {"second": ack(1, 0, 2, 3), "fault": fault(3.1, [0])}),
    "a slow resume": ("resume", {"last": ack(8.1, 1, 3, 5, finish=2)}),
    "a reply that never goes on": ("resume", {"last": None}),
    "a slow resume after a power cut": (
        "resume",
        {"fault": fault(3, [0, 1], stops=True), "a": fault(5, [], "repair", True), "last": ack(10.1, 1, 3, 5, 2)},
    ),
    "a read-back with no answer": ("resume", {"stored": None, "probe": None, "gave up": event(26, "away")}),
    "shares beyond capacity": ("capacity", {"new shares": shares(4, 2, {"2": 0.001})}),
    "a share under the floor": ("floor", {"new shares": shares(4, 2, {"0": 0.0009})}),
    "a whole table without the phone": ("floor", {"new shares": shares(4, 2, {}) | {"whole": True}}),
    "shares from an old epoch": ("share_epoch", {"a": shares(5, 1, {})}),
    "a limit that is not kept": ("limit", {"a": event(9, "limit", name="long draft", prefix="", reason=None)}),
    "an error in place of a close": ("limit", {"a": event(9, "limit", name="text", prefix="", reason="Error x")}),
    "a denial in place of a close": ("limit", {"a": event(9, "limit", name="cell", prefix="", reason="denied: x")}),
    "a session that outlives its time": ("expiry", {"start": event(0, "start", model_seed=1, retention_s=5)}),
    "prefixes that nobody set": ("prefix", {"a": recv(9, 1, PREFIXES, 7, {"trips": "Hi"})}),
    "erased text on a disk": ("kept", {"a": event(9, "gone", why="erased", files=["s0/a"], answer="unknown_session")}),
    "an erased reply is served": ("kept", {"a": event(9, "gone", why="erased", files=[], answer="served")}),
    "an old copy serves a phone that claims less than it was sent": (
        "lost",
        {"fault": fault(3, [0]) | {"kind": "two_old_disks", "short_copies": True}, "saved": ack(4.2, 1, 1, 2)},
    ),
    "a cold cache earns nothing": (
        "resume",
        {
            "start": event(0, "start", model_seed=1, cached=True, prefill_s=1),
            "fault": fault(3, [0, 1], stops=True) | {"kind": "power_cut"},
            "a": fault(5, [], "repair", True) | {"kind": "power_cut"},
            "last": ack(10.1, 1, 3, 5, 2),
        },
    ),
    "a move during a split": (
        "resume",
        {
            "a": fault(19, []) | {"kind": "split"},
            "want back": want(14, "move", 2) | {"cells": [0, 1]},
            "b": fault(19.5, [], "repair") | {"kind": "split"},
        },
    ),
    "a slow return to a full cell": (
        "resume",
        {
            "start": event(0, "start", model_seed=1, full=True),
            "a": event(2.95, "away"),
            "want back": want(14, "return", 2),
        },
    ),
    "a silent phone's share goes too soon": (
        "floor",
        {"a": event(5, "away", keeps_seat=True), "b": shares(9.5, 2, {"0": 0}), "last": None},
    ),
    "a relay that speaks for another": ("two_primaries", {"a": recv(9, 0, STATUS, 1, True, ["b"], 0, 0, 0, 0, True)}),
    "a token that is on no disk": (
        "unsaved",
        {"a": event(2, "disks", stalled=True), "b": event(3, "disks", stalled=False)},
    ),
    "an ack while a candidate is away": (
        "stopped",
        {"a": event(3, "must_wait", cells=[0]), "spare": event(3.5, "open", link=1, server=1, cell=0)},
    ),
    "an unvouched answer in doubt": ("doubt", IN_DOUBT | {"resume": send(4.1, 1, RESUME, 1, "id", 1)}),
    "an error in doubt": ("doubt", IN_DOUBT | {"over": None}),
    "an absence earns nothing for a phone that vouches": ("resume", ABSENCE),
    "a slow resume after an absence": ("resume", ABSENCE | UNVOUCHED | {"last": ack(15.1, 1, 3, 5, 2)}),
    "a waiting phone's session expires": (
        "lost",
        ABSENCE
        | UNVOUCHED
        | {
            "start": event(0, "start", model_seed=1, retention_s=9),
            "last": event(14, "gave_up", ticket=1, code="unknown_session"),
        },
    ),
    "a wrong stream": ("gateway", {"a": call("other text", [])}),
    "a slow stream": ("progress", {"a": call(False, [10, 12.1])}),
    "a wrong exit code": ("exit_code", {"a": event(9, "expect", check="exit_code", what="erase", got=0, due=3)}),
    "another phone's cut earns nothing": ("progress", {"fault": event(3, "cut", server=0, relays=True, phone=1)}),
    "a slow relay": ("resume", {"fault": event(3, "cut", server=0, relays=True), "last": ack(8.1, 1, 3, 5, 2)}),
    "an ack that is not padded": ("padding", {"first": ack(1, 0, 0, 2) | {"size": 31}}),
    "a false hash that is taken": (
        "owner",
        {"a": want(22, "probe", 4, "text_differs"), "b": recv(22, 1, ADMIT, 4, "id")},
    ),
    "a true hash that is refused": ("error", {"stored": event(20, "gave_up", ticket=2, code="text_differs")}),
    "a read-back that only hears of prefill": (
        "resume",
        {"admit back": None, "stored": ack(20, 1, 0, 0, ticket=2), "probe": None, "gave up": event(26, "away")},
    ),
    "no share after a resume": ("floor", {"new shares": shares(4, 2, {"0": 0})}),
    "a server that exits": ("recovery", {"a": event(9, "trouble", what="s0 exited by itself")}),
}


@pytest.mark.parametrize(("check", "changes"), PLANTED.values(), ids=PLANTED)
def test_a_planted_violation_is_found(check, changes):
    assert found(changes) == {check}


@pytest.mark.parametrize(
    ("stock", "private", "checks"), [(3, 1, set()), (3, 2, {"leak"}), (1, 1, {"guesses"})], ids=str
)
def test_only_the_corpus_may_be_guessed_from(stock, private, checks):
    events = {}
    for ticket, (kind, gain) in enumerate({"unique": 1, "stock": stock, "private": private}.items(), 4):
        t, request = 30 + ticket, [kind, 1, 600]
        tokens = reply(1, *request)
        events[kind] = want(t, "ask", ticket, request=request) | {"kind": kind}
        for at in range(0, 100 * gain, gain):
            events[kind, at] = recv(t, 1, ACK, ticket, at, tokens[at : at + gain], 0, 0, [])
    assert found(events) == checks


@pytest.mark.parametrize(
    ("held", "joined", "holds"), [(2, False, True), (3, False, False), (2, True, False)], ids=["new", "shown", "joined"]
)
def test_a_wavering_engine_may_change_only_what_has_not_been_shown(held, joined, holds):
    request = ["Next train?~", 2, 5]
    usual = reply(1, *request)
    rare = reply(1, *request, [*usual[:2], other(usual[2])])
    tokens = rare[:3] + usual[3:] if joined else rare
    assert (follow(1, request, usual, held, 0, tokens) == tokens) == holds


@pytest.mark.parametrize(
    ("due", "models", "checks"),
    [(0, (0, 0), set()), (1, (1, 1), set()), (1, (0, 0), {"model"}), (0, (0, 1), {"exact"}), (1, (1, 0), {"exact"})],
    ids=str,
)
def test_a_reply_has_one_model_and_a_new_one_has_its_cells(due, models, checks):
    request = ["Next train?^", 2, 4]
    first, second = (reply(1 + model, *request) for model in models)
    events = {
        "models": event(30, "models", due=[due]),
        "new": want(31, "ask", 4, request=request),
        "half": recv(31, 1, ACK, 4, 0, first[:2], 0, 0, []),
        "rest": recv(31, 1, ACK, 4, 2, second[2:], 2, 0, []),
    }
    assert found(events) == checks


@pytest.mark.parametrize(("opened_at", "checks"), [(31, set()), (33, {"denied"})])
def test_only_a_link_from_before_the_end_of_a_rotation_may_be_denied_for_its_token(opened_at, checks):
    events = {
        "begun": event(30, "rotation"),
        "ended": event(32, "rotated"),
        "link": event(opened_at, "open", link=2, server=1, cell=0),
        "denial": event(34, "close", link=2, reason="by server: denied: the token is not valid"),
    }
    assert found(events) == checks
