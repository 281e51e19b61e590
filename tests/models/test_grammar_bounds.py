"""A grammar that loops, fills the memory or loses its process harms no server, and changes no token."""

import asyncio
import os
import signal
import socket

import psutil
import pytest
from model_tools import Bench, Session

from draftcell.client import Decoding, Finish, Request, load_drafter
from draftcell.models.base import UNVETTED, Job
from draftcell.protocol.limits import MAX_DRAFT_TOKENS

pytestmark = pytest.mark.models
LETTER_A = 2 + ord("a")
DOUBLED = "start: T0\n" + "".join(f"T{n}: T{n + 1} T{n + 1}\n" for n in range(16)) + "T16: /[a-z]/?"
HOSTILE = {
    "a step that never ends": 'start: <[90-120]> p::0x0\np::_: p::incr(_) "a" | "a"',
    "a compile that never ends": DOUBLED,
    "ambiguous": "start: a\na: " + " | ".join(" ".join("a" * count) for count in range(2, 120)) + " | /./",
}
LETTERS = "start: /[a-z]{60}/"
PLAIN = Request("Hello", 1, 2000, decoding=Decoding(ignore_eos=True))


def asking(grammar, seed=1):
    return Request("Next train?", seed, 100, 3.0, decoding=Decoding(grammar=grammar))


def forker(bench):
    return psutil.Process(bench.verifier._chooser.grammars._forker[0].pid)


def until_refused(bench, sessions):
    """Each batch also has a reply with no grammar, which must gain a token."""
    plain = Session(PLAIN)
    while going := [session for session in sessions if not bench.verifier.objection(session.request)]:
        assert bench.batch(dict.fromkeys([plain, *going], ()))[0]
        assert not any(session.finish for session in sessions)


@pytest.mark.parametrize("grammar", HOSTILE.values(), ids=HOSTILE)
def test_a_saved_reply_that_was_never_vetted_is_warmed_and_checked_and_then_refused(tiny, grammar):
    saved = Session(asking(grammar), [LETTER_A] * 40)
    tiny.submit([Job(saved.id, saved.request, saved.tokens, 40, [], prefill=1000, check=False)])
    until_refused(tiny, [saved])
    assert len(saved.tokens) == 40
    assert tiny.alone(asking(LETTERS)).finish == Finish.END_TOKEN


def test_a_batch_does_not_wait_for_each_of_its_grammars_in_turn(tiny):
    tiny.vet(asking(LETTERS))
    sessions = [Session(asking(DOUBLED, seed)) for seed in range(8)]
    forker(tiny).suspend()
    try:
        assert tiny.batch(dict.fromkeys([Session(PLAIN), *sessions], ()))[1:] == [[]] * 8
        assert not any(tiny.verifier.objection(session.request) for session in sessions)
    finally:
        forker(tiny).resume()
    until_refused(tiny, sessions)


def test_a_compile_that_never_ends_is_refused_and_every_process_has_a_limit_on_memory(tiny):
    assert tiny.vet(asking(DOUBLED)).startswith("grammar is not supported")
    session = Session(asking(LETTERS))
    while not tiny.step(session):
        pass
    (limit,) = {process.rlimit(psutil.RLIMIT_AS)[1] for process in (forker(tiny), *forker(tiny).children()[-1:])}
    assert 0 < limit - forker(tiny).memory_info().vms < 300 * 2**20


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
@pytest.mark.parametrize("whom", ["its own", "all"])
def test_a_reply_whose_process_is_lost_or_late_keeps_its_text(tiny, whom, number):
    whole = tiny.alone(asking(LETTERS))
    session = Session(whole.request)
    while len(session.tokens) < 10:
        tiny.step(session)
    struck = [tiny.verifier._chooser.matches[session.id]._process._pid, *[forker(tiny).pid] * (whom == "all")]
    for pid in struck:
        os.kill(pid, number)
    assert not tiny.step(session, session.guess(whole.tokens, 8)) or number == signal.SIGKILL
    assert not tiny.verifier.objection(session.request)
    for pid in struck * (number == signal.SIGSTOP):
        os.kill(pid, signal.SIGCONT)
    tiny.finish([session], lambda session: session.guess(whole.tokens, 8))
    assert (session.tokens, session.finish) == (whole.tokens, Finish.END_TOKEN)


