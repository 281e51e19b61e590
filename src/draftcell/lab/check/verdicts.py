"""What the checker found, promise by promise."""

from typing import Literal, get_args

from msgspec import Struct

# "bench" is not a promise. It covers the stand-ins' own rules, and that the history is full enough to prove anything.
Promise = Literal["exact", "saved", "once", "resume", "fair", "bench"]
EXAMPLES_KEPT = 10


class PromiseVerdict(Struct):
    held: bool = True
    violations: int = 0
    examples: list[str] = []


class Verdicts(dict[Promise, PromiseVerdict]):
    def __init__(self) -> None:
        super().__init__({promise: PromiseVerdict() for promise in get_args(Promise)})

    def include(self, others: dict[Promise, PromiseVerdict]) -> None:
        for promise, other in others.items():
            verdict = self[promise]
            examples = (other.examples + verdict.examples)[:EXAMPLES_KEPT]
            self[promise] = PromiseVerdict(verdict.held and other.held, verdict.violations + other.violations, examples)

    def broken(self, promise: Promise, t: float, what: str) -> None:
        verdict = self[promise]
        verdict.held = False
        verdict.violations += 1
        if len(verdict.examples) < EXAMPLES_KEPT:
            verdict.examples.append(f"at {t:.3f} s, {what}")
