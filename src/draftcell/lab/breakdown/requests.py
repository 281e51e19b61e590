"""How long each phase of a request took, and why the slowest were slowest."""

from collections import Counter
from collections.abc import Callable, Sequence
from math import ceil, inf

from draftcell.lab.breakdown.markdown import quantile, spread, table
from draftcell.lab.breakdown.trace import Trace, TracedRequest
from draftcell.lab.check.replies import TOKEN_BYTES
from draftcell.lab.check.waits import RESUME_WITHIN_S
from draftcell.lab.report.on_time import TIME_TO_ANSWER_S
from draftcell.lab.scenario.limit import alone_s
from draftcell.lab.scenario.spec import draw_phones
from draftcell.lab.shaper.uplink import MOST_WITHOUT_SHARE

PARTS = (0.5, 0.9, 0.99, 1)
SLOWEST = 0.01

Measure = Callable[[TracedRequest], float]


def _between(start_s: float, end_s: float) -> float:
    return inf if end_s == inf else end_s - start_s


def _to_first_token_s(request: TracedRequest) -> float:
    return _between(request.asked_s, request.first_token_s)


def _pace_s(request: TracedRequest) -> float:
    return (request.ended_s - request.first_token_s) / max(request.reply.length - 1, 1)


class RequestPhases:
    """Those that were made from the warm-up until 10 s before the end."""

    def __init__(self, trace: Trace) -> None:
        self._trace = trace
        self._scenario = scenario = trace.scenario
        self._phones = draw_phones(scenario)
        self._costs = set(trace.verifiers.values())
        until_s = scenario.duration_s - TIME_TO_ANSWER_S
        self.counted = [each for each in trace.requests.values() if scenario.warmup_s <= each.asked_s < until_s]
        self._ended = [each for each in self.counted if each.ended_s < inf]
        self._usual_pace_s = quantile(map(_pace_s, self._ended), 0.5) if self._ended else 0.0

    def phases(self) -> str:
        """Only a verifier with a cache lists its jobs, and without those the wait for a first token has no parts."""
        everyone = self.counted
        traced = [each for each in everyone if max(each.made_s, each.first_token_s) < inf]
        rows: list[tuple[str, Sequence[TracedRequest], Measure]] = [
            ("Ask to admission", everyone, lambda each: _between(each.asked_s, each.admitted_s)),
            ("**Ask to first token**", everyone, _to_first_token_s),
            ("... until a verifier begins it", traced, lambda each: each.begun_s - each.asked_s),
            ("... until its first token is made", traced, lambda each: each.made_s - each.begun_s),
            ("... until that is saved and on the phone", traced, lambda each: each.first_token_s - each.made_s),
            ("The limit of that", everyone, lambda each: self._least_s(each, 1)),
            (f"**Ask to last token** ({len(everyone) - len(self._ended):,} cut short)", everyone, self._to_end_s),
            ("The limit of that", everyone, lambda each: self._least_s(each, each.reply.length)),
        ]
        lines = [[name, *spread([*map(measure, some)], PARTS)] for name, some, measure in rows if some]
        return table([f"{len(everyone):,} requests", "Typical", "90%", "99%", "Slowest"], lines)

    def slowest(self) -> str:
        """The slowest 1% beside everyone: the medians of what they asked for, and what took most of their time."""
        everyone, count = self.counted, ceil(SLOWEST * len(self.counted))
        to_first, to_end = (sorted(everyone, key=key)[-count:] for key in (_to_first_token_s, self._to_end_s))
        groups = everyone, to_first, to_end
        medians: dict[str, Measure] = {
            "Prompt, in tokens": lambda each: each.reply.prompt_tokens,
            "Reply, in tokens": lambda each: each.reply.length,
            "Channel": lambda each: round(self._phones[each.reply.phone].channel, 2),
        }
        facts: dict[str, Callable[[TracedRequest], bool]] = {
            "Were refused": lambda each: each.refusals > 0,
            "Met a fault, or the 5 s after it": self._met_fault,
        }
        rows = [[name, *(f"{quantile(map(of, some), 0.5):,g}" for some in groups)] for name, of in medians.items()]
        rows += [[name, *(f"{sum(map(of, some)) / len(some):.0%}" for some in groups)] for name, of in facts.items()]
        causes = [
            Counter(self._main_cause(each, whole) for each in some)
            for some, whole in zip(groups, (False, False, True), strict=True)
        ]
        for cause in sorted(set().union(*causes)):
            rows.append([f"Mostly {cause}", *(f"{found[cause] / found.total():.0%}" for found in causes)])
        return table(["", "All, to the first token", "Slowest 1% to the first token", "Slowest 1% to the last"], rows)

    def _main_cause(self, request: TracedRequest, whole: bool) -> str:
        """What took the largest part of its time to the first token, or of its `whole` time."""
        if request.first_token_s == inf:
            return "refusals" if request.refusals else "no answer at all"
        made_s = min(request.made_s, request.first_token_s)
        begun_s = min(request.begun_s, made_s)
        before_s = begun_s - request.asked_s
        radio_s = min(self._radio_s(request, MOST_WITHOUT_SHARE), before_s)
        waiting = "refusals" if request.refusals else "connecting, admission and the line for a verifier"
        parts_s = {
            "its prompt's time on the radio": radio_s,
            waiting: before_s - radio_s,
            "prefill": made_s - begun_s,
            "saving and delivering the first token": request.first_token_s - made_s,
        }
        if whole:
            usual_s = self._usual_pace_s * (request.reply.shown - 1)
            parts_s["the reply's length, at the typical pace"] = usual_s
            parts_s["a slower pace than is typical"] = self._end_s(request) - request.first_token_s - usual_s
        return max(parts_s, key=parts_s.__getitem__)

    def _end_s(self, request: TracedRequest) -> float:
        return min(request.ended_s, self._trace.left_s.get(request.reply.phone, inf), self._scenario.duration_s)

    def _to_end_s(self, request: TracedRequest) -> float:
        return self._end_s(request) - request.asked_s

    def _met_fault(self, request: TracedRequest) -> bool:
        faults_s = (each.fault.t for each in self._trace.recoveries)
        return any(request.asked_s <= t + RESUME_WITHIN_S and t <= self._end_s(request) for t in faults_s)

    def _radio_s(self, request: TracedRequest, share: float) -> float:
        """The time to send its prompt with that part of the uplink."""
        channel = self._phones[request.reply.phone].channel
        bytes_s = share * self._scenario.uplink.capacity_mbit_s * 1e6 / 8 * channel
        return TOKEN_BYTES * request.reply.prompt_tokens / bytes_s

    def _least_s(self, request: TracedRequest, tokens: int) -> float:
        verifier_s = min(alone_s(costs, request.reply.prompt_tokens, tokens) for costs in self._costs)
        return self._phones[request.reply.phone].round_trip_ms / 1000 + self._radio_s(request, 1) + verifier_s
