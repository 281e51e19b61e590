"""Every call into a plug-in may raise, end its process or hang. That costs one request, and a bounded time."""

import asyncio
import gc
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from threading import get_ident
from types import SimpleNamespace

import psutil
import pytest
from msgspec.structs import replace
from real_fleet import until

from draftcell.control.estimates.cost import VerifierCost
from draftcell.engine.lending.guests import GuestTexts
from draftcell.engine.prefill.state import Prefill
from draftcell.errors import UserError
from draftcell.models.base import CRASHES, Job, Part, Verdict
from draftcell.models.chats import rendered
from draftcell.models.conformance import verify
from draftcell.models.load import for_many_users
from draftcell.models.memo import digest
from draftcell.models.plugin import ChatMessage, EngineError
from draftcell.models.plugin.child import Child
from draftcell.models.plugin.recovery import BLAMED
from draftcell.models.plugin.requests import UNREADABLE
from draftcell.models.plugin.splits import Splits
from draftcell.models.plugin.verifier import PluginVerifier
from draftcell.models.text import reply_text
from draftcell.net.clock import RealClock
from draftcell.protocol.lending import Excerpt
from draftcell.protocol.limits import PROMISED_WAIT_S
from draftcell.protocol.phone import Decoding, Finish, Layout, Request
from draftcell.settings import ModelSettings

pytestmark = pytest.mark.cluster

FAULTS = ["raises", "exits", "hangs"]
FIRST, NOTHING = Verdict(list(b"T"), Finish.NOT_YET), Verdict([], Finish.NOT_YET)


class Engine:
    def __init__(self, folder):
        self.model, self._folder = f"plugin:unruly:{folder}", folder
        self.order("")

    def order(self, orders):
        (self._folder / "orders").write_text(orders)

    def starts(self):
        """The verifier's process and its worker, for each."""
        with suppress(FileNotFoundError):
            return [tuple(map(int, line.split())) for line in (self._folder / "starts").read_text().splitlines()]
        return []

    def run(self, script):
        async def run():
            with closing(PluginVerifier(ModelSettings(name=self.model, fixed_ms=0), RealClock())) as verifier:
                await script(verifier)

        asyncio.run(run())

    def app(self, script):
        """A process that must end by itself."""
        start = """
import asyncio, os, sys
from draftcell.models.load import load_drafter, load_verifier
from draftcell.net.clock import RealClock
from draftcell.protocol.phone import Request
from draftcell.settings import ModelSettings
async def main(model):
"""
        command = [sys.executable, "-c", f"{start}{script}\nasyncio.run(main(sys.argv[1]))", self.model]
        return subprocess.Popen(command)


@pytest.fixture
def engine(tmp_path):
    return Engine(tmp_path)


def job(prompt, seed=0, **fields):
    return Job(b"%12d" % seed, Request(prompt, seed, 9, **fields), (), 0, [], prefill=len(prompt))


async def vet(verifier, request):
    done = asyncio.get_running_loop().create_future()
    verifier.vet(request, lambda reason, seconds: done.set_result(reason))
    return await done


def readers():
    found = []
    for child in psutil.Process().children():
        with suppress(psutil.NoSuchProcess):
            found += [child] * ("draftcell.models.plugin.reading" in child.cmdline())
    return found


def ended(pid):
    with suppress(psutil.NoSuchProcess):
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    return True


@pytest.mark.parametrize(
    "prompt",
    [f"{call} {fault}" for call in ("objection", "parts", "count") for fault in FAULTS[:2]]
    + ["parts hangs", "parts lies", "encode exits"],
)
def test_a_new_request_that_the_engine_cannot_read_is_refused_while_batches_run(engine, prompt):
    async def script(verifier):
        vetting = asyncio.ensure_future(vet(verifier, Request(prompt, 0, 9)))
        await asyncio.sleep(0)
        assert await verify(verifier, [job("Hi")]) == [FIRST]
        assert not (vetting.done() and "hangs" in prompt)
        assert await vetting == UNREADABLE
        assert await vet(verifier, Request("Hi", 0, 9)) == ""

    engine.run(script)


@pytest.mark.parametrize("fault", FAULTS)
def test_a_grammar_that_the_engine_cannot_read_is_refused_and_the_next_is_read(engine, fault, monkeypatch):
    monkeypatch.setattr("draftcell.models.plugin.requests.GRAMMAR_WITHIN_S", 1)

    async def script(verifier):
        for grammar, reason in [(f"slow_objection {fault}", UNREADABLE), ("start: /a/", "")]:
            assert await vet(verifier, Request("Hi", 0, 9, decoding=Decoding(grammar=grammar))) == reason

    engine.run(script)


