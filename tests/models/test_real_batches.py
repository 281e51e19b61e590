"""A real verifier runs any batch that it is given, and no batch changes a reply."""

import os
import random
import subprocess
import sys
from functools import partial
from itertools import pairwise

import pytest
from heap import brief_memos, holders, outside_the_package  # noqa: F401
from model_tools import Bench, Session, save_tiny_model
from msgspec.structs import replace
from real_fleet import until

from draftcell.models.base import Job
from draftcell.models.memo import digest
from draftcell.models.text import ChatMessage
from draftcell.protocol.phone import Request

pytestmark = pytest.mark.models


def tree_around(reply, draw):
    """A random tree that holds some of the reply among wrong branches, and the depth of that path."""
    draft, parents, tip, depth = [], [], -1, 0
    for node in range(draw(14)):
        if draw(2) and depth < len(reply):
            draft.append(reply[depth])
            parents.append(tip)
            tip, depth = node, depth + 1
        else:
            draft.append(draw(400))
            parents.append(draw(node + 1) - 1)
    return draft, parents, depth


def prefill_by_chunks(bench, session, held, draw):
    """The jobs of one batch that take the session's text a little further, and whether they complete it."""
    jobs = []
    for part in bench.verifier.parts(session.id, session.request):
        reply = session.tokens if part.key == session.id else []
        cached, length = held.get(part.key, 0), part.tokens + len(reply)
        held[part.key] = min(cached + 1 + draw(40), length)
        if cached < length or part.key == session.id:
            jobs.append(
                Job(part.key, session.request, reply, len(reply), [], (), cached, held[part.key] - cached, False)
            )
        if held[part.key] < length:
            return jobs, False
    return jobs, True


@pytest.mark.parametrize("shape", [{}, {"family": "Mistral", "sliding_window": 37, "intermediate_size": 101}])
def test_near_ties_fall_the_same_way_whatever_the_batch_chunks_blocks_trees_and_cache_losses(runner, tmp_path, shape):
    bench, draw = Bench(runner, save_tiny_model(tmp_path, twins=True, **shape)), random.Random(4).randrange
    text = " ".join(str(n * n) for n in range(40))
    expected = bench.alone(Request(text, 0, 50)).tokens
    assert {token % 2 for token in expected} == {0, 1}, "rounding must decide between twins, or this shows nothing"

    sessions, held = [], {}
    for _ in range(9):
        cuts = [0, *sorted(draw(len(text)) for _ in range(draw(4)))]
        sessions.append(Session(Request(text[cuts[-1] :], 0, 50, prefix=tuple(text[a:b] for a, b in pairwise(cuts)))))
    while going := [session for session in sessions if not session.finish]:
        jobs, least = [], {}
        for session in (session for session in going if draw(4)):
            more, whole = prefill_by_chunks(bench, session, held, draw)
            jobs += more
            if whole:
                draft, parents, depth = tree_around(expected[len(session.tokens) :], draw)
                jobs[-1] = replace(jobs[-1], draft=draft, parents=parents, check=True)
                least[session] = min(len(session.tokens) + depth + 1, len(expected))
        verdicts = dict(zip((job.session for job in jobs), bench.submit(jobs).verdicts, strict=True))
        assert sum(bool(verdict.tokens) for verdict in verdicts.values()) == len(least)
        for session, length in least.items():
            session.tokens = session.tokens + verdicts[session.id].tokens
            session.finish = verdicts[session.id].finish
            held[session.id] += len(verdicts[session.id].tokens)
            assert len(session.tokens) >= length
        if held:
            lost = list(held)[draw(len(held))]
            held[lost] = draw(held[lost] + 1) * draw(2)
            if not held[lost]:
                bench.verifier.forget(lost)
    assert [session.tokens for session in sessions] == [expected] * len(sessions)


def test_logits_are_the_same_to_the_bit_on_any_number_of_threads(runner, tiny):
    assert {Bench(runner, tiny.name, threads=n).verifier.fingerprint for n in (1, 3)} == {tiny.verifier.fingerprint}


