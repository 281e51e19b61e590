"""The notices that a scenario's operator publishes."""

import random
from collections.abc import Iterator
from itertools import count
from typing import Any

import msgspec

from draftcell.lab.scenario.spec import Scenario, random_text
from draftcell.models.notices import Posting
from draftcell.sessions.texts import digest

RETRY_S = 0.2
SEEN_EARLY_S = 1.0  # a lost primary may have saved a notice, which phones then hear of just before a retry succeeds


def schedule(scenario: Scenario, cell: int) -> Iterator[tuple[float, str]]:
    """When each is due, and its text. That has no blanks, which a server would trim from its ends."""
    for number in count() if scenario.notice_bytes else ():
        at_s = number * (scenario.notice_every_s or scenario.duration_s)
        if at_s >= scenario.duration_s:
            return
        rng = random.Random(f"{scenario.seed}/notice/{cell}/{number}")
        yield at_s, random_text(scenario.notice_bytes or 0, rng).replace(" ", "-")


def body(text: str) -> bytes:
    return msgspec.json.encode(Posting(text))


def event(cell: int, text: str, first_at: float, last_at: float) -> dict[str, Any]:
    """From when the first call and the one that succeeded began. No phone can have had the text before its `t`."""
    at = max(first_at, last_at - SEEN_EARLY_S)
    return {"t": at, "event": "notice", "cell": cell, "name": digest(text), "text": text}
