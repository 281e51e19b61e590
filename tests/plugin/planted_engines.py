"""The example engine with one fault planted in it, which the plug-in's argument names."""

import os
import re
import subprocess
import time
from pathlib import Path

from announcer import Announcer, Bytes, Drafter, Verifier
from msgspec.structs import replace

from draftcell.models.plugin import EngineError, Part


class Planted(Announcer):
    def __init__(self, argument):
        super().__init__("")
        self.fault, _, self.flag_file = argument.partition(":")

    def verifier(self, settings):
        if self.fault == "chatty":
            os.write(1, b"Loading the weights...\n")
        return globals().get(self.fault, Verifier)(self, settings)

    def drafter(self, threads):
        return (Overconfident if self.fault == "overconfident" else Drafter)(self.learn())

    def parts(self, session, request):
        if request.prompt == "Say who reads this":
            with Path(self.flag_file).open("a") as servers:
                print(os.getppid(), file=servers)
        return super().parts(session, request)


class Overconfident(Drafter):
    def guess(self, request, tokens):
        return [(65, 1.5)]


class SeesItsNeighbours(Verifier):
    def verify(self, jobs):
        self.crowded = len(jobs) > 3
        return super().verify(jobs)

    def choose(self, request, recent, state):
        return super().choose(request, recent, state + self.crowded)


class SeededByProcess(Verifier):
    def choose(self, request, recent, state):
        return super().choose(request, recent, state + os.getpid() * bool(request.temperature))


class BelievesTheDraft(Verifier):
    def check(self, job, states):
        tokens = super().check(job, states)
        return [job.draft[0], tokens[0]] if job.draft and len(tokens) == 1 else tokens


class CachesRejectedTokens(Verifier):
    def check(self, job, states):
        tokens = super().check(job, states)
        states[-1] += len(tokens) <= len(job.draft)
        return tokens


class FollowsFirstChildren(Verifier):
    def check(self, job, states):
        draft = [token if job.parents.index(job.parents[node]) == node else -1 for node, token in enumerate(job.draft)]
        return super().check(replace(job, draft=draft), states)


class RestartsEachChunk(Verifier):
    def prefill(self, job):
        if job.cached and job.prefill == 1 and job.session in self.cache:
            self.cache[job.session][job.cached] = 0
        return super().prefill(job)


class NeverRollsBack(Verifier):
    def prefill(self, job):
        held = len(self.cache.get(job.session, [0])) - 1
        return super().prefill(replace(job, cached=held, prefill=max(job.cached + job.prefill - held, 0)))


class PrefillsOnlyPrompts(Verifier):
    def prefill(self, job):
        return super().prefill(replace(job, tokens=[0] * job.position))


class HasNoFingerprint(Verifier):
    def __init__(self, engine, settings):
        pass


class HasNoCache(Verifier):
    def __init__(self, engine, settings):
        super().__init__(engine, settings)
        self.cache_tokens = 0

    def prefill(self, job):
        state = 0
        for token in (*job.request.text.encode(), *job.tokens):
            state = self.advance(state, token)
        return [state]


