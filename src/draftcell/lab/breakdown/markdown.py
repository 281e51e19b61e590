"""The tables' text."""

from collections.abc import Iterable, Sequence
from math import ceil, inf


def table(headings: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    lines = [headings, ["---"] * len(headings), *rows]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def quantile(values: Iterable[float], part: float) -> float:
    """The least value that `part` of them do not pass. Unlike an interpolated one, it can be infinite."""
    ordered = sorted(values)
    return ordered[max(ceil(part * len(ordered)) - 1, 0)]


def seconds(time_s: float) -> str:
    return "never" if time_s == inf else f"{time_s:,.2f} s"


def spread(times_s: Sequence[float], parts: Sequence[float]) -> list[str]:
    return [seconds(quantile(times_s, part)) if times_s else "" for part in parts]
