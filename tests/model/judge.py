"""Judges a history. It reads no clock, mark or stamp, and counts the true seconds in which a cell confirmed a write.

Text that a phone was shown is a debt for R of those, and so is the text that a rider names when she is told to wait.
If she names none, it is all that she was shown, provided that the servers which tell her so have it.

    changed   a phone takes an ack that contradicts a debt
    lost      no disk holds a debt, though a holder is sound
    denied    a primary with no doubt of a debt lacks it
    alone     an ack's text is on one disk
    two       two primaries of one cell can both commit
    erased    text is served by a primary that heard of its erasure, or should have, or is on a disk after exit 0
    mixed     one text has two engines' tokens
    revived   text is served that a cell has denied for its age, though the store and those disks forgot nothing
    short     a copy that was handed on is served, though its own reply went further and no disk was spoiled
    overdue   text is served long after its retention
    starved   in the calm a new rider who can vouch waits at all, or anyone waits over R + 2 for text that the cell has

What it excuses is counted, in the states that begin "excused".
"""

from .state import R, Thing, begins


class Judge:
    """Knows the true time and order of events. A session's key is its owner and its request."""

    def __init__(self, servers):
        self.servers, self.found, self.seen = servers, set(), set()
        self.served, self.busy, self.debts, self.erasures = [0, 0], set(), [], []
        self.knew, self.asked, self.top, self.removed, self.forgot, self.muddled = {}, {}, {}, {}, set(), set()
        self.buried, self.amnesia = {}, False  # when each session was denied; whether the store has missed a term
        self.longest, self.sound = {}, True  # that was shown, by birth; whether every disk has all that it synced
        self.taken = {}  # by birth: the last cell that a reply moved to, and until when that must keep it
        self.old_erasures = []  # from before the upgrade, each with the sessions that it need not reach

    def fail(self, kind, key=None):
        self.seen.add("excused: a broken promise in a forgotten epoch") if key in self.muddled else self.found.add(kind)

    def holders(self, cell, key, text, write):
        rows = ((server.at, server.folders[cell].rows.get(key)) for server in self.servers)
        return {at for at, row in rows if row and row.write >= write and begins(row.text, text)}

    def release(self, why, test):
        if gone := [debt for debt in self.debts if test(debt)]:
            self.debts = [debt for debt in self.debts if debt not in gone]
            self.seen.add(why)

    def audit(self):
        self.release("retention passed", lambda debt: self.served[debt.cell] > debt.until)
        for born, (cell, until) in self.taken.items():
            if self.served[cell] > until:
                self.release(
                    "expired where it moved to", lambda debt, b=born, c=cell: debt.born == b and debt.cell != c
                )
        for each in self.erasures:
            self.release(
                "shown text erased", lambda debt, each=each: debt.key[0] == each.owner and debt.born < each.start
            )

            def blind(debt, each=each):
                return debt.key[0] == each.owner and each.id not in self.knew[debt.born]

            self.release("excused: begun before its primary heard of an erasure", blind)
        for each in self.old_erasures:
            self.release("shown text erased before the upgrade", lambda debt, each=each: debt.born in each.unknown_to)
        for debt in self.debts:
            debt.holders |= (now := self.holders(debt.cell, debt.key, debt.text, debt.write))
            if not now:
                self.fail("lost", debt.key)

    def bury(self, cell, key, when):
        waiting = any(each == key for server in self.servers for each, _ in server.folders[cell].waits)
        if not (self.amnesia or waiting):
            self.buried[cell, key] = when
            self.seen.add("a cell in doubt denied a reply for its age")

    def spoiled(self, cell, at, given_up=False):
        self.buried, self.sound = {}, False
        for debt in (debt for debt in self.debts if debt.cell == cell):
            debt.savers = debt.savers and debt.savers - {at}
            if given_up or at not in self.holders(cell, debt.key, debt.text, debt.write):
                debt.holders = debt.holders - {at}
        self.release("excused: every holder spoiled", lambda debt: not debt.holders)
        self.release("excused: a saved wait spoiled", lambda debt: debt.savers and len(debt.savers) < 2)

    def owed(self, key):
        return [debt for debt in self.debts if debt.key == key]

    def sent(self, term, key, row):
        heard, _now = term.heard | term.server.erasures, self.served[term.cell]
        if any(each.owner == key[0] and each.id in heard and row.born < each.start for each in self.erasures):
            self.fail("erased")
        old = [each for each in self.old_erasures if each.owner == key[0]]
        if any(each.id in term.folder.told and row.born < each.id and row.born not in each.spared for each in old):
            self.fail("erased")
        if any(engine != row.engine for engine, _ in row.text):
            self.fail("mixed")
        doomed = any(each.owner == key[0] and each.id not in self.knew[row.born] for each in self.erasures)
        if len(self.holders(term.cell, key, row.text, row.write)) < 2 and not doomed:
            self.fail("alone")
        if len(row.text) < self.removed.get(row.born, 0):
            self.seen.add("excused: a short copy passed for whole after a removal")

    def shown(self, key, ack, joins):
        text, owed = ack.row.text, self.owed(key)
        self.longest[ack.row.born] = max(len(text), self.longest.get(ack.row.born, 0))
        if any(not begins(text, debt.text) and not begins(debt.text, text) for debt in owed):
            self.fail("changed", key)
        if text and joins and all(debt.write <= ack.row.write for debt in owed):
            debt = Thing(
                key=key,
                cell=ack.cell,
                text=text,
                born=ack.row.born,
                write=ack.row.write,
                until=ack.served + ack.retention,
            )
            debt.holders, debt.savers = set(), None
            self.debts = [each for each in self.debts if each.key != key] + [debt]

    def waited(self, cell, key, text, savers):
        for each in self.old_erasures:
            if each.forgotten and each.owner == key[0] and text:
                each.spared |= {born for born, whose in each.unknown_to.items() if whose == key}
                self.seen.add("excused: a waiting rider may keep text whose old erasure was forgotten")
        in_time = [debt for debt in self.owed(key) if debt.cell == cell and self.served[cell] < debt.until]
        for debt in [debt for debt in in_time if begins(debt.text, text)][-1:]:
            if not (text := text or debt.text * (savers <= self.holders(cell, key, debt.text, debt.write))):
                return
            fields = {"text": text, "until": self.served[debt.cell] + R, "savers": savers, "holders": set(debt.holders)}
            self.debts.append(Thing(**vars(debt) | fields))
