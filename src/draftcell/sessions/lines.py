"""How old a session is, by clocks that are never compared across histories.

A founding or a recovery may start from old disks, so it cannot know which seconds its cell has counted already. It
therefore begins a line: a random id, with a clock at 0. Takeovers continue that line. A session is stamped with the
line and the second in which it was last served, and has expired once that line's mark is past its second.

A primary adds each second that it serves to every line that it knows. So a line's clock never counts more service than
its sessions have really had, wherever it ran, and copies merge clocks and marks by taking the larger. A line that has
been served for the whole retention closes all others, since their sessions are at least that old.

A mark says under which edition's retention it was made. Restored disks may have forgotten a longer one, so a copy that
was served under that moves what it covers to a twin of the line, which has the same seconds and no such mark.

A stamp is one integer, with the line above the second. Stamps of one line compare as their seconds do.
"""

from collections.abc import Iterable
from hashlib import blake2b

from draftcell.protocol.peer import Lines, Retention
from draftcell.protocol.ranges import LINE_BITS, SECOND_BITS

NO_LINE = 0
CLOSED = (1 << SECOND_BITS) - 1  # a mark that every second is before
SPANS_A_RETENTION = 15
UNKNOWN: tuple[int, ...] = (0, 0)  # the clock and the mark of a line that a copy has not heard of

Marks = dict[int, int]  # by line: the first second that has not expired


def draw(*entropy: object) -> int:
    """The id of a line."""
    return 1 + int.from_bytes(blake2b(repr(entropy).encode(), digest_size=8).digest()) % ((1 << LINE_BITS) - 1)


def stamp_of(line: int, second: int) -> int:
    return line << SECOND_BITS | second


def line_of(stamp: int) -> int:
    return stamp >> SECOND_BITS


def second_of(stamp: int) -> int:
    return stamp & CLOSED


def expired(stamp: int, marks: Marks) -> bool:
    return stamp & CLOSED < marks.get(stamp >> SECOND_BITS, 0)


def marks_of(lines: Lines) -> Marks:
    return {line: mark for line, (_, mark, *_) in lines.items() if mark}


def span_s(retention_s: int) -> int:
    """Sessions expire one span of seconds at a time, and each span has a file to delete."""
    return max(1, retention_s // SPANS_A_RETENTION)


def later(ours: int, theirs: int, now: int) -> int:
    """The stamp for a session of which two copies meet. Two earlier lines have no order, so it then counts as fresh."""
    if line_of(ours) == line_of(theirs):
        return max(ours, theirs)
    return next((stamp for stamp in (ours, theirs) if line_of(stamp) == line_of(now)), now)


def unordered(ours: int, theirs: int, now: int) -> bool:
    """Whether the stamps are of two earlier lines."""
    return len({line_of(ours), line_of(theirs), line_of(now)}) == 3


def joint(ours: int, theirs: int, now: int, known: Lines) -> tuple[int, Lines]:
    """Like `later`, but of two earlier lines' stamps the lesser age is kept. Returns any line that this needs too.

    The younger stamp itself would not do: its line's clock may prove to be behind, and the other use the later one.
    So it moves to a line that only service from now on can age. That is named by its lead over the present line.
    """
    if unordered(ours, theirs, now):
        clocks = ((known.get(line_of(stamp), UNKNOWN)[0], second_of(stamp)) for stamp in (ours, theirs))
        age_s, clock = min((clock - second, clock) for clock, second in clocks)
        line = draw(line_of(now), clock - second_of(now))
        known_clock, mark, *_ = known.get(line, UNKNOWN)
        if age_s > 0 and known_clock <= clock and mark <= clock - age_s:
            return stamp_of(line, clock - age_s), {line: (clock, 0)}
    return later(ours, theirs, now), {}


def place(stamp: int, now: int) -> int:
    """An order of all stamps in which the present line comes last, so that a session's stamp only ever moves on."""
    return (stamp - stamp_of(line_of(now) + 1, 0)) % (1 << LINE_BITS + SECOND_BITS)


def news(ours: Lines, theirs: Lines) -> Lines:
    """The lines that a merge changes."""
    pairs = ((line, ours.get(line, UNKNOWN), other) for line, other in theirs.items())
    merged = {line: (max(own[0], other[0]), *max(own[1:], other[1:])) for line, own, other in pairs}
    return {line: state for line, state in merged.items() if state != ours.get(line)}


def reaching(stamps: Iterable[int]) -> Lines:
    """The least clocks that could have given these stamps."""
    return {line_of(stamp): (second_of(stamp), 0) for stamp in sorted(stamps)}


def ticked(lines: Lines, own: int, retention_s: int) -> Lines:
    """The open lines, one second later.

    A deposed primary's disk may hold one second that was never confirmed, so each mark stays one further back. All the
    marks rise together, once any has passed a span, so that no copy of a session outlasts a later one in another line.
    """
    clocks = {line: min(clock + 1, CLOSED - 1) for line, (clock, mark, *_) in lines.items() if mark != CLOSED}
    marks = {line: max(clock - retention_s - 1, 0) for line, clock in clocks.items()}
    whole = {line: mark - mark % span_s(retention_s) for line, mark in marks.items()}
    due = any(mark > lines[line][1] for line, mark in whole.items())
    return {line: (clock, marks[line] if due and line != own else whole[line]) for line, clock in clocks.items()}


def still_open(lines: Lines) -> tuple[int, ...]:
    return tuple(sorted(line for line, (_, mark, *_) in lines.items() if mark != CLOSED))


def closing(lines: Lines, now: int, retention_s: int) -> Lines:
    """The other lines that are still open, as closed, once the present one has been served for the whole retention."""
    if second_of(now) <= retention_s:
        return {}
    return {line: (lines[line][0], CLOSED) for line in still_open(lines) if line != line_of(now)}


def closable(rival: Lines, own: int) -> list[int]:
    """Which of a rival's lines a primary may close, if a write of its own is then confirmed.

    A line at 0 may be that of a successor which has yet to fence this primary, so a confirmed write proves nothing
    about it. But a successor knows this primary's line. A copy that does not is from a history that never met this one.
    """
    return [line for line, (clock, *_) in rival.items() if clock or own not in rival]


def made_under(retention: Retention, decided: Lines, known: Lines) -> Lines:
    """Those lines, with the retention after each mark that has risen."""
    return {line: (*state, *retention) if state[1] > known[line][1] else state for line, state in decided.items()}


def overruled(ours: Lines, theirs: Lines, served_under: Retention) -> dict[int, tuple[int, tuple[int, int]]]:
    """By each line whose mark rose under an earlier and shorter retention: its twin, with that one's clock and mark."""
    twins, (edition, retention_s) = {}, served_under
    for line, (clock, mark, *under) in news(ours, theirs).items():
        if under[1:] and under[0] <= edition and under[1] < retention_s and mark > (own := ours.get(line, UNKNOWN)[1]):
            twins[line] = draw(line, own, served_under), (clock, max(own, clock - retention_s - 1))
    return twins


def behind_s(ours: Lines, theirs: Lines) -> int:
    """The seconds of service that the other copy has seen and ours has not, as far as one line shows."""
    return max([0, *(clock - ours.get(line, UNKNOWN)[0] for line, (clock, *_) in theirs.items())])
