"""One reply among three cells, since with two an outdated departure still points the right way.

Each cell has the copy that its servers agree on, and at most one disk that is away. That disk has either a write that
was never confirmed, or the only copy that was not restored, which leaves the cell in doubt. A request may end at any of
its steps. Every token is different, and nothing expires.
"""

import random
from itertools import count
from typing import NamedTuple

from .state import Thing, begins

CELLS, STEPS, MOST_HOPS, LEAP = range(3), 16, 12, 1000
ENDINGS = "shown", "shown", "shown", "unreported", "ack lost", "one disk", "answer lost"


class Left(NamedTuple):
    cell: int
    line: int  # of that cell
    moves: int
    length: int
    rank: int
    taken: bool = False
    had: int = 0


class Copy(NamedTuple):
    text: tuple
    rank: int
    moves: int = 0
    left: Left | None = None


class BrokenError(Exception):
    pass


def merged(one, other):
    if not (one and other):
        return one or other
    loser, winner = sorted((one, other), key=lambda copy: (copy.rank, len(copy.text)))
    if len(loser.text) > len(winner.text) and begins(loser.text, winner.text) and loser.moves >= winner.moves:
        return (loser if loser.moves > winner.moves else winner)._replace(text=loser.text, rank=winner.rank)
    return winner


