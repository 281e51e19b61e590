"""What differs for a session that a release before 0.5.0 stored. It keeps its `Origin` for good.

A copy then had one clock, and from 0.4.0 a list of its recoveries with the second at which each began. Those seconds
were moved when histories met, so two copies count alike only as far as their lists agree. Each old line therefore takes
a hash of the list up to it as its id.

An erasure was a second of one cell's clock. It joins the fleet's set under ids that say what it took: the sessions
before that second, and all those of the lines that had ended. So one that returns late takes nothing asked since.

Sessions had no rank. Of two texts that differed, that of the copy which was in step later was kept, and it still is.
"""

from collections.abc import Iterable

import msgspec
from msgspec import Struct

from draftcell.protocol.peer import Origin, Rank
from draftcell.protocol.ranges import SECOND_BITS, Second
from draftcell.sessions.lines import CLOSED, draw, line_of, second_of

UNRANKED: Rank = (0, 0)
OLD_ID = 1 << 63  # an id that is drawn never has this bit
WHOLE_LINE = 1 << 62  # the rest of the id is a line, and not a cell and a second
AHEAD_S = 2  # an erasure's second was this far past the clock, and so at most was a recovery's
NO_LINES = (".0", "=")  # how the entries of a list end that name no line

OldErasures = dict[bytes, Second]  # by owner
OldList = dict[str, int]


class OldRecord(Struct):
    erasures: OldErasures = {}
    lines: OldList = {}


def ends(cell: int, listed: OldList) -> dict[int, int]:
    """By id and in order: the second at which each line ended. The first stands for all before the list."""
    named = sorted((since, name) for name, since in listed.items() if not name.endswith(NO_LINES))
    ids = [draw(cell, count, named[: max(count, 1)]) for count in range(len(named) + 1)]
    return dict(zip(ids, [*(since for since, _ in named), CLOSED], strict=True)) if named else {}


def clocks(lines: Iterable[int], clock: int) -> dict[int, int]:
    """Of those lines, which are in order. Each recovery since a line ended may have moved the clock with no service."""
    return {line: max(clock - AHEAD_S * later, 0) for later, line in enumerate(reversed(list(lines)))}


def erasures(cell: int, old: OldErasures, listed: OldList) -> bytes:
    packed, ended = bytearray(), ends(cell, listed)
    for name, before in old.items():
        lines = (WHOLE_LINE | line for line, end in ended.items() if end <= before - AHEAD_S)
        packed += b"".join(name + (OLD_ID | each).to_bytes(8) for each in (cell << SECOND_BITS | before, *lines))
    return bytes(packed)


def erasures_in_record(cell: int, value: bytes | None) -> bytes:
    record = _old_record(value)
    return erasures(cell, record.erasures, record.lines)


def with_erasures_of(old: bytes | None, new: bytes) -> bytes:
    """The new value of a record, with any erasures that its old one held."""
    record = _old_record(old)
    return msgspec.json.encode(msgspec.json.decode(new) | msgspec.to_builtins(record)) if record.erasures else new


def reaches(erasure_id: bytes, origin: Origin | None) -> bool:
    """Whether that erasure takes a session of its owner which does not name it."""
    if (number := int.from_bytes(erasure_id) - OLD_ID) < 0 or origin is None:
        return number < 0
    if number & WHOLE_LINE:
        return line_of(origin.touched) == number - WHOLE_LINE
    cell, before = divmod(number, 1 << SECOND_BITS)
    return origin.cell == cell and second_of(origin.touched) < before


def _old_record(value: bytes | None) -> OldRecord:
    try:
        return msgspec.json.decode(value or b"{}", type=OldRecord)
    except (msgspec.DecodeError, UnicodeError):
        return OldRecord()