@pytest.mark.parametrize("fault", [*FAULTS, "lies"])
def test_an_inherited_session_that_the_engine_cannot_split_ends_alone(engine, fault):
    async def script(verifier):
        bad = job(f"parts {fault}", 1)
        assert verifier.parts(bad.session, bad.request)[-1].key == bad.session
        assert await verify(verifier, [job("Hi"), bad]) == [FIRST, NOTHING]
        assert verifier.objection(bad.request) == BLAMED

    engine.run(script)


def test_a_session_that_was_cached_by_other_parts_gets_no_token(engine):
    async def script(verifier):
        (short := job("Hello")).prefill = 1
        assert await verify(verifier, [short]) == [NOTHING]

    engine.run(script)


@pytest.mark.parametrize("token", [300, 600, 900], ids=FAULTS)
def test_a_token_that_the_engine_cannot_spell_ends_only_a_reply_that_has_stop_strings(engine, token):
    async def script(verifier):
        jobs = [job(str(token), 1, stop=("never",)), job(str(token), 2), job("Hi", 3, stop=("T",))]
        verdicts = [NOTHING, Verdict([token], Finish.NOT_YET), Verdict(list(b"T"), Finish.STOP_STRING)]
        assert await verify(verifier, jobs) == verdicts
        assert [verifier.objection(each.request) for each in jobs] == [BLAMED, "", ""]
        assert reply_text(verifier.text, [*b"A", token, *b"B"]) == "AB"

    engine.run(script)


@pytest.mark.parametrize("fault", FAULTS[:2])
def test_a_failing_template_or_encoder_costs_only_shared_text_and_guesses(engine, fault):
    async def script(verifier):
        assert rendered(verifier.text, [ChatMessage("user", f"chat_prompt {fault}")], ()) == ""
        assert verifier.text.encode(f"encode {fault}") == []
        assert verifier.text.encode("Hi") == list(b"Hi")

    engine.run(script)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_reading_process_that_is_killed_or_stopped_costs_no_request(engine, number):
    async def script(verifier):
        assert await vet(verifier, Request("Hi", 0, 9)) == ""
        running = readers()
        assert len(running) == 3
        for reader in running:
            reader.send_signal(number)
        assert await vet(verifier, Request("Hello", 0, 9)) == ""
        assert await verify(verifier, [job("Hello")]) == [FIRST]
        await asyncio.to_thread(until, partial(verifier.at_hand, SLOW_TO_READ))
        assert digest(SLOW_TO_READ) in verifier._splits._kept

    engine.run(script)


def test_a_verifier_is_not_used_before_all_its_readers_have_loaded(engine, monkeypatch):
    """One that was killed while it loaded would fail its first call, and that stops a server."""

    def loaded(child):
        answer = original(child)
        waited_for.add(child._process.pid)
        return answer

    async def script(verifier):
        pids = {reader.pid for reader in readers()}
        assert len(pids) == 3
        assert pids <= waited_for

    waited_for, original = set(), Child.loaded
    monkeypatch.setattr(Child, "loaded", loaded)
    engine.run(script)


def test_every_reading_process_that_ends_is_started_again_before_it_is_needed(engine):
    async def script(verifier):
        assert await vet(verifier, Request("Hi", 0, 9, decoding=Decoding(grammar="start: /a/"))) == ""
        killed = readers()
        assert len(killed) == 4
        for reader in killed:
            reader.kill()
        await asyncio.to_thread(until, lambda: len(set(readers()) - set(killed)) == 4)

    engine.run(script)


@pytest.mark.parametrize("fault", ["exits", "hangs", "breaks"])
def test_a_request_that_needs_a_new_process_costs_two_whatever_the_batch(engine, fault):
    async def script(verifier):
        for _ in range(2):  # until then, a batch is given a minute
            await verify(verifier, [job("Hi")])
        jobs = [job(f"verify {fault}" if seed == 11 else "Hi", seed) for seed in range(32)]
        for _ in range(2):
            assert await verify(verifier, jobs) == [FIRST] * 11 + [NOTHING] + [FIRST] * 20
        assert len(engine.starts()) == 1 + 2

    engine.run(script)


