"""A cell of 0.4.0 or earlier, in just enough detail to leave the folders and the record that a conversion can meet.

It has one clock, which forks at a recovery. 0.4.0 lists its recoveries as lines, and moves a line's seconds past the
clock of a copy that returns. Earlier releases name no lines, and a damaged folder can lose its list.
"""

from copy import deepcopy

from .state import ALL, R, Row, Thing, begins, larger

AHEAD = 2  # seconds that an erasure reaches beyond the clock


def empty():
    """Only the judge reads `told`, the erasures that have reached it."""
    return Thing(clock=0, mark=0, lines={}, erasures={}, rows={}, progress=(0, 0), followed=None, told=frozenset())


def sweep(folder):
    def alive(key, row):
        return row.stamp >= max(folder.mark, folder.erasures.get(key[0], 0))

    folder.rows = {key: row for key, row in folder.rows.items() if alive(key, row)}
    folder.erasures = {owner: before for owner, before in folder.erasures.items() if before > folder.mark}


def shift(folder, since, by):
    folder.clock += by
    folder.lines = {line: first + by * (first >= since) for line, first in folder.lines.items()}
    folder.erasures = {owner: before + by * (before - AHEAD >= since) for owner, before in folder.erasures.items()}
    folder.rows = {key: row._replace(stamp=row.stamp + by * (row.stamp >= since)) for key, row in folder.rows.items()}


def carry(ours, theirs):
    for line in sorted(ours.lines.keys() & theirs.lines.keys(), key=ours.lines.get):
        if (by := theirs.lines[line] - ours.lines[line]) > 0:
            shift(ours, ours.lines[line], by)
    own = [first for line, first in ours.lines.items() if line not in theirs.lines]
    if own and theirs.clock >= max(1, min(own)):
        shift(ours, min(own), theirs.clock + AHEAD - min(own))


def merge(ours, theirs):
    carry(ours, theirs)
    carry(theirs := deepcopy(theirs), Thing(lines=ours.lines, clock=0))
    ours.clock, ours.mark = max(ours.clock, theirs.clock), max(ours.mark, theirs.mark)
    ours.lines, ours.erasures = larger(ours.lines, theirs.lines), larger(ours.erasures, theirs.erasures)
    theirs.mark, theirs.erasures, ours.told = ours.mark, ours.erasures, ours.told | theirs.told
    sweep(ours), sweep(theirs)
    for key, row in theirs.rows.items():
        short, long = sorted((mine := ours.rows.get(key, row), row), key=lambda each: len(each.text))
        kept = long if begins(long.text, short.text) else row if theirs.progress > ours.progress else mine
        ours.rows[key] = kept._replace(stamp=max(mine.stamp, row.stamp))
    ours.progress = max(ours.progress, theirs.progress)


class OldCell:
    """Each method is a step of a history."""

    def __init__(self, size, unique):
        self.folders, self.record, self.unique = [empty() for _ in range(size)], empty(), unique
        self.served, self.shown, self.erasures, self.made, self.backups = 0, {}, [], {}, []
        self.primary, self.listed, self.names_lines = self.folders[0], [], True
        self.borrowed = 0  # a line begins in a second of its own, and the clock then stands still for one
        self.top, self.forgot = 0, False  # the highest epoch, and whether any was used twice
        self.backup()

    @property
    def states(self):
        """The folders and the record, at each backup and now."""
        return [*self.backups, (self.folders, self.record)]

    def release(self, names_lines):
        self.names_lines = names_lines

    def recover(self, first, without=None, listed=2):
        size = len(self.folders)
        ring = [(first + each) % size for each in range(size)]
        self.primary, *others = [self.folders[at] for at in ring if at != without]
        for other in self.record, *others:
            merge(self.primary, other)
        if self.names_lines:
            ahead = bool(self.primary.clock or self.primary.lines)
            self.primary.clock, self.borrowed = self.primary.clock + ahead, self.borrowed + ahead
            self.primary.lines[self.unique()] = self.primary.clock
        self.primary.progress, self.primary.followed = (self.primary.progress[0] + 1, 0), self.unique()
        self.listed, epoch = others[:listed], self.primary.progress[0]
        self.forgot, self.top = self.forgot or epoch <= self.top, max(self.top, epoch)
        self.note(), self.write()

    def enlist(self, at):
        if self.listed and (folder := self.folders[at]) not in (self.primary, *self.listed):
            progress, folder.progress = self.primary.progress, (0, 0)  # a primary that serves keeps its own text
            merge(self.primary, folder)
            self.primary.progress, self.listed = progress, [*self.listed[-1:], folder]
            self.note(), self.write()

    def note(self):
        vars(self.record).update(deepcopy(vars(self.primary)), rows={})
        made = (before - AHEAD for before in self.record.erasures.values())
        self.record.clock = max([self.record.mark, *self.record.lines.values(), *made])

    def write(self, reach=ALL):
        """Whether it was confirmed."""
        self.primary.progress = self.primary.progress[0], self.unique()
        reached = [folder for folder in self.listed if reach >> self.folders.index(folder) & 1]
        for folder in reached:
            vars(folder).update(deepcopy(vars(self.primary)))
        return bool(reached)

    def token(self, rider, reach=ALL, steady=False):
        key, primary = (rider % 2, rider), self.primary
        if self.listed and primary.clock >= primary.erasures.get(key[0], 0):
            row = primary.rows.get(key) or Row((), None, 0, frozenset(), 0, self.unique(), 0)
            self.made.setdefault(row.born, (key, primary.told))
            text = *row.text, (0, 0 if steady else self.unique())
            row = primary.rows[key] = row._replace(text=text, stamp=primary.clock, write=self.unique())
            if self.write(reach):
                self.shown[key] = row, self.served

    def seconds(self, number, reach=ALL):
        for _ in range(number):
            self.served += (confirmed := self.write(reach))
            if confirmed and self.borrowed:
                self.borrowed -= 1
            elif confirmed:
                self.primary.clock += 1
                self.primary.mark = max(self.primary.mark, self.primary.clock - R - 1)
                sweep(self.primary), self.write(reach)
                if self.primary.erasures != self.record.erasures:
                    self.note()

    def erase(self, owner, reach=ALL):
        if self.listed:
            self.erasures.append(erasure := Thing(owner=owner, id=self.unique(), spared=set()))
            self.primary.erasures[owner] = max(self.primary.clock + AHEAD, self.primary.erasures.get(owner, 0))
            self.primary.told |= {erasure.id}
            sweep(self.primary), self.note(), self.write(reach)

    def backup(self):
        self.backups.append(deepcopy((self.folders, self.record)))

    def restore(self, mask, which, store):
        """Backup 0 is blank. The cell stops until its next recovery."""
        folders, record = deepcopy(self.backups[which % len(self.backups)])
        self.folders = [folders[at] if mask >> at & 1 else each for at, each in enumerate(self.folders)]
        self.record, self.listed = record if store else self.record, []

    def damage(self, at, rider):
        """Salvage leaves a reply short, or leaves a clock with no lines."""
        folder, self.listed = self.folders[at], []
        if rider is None:
            folder.lines, folder.followed = {}, None
        elif row := folder.rows.get(key := (rider % 2, rider)):
            folder.rows[key] = row._replace(text=row.text[:-1], write=0)
