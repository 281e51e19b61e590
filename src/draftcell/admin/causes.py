"""A fleet's faults in few lines: one for a cause that many servers share, and one for each sick server."""

import re
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

MOST_NAMED, MOST_A_LINE = 12, 4
NO_ANSWER, NOT_SERVED, ON, BUSY = "no answer from {}", "cell {} is not served", "on {}", "{}"
EXPOSED = "cell {} would stop"
LATE = "riders of cell {} are late"
PLURALS = {NOT_SERVED: "cells {} are not served", EXPOSED: "cells {} would stop", LATE: "riders of cells {} are late"}
FIGURE = re.compile(r"(?<![^ (])\d[\d.]*(?![\w-])")


class FleetFinding(NamedTuple):
    heading: str
    subject: str  # for the heading
    text: str
    blamed: str  # a server


def in_lines(findings: Iterable[FleetFinding]) -> list[str]:
    """Findings that differ only in their figures are told by the first of them."""
    alike = defaultdict[tuple[str, str], list[FleetFinding]](list)
    for each in findings:
        alike[each.heading, FIGURE.sub("", each.text)].append(each)
    lines = defaultdict[object, list[str]](list)
    for kind, group in alike.items():
        (heading,), subjects, texts, blamed = (list(dict.fromkeys(column)) for column in zip(*group, strict=True))
        heading = (PLURALS.get(heading, heading) if subjects[1:] else heading).format(some(subjects))
        more = f" (and {len(texts) - 1} more like it)" if texts[1:] else ""
        lines[kind if blamed[1:] or not blamed[0] else blamed[0]].append(f"{heading}: {texts[0]}{more}")
    return list(map(_joined, lines.values()))


def _joined(parts: list[str]) -> str:
    rest = len(parts[MOST_A_LINE:])
    return " | ".join(parts[:MOST_A_LINE]) + (f" | and {rest} more in `draftcell status --json`" if rest else "")


def some(names: Sequence[str]) -> str:
    return ", ".join(names[:MOST_NAMED]) + (f" and {len(names) - MOST_NAMED} more" if names[MOST_NAMED:] else "")