SLOW_TO_READ = Request("parts is slow" + " and long" * 1000, 0, 9)


@pytest.mark.parametrize("learns", ["by vetting", "as a guest"])
def test_the_loop_does_not_wait_for_a_long_prompt_to_be_counted(engine, learns):
    """A count on the loop would wait for the orders to change, and so fail."""

    async def script(verifier):
        if learns == "by vetting":
            assert await vet(verifier, SLOW_TO_READ) == ""
        engine.order("parts waits")
        if learns == "as a guest":
            texts = GuestTexts(Prefill(verifier, VerifierCost(verifier.max_batch)))
            extend = partial(texts.extend, 0, Excerpt(b"session", SLOW_TO_READ, 0, b""), 0.0)
            assert extend() is None
            engine.order("")
            await asyncio.to_thread(until, extend)
            engine.order("parts waits")
        assert verifier.parts(b"session", SLOW_TO_READ)[-1] == Part(b"session", len(SLOW_TO_READ.prompt))

    engine.run(script)


def test_the_loop_does_not_wait_for_one_brief_count_after_another():
    reader = SimpleNamespace(call=lambda *_: time.sleep(0.01) or (Part(b"", 1),))
    splits, requests = Splits(reader), [replace(SLOW_TO_READ, seed=seed) for seed in range(100)]
    with ThreadPoolExecutor(1) as thread:
        waited_for = [request for request in requests if splits.at_hand(request, reader, thread)]
    assert len(waited_for) < 50
    assert all(splits.at_hand(request, reader, thread) for request in requests)


def test_the_loop_does_not_count_one_short_prompt_after_another():
    """As at a takeover by a standby that has only just caught up."""
    counters = []
    reader = SimpleNamespace(call=lambda *_: counters.append(get_ident()) or time.sleep(0.01) or (Part(b"", 1),))
    splits = Splits(reader)
    with ThreadPoolExecutor(1) as thread:
        for request in (Request("short", seed, 9) for seed in range(100)):
            if splits.at_hand(request, reader, thread):
                splits.parts(b"session", request)
    assert counters.count(get_ident()) < 50


def test_a_saved_prompt_is_not_counted_behind_a_slow_one(engine, monkeypatch):
    monkeypatch.setattr("draftcell.models.plugin.reader.QUICK_S", 600)

    async def script(verifier):
        engine.order("parts waits")
        assert not verifier.at_hand(SLOW_TO_READ)
        try:
            async with asyncio.timeout(2):
                while not verifier.at_hand(Request("a rider's prompt " * 300, 0, 9)):
                    await asyncio.sleep(0.01)
        finally:
            engine.order("")

    engine.run(script)


def test_prompts_that_are_read_ahead_need_no_count_later_though_one_before_them_fails(engine):
    async def script(verifier):
        saved, short = replace(SLOW_TO_READ, layout=Layout((5,), 0)), Request("parts is slow", 0, 9)
        requests = Request("parts exits", 0, 9), saved, short
        while digest(short) not in verifier._splits._kept:
            verifier.read_ahead((b"%d" % number, request) for number, request in enumerate(requests))
            await asyncio.sleep(0.01)
        engine.order("parts waits")
        for request in requests[1:]:
            assert sum(part.tokens for part in verifier.parts(b"session", request)) == len(request.text)

    engine.run(lambda verifier: asyncio.wait_for(script(verifier), 60))


def test_a_saved_prompt_is_not_counted_behind_new_requests(engine, monkeypatch):
    monkeypatch.setattr("draftcell.models.plugin.reader.QUICK_S", 600)

    async def script(verifier):
        engine.order("parts waits")
        new = asyncio.create_task(vet(verifier, SLOW_TO_READ))
        await asyncio.sleep(0)
        while not verifier.at_hand(Request("a rider's prompt " * 300, 0, 9)):
            await asyncio.sleep(0.01)
        assert not new.done()
        engine.order("")
        assert await new == ""

    engine.run(lambda verifier: asyncio.wait_for(script(verifier), 20))


def test_a_vetted_prompt_is_not_counted_again_for_a_job_that_has_it_as_it_was_saved(engine):
    async def script(verifier):
        saved = replace(SLOW_TO_READ, layout=Layout((5,), 0))
        assert await vet(verifier, saved.laid_out()) == ""
        engine.order("parts waits")
        assert sum(part.tokens for part in verifier.parts(b"session", saved)) == len(saved.prompt)

    engine.run(script)


