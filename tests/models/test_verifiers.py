"""What every verifier must do, tried on the stand-in and on a real model."""

import itertools
import random

import pytest
from model_tools import Bench, Session
from msgspec.structs import replace

from draftcell.lab.check.target import target_reply
from draftcell.models.standin import hashed
from draftcell.models.text import ReplyText
from draftcell.protocol.phone import Finish, Request

PROMPT = "Next train to Harrow?"
REQUEST = Request(PROMPT, 2, 24, temperature=1.0)


@pytest.fixture(scope="module")
def reply(bench):
    session = bench.alone(REQUEST)
    assert session.finish == Finish.LENGTH
    return session.tokens


@pytest.fixture(scope="module")
def ending(bench):
    """A session whose reply ends with the end token, after 6 to 12 tokens."""
    requests = (Request(PROMPT, seed, 12, temperature=10.0) for seed in itertools.count())
    if bench.name == "hash":
        requests = filter(hash_reply_ends, requests)
    sessions = map(bench.alone, requests)
    return next(session for session in sessions if session.finish == Finish.END_TOKEN and len(session.tokens) >= 6)


def hash_reply_ends(request):
    return hashed.END_TOKEN in target_reply(1, request)


def test_the_stand_in_gives_its_published_reply(runner):
    assert Bench(runner, "hash").alone(Request(PROMPT, 2, 5)).tokens == [1102, 31688, 21140, 31551, 12641]


@pytest.mark.parametrize("agreement", [0, 0.4, 0.9, 1])
def test_the_reply_is_the_same_whatever_drafts_it(bench, reply, agreement):
    draw = random.Random(1).random
    for length in range(17):
        session = Session(REQUEST)
        while not session.finish:
            bench.step(session, [token ^ (draw() >= agreement) for token in session.guess(reply, length)])
        assert session.tokens == reply


def test_a_draft_yields_its_matches_and_one_more(bench, reply):
    for right in range(7):
        session = Session(REQUEST)
        assert bench.step(session, session.guess(reply, 6, right)) == reply[: right + 1]


def test_neighbours_that_finish_or_leave_change_nothing(bench, reply):
    draw = random.Random(2).randrange
    for slot in range(8):
        sessions = [Session(Request("other " * draw(20), n, 1 + draw(20), draw(2))) for n in range(7)]
        sessions.insert(slot, watched := Session(REQUEST))
        while not watched.finish:
            bench.batch({s: s.guess(reply, draw(9), draw(9)) for s in sessions if not s.finish})
            if (leaver := sessions[draw(len(sessions))]) is not watched:
                sessions.remove(leaver)
                bench.verifier.forget(leaver.id)
        assert watched.tokens == reply


@pytest.mark.parametrize("token", [-1, 2**31 - 1, 2**70])
def test_an_id_outside_the_vocabulary_is_a_mismatch(bench, reply, token):
    assert bench.step(Session(REQUEST), [*reply[:2], token, *reply[3:6]]) == reply[:3]


def test_any_job_can_be_answered_whatever_the_cache_holds(bench, reply):
    session = Session(REQUEST)
    for position in (10, 3, 3, 20, 0, 19):
        session.tokens = reply[:position]
        assert bench.step(session, session.guess(reply, 2)) == reply[position : position + 3]


def test_nothing_follows_the_end_token_wherever_it_falls(bench, ending):
    for start in range(len(ending.tokens)):
        rest = ending.tokens[start:]
        for draft in ([*rest, 5, 6, 7], rest[:-1]):  # drafted, or the verifier's own token
            session = Session(replace(ending.request, max_tokens=100), ending.tokens[:start])
            assert bench.step(session, draft) == rest
            assert session.finish == Finish.END_TOKEN


def test_a_drafted_end_token_that_is_wrong_ends_nothing(bench, reply, ending):
    session = Session(REQUEST)
    assert bench.step(session, [*reply[:2], ending.tokens[-1]]) == reply[:3]
    assert session.finish == Finish.NOT_YET


@pytest.mark.parametrize(("spare", "finish"), [(-1, Finish.LENGTH), (0, Finish.END_TOKEN), (1, Finish.END_TOKEN)])
def test_the_earlier_of_end_token_and_cap_decides(bench, ending, spare, finish):
    cap = len(ending.tokens) + spare
    session = Session(replace(ending.request, max_tokens=cap))
    assert bench.step(session, [*ending.tokens, 5, 6]) == ending.tokens[:cap]
    assert session.finish == finish


def test_one_position_left_takes_one_token_of_eight(bench, reply):
    last, other = Session(replace(REQUEST, max_tokens=5), reply[:4]), Session(REQUEST)
    assert bench.batch({last: reply[4:12], other: reply[:8]}) == [reply[4:5], reply[:9]]
    assert (last.finish, other.finish) == (Finish.LENGTH, Finish.NOT_YET)


@pytest.mark.parametrize("length", [0, 1, 3, 24])
def test_a_stop_string_cuts_text_and_ids_at_the_same_place(bench, reply, length):
    """The stops begin at every byte: at the start of a run, inside a token, and across tokens and batches."""
    pieces = [bench.text.piece(token) for token in reply]
    whole = b"".join(pieces)
    stops = {whole[at : at + size] for at in range(24) for size in (2, 6)}
    stops = sorted(stop for stop in stops if stop.isascii())
    assert len(stops) >= 10
    for stop in stops:
        session = Session(replace(REQUEST, stop=("never", stop.decode())))
        text, shown = ReplyText(bench.text, session.request.stop), ""
        while not session.finish:
            bench.verifier.forget(session.id)  # as after a failover
            shown += text.feed(bench.step(session, session.guess(reply, length)))
        count = next(n for n in range(len(reply)) if stop in b"".join(pieces[:n]))
        assert (session.tokens, session.finish) == (reply[:count], Finish.STOP_STRING)
        assert shown + text.flush() == whole[: whole.index(stop)].decode(errors="replace")


def test_a_stop_string_in_the_prompt_or_a_rejected_draft_stops_nothing(bench, reply):
    session = Session(replace(REQUEST, stop=("Harrow", bench.text.piece(419).decode())))
    assert bench.finish([session], lambda _: [419] * 4)[0].tokens == reply