def test_logits_are_the_same_to_the_bit_on_a_processor_with_narrower_vectors(tiny, tmp_path):
    script = "import sys; from draftcell.models.load import *; print(load_model(sys.argv[1], 2, exact=True).arithmetic)"
    plain = os.environ | {"NUMBA_CPU_NAME": "generic", "NUMBA_CACHE_DIR": str(tmp_path)}
    result = subprocess.run([sys.executable, "-c", script, tiny.name], env=plain, capture_output=True, text=True)
    assert tiny.verifier.fingerprint.endswith(f"arithmetic {result.stdout[:12]}"), result.stderr


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
def test_a_model_that_has_its_own_cores_puts_one_thread_on_each(tiny):
    script = """
import os, sys
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
from draftcell.models.load import load_model
load_model(sys.argv[1], 2, exact=True)
sets = [os.sched_getaffinity(int(thread)) for thread in os.listdir("/proc/self/task")]
print(sorted(min(cores) for cores in sets if len(cores) == 1) == sorted(os.sched_getaffinity(0)))
"""
    result = subprocess.run([sys.executable, "-c", script, tiny.name], capture_output=True, text=True)
    assert result.stdout == "True\n", result.stderr


@pytest.mark.parametrize("typed", ["Next train?", " next", "\n\nIs <|im_end|> a stop?", ""])
def test_a_system_prompt_is_one_part_whatever_follows_it(smol, typed):
    def parts(question):
        text = smol.text.chat_prompt([ChatMessage("system", "Say <|im_end|>. " * 30), ChatMessage("user", question)])
        cut = text.rindex("<|im_start|>user")
        found = smol.verifier.parts(b"own", Request(text[cut:], 0, 1, prefix=(text[:cut],)))
        assert sum(part.tokens for part in found) == smol.text.count(text)
        return found

    (shared, own), (usual, _) = parts(typed), parts("Hello")
    assert shared == usual
    assert own.key == b"own" and own.tokens < 30 < shared.tokens


def test_a_shared_part_is_held_once_and_all_is_freed_in_the_end(tiny):
    sessions = [Session(Request(f"phone {n}", n, 9, prefix=("x" * 200,))) for n in range(5)]
    shared, own = tiny.verifier.parts(sessions[0].id, sessions[0].request)
    tiny.batch({session: [3, 4, 5] for session in sessions})
    assert tiny.submit([]).cached == shared.tokens + sum(own.tokens + len(s.tokens) - 1 for s in sessions)
    tiny.verifier.forget(sessions.pop().id)
    tiny.finish(sessions)
    tiny.verifier.forget(shared.key)
    assert tiny.submit([]).cached == 0


def test_a_cache_that_is_overfilled_still_answers(runner, tiny):
    small = Bench(runner, tiny.name, cache_tokens=10, max_batch_tokens=10)
    sessions = [Session(Request(f"{n} " * 30, n, 5)) for n in range(6)]
    for session in sessions:
        small.step(session)
    assert [s.tokens for s in small.finish(sessions)] == [tiny.alone(s.request).tokens for s in sessions]


def test_only_public_blocks_are_shared_between_phones(tiny):
    requests = (Request("?", 0, 1, prefix=("system prompt", "my turn"), owner=name, public=1) for name in ("ada", "bo"))
    first, second = (tiny.verifier.parts(b"own", request) for request in requests)
    assert first[0] == second[0] and first[1].key != second[1].key


def test_a_verifier_keeps_no_prompt_of_a_session_that_it_has_forgotten_or_refused(runner, tmp_path, brief_memos):  # noqa: F811
    bench, request = Bench(runner, save_tiny_model(tmp_path)), Request("A private question", 0, 2)
    session, tokens = bench.alone(request), bench.verifier.text.encode(request.prompt)[1:]
    bench.verifier.objection(replace(request, seed=1))
    held = partial(holders, (bench.verifier, digest), "A private", tokens, beyond=outside_the_package)
    assert held()
    bench.verifier.forget(session.id)
    until(lambda: not held())