def signalled(folder, call, numbers):
    """A prompt on which that call's process gets one of the signals, as if from outside, until none is left."""
    (folder := folder / "signals").mkdir()
    for place, number in enumerate(numbers):
        (folder / f"{number:d}.{place}").touch()
    return f"{call} meets the signals in {folder}"


@pytest.mark.parametrize("call", ["verify", "objection"])
@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_process_that_is_killed_or_stopped_three_times_in_a_row_costs_no_request(engine, tmp_path, call, number):
    async def script(verifier):
        for _ in range(2):
            await verify(verifier, [job("Hi")])
        good = job(signalled(tmp_path, call, [number] * 3), 1)
        assert await vet(verifier, good.request) == ""
        assert (await verify(verifier, [good]))[0].tokens

    engine.run(script)


@pytest.mark.parametrize("process", ["reader", "verifier"])
def test_a_process_that_is_killed_twice_while_it_loads_again_stops_no_server(engine, tmp_path, process):
    async def script(verifier):
        engine.order(signalled(tmp_path, "load", [signal.SIGKILL] * 2))
        os.kill(verifier._reader._child._process.pid if process == "reader" else engine.starts()[0][0], signal.SIGKILL)
        assert await verify(verifier, [job("Hi")]) == [FIRST]
        assert not list((tmp_path / "signals").iterdir())

    engine.run(script)


def test_a_gateway_spells_replies_while_a_prompt_is_being_counted(engine):
    """A piece that waited for the count would be given only after the count had failed."""
    text = for_many_users(engine.model, None)
    try:
        with ThreadPoolExecutor(1) as thread:
            counting = thread.submit(text.count, "count hangs")
            until(text._reader._lock.locked)
            assert text.piece(ord("A")) == b"A"
            assert text._reader._lock.locked() and not counting.done()
            assert isinstance(counting.exception(), UserError)
    finally:
        text._reader.close()
        text._speller.close()


def test_one_crash_ends_no_request_even_if_it_was_alone_in_the_batch(engine, tmp_path):
    """Until it has run again, nothing tells it from a request that always crashes the engine."""

    async def script(verifier):
        assert (await verify(verifier, [job(signalled(tmp_path, "verify", [signal.SIGALRM]))]))[0].tokens
        assert len(engine.starts()) == 2

    engine.run(script)


def test_a_request_on_which_the_engine_is_killed_every_time_is_blamed_but_not_for_good(engine, tmp_path, monkeypatch):
    async def script(verifier):
        unlucky = job(signalled(tmp_path, "verify", [signal.SIGKILL] * 5))
        assert await verify(verifier, [unlucky]) == [NOTHING]
        assert verifier.objection(unlucky.request) == CRASHES
        monkeypatch.setattr("draftcell.models.plugin.requests.BLAMED_FOR_S", 0)
        await asyncio.to_thread(until, lambda: not verifier.objection(unlucky.request))
        assert (await verify(verifier, [unlucky]))[0].tokens

    engine.run(script)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="calls-into-a-plug-in.md")
def test_a_request_that_crashes_the_engine_keeps_no_other_waiting_for_its_restart(engine):
    async def script(verifier):
        engine.order("loads for 2 s")
        began = time.monotonic()
        assert await verify(verifier, [job("Hi"), job("verify exits", 1)]) == [FIRST, NOTHING]
        if (waited_s := time.monotonic() - began) > PROMISED_WAIT_S:
            raise TimeoutError(f"the other request waited {waited_s:.1f} s")

    engine.run(script)


def test_a_restart_that_hangs_is_given_up(engine, monkeypatch):
    monkeypatch.setattr("draftcell.models.plugin.child.RESTART_S", 3)

    async def script(verifier):
        engine.order("start hangs")
        with pytest.raises(EngineError, match="did not answer"):
            await verify(verifier, [job("verify exits")])
        assert all(ended(process) for process, _ in engine.starts())

    engine.run(script)


def test_an_engines_workers_end_before_it_starts_again(engine):
    async def script(verifier):
        os.kill(engine.starts()[0][0], signal.SIGKILL)
        assert await verify(verifier, [job("Hi")]) == [FIRST]
        assert [ended(worker) for _, worker in engine.starts()] == [True, False]

    engine.order("has a worker")
    engine.run(script)
    assert all(ended(pid) for start in engine.starts() for pid in start)