class Flaky(Verifier):
    """It fails after it has changed its cache, in each way that can be seen."""

    def __init__(self, engine, settings):
        super().__init__(engine, settings)
        self.batches = 0

    def verify(self, jobs):
        answers = super().verify(jobs)
        self.batches += 1
        if self.batches == 120:
            os._exit(1)
        if self.batches % 17:
            return answers
        for job in jobs:
            self.cache[job.session][-1] += 1
        faults = [None, [*answers, []], *([wrong * job.check for job in jobs] for wrong in ([999], [1, 2, 3]))]
        if (fault := faults[self.batches // 17 % 4]) and any(fault):
            return fault
        raise MemoryError("out of memory")


class Poisoned(Verifier):
    def verify(self, jobs):
        if any("poison" in job.request.prompt and job.position >= 5 for job in jobs):
            raise IndexError("a bug")
        if any("crash" in job.request.prompt for job in jobs):
            os._exit(1)
        if any("hang" in job.request.prompt and job.position >= 5 for job in jobs):
            time.sleep(1000)
        if Path(self.engine.flag_file).exists() and Path(self.engine.flag_file).read_text() == str(os.getppid()):
            raise EngineError("the accelerator is gone")
        return super().verify(jobs)


class CrashesOnOneServer(Verifier):
    patience_s = 60  # so its server keeps the cell while it restarts

    def verify(self, jobs):
        sick = (flag := Path(self.engine.flag_file)).exists() and flag.read_text() == str(os.getppid())
        if sick and any("crash" in job.request.prompt and job.position >= 5 for job in jobs):
            os._exit(1)
        return super().verify(jobs)


class FewSequences(Verifier):
    cache_sequences = 16

    def prefill(self, job):
        states = super().prefill(job)
        if len(self.cache) > self.cache_sequences:
            raise EngineError("no sequence is free")
        return states


class RoundsByBatch(Verifier):
    """As quantised kernels do, it changes about one token in thirty when it has company."""

    def verify(self, jobs):
        self.alone = len(jobs) == 1
        return super().verify(jobs)

    def choose(self, request, recent, state):
        token = super().choose(request, recent, state)
        return token if self.alone or state % 30 else token ^ 1


class Counted(RoundsByBatch):
    """It adds a byte to a file for each batch. Its fingerprint does not tell which weights it has loaded."""

    def __init__(self, engine, settings):
        super().__init__(engine, settings)
        self.fingerprint = os.environ.get("PLANTED_FINGERPRINT", self.fingerprint)
        self.weights = (engine.weights / "layers" if engine.weights.is_dir() else engine.weights).read_text()

    def verify(self, jobs):
        with Path(os.environ["PLANTED_BATCHES"]).open("a") as batches:
            batches.write(".")
        if "PLANTED_DEAD" in os.environ:
            raise EngineError("the accelerator is gone")
        if any("hang" in job.request.prompt for job in jobs):
            time.sleep(1000)
        return super().verify(jobs)

    def choose(self, request, recent, state):
        return (RoundsByBatch if self.weights == "quantised" else Verifier).choose(self, request, recent, state)


class Weighted(Announcer):
    """Its argument is a file of weights, or a folder with one."""

    def __init__(self, argument):
        super().__init__("")
        self.weights = Path(argument)

    def verifier(self, settings):
        return Counted(self, settings)


class AnswersBySession(HasNoCache):
    """As a client of an inference server might, it files the batch's answers under their sessions."""

    def verify(self, jobs):
        answers = dict(zip([job.session for job in jobs], super().verify(jobs), strict=True))
        return [answers[job.session] for job in jobs]


class ExtendsItsJobs(HasNoCache):
    def check(self, job, states):
        tokens = super().check(job, states)
        job.tokens.insert(0, tokens[0])
        return tokens


class OnAnotherDriver(Verifier):
    """It agrees with itself. Its replies follow the file that its argument names, or one variable of its server's."""

    def __init__(self, engine, settings):
        super().__init__(engine, settings)
        self.driver = len(Path(engine.flag_file).read_text() if engine.flag_file else os.environ["PLANTED_DRIVER"])

    def choose(self, request, recent, state):
        return super().choose(request, recent, state + self.driver)


def misbehave(call, text):
    """If the text says so, as "parts hangs" does."""
    if f"{call} raises" in text:
        raise SystemError("a bug \ud83d")
    if f"{call} exits" in text:
        os._exit(1)
    if f"{call} hangs" in text:
        re.match("(a+)+$", "a" * 99 + "b")  # which holds the interpreter's lock, so no thread could give up on it
    if text.startswith(f"{call} meets the signals in ") and (signals := list(Path(text.split(" in ", 1)[1]).iterdir())):
        signals[0].unlink()
        os.kill(os.getpid(), int(signals[0].stem))


class UnrulyText(Bytes):
    def chat_prompt(self, messages, tools=()):
        misbehave("chat_prompt", messages[0].content)
        return super().chat_prompt(messages, tools)

    def count(self, prompt):
        misbehave("count", prompt)
        return super().count(prompt)

    def encode(self, text):
        misbehave("encode", text)
        return list(text.encode())

    def piece(self, token):
        misbehave("piece", {300: "piece raises", 600: "piece exits", 900: "piece hangs"}.get(token, ""))
        return super().piece(token)


class SlowText(Bytes):
    """Its template loads at its first use, and each piece is a call to another server, which the file records."""

    def __init__(self, calls):
        super().__init__()
        self.calls, self.loaded = calls, False

    def chat_prompt(self, messages, tools=()):
        time.sleep(3 * (not self.loaded))
        self.loaded = True
        return super().chat_prompt(messages, tools)

    def piece(self, token):
        with self.calls.open("a") as calls:
            print(token, file=calls)
        time.sleep(0.011)
        return super().piece(token)


class UnrulyVerifier(Verifier):
    vocabulary, obeys, patience_s = 1000, frozenset({"grammar"}), 0.3
    broken = False

    def verify(self, jobs):
        for job in jobs:
            misbehave("verify", job.request.prompt)
            self.broken |= "verify breaks" in job.request.prompt
        if self.broken:
            raise EngineError("the accelerator has met an illegal address, and needs a new process")
        return super().verify(jobs)

    def choose(self, request, recent, state):
        return int(request.prompt) if request.prompt.isdigit() else super().choose(request, recent, state)


class UnrulyDrafter(Drafter):
    def guess(self, request, tokens):
        if "guess sleeps" in request.prompt:
            time.sleep(1000)
        return super().guess(request, tokens)


class Unruly(Announcer):
    """Each call fails as its input tells it to. Its argument is a folder for the starts' orders and records."""

    text = UnrulyText()

    def __init__(self, argument):
        super().__init__("")
        self.folder = Path(argument)
        if (self.folder / "slow text").exists():
            self.text = SlowText(self.folder / "slow text")
        misbehave("load", (self.folder / "orders").read_text())

    def verifier(self, settings):
        orders = (self.folder / "orders").read_text()
        options = {"close_fds": False, "start_new_session": "in its own session" in orders}
        worker = subprocess.Popen(["sleep", "1000"], **options).pid if "has a worker" in orders else 0
        with (self.folder / "starts").open("a") as starts:
            print(os.getpid(), worker, file=starts)
        misbehave("start", orders)
        time.sleep(2 * ("loads for 2 s" in orders))
        return UnrulyVerifier(self, settings)

    def drafter(self, threads):
        return UnrulyDrafter(self.learn())

    def objection(self, request):
        misbehave("objection", request.prompt)
        return ""

    def slow_objection(self, request):
        misbehave("slow_objection", request.decoding.grammar)
        return ""

    def parts(self, session, request):
        misbehave("parts", request.prompt)
        if request.prompt.startswith("parts is slow"):
            while (self.folder / "orders").read_text() == "parts waits":
                time.sleep(0.01)
        return (Part(session, -1),) if "parts lies" in request.prompt else super().parts(session, request)
