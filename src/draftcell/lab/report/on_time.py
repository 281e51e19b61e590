"""How many riders were on time. The promises start at admission, so these figures count refused riders too.

A rider begins to read 2 s after she first asks, and reads 5 tokens a second. She is on time if she never has to wait.
"""

from collections.abc import Collection, Mapping, Sequence
from math import inf

from msgspec import Struct

from draftcell.lab.scenario.spec import Scenario

BEGINS_READING_S = 2.0
READING_TOKENS_S = 5.0
PARKED_AFTER_S = 3.0
TIME_TO_ANSWER_S = 10.0  # an ask made closer than this to the end, or to a fault, says too little
FINAL_S = 20.0


class RiderRequest(Struct, array_like=True, gc=False):
    """One request, as its rider lived through it."""

    phone: int
    asked_s: float
    prompt_tokens: int
    admitted: bool = False
    first_refusal_s: float = inf
    first_token_s: float = inf
    tokens: int = 0
    whole: bool = False
    kept_waiting: bool = False

    @property
    def runs_out_s(self) -> float:
        """When she will have read all that she has."""
        return self.asked_s + BEGINS_READING_S + self.tokens / READING_TOKENS_S

    def refused(self, t: float) -> None:
        self.first_refusal_s = min(self.first_refusal_s, t)

    def read(self, t: float, new_tokens: int, whole: bool) -> None:
        if t > self.runs_out_s:
            self.kept_waiting = True
        self.first_token_s = min(self.first_token_s, t)
        self.tokens += new_tokens
        self.whole = whole


class RiderOutcome(Struct, gc=False):
    asked_s: float
    on_time: bool
    whole: bool
    parked: bool


class Punctuality(Struct, kw_only=True):
    """Each part is of the counted asks, and is 0 if there were none."""

    counted_asks: int  # from the warm-up to 10 s before the end, with any still unanswered when the warm-up ended
    on_time: float
    calm_on_time: float  # of those until 10 s before the first fault
    final_on_time: float  # of those in the last 20 s that count
    on_time_answers_s: float
    whole: float  # they got all of their reply, on time or not
    parked: float  # they had neither a token nor a refusal 3 s after asking
    prefill_ratio: float  # all tokens prefilled in the run, over the tokens of admitted riders' own prompts


def punctuality(
    readers: Collection[RiderRequest], left_s: Mapping[int, float], prefilled_tokens: int, scenario: Scenario
) -> Punctuality:
    """`left_s` has when each phone left, if it did."""
    last_ask_s = scenario.duration_s - TIME_TO_ANSWER_S
    faults_s = [fault.at_s for fault in scenario.faults if fault.at_s > scenario.warmup_s]
    last_calm_ask_s = min(faults_s, default=scenario.duration_s) - TIME_TO_ANSWER_S
    outcomes = []
    for reader in readers:
        gone_s = min(left_s.get(reader.phone, inf), scenario.duration_s)
        answered_s = reader.first_token_s if reader.tokens else gone_s
        if reader.asked_s < last_ask_s and answered_s >= scenario.warmup_s:
            outcomes.append(_outcome(reader, answered_s, gone_s))
    on_time = [each.on_time for each in outcomes]
    counted_s = last_ask_s - scenario.warmup_s
    prompt_tokens = sum(reader.prompt_tokens for reader in readers if reader.admitted)
    return Punctuality(
        counted_asks=len(outcomes),
        on_time=_part(on_time),
        calm_on_time=_part([each.on_time for each in outcomes if each.asked_s < last_calm_ask_s]),
        final_on_time=_part([each.on_time for each in outcomes if each.asked_s >= last_ask_s - FINAL_S]),
        on_time_answers_s=round(sum(on_time) / counted_s, 3) if counted_s > 0 else 0.0,
        whole=_part([each.whole for each in outcomes]),
        parked=_part([each.parked for each in outcomes]),
        prefill_ratio=round(prefilled_tokens / max(prompt_tokens, 1), 4),
    )


def _outcome(reader: RiderRequest, answered_s: float, gone_s: float) -> RiderOutcome:
    left_waiting = not reader.whole and gone_s > reader.runs_out_s
    heard_s = min(answered_s, reader.first_refusal_s)
    return RiderOutcome(
        asked_s=reader.asked_s,
        on_time=not (reader.kept_waiting or left_waiting),
        whole=reader.whole,
        parked=heard_s - reader.asked_s > PARKED_AFTER_S,
    )


def _part(facts: Sequence[bool]) -> float:
    return round(sum(facts) / max(len(facts), 1), 6)
