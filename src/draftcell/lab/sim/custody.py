"""Where acknowledged text must be and must not be, while a storm destroys all of it that it fairly can.

- A folder is wiped or put back only as far as leaves one copy of every acknowledged token.
- Whoever serves a cell holds every one of those tokens, until the cell has been served for `retention_s` more.
- No primary acknowledges less of a reply than an earlier one did, for it would then commit those positions again.
- No primary holds an erased session if it can know of the erasure, or an expired one (`expiry`).
- No erasure takes a reply that began after it (`later_replies`).
- A cell in doubt owes what `doubts` says.
- In the end every session leaves every disk.

Nothing here reads a clock, a mark or a stamp of the servers.
"""

from array import array
from collections import defaultdict
from collections.abc import Iterable
from functools import partial
from math import inf
from operator import ne

from draftcell.lab.sim.disk import CellContents, Contents, Replies, Texts, in_step_epoch, logged
from draftcell.lab.sim.doubts import Doubts
from draftcell.lab.sim.erasures import EraseRun
from draftcell.lab.sim.expiry import Expiry
from draftcell.lab.sim.findings import Excuse, Harm
from draftcell.lab.sim.later_replies import LaterReplies
from draftcell.lab.sim.ledger import Debt
from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.memory import DiskKnowledge
from draftcell.lab.sim.served import primaries
from draftcell.lab.sim.trial import Trial
from draftcell.protocol.peer import Progress
from draftcell.protocol.phone import Ack, Admit, Hello
from draftcell.replication.log_format import Standing
from draftcell.sessions.session import TOKEN_TYPE

AUDIT_S = 0.5
HEARS_WITHIN_S = 5.0  # of the store's return to a site's reach
LEAVES_FILES_WITHIN_S = 60.0  # of expiring