@pytest.mark.parametrize("killed", [False, True])
def test_a_server_ends_while_its_engine_hangs_and_leaves_no_process(engine, tmp_path, killed):
    engine.order("has a worker")
    script = f"""
    verifier = load_verifier(ModelSettings(name=model), RealClock())
    open({str(tmp_path / "loaded")!r}, "w").close()
    while not os.path.exists({str(tmp_path / "stop")!r}):
        await asyncio.sleep(0.05)
    """
    server = engine.app(script)
    try:
        until((tmp_path / "loaded").exists)
        engine.order("has a worker, and its start hangs")
        os.kill(engine.starts()[0][0], signal.SIGKILL)
        until(lambda: len(engine.starts()) == 2)
        server.kill() if killed else (tmp_path / "stop").touch()
        assert server.wait(25) == -signal.SIGKILL * killed
        until(lambda: all(ended(pid) for start in engine.starts() for pid in start))
    finally:
        server.kill()


def test_an_app_ends_while_its_drafter_hangs(engine):
    script = """
    load_drafter(model).guess(Request("guess sleeps", 0, 9), [], [], print)
    await asyncio.sleep(0.5)
    """
    app = engine.app(script)
    try:
        assert app.wait(30) == 0
    finally:
        app.kill()


def test_a_slow_tokenizer_is_asked_only_for_what_is_needed_and_may_load_at_its_first_use(engine, tmp_path):
    async def script(verifier):
        assert reply_text(verifier.text, b"Hi") == "Hi"
        assert set(map(int, calls.read_text().split())) == {0, *b"Hi"}  # each process tries one as it starts
        assert "Next train?" in rendered(verifier.text, [ChatMessage("user", "Next train?")], ())

    (calls := tmp_path / "slow text").touch()
    engine.run(script)


def test_a_worker_in_its_own_session_ends_before_a_restart_and_with_a_killed_server(engine, tmp_path):
    engine.order("has a worker in its own session")
    server = engine.app(f"""
    verifier = load_verifier(ModelSettings(name=model), RealClock())
    open({str(tmp_path / "loaded")!r}, "w").close()
    await asyncio.sleep(100)
    """)
    try:
        until((tmp_path / "loaded").exists)
        os.kill(engine.starts()[0][0], signal.SIGKILL)
        until(lambda: len(engine.starts()) == 2)
        assert [ended(worker) for _, worker in engine.starts()] == [True, False]
        server.kill()
        until(lambda: all(ended(pid) for start in engine.starts() for pid in start))
    finally:
        server.kill()
        for pid in (worker for _, worker in engine.starts() if not ended(worker)):
            os.kill(pid, signal.SIGKILL)


def test_work_that_a_stop_cuts_short_is_no_internal_error(engine):
    async def script(verifier):
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
        verifier.submit([job("verify hangs")], errors.append)
        verifier.vet(Request("parts hangs", 0, 9), lambda *answer: errors.append(answer))
        verifier.close()
        await asyncio.sleep(0.1)
        gc.collect()

    errors = []
    engine.run(script)
    assert not errors


def test_requests_that_come_and_go_do_not_push_out_the_count_of_a_running_reply(monkeypatch):
    monkeypatch.setattr("draftcell.models.plugin.splits.MOST_KEPT", 16)
    monkeypatch.setattr("draftcell.models.plugin.splits.AHEAD_S", 0)
    calls = []
    reader = SimpleNamespace(call=lambda _, session, request: calls.append(request) or (Part(session, 1),))
    splits, running = Splits(reader), Request("A long reply", 0, 9)
    for number in range(100):
        with ThreadPoolExecutor(1) as thread:
            splits.read_ahead([(b"running", running)], reader, thread)
        splits.keep(Request("Yes or no?", number, 1), (Part(b"", 1),))
    splits.parts(b"running", running)
    assert len(calls) == 1


def test_an_engine_that_is_killed_as_it_first_loads_or_gives_its_trial_replies_stops_no_server(engine, tmp_path):
    async def script(verifier):
        os.kill(engine.starts()[-1][0], signal.SIGKILL)
        assert await verifier.rehearse([]) == await verifier.rehearse([])
        assert await verify(verifier, [job("Hi")]) == [FIRST]

    engine.order(signalled(tmp_path, "start", [signal.SIGKILL] * 2))
    engine.run(script)
    assert len(engine.starts()) == 4
