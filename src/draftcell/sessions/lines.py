"""What happens to a copy's seconds when it meets one whose clock ran on elsewhere.

A recovery begins a line of primaries. If it had only old disks, the line counts seconds that a copy which was away has
counted already, so the marks and erasures of each would hit the wrong sessions of the other. Each copy, and the cell's
record, therefore lists the lines that it knows, with the second at which each began. Before a copy takes anything from
another, it carries its lines forward, with their sessions and erasures:

- a line that both know, to the later of their two seconds for it;
- a line that only this copy knows, past the other's clock, since it came later.

If each has a line that the other lacks, as when the record was lost along with the disks, the lines show no order. A
primary that is already serving, or takes over from one, is then the later, since its census has given up all that it
did not merge. Otherwise the one that is behind catches up with the other's clock. Its sessions keep their age, and no
erasure crosses over.

The last release names no lines, so its copies get an entry for all that they may have followed. Epochs and seconds can
both come twice, so that entry stands only for lines that began beside such a server. With others, the order is unknown.
So it is if such a copy was emptied and `forgot` its epoch, except that a line which is being served is the later.
"""

from collections.abc import Callable
from itertools import count
from operator import itemgetter
from typing import NamedTuple

from draftcell.protocol.limits import PROMISED_RESUME_S
from draftcell.protocol.peer import NO_PROCESS, Holdings, Lines, Piece
from draftcell.sessions.table import Erasures, Table, owner

AHEAD_S = 2  # of the cell's clock, that an erasure reaches: a deposed primary's disk may hold the next second
MOST_LINES = 256
UNNAMED = f".{NO_PROCESS}"
EVENED = "="  # after a line's name, makes an entry which says that it has moved without its erasures
MIXED = "+"  # ends the name of a line that began beside a server of the last release
VAGUE = "~"  # ends the name of a line whose first second is unknown, and so stands for all that was held
SLACK_S = PROMISED_RESUME_S  # that a clock may run on while two copies are being compared


class Summary(NamedTuple):
    lines: Lines | None  # the last release gives none
    clock: int
    erasures: Erasures
    mark: int = 0
    serving: bool = False


Copy = Summary | Table | Holdings


class Shift(NamedTuple):
    lines: Lines  # that must move
    seconds: int
    erasures: frozenset[bytes] = frozenset()  # and whose erasures move with them
    evens: bool = False


def begin(table: Table, epoch: int, start: int, mixed: bool = False) -> None:
    """In a second of its own, so that no session which it inherits can pass for one that it served."""
    table.clock += bool(table.clock or table.lines)
    join(table, {f"{epoch}.{start}{MIXED * mixed}": table.clock})


def name_vaguely(table: Table, epoch: int, start: int) -> None:
    """For a line that the last release began. Such a line only catches up with another's clock."""
    join(table, {f"{epoch}.{start}.{table.clock}{VAGUE}": table.mark})


def second_s(table: Table) -> int:
    """How long the clock's present second lasts. It pays back the seconds that lines took to begin in."""
    firsts = set(_named(table.lines).values())
    return next(length for length in count(1) if table.clock + 1 - length not in firsts)


def erasure_second(copy: Copy) -> int:
    """For an erasure that is made now. It is later than any which the line inherited, so the two can be told apart."""
    return copy.clock + AHEAD_S


def followed_unnamed(table: Table, epoch: int) -> None:
    """The last release names no lines. This entry stands for all that began by that epoch and by this second."""
    join(table, {f"{epoch}{UNNAMED}": table.clock})


def followed_by(ours: Lines, epoch: int) -> Lines:
    """Our lines that a copy of the last release has, which ran on further than we did and was in step in that epoch."""
    return {line: since for line, since in _named(ours).items() if _epoch(line) <= epoch}


def join(table: Table, theirs: Lines) -> None:
    if later := {line: since for line, since in theirs.items() if since > table.lines.get(line, -1)}:
        newest = sorted((table.lines | later).items(), key=itemgetter(1, 0))[-MOST_LINES:]
        table.lines = dict(newest)


def means_the_same(erasure: int, ours: Lines, theirs: Lines) -> bool:
    """The other has each of our lines where we do, and had begun no other by the second in which it was made.

    Otherwise it would pass for a later second of that line, and all of the line's sessions would age to it.
    """
    lacking = (since for line, since in _named(theirs).items() if line not in ours)
    return within(ours, theirs) and all(erasure - AHEAD_S < since for since in lacking)


def earlier(ours: Lines, theirs: Lines) -> bool:
    """The other has all of our lines, and has moved one or begun another since."""
    named = _named(ours)
    return named != _named(theirs) and all(theirs.get(line, -1) >= since for line, since in named.items())


def within(ours: Lines, theirs: Lines) -> bool:
    """The other has each of our lines where we do."""
    return _named(ours).items() <= theirs.items()


def remembered(ours: Lines, theirs: Lines) -> Lines:
    """Without those that the other may have dropped to make room."""
    oldest = min(theirs.values()) if len(theirs) >= MOST_LINES else -1
    return {line: since for line, since in ours.items() if line in theirs or since > oldest}


def carried(second: int, then: Lines, now: Lines) -> int:
    """Where that second is, once its line has moved as it has since."""
    began = [(since, line) for line, since in _named(then).items() if since <= second]
    return second + now[max(began)[1]] - max(began)[0] if began else second


