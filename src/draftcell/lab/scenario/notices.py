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
SEEN_EARLY_S = 2.0  # a lost primary may have saved a notice, which phones then hear of before a retry succeeds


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


def posting(cell: int, text: str, first_at: float) -> dict[str, Any]:
    return {"t": first_at, "event": "posting", "cell": cell, "name": digest(text), "text": text}


def published(cell: int, text: str, first_at: float, done_at: float) -> dict[str, Any]:
    """It is dated early, since phones hear of it before the call returns. That only makes the last stale sooner."""
    return posting(cell, text, max(first_at, done_at - SEEN_EARLY_S)) | {"event": "notice"}