def test_a_check_that_is_cut_short_within_its_draft_changes_no_token(tiny, monkeypatch):
    whole = tiny.alone(asking(LETTERS))
    monkeypatch.setattr("draftcell.models.real.batches.GRAMMARS_WAIT_S", -1.0)
    (hurried,) = tiny.finish([Session(whole.request)], lambda session: session.guess(whole.tokens, MAX_DRAFT_TOKENS))
    assert (hurried.tokens, hurried.finish) == (whole.tokens, whole.finish)


def test_a_trial_that_cannot_start_or_is_killed_is_answered_and_bans_nothing(tiny, monkeypatch):
    def no_files(*_):
        raise OSError("too many open files")

    def killed(*given):
        forker(tiny).suspend()
        send_fds(*given)
        forker(tiny).kill()

    send_fds = socket.send_fds
    for fault in (no_files, killed):
        monkeypatch.setattr(socket, "send_fds", fault)
        assert tiny.vet(asking(LETTERS)) == UNVETTED
        monkeypatch.undo()
        if fault is killed:
            tiny.verifier._chooser.grammars._forker[0].wait()
        assert tiny.vet(asking(LETTERS)) == ""


def test_what_one_phone_sent_changes_neither_the_work_nor_the_answer_for_another(tiny, monkeypatch):
    request, started, send_fds = asking(HOSTILE["a step that never ends"]), [], socket.send_fds
    until_refused(tiny, [Session(request, [LETTER_A])])
    monkeypatch.setattr(socket, "send_fds", lambda *given: started.append(send_fds(*given)))
    assert [tiny.vet(request), tiny.vet(request), len(started)] == ["", "", 2]


def test_a_costly_step_is_billed_and_a_replay_of_ordinary_ones_is_not(tiny):
    def billed_s(session):
        spent_s, job = 0.0, Job(session.id, session.request, session.tokens, len(session.tokens), [])
        while True:
            (verdict,) = tiny.submit([job]).verdicts
            spent_s += verdict.spent_s
            if verdict.tokens or tiny.verifier.objection(session.request):
                return spent_s

    assert billed_s(Session(asking(HOSTILE["a step that never ends"]), [LETTER_A])) > 0.1
    assert billed_s(Session(Request("", 1, 2000, decoding=Decoding(grammar="start: /a*/")), [LETTER_A] * 1500)) == 0


def test_a_process_ends_with_its_reply_and_the_last_with_the_verifier(runner, tiny_model):
    bench = Bench(runner, tiny_model)
    session = Session(asking(LETTERS))
    while not bench.step(session):
        pass
    (process,) = forker(bench).children()
    bench.verifier.forget(session.id)
    process.wait(60)
    bench.verifier._chooser.grammars.orders().close()  # as when its server is killed
    assert bench.verifier._chooser.grammars._forker[0].wait(60) == 0


def test_a_drafter_goes_on_without_a_grammar_that_never_answers(tiny):
    async def guess():
        drafter, done = load_drafter(tiny.name), asyncio.get_running_loop().create_future()
        drafter.guess(asking(HOSTILE["a step that never ends"]), [LETTER_A], [], done.set_result)
        return await done

    assert len(tiny.runner.run(guess())) > 1


def test_processes_that_are_stopped_for_good_are_woken(tiny):
    session = Session(asking(LETTERS))
    while not tiny.step(session):
        pass
    try:
        os.killpg(forker(tiny).pid, signal.SIGSTOP)
        assert any(tiny.step(session) for _ in range(100)) and any(tiny.step(session) for _ in range(100))
        forker(tiny).suspend()
        assert tiny.vet(asking(LETTERS)) == ""
    finally:
        os.killpg(forker(tiny).pid, signal.SIGCONT)