def crossed(ours: Lines, theirs: Lines | None) -> bool:
    return bool(theirs and _lacking(_named(ours), theirs) and _lacking(_named(theirs), ours))


def forked(ours: Lines, theirs: Lines) -> bool:
    """We have a line that the other lacks, and nothing shows that it is the later."""
    own = _lacking(_named(ours), theirs)
    return crossed(ours, theirs) or _vague(own) or bool(_within_unnamed(own, theirs))


def behind(ours: Copy, theirs: Copy, serving: Copy | None = None, forgot: bool = False) -> Shift | None:
    """What our copy must carry next, before it takes the other's clock, lines or erasures. Either may be `serving`."""
    if ours.lines is None or theirs.lines is None:
        return None
    named, known = _named(ours.lines), theirs.lines
    own = _lacking(named, known)
    if late := {line: since for line, since in named.items() if known.get(line, since) > since}:
        since = min(late.values())
        moving = late | {line: second for line, second in own.items() if second >= since}
        evened = any(line + EVENED in known for line in late)
        stayed = {name for name, before in ours.erasures.items() if evened and theirs.erasures.get(name) == before}
        return Shift(moving, min(known[line] - late[line] for line in late), _made_since(ours, since) - stayed)
    ordered = serving is not None and crossed(ours.lines, known)
    if not own or (ordered and serving is theirs):
        return None
    since = max(own.values()) if forgot else min(own.values())
    unordered = serving is not ours if forgot else forked(ours.lines, known) and not ordered
    if unordered or _vague(own) or any(named[line] > since for line in named if line in known):
        return Shift(own, gap, evens=True) if (gap := theirs.clock - ours.clock) > SLACK_S else None
    news = (before for name, before in theirs.erasures.items() if before > ours.erasures.get(name, 0))
    reach = max([theirs.clock - 1, *news])
    if (reach <= since and theirs.clock < max(since, 1)) or reach + AHEAD_S <= ours.mark:  # or it has all expired
        return None
    return Shift(own, reach + AHEAD_S - since, _made_since(ours, since), evens=forgot)


def far_behind(ours: Copy, theirs: Copy, serving: Copy | None) -> bool:
    """By more than the other's clock can have run on since our copy carried its lines."""
    return (shift := behind(ours, theirs, serving)) is not None and shift.seconds > SLACK_S


def carry(
    table: Table, theirs: Copy, erase: Callable[[Erasures], object], serving: Copy | None = None, forgot: bool = False
) -> list[Piece]:
    """Move all that is behind. `erase` applies the erasures that move.

    Each copy moves its own sessions. The pieces that are returned are of the few others that must be touched.
    """
    while shift := behind(table, theirs, serving, forgot):
        table.move(min(shift.lines.values()), shift.seconds)
        moved = {line: second + shift.seconds for line, second in shift.lines.items()}
        table.lines = table.lines | moved | {line + EVENED: moved[line] for line in moved if shift.evens}
        erase({name: table.erasures[name] + shift.seconds for name in sorted(shift.erasures)})
    if theirs.lines is None or (serving is theirs and crossed(table.lines, theirs.lines)):
        return []
    return _spare(table, theirs.lines, theirs.erasures) if forgot or forked(table.lines, theirs.lines) else []


def moved_pieces(table: Table, since: int, erased: Erasures) -> list[Piece]:
    """A move from that second on, for a copy of the last release, which moves nothing itself.

    It applies the erasures that moved first, and so needs their riders' later sessions again in full.
    """
    moved = table.touched_since(since)
    return [each.piece(0 if owner(each.head.phone) in erased else len(each.tokens)) for each in moved]


def _spare(table: Table, theirs: Lines, erasures: Erasures) -> list[Piece]:
    """Where the order of two lines is unknown, the erasures of one take nothing that the other served."""
    since, pieces = min(_lacking(_named(table.lines), theirs).values()), []
    for session in table.owned_by(new := table.new_erasures(erasures)):
        if since <= session.touched < (before := new[owner(session.head.phone)]):
            table.hold(session.id)
            session.touched, table.clock = before, max(table.clock, before)
            pieces.append(session.piece(len(session.tokens)))
    return pieces


def _named(lines: Lines) -> Lines:
    return {line: since for line, since in lines.items() if not line.endswith((UNNAMED, EVENED))}


def _vague(lines: Lines) -> bool:
    return any(line.endswith(VAGUE) for line in lines)


def _lacking(ours: Lines, theirs: Lines) -> Lines:
    """Those that the other has neither listed, nor forgotten, nor followed without a name."""
    remembered = min(theirs.values()) if len(theirs) >= MOST_LINES else 0
    followed = {line for line in _within_unnamed(ours, theirs) if line.endswith(MIXED)} | theirs.keys()
    return {line: since for line, since in ours.items() if line not in followed and since >= remembered}


def _within_unnamed(ours: Lines, theirs: Lines) -> list[str]:
    unnamed = [(_epoch(line), second) for line, second in theirs.items() if line.endswith(UNNAMED)]
    return [line for line in ours if any(_epoch(line) <= epoch and ours[line] <= second for epoch, second in unnamed)]


def _epoch(line: str) -> int:
    return int(line.partition(".")[0])


def _made_since(copy: Copy, since: int) -> frozenset[bytes]:
    """An erasure that is ahead of the clock came from an operator's command, in another copy's seconds."""
    last = erasure_second(copy)
    return frozenset(name for name, before in copy.erasures.items() if since + AHEAD_S <= before <= last)
