"""Adding records up, by cell or by rider."""

from collections import defaultdict
from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

from draftcell.logbook.record import RequestRecord
from draftcell.logbook.stories import Story, stories

Grouping = Literal["cell", "rider"]


class Totals(Struct):
    """A request counts once, however many servers had a part in it. One that moved counts in each of its cells."""

    requests: int = 0
    finished: int = 0
    refused: int = 0  # at least once, even if it was then served
    failed: int = 0
    denials: int = 0  # of links, which come before any request
    prompt_tokens: int = 0
    cached_tokens: int = 0
    reply_tokens: int = 0
    longest_wait_s: float = 0.0  # for a first token or a later one, through refusals and failovers

    def add(self, story: Story) -> None:
        if story[0].outcome == "denied":
            self.denials += sum(sum(record.denials.values()) for record in story)
            return
        if story[-1].outcome == "other_model" and len(story) == 1:  # which is how a gateway learns of the model
            return
        self.requests += 1
        self.finished += any(record.outcome == "finished" for record in story)
        self.refused += any(record.refusals for record in story)
        self.failed += story[-1].outcome == "failed"
        self.prompt_tokens += max(record.prompt_tokens for record in story)
        self.cached_tokens += max(record.cached_tokens for record in story)
        self.reply_tokens += _distinct_tokens(story)
        self.longest_wait_s = max(self.longest_wait_s, *map(_longest_wait_s, story))


def add_up(records: Iterable[RequestRecord], by: Grouping) -> dict[str | int | None, Totals]:
    """The busiest come first. Denials that name no cell or rider are under None."""
    groups: dict[str | int | None, list[RequestRecord]] = defaultdict(list)
    for record in records:
        groups[record.cell if by == "cell" else record.rider or None].append(record)
    totals = {key: Totals() for key in groups}
    for key, group in groups.items():
        for story in stories(group):
            totals[key].add(story)
    return dict(sorted(totals.items(), key=lambda item: (-item[1].reply_tokens, -item[1].requests, str(item[0]))))


def _distinct_tokens(story: Story) -> int:
    """A deposed primary may have made tokens that were never saved, and that its successor made again."""
    count = reached = 0
    for record in sorted(story, key=lambda record: record.position):
        end = record.position + record.tokens
        count += max(end - max(record.position, reached), 0)
        reached = max(reached, end)
    return count


def _longest_wait_s(record: RequestRecord) -> float:
    """A phone that resumes by itself may have been away, so its own word counts only after a failover."""
    first_ms = record.end_ms if record.first_token_ms is None else record.first_token_ms
    if record.failover:
        first_ms += record.waited_ms
    return max(first_ms, record.longest_wait_ms) / 1000
