"""The rules that turn an old folder or record into a new one, and what the judge expects of them."""

from copy import copy
from itertools import product

from .old_cell import AHEAD
from .rules import CONVERTED
from .state import CLOSED, Old, R, Thing, begins, blank, put


def listed(old):
    return tuple(sorted((first, name) for name, first in old.lines.items()))


def lines_of(old, fleet):
    """Each line's first second and id. Two folders share an id only if they counted the same seconds up to it."""
    if not (lines := listed(old)):
        return [(0, ("unnamed", 0 if fleet.broken("unnamed-shared") else old.followed or fleet.unique()))]
    if fleet.broken("one-id-a-folder"):
        return [(0, lines)]
    ids = [lines[: at + 1] for at in range(len(lines))]
    return [(0, ("before", lines[0])), *((first, line) for (first, _), line in zip(lines, ids, strict=True))]


def convert(old, fleet):
    new, lines = blank(), lines_of(old, fleet)
    ends = {line: end for (_, line), (end, _) in zip(lines, [*lines[1:], (CLOSED, None)], strict=True)}
    new.promised, new.told, unserved = old.progress[0], old.told, 0 if fleet.broken("recoveries-count") else AHEAD
    new.clocks = {line: max(old.clock - unserved * later, 0) for later, line in enumerate(reversed(ends))}
    closes = not fleet.broken("old-lines-open")
    new.marks = {line: CLOSED if old.mark > end and closes else old.mark for line, end in ends.items()}
    new.earlier = new.clocks, new.marks, {}
    for owner, before in old.erasures.items():
        new.filters |= {(owner, line): before for line in (ends if fleet.broken("filter-own-lines") else [None])}
        if not fleet.broken("filter-by-second"):
            new.filters |= {(owner, line): CLOSED for line, end in ends.items() if end <= before - AHEAD}
    for key, row in old.rows.items():
        stamp = next(line for line, end in ends.items() if row.stamp < end), row.stamp
        new.clocks[stamp[0]] = max(new.clocks[stamp[0]], row.stamp)
        put(new, key, row._replace(rank=CONVERTED, stamp=stamp, old=Old(*stamp, old.progress)))
    return new


def convert_record(record, cell, fleet):
    """Only its epoch and its erasures are kept."""
    store = Thing(records={0: (record.progress[0], ()), 1: (0, ())}, erasures=frozenset(), unfinished={}, lines={})
    store.filters = {} if fleet.broken("record-unread") else convert(record, fleet).filters
    store.told = record.told & {each.id for each in cell.erasures if each.owner in record.erasures}
    return store


def install(cell, world):
    """Put the old cell's state in place of the first cell's. Backups are converted too."""
    world.backups = [
        ([([convert(each, world), blank()], frozenset()) for each in folders], convert_record(record, cell, world))
        for folders, record in cell.states
    ]
    world.old_disks(-1, -1)
    world.store, world.judge.served[0] = copy(world.backups[-1][1]), cell.served
    world.judge.knew |= dict.fromkeys(cell.made, frozenset())
    world.judge.asked |= {(key, 0): cell.served for key in world.keys}
    owe(cell, world), spare(cell, world.judge)
    world.judge.audit()


def owe(cell, world):
    """What was shown is owed for the rest of its retention, unless the old release had lost or aged it already."""
    for key, (row, served) in cell.shown.items():
        world.phones[key].text, world.phones[key].home, world.phones[key].knows = row.text, 0, False
        texts = [each.rows[key].text for folders, _ in cell.states for each in folders if key in each.rows]
        if cell.forgot and any(not begins(text, row.text) and not begins(row.text, text) for text in texts):
            world.see("excused: an older release used an epoch twice, and its engine gave two texts")
            continue
        held = cell.primary.rows.get(key)
        whole = held and held.born == row.born and begins(held.text, row.text)
        on_time = whole and cell.primary.clock - held.stamp <= cell.served - served
        current = {at for at, each in enumerate(cell.folders) if each.followed == cell.primary.followed}
        if on_time and (holders := world.judge.holders(0, key, row.text, row.write) & current):
            debt = Thing(key=key, cell=0, text=row.text, born=row.born, write=row.write, until=served + R)
            debt.holders, debt.savers = holders, None
            world.judge.debts.append(debt), world.see("a converted reply was owed")


def spare(cell, judge):
    """An old erasure must reach each copy that its second covers, and each whose lines lead up to its own."""
    copies = [each for folders, record in cell.states for each in (*folders, record)]
    for erasure, teller, holder in product(cell.erasures, copies, copies):
        rows = [row for key, row in holder.rows.items() if key[0] == erasure.owner and row.born < erasure.id]
        for row in rows if erasure.id in teller.told else ():
            related = holder.lines and begins(listed(teller), listed(holder))
            if erasure.id in holder.told or not (related or row.stamp < teller.erasures.get(erasure.owner, 0)):
                erasure.spared.add(row.born)
                judge.seen.add("excused: an old erasure, and a copy whose lines are not its own")
    for erasure in cell.erasures:
        made = ((born, key) for born, (key, knew) in cell.made.items() if erasure.id not in knew)
        erasure.unknown_to = {born: key for born, key in made if key[0] == erasure.owner}
        erasure.forgotten = any(erasure.id in each.told and erasure.owner not in each.erasures for each in copies)
    judge.old_erasures = cell.erasures
