"""Joining servers' records into each request's story, and telling that in plain sentences."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from datetime import UTC, datetime

from draftcell.logbook.record import TOO_LONG, Outcome, RequestRecord
from draftcell.protocol import rules

NOTICED_MS = 500  # a shorter step of a wait is not worth a sentence of its own
ERRORS = {
    TOO_LONG: "its prompt is too long for the model or the cache",
    "bad_request": "the cell or its model cannot take such a request",
    "unknown_session": "the cell has no such reply, which may have expired or been erased",
    "position_not_saved": "the phone has more of the reply than the cell does",
    "text_differs": "the phone has another text than the cell does",
    "replaced": "the rider made another request, which took the seat",
    rules.SYSTEM_PROMPT_REQUIRED: "it lacks the operator's system prompt",
    rules.SYSTEM_TURN_FORBIDDEN: "it has a system message of its own, which the operator forbids",
    rules.PROMPT_OVER_LIMIT: "its prompt is longer than the operator allows",
    rules.REPLY_OVER_LIMIT: "its max_tokens is more than the operator allows",
    rules.CONTENT_FLAGGED: "the operator's moderation service flagged it, or could not read it",
}
ENDINGS: dict[Outcome, str] = {
    "waiting": "It is still waiting.",
    "running": "It is still running.",
    "refused": "The phone did not ask there again.",
    "other_model": "The cell named its model, which the request was not written for. A gateway then asks again.",
    "left": "The phone gave it up.",
    "disconnected": "The phone's link to {server} closed.",
    "stopped": "It lost its seat on {server}, or the phone asked again.",
    "moved": "The rider moved, and another cell took the reply.",
    "deposed": "{server} then stopped being the cell's primary.",
}

Story = list[RequestRecord]  # the earliest first


def stories(records: Iterable[RequestRecord]) -> list[Story]:
    """One for each request, whichever servers had a part in it, and one for all of a rider's denials.

    The records must be in the order of their times. The stories are in that of their latest records.
    """
    found: dict[object, Story] = {}
    for place, record in enumerate(records):
        key: object = place
        if record.outcome == "denied":
            key = record.rider
        elif record.id:
            key = record.rider, record.id
        found[key] = found.pop(key, [])
        found[key].append(record)
    return list(found.values())


def tell(story: Story, stations: Mapping[int, str]) -> list[str]:
    """A heading, and then a sentence for each thing that happened."""
    first = story[0]
    where = "" if first.cell is None else f" at {_station(first.cell, stations)}"
    if first.outcome == "denied":
        return [f"{_date(first.at)}: {shown(first.rider)} was denied{where}", *_denials(story)]
    lines = [f"{_date(first.at)}: request {first.id or 'with no id'} of {shown(first.rider)}{where}"]
    tokens = 0  # that the records so far account for
    for record in story:
        if record.cell is not None and record.cell != first.cell:
            lines.append(f"At {_date(record.at)} it was asked for at {_station(record.cell, stations)}.")
        if record.resumed and record.position > tokens:
            lines.append(f"No server that answered has a record of {_positions(tokens + 1, record.position)}.")
        lines += [*_waits(record), *_seating(record), *_tokens(record), _ending(record)]
        tokens, first = max(tokens, record.position + record.tokens), record
    return lines


def shown(name: str) -> str:
    """A rider may have chosen her name, so it must not steer the terminal or pass for another line."""
    return name if name.isprintable() else ascii(name)


def _denials(story: Story) -> Iterator[str]:
    counts: Counter[str] = Counter()
    for record in story:
        counts.update(record.denials)
    for cause, count in counts.most_common():
        records = [record for record in story if cause in record.denials]
        servers = ", ".join(sorted({record.server for record in records}))
        yield f"Denied {_times(count)} by {servers}, last at {_date(records[-1].at)}: {cause}."


def _waits(record: RequestRecord) -> Iterator[str]:
    if record.failover and record.resumed:
        yield f"The rider waited through a change of primary. {record.server} took the cell over: {record.failover}."
    elif record.failover:
        yield f"It reached {record.server} just as that took the cell over: {record.failover}."
    elif record.resumed:
        origin = "" if record.from_cell is None else f", from cell {record.from_cell}"
        yield f"The phone resumed it on {record.server}{origin}."
    for cause, count in record.refusals.items():
        yield f"{record.server} refused it {_times(count)}: {cause}."
    for cause in record.holds:
        yield f"It was held up on {record.server}: {cause}."


def _seating(record: RequestRecord) -> Iterator[str]:
    seat_ms = record.seat_ms
    if seat_ms is None:
        if record.end_ms >= NOTICED_MS:
            yield f"After {_seconds(record.end_ms)} it had no seat."
        return
    if seat_ms >= NOTICED_MS:
        yield f"It got a seat after {_seconds(seat_ms)}."
    until_ms = record.end_ms if record.admitted_ms is None else record.admitted_ms
    if until_ms - seat_ms >= NOTICED_MS:
        waited = _seconds(until_ms - seat_ms)
        yield f"In its seat it waited {waited} to start, which takes prefill, room and a share of the uplink."


def _tokens(record: RequestRecord) -> Iterator[str]:
    if record.admitted_ms is None or record.first_token_ms is None:
        return
    if record.resumed:
        whole, before = _seconds(record.waited_ms + record.first_token_ms), _seconds(record.waited_ms)
        yield f"The next token came after {whole}, of which {before} passed before the phone asked {record.server}."
    elif record.prompt_tokens:
        prompt = f"a prompt of {record.prompt_tokens:,} tokens with {record.cached_tokens:,} cached"
        yield f"The first token came after {_seconds(record.first_token_ms)}, for {prompt}."
    else:
        yield f"The first token came after {_seconds(record.first_token_ms)}."
    made = f"{record.server} made {_amount(record.tokens)} in {_seconds(record.end_ms - record.admitted_ms)}"
    if record.verifier not in ("", record.server):
        made += f", on the verifier of {record.verifier}"
    if record.longest_wait_ms:
        made += f". The longest wait for one was {_seconds(record.longest_wait_ms)}"
    yield f"{made}."


def _ending(record: RequestRecord) -> str:
    if record.outcome == "failed":
        return f"It failed: {ERRORS.get(record.error, record.error)}."
    if record.outcome != "finished":
        return ENDINGS[record.outcome].format(server=record.server)
    if not record.tokens:
        return f"{record.server} sent the saved reply, which had ended."
    return "The reply reached its limit of tokens." if record.finish == "length" else "The reply ended."


def _station(cell: int, stations: Mapping[int, str]) -> str:
    return f"{stations[cell]} (cell {cell})" if cell in stations else f"cell {cell}"


def _date(at: float) -> str:
    return f"{datetime.fromtimestamp(at, UTC):%H:%M:%S} UTC"


def _seconds(ms: int) -> str:
    return f"{ms / 1000:.2f} s" if ms < 1000 else f"{ms / 1000:.1f} s"


def _positions(first: int, last: int) -> str:
    return f"token {first}" if first == last else f"tokens {first} to {last}"


def _amount(tokens: int) -> str:
    return "1 token" if tokens == 1 else f"{tokens:,} tokens"


def _times(count: int) -> str:
    return "once" if count == 1 else f"{count:,} times"