class Trails:
    def __init__(self, mutants):
        self.broken, self.unique = mutants.__contains__, count(1).__next__
        self.cells = [Thing(at=at, copy=None, away=None, backups=[None], line=0, doubt=False) for at in CELLS]
        self.shown, self.home, self.visited = (0,), 0, {0}
        self.cells[0].copy = Copy(self.shown, 0)
        self.unseen, self.forgotten = [], None  # departures since the last ack, with their cells; one of those
        self.refused = set()  # departures, as the cells that they name have saved them

    def back_up(self, at):
        self.cells[at].backups.append(self.cells[at].copy)

    def restore(self, at, which):
        """It may forget one move that the rider never heard of (journal/bugs/forgotten-move-forked-a-reply.md)."""
        forgets = [left for source, left in self.unseen if source == at]
        if not ((cell := self.cells[at]).away or cell.doubt or self.forgotten or (forgets and self.unseen[1:])):
            self.forgotten = next(((cell, left) for left in forgets), None)
            self.report(cell)
            self.refused = {left for left in self.refused if left.cell != at}
            cell.away, cell.copy = cell.copy, cell.backups[which % len(cell.backups)]
            cell.line, cell.doubt, cell.cleared = self.unique(), True, False

    def report(self, cell):
        for source in self.cells:
            left = source.copy and source.copy.left
            if left and left.cell == cell.at and self.allows(source) and self.fate(cell, left, False) == "taken":
                source.copy = source.copy._replace(rank=self.unique(), left=left._replace(taken=True))

    def rejoin(self, at):
        cell = self.cells[at]
        cell.copy, cell.away, cell.doubt = merged(cell.copy, cell.away), None, False
        if self.forgotten and not any(each.away or each.doubt for each in self.cells):
            self.recall(*self.forgotten)

    def recall(self, source, left):
        there, copy, self.forgotten = self.cells[left.cell], source.copy, None
        if copy.left and copy.left.cell != there.at:
            self.report(self.cells[copy.left.cell])
        copy = source.copy = source.copy._replace(moves=max(copy.moves, not copy.left))
        onward = copy.left or Left(source.at, source.line, copy.moves - 1, len(copy.text), self.unique(), True)
        stray = there.copy and not there.copy.left and there.copy.moves == max(left.moves, left.had) + 1
        if stray and onward.cell != there.at and not self.broken("no recall"):
            if onward.taken and not (len(there.copy.text) > len(copy.text) and begins(there.copy.text, copy.text)):
                there.copy = there.copy._replace(rank=self.unique(), left=onward)
            else:
                self.forgotten = source, left

    def allows(self, cell, copy=None, vouch=False):
        return not cell.doubt or cell.cleared or (vouch and copy and begins(copy.text, self.shown))

    def fate(self, cell, left, vouch):
        if left in self.refused and not self.broken("a refusal is not saved"):
            return "untaken"
        if cell.copy and (cell.copy.left or cell.copy).moves > left.moves:
            return "taken"
        cleared = vouch and len(self.shown) <= left.length and (not left.taken or self.broken("a vouch beats a report"))
        return "unknown" if cell.doubt and left.line != cell.line and not cleared else "untaken"

    def fence(self, cell, behind):
        copy, untaken = cell.copy, behind.copy.left
        self.refused.add(untaken)
        if not (copy and copy.left) or self.broken("no fence"):
            return
        if cell.doubt and not cell.cleared and copy.left.moves >= untaken.moves:
            return
        rank, left = self.unique(), copy.left
        if left.moves < untaken.moves and not self.broken("a fence keeps its departure"):
            left = Left(behind.at, behind.line, untaken.moves - 1, len(copy.text), rank, True)
        cell.copy = Copy(copy.text, rank, max(copy.moves, untaken.moves) + 2, left)

    def find(self, here, cell, vouch):
        """The cell whose copy is the whole reply, or None if the rider must wait."""
        if cell is not here and not self.allows(cell, cell.copy, vouch):
            return None
        for _ in range(MOST_HOPS):
            if not (cell.copy and cell.copy.left):
                return cell
            if cell is not here:
                cell.cleared = True
            behind, cell = cell, self.cells[cell.copy.left.cell]
            found = self.fate(cell, behind.copy.left, vouch)
            if found == "untaken":
                if cell is not here or not self.broken("the asker sets no fence"):
                    self.fence(cell, behind)
                return behind
            if found == "unknown" or not (cell is here or self.allows(cell, cell.copy, vouch)):
                return None
        raise BrokenError("circle")

    def request(self, at, knows, vouch, ending):
        """A phone that `knows` resumes, and names its last cell. A restarted app asks, where the reply has been."""
        here, vouch = self.cells[at], vouch and knows
        if not (knows or at in self.visited) or (self.forgotten and self.forgotten[1].cell == at):
            return True
        if (source := self.find(here, self.cells[self.home] if knows else here, vouch)) is None:
            return False
        if (copy := source.copy) is None:
            if source.doubt:
                return False
            raise BrokenError("lost")
        moves = copy.moves + 2 * bool(copy.left)
        if source is not here:
            moves += LEAP * (source.doubt and not self.broken("no leap"))
            left = Left(at, here.line, moves, len(copy.text), self.unique(), had=here.copy.moves if here.copy else 0)
            source.copy, source.cleared = Copy(copy.text, left.rank, moves, left), True
            self.unseen.append((source.at, left))
            moves = max(moves, left.had) + 1
            if (own := here.copy) and not own.left:
                apart = not begins(copy.text, own.text)
                copy = own if begins(own.text, copy.text) or (apart and own.moves > left.moves) else copy
        if ending == "answer lost" or not self.allows(here, copy, vouch):
            return False
        taken = Copy((*copy.text, self.unique()), self.unique(), moves)
        if ending == "one disk":
            here.away = here.away if here.away or here.doubt else taken
            return False
        here.copy, here.cleared = taken, True
        if ending != "unreported":
            self.report(here)
        if ending != "ack lost":
            if not begins(taken.text, self.shown):
                raise BrokenError("changed")
            self.shown, self.home, self.visited, self.unseen = taken.text, at, self.visited | {at}, []
        return True


def history(seed):
    pick = random.Random(seed).choice

    def step(at):
        request = "request", at, pick([True, True, True, False]), pick([True, True, False]), pick(ENDINGS)
        return pick([*[request] * 6, ("back_up", at), ("restore", at, pick([0, 1, -1])), ("rejoin", at)])

    return [step(pick(CELLS)) for _ in range(STEPS)], pick(CELLS)


def broken_promise(mutants, steps, last):
    """In the end every disk is back, and a restarted app asks at the `last` cell."""
    trails = Trails(mutants)
    try:
        for name, *arguments in [*steps, *(("rejoin", at) for at in CELLS)]:
            getattr(trails, name)(*arguments)
        served = all(trails.request(last, knows, False, "shown") for knows in (False, True))
    except BrokenError as error:
        return str(error)
    return "" if served else "starved"


def shortest(mutants, seeds):
    """The histories that break a promise, without their needless steps."""
    for steps, last in map(history, seeds):
        if promise := broken_promise(mutants, steps, last):
            for index in [*reversed(range(STEPS))] * 2:
                if broken_promise(mutants, less := steps[:index] + steps[index + 1 :], last) == promise:
                    steps = less
            yield promise, steps, last