class Custody:
    def __init__(self, trial: Trial, sound: bool) -> None:
        """Only `sound` engines give a rider the same text in every cell."""
        self.backups: defaultdict[str, list[Contents]] = defaultdict(list)  # all that each folder has been
        self._trial = trial
        self._ledger = trial.ledger
        self._sound = sound
        self._expiry = Expiry(trial)
        self._doubts = Doubts(trial, _text_on)
        self._later = LaterReplies(trial)
        self._first_store: dict[bytes, int] = {}  # by session: the last restore of the store before it was asked for
        self._cut_off_s: dict[Machine, float] = {}  # when each was last seen unable to reach the store
        self._date_errors_s: set[float] = set()  # all that any server has had
        trial.watch.on_wanted.append(self._wanted)
        trial.watch.on_lost = lambda session, what: self.differs(session, Harm.LOST, what)
        trial.watch.on_shown.insert(0, self._shown)  # ahead of the ledger
        self._audit()

    def spoil(self, machine: Machine, contents: Contents) -> None:
        """Replace the folder of a stopped server, but for any cell of which it has the last copy of some token."""
        needed = self._last_copies(machine, contents)
        for cell in self._last_notes(machine, contents) - needed:  # a short backup may now pass for the whole
            gone = {
                each for each in self._ledger.debts[cell] if not self._ledger.kept(cell, each, self._trial.world.now)
            }
            self._trial.erased.update(gone)
            self._trial.excused[Excuse.REMOVAL_FORGOTTEN] |= gone
        kept = {cell: held for cell, held in machine.folder.contents.items() if cell in needed}
        for cell, held in machine.folder.contents.items():
            if cell not in needed and contents.get(cell) is not held:
                self._doubts.spoiled(cell, {machine})
        machine.folder.contents = {cell: held.copy() for cell, held in contents.items()} | kept

    def needed(self, machine: Machine, contents: Contents) -> set[int]:
        """The cells that would lose something for good, if the server's folder held only these contents."""
        return self._last_copies(machine, contents) | self._last_notes(machine, contents)

    def _last_notes(self, machine: Machine, contents: Contents) -> set[int]:
        """Of how far a copy had got, that went with its removed cell."""
        folders = [each.folder.contents if each is not machine else contents for each in self._trial.machines.values()]
        return {
            cell
            for cell, held in machine.folder.contents.items()
            if any(standing.removed for standing in logged(held.entries, Standing)[-1:])
            and all(_reached(folder[cell]) < _reached(held) for folder in folders if cell in folder)
        }

    def _last_copies(self, machine: Machine, contents: Contents) -> set[int]:
        """Of an acknowledged token."""
        others = [each.folder.contents for each in self._trial.machines.values() if each is not machine]
        needed = set()
        for cell, held in machine.folder.contents.items():
            texts = texts_in(held)
            owed = {name: debt for name, debt in self._ledger.debts[cell].items() if debt.met_by(texts.get(name))}
            for folder in (folder for folder in (contents, *others) if owed and cell in folder):
                texts, epoch = texts_in(folder[cell]), in_step_epoch(folder[cell])
                owed = {
                    key: debt for key, debt in owed.items() if epoch < debt.epoch or not debt.met_by(texts.get(key))
                }
            if owed:
                needed.add(cell)
        return needed

    def write_off(self, *given_up: Machine, only: bytes | None = None) -> None:
        """Excuse each acknowledgement that no other disk saw. An older copy still owes its prefix, at its own age."""
        trial, ledger = self._trial, self._ledger
        for cell, debts in ledger.debts.items():
            copies = {each: each.folder.contents.get(cell) for each in trial.machines.values() if each not in given_up}
            holdings = [(copy.memory, texts_in(copy)) for copy in copies.values() if copy]
            for session in [each for each in debts if only in (None, each)]:
                owed = ledger.kept(cell, session, trial.world.now) and session not in trial.erased
                if ledger.fall_back(cell, session, partial(_survives, session, holdings)):
                    if owed:
                        trial.excused[Excuse.DESTROYED].add(session)
                    self._doubts.waits.pop((cell, session), None)
                    trial.watch.excuse(session)
            slot = ledger.served.next_slot(cell)
            current = {each for each, copy in copies.items() if copy and copy.memory.reaches(slot)}
            self._doubts.spoiled(cell, {*trial.machines.values()} - current)
        trial.watch.forget_epochs(given_up)

    def differs(self, session: bytes, harm: Harm, what: str, shown: Iterable[int] = ()) -> None:
        """The text that was acknowledged, or `shown` to one phone, is gone. Any disk's copy may have won."""
        copies = (copy for machine in self._trial.machines.values() for copy in machine.folder.contents.items())
        texts = ((cell, texts_in(held).get(session, [])) for cell, held in copies)
        forks = (self._ledger.forks(cell, session, text) or any(map(ne, text, shown)) for cell, text in texts)
        self._outranked(session, harm, what, any(forks))

    def _outranked(self, session: bytes, harm: Harm, what: str, by_other_tokens: bool) -> None:
        """Once an epoch is forgotten, only dates can rank two texts of an engine that wavers."""
        trial, store = self._trial, self._trial.store.restored_in
        forgotten = self._first_store.get(session, store) != store
        if self._sound or not (by_other_tokens and forgotten and len(self._date_errors_s) > 1):
            trial.fail(harm, what)
        trial.excused[Excuse.WRONG_DATES].add(session)
        trial.watch.excuse(session)
        self._ledger.forget(session)

    def _replaced(self, cell: int, session: bytes, text: list[int], harm: Harm, what: str) -> None:
        """Two cells may each have begun the reply. A move then keeps the text that the rider has read."""
        trial, ledger = self._trial, self._ledger
        others = (other for other, debts in ledger.debts.items() if other != cell and session in debts)
        if not self._sound and any(self._made_in(other, session, text) for other in others):
            taken = trial.taken(session)
            if text[: len(taken)] == taken and ledger.forks(cell, session, text):
                ledger.fall_back(cell, session, lambda debt: debt.met_by(text))
                trial.excused[Excuse.UNREAD].add(session)
                return
        # An ack of the new text overwrites the ledger's tokens, but the debt's last token still shows the difference.
        self._outranked(session, harm, what, harm is Harm.WRONG or ledger.forks(cell, session, text))

    def _made_in(self, cell: int, session: bytes, text: list[int]) -> bool:
        """Whether the text goes on from what that cell acknowledged, or if that was no token, from what it saved."""
        debt = self._ledger.debts[cell][session]
        if debt.length:
            return debt.met_by(text)
        saved = (_text_on(machine, cell, session) for machine in self._trial.machines.values())
        return any(each and text[: len(each)] == each for each in saved)

    def erased(self, erasure: EraseRun) -> None:
        """The command has said that no folder holds those sessions."""
        for holder, held in self._holdings(erasure.hearers).items():
            if left := erasure.left_in(held):
                what = f"phone {erasure.phone} was said to be erased, but {holder} has its session {min(left).hex()}"
                self._trial.fail(Harm.ERASED, what)

    def await_expiry(self, but: Machine | None = None) -> None:
        """Call this once the riders have left."""
        trial = self._trial
        until = trial.now_s + trial.fleet.retention_s + LEAVES_FILES_WITHIN_S
        machines = [machine for machine in trial.machines.values() if machine is not but]
        while holders := [holder for holder, held in self._holdings(machines).items() if held]:
            if trial.now_s > until:
                trial.fail(Harm.OVERDUE, f"every session had expired a minute before, but {holders[0]} still has some")
            trial.run_for(3)

    def _holdings(self, machines: Iterable[Machine]) -> dict[str, Texts]:
        copies = ((machine, *copy) for machine in machines for copy in machine.folder.contents.items())
        return {f"the copy of cell {cell} on {machine}": texts_in(held) for machine, cell, held in copies}

    def _wanted(self, cell: int, session: bytes) -> None:
        """A store that has lost the present epoch might as well have been restored after the request."""
        trial = self._trial
        self._first_store.setdefault(session, -1 if trial.watch.store_behind(cell) else trial.store.restored_in)

    def _shown(self, machine: Machine, hello: Hello, session: bytes, message: Admit | Ack) -> None:
        cell, service = hello.cell, machine.node.cells[hello.cell].service
        if isinstance(message, Admit) or service is None or session in self._trial.erased:
            return
        if self._owed(cell, session, service.primary.epoch):
            length, debt = message.position + len(message.tokens), self._ledger.debts[cell][session]
            what = f"{machine} acknowledged {length} tokens of {session.hex()} in cell {cell}"
            if length < debt.length:
                harm, what = Harm.LOST, f"{what}, after {debt.length}"
            elif message.position < debt.length and message.tokens[debt.length - 1 - message.position] != debt.last:
                harm, what = Harm.WRONG, f"{what}, which differ from the {debt.length} acknowledged before"
            else:
                return
            held = (row.tokens for row in machine.node.stored(cell) or () if row.session == session.hex())
            self._replaced(cell, session, next(held, []), harm, what)

    def _owed(self, cell: int, session: bytes, epoch: int) -> bool:
        ledger = self._ledger
        return ledger.kept(cell, session, self._trial.world.now) and epoch >= ledger.debts[cell][session].epoch

    def _audit(self) -> None:
        trial = self._trial
        for machine in trial.machines.values():
            self.backups[machine.name].append(machine.folder.copy())
            self._date_errors_s.add(machine.date_error_s)
            if trial.store.outages[None] or trial.store.outages[machine.name] or trial.store.vagueness:
                self._cut_off_s[machine] = trial.now_s
        for primary in primaries(trial):
            self._audit_primary(*primary)
        trial.world.after(AUDIT_S, self._audit)

    def _audit_primary(self, machine: Machine, cell: int, epoch: int) -> None:
        trial, what = self._trial, f"{machine} serves cell {cell} in epoch {epoch}"
        rows = {bytes.fromhex(row.session): row for row in machine.node.stored(cell) or ()}
        held = {session: row.tokens for session, row in rows.items()}
        for session, debt in list(self._ledger.debts[cell].items()):
            if self._doubts.covers(cell, session) and not (session in rows and rows[session].whole):
                continue
            if not debt.met_by(text := held.get(session)) and self._owed(cell, session, epoch):
                self._unpaid(machine, cell, epoch, session, text)
        for erasure in trial.erasures:
            if (left := erasure.left_in(held)) and erasure.binds(machine, self._cut_off(machine, cell)):
                trial.fail(Harm.ERASED, f"{what} with session {min(left).hex()}, but phone {erasure.phone} was erased")
            if left and erasure.done:
                trial.excused[Excuse.ERASURE_FORGOTTEN] |= left
        self._expiry.audit(machine, cell, held)
        self._doubts.audit(machine, cell, held)

    def _cut_off(self, machine: Machine, cell: int) -> bool:
        """It leads a term that its site began without the store, and has had no time to read that since."""
        trial, record = self._trial, self._trial.record(cell)
        alone = record is not None and bool(record.unmerged) and record.site[:1] == (machine.name,)
        return alone and trial.now_s < self._cut_off_s.get(machine, -inf) + HEARS_WITHIN_S

    def _unpaid(self, machine: Machine, cell: int, epoch: int, session: bytes, text: list[int] | None) -> None:
        trial, debt = self._trial, self._ledger.debts[cell][session]
        what = f"{machine} serves cell {cell} in epoch {epoch}"
        tokens = f"of the {debt.length} acknowledged tokens of {session.hex()}"
        if session in trial.erased and not (epoch == debt.epoch and trial.erasures.unheard(machine, cell, session)):
            if self._later.must_be_spared(session):
                trial.fail(Harm.LOST, f"{what} without {session.hex()}, which plainly began after its rider's erasure")
            if not any(session in erasure.earlier for erasure in trial.erasures):
                trial.excused[Excuse.ERASURE_WON].add(session)
        elif text is None:  # a primary that never had it has lost it, and one that saw it acknowledged has expired it
            saw = machine.folder.archive(cell).memory.through(debt.slot)
            trial.fail(Harm.EARLY if saw else Harm.LOST, f"{what} with none {tokens}")
        elif len(text) < debt.length:
            self._replaced(cell, session, text, Harm.LOST, f"{what} with {len(text)} {tokens}")
        else:
            self._replaced(cell, session, text, Harm.WRONG, f"{what} with other tokens in place {tokens}")


def _survives(session: bytes, holdings: list[tuple[DiskKnowledge, Texts]], debt: Debt) -> bool:
    return any(memory.reaches(debt.slot) and debt.met_by(texts.get(session)) for memory, texts in holdings)


def _reached(contents: CellContents) -> Progress:
    standings = logged(contents.entries, Standing)
    return max(((each.removed or each).progress for each in standings), default=(0, 0))


def _text_on(machine: Machine, cell: int, session: bytes) -> list[int] | None:
    return texts_in(held).get(session) if (held := machine.folder.contents.get(cell)) else None


def texts_in(contents: CellContents) -> Texts:
    replies = Replies(contents)
    return {
        name: array(TOKEN_TYPE, text).tolist() for name, text in replies.texts.items() if name not in replies.notices
    }
