"""The rules of a verifier with a cache, from the jobs that a bench history lists for each batch."""

from collections import Counter, defaultdict
from itertools import accumulate

from .record import Violation

KILLS = ("kill", "wipe", "rollback")
# A deposed primary may check for this long before it learns the news.
DEPOSED_S = 5


def tokens_in(text):
    return (len(text.encode()) + 3) // 4


class Verifier:
    """One process. Drops are not listed, so `held` is the most that it can have, and `kept` the least."""

    def __init__(self):
        self.held, self.used_in, self.prefilled_since = Counter(), {}, Counter()
        self.batches, self.kept = [], []

    def use(self, name, tokens):
        """Whatever was not prefilled again since the last use stayed in the cache all that while."""
        if name in self.used_in:
            stayed = max(0, tokens - self.prefilled_since[name])
            self.kept[self.used_in[name]] += stayed
            self.kept[-1] -= stayed
        self.used_in[name], self.prefilled_since[name] = len(self.batches) - 1, 0
        return self.held[name] >= tokens


def check_cache(scenario, history):
    limit, lend = scenario["verifier"].get("cache_tokens", float("inf")), scenario.get("lend", False)
    prefixes = {event["name"]: tokens_in(event["text"]) for event in history if event["event"] == "prefix"}
    asks = {event["session"]: event for event in history if event["event"] == "ask"}
    running, ended = defaultdict(Verifier), []
    made, checker, troubled_until = defaultdict(dict), {}, float("-inf")
    for event in history:
        t, kind = event["t"], event["event"]
        if kind in ("fault", "repair"):
            troubled_until = float("inf") if kind == "fault" else t + DEPOSED_S
        if kind == "repair" and event["kind"] in (*KILLS, "power_cut"):
            ended += [running.pop(n) for n in list(running) if n == event["server"] or event["kind"] == "power_cut"]
        if kind == "ack":
            positions = range(event["position"], event["position"] + len(event["tokens"]))
            if any(made[event["session"]].get(position, float("inf")) > t for position in positions):
                yield Violation("unverified", t, f"{event['session']} was shown a position that no check had yielded")
        if kind != "batch":
            continue
        server, jobs = event["server"], event["jobs"]
        verifier, where = running[server], f"server {server}"
        verifier.batches.append(event)
        verifier.kept.append(0)
        if not len({job[0] for job in jobs}) == len(jobs) == event["sequences"]:
            yield Violation("jobs", t, f"{where} listed {len(jobs)} jobs for {event['sequences']} sequences")
        if event["cached"] > limit:
            yield Violation("cache_size", t, f"{where} held {event['cached']} tokens")
        for name, prefilled, _, _ in jobs:
            verifier.held[name] += prefilled
            verifier.prefilled_since[name] += prefilled
        for name, _, position, yielded in jobs:
            if position is None:
                if yielded:
                    yield Violation("jobs", t, f"{where} yielded tokens for {name} without a check")
                continue
            ask = asks[name]
            text, prefix = tokens_in(ask["prompt"]) + position, ask.get("prefix")
            if not verifier.use(name, text) or (prefix and not verifier.use(prefix, prefixes[prefix])):
                yield Violation("cold_check", t, f"{where} checked {name} without all of its text")
            verifier.held[name] = text + yielded
            for at in range(position, position + yielded):
                made[name].setdefault(at, event["end"])
            # A planned handover changes the checker once; two that take turns are lending.
            last, before, changed_at = checker.get(ask["cell"], (server, None, t))
            if server != last and server == before and not lend and t > troubled_until and t - changed_at < 1:
                yield Violation("lent", t, f"{where} and server {last} took turns to check cell {ask['cell']}")
            checker[ask["cell"]] = (last, before, changed_at) if server == last else (server, last, t)
    for verifier in (*ended, *running.values()):
        for batch, kept in zip(verifier.batches, accumulate(verifier.kept), strict=True):
            if kept > batch["cached"]:
                yield Violation(
                    "cache_size", batch["t"], f"server {batch['server']} kept {kept}, not {batch['cached']}"
                )
