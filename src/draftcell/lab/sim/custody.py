"""Where acknowledged text must be and must not be, while a storm destroys all of it that it fairly can.

- A folder is wiped or put back only as far as leaves one copy of every acknowledged token.
- Whoever serves a cell holds every one of those tokens, until the cell has been served for `retention_s` more.
- No primary acknowledges less of a reply than an earlier one did, for it would then commit those positions again.
- A session that has expired or been erased is never served again, and in the end it leaves every disk.
"""

from array import array
from collections import defaultdict
from collections.abc import Iterable

from draftcell.lab.sim.disk import CellContents, Contents
from draftcell.lab.sim.ledger import EXPIRY_MARGIN_S
from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.served import served_by
from draftcell.lab.sim.trial import Trial
from draftcell.lab.sim.world import ViolationError
from draftcell.protocol.phone import Ack, Admit, Hello
from draftcell.replication.log_format import entries
from draftcell.sessions.table import TOKEN_TYPE

AUDIT_S = 0.5
LEAVES_FILES_WITHIN_S = 60.0  # of expiring

Texts = dict[bytes, list[int]]


class Custody:
    def __init__(self, trial: Trial, sound: bool) -> None:
        """Only `sound` engines give a rider the same text in every cell."""
        self.backups: defaultdict[str, list[Contents]] = defaultdict(list)  # all that each folder has been
        self._trial = trial
        self._ledger = trial.ledger
        self._sound = sound
        self._gone_s: dict[tuple[int, bytes], float] = {}  # the served time at which a cell was first seen without it
        self._erased: dict[bytes, str] = {}
        trial.watch.on_shown.insert(0, self._shown)  # ahead of the ledger
        self._audit()

    def spoil(self, machine: Machine, contents: Contents) -> None:
        """Replace the folder of a stopped server, but for any cell of which it has the last copy of some token."""
        needed = self.needed(machine, contents)
        kept = {cell: held for cell, held in machine.folder.contents.items() if cell in needed}
        machine.folder.contents = {cell: held.copy() for cell, held in contents.items()} | kept

    def needed(self, machine: Machine, contents: Contents) -> set[int]:
        """The cells that would lose an acknowledged token, if the server's folder held only these contents."""
        others = [each.folder.contents for each in self._trial.machines.values() if each is not machine]
        needed = set()
        for cell, held in machine.folder.contents.items():
            texts = texts_in(held)
            owed = {name: mark for name, mark in self._ledger.marks[cell].items() if mark.met_by(texts.get(name))}
            for folder in (folder for folder in (contents, *others) if owed and cell in folder):
                texts = texts_in(folder[cell])
                owed = {name: mark for name, mark in owed.items() if not mark.met_by(texts.get(name))}
            if owed:
                needed.add(cell)
        return needed

    def erased(self, phone: str, sessions: set[bytes], machines: Iterable[Machine]) -> None:
        """The command has said that these are gone from the folders of those servers."""
        self._erased |= dict.fromkeys(sessions, phone)
        for holder, held in self._holdings(machines).items():
            if left := held & sessions:
                self._fail(f"phone {phone} was said to be erased, but {holder} has its session {min(left).hex()}")

    def await_expiry(self) -> None:
        """Call this once the riders have left."""
        trial = self._trial
        until = trial.now_s + trial.fleet.retention_s + LEAVES_FILES_WITHIN_S
        while holders := [holder for holder, held in self._holdings(trial.machines.values()).items() if held]:
            if trial.now_s > until:
                self._fail(f"every session had expired a minute before, but {holders[0]} still has some")
            trial.run_for(3)

    def _holdings(self, machines: Iterable[Machine]) -> dict[str, set[bytes]]:
        copies = ((machine, *copy) for machine in machines for copy in machine.folder.contents.items())
        return {f"the copy of cell {cell} on {machine}": set(texts_in(held)) for machine, cell, held in copies}

    def _shown(self, machine: Machine, hello: Hello, session: bytes, message: Admit | Ack) -> None:
        cell, service = hello.cell, machine.node.cells[hello.cell].service
        if isinstance(message, Admit):
            self._gone_s.pop((cell, session), None)
        elif service is not None and self._owed(cell, session, service.primary.epoch):
            length, before = message.position + len(message.tokens), self._ledger.marks[cell][session].length
            if length < before:
                self._fail(f"{machine} acknowledged {length} tokens of {session.hex()} in cell {cell}, after {before}")

    def _owed(self, cell: int, session: bytes, epoch: int) -> bool:
        ledger = self._ledger
        if not ledger.kept(cell, session, self._trial.world.now):
            return False
        mark = ledger.marks[cell][session]
        replaceable = not self._sound and ledger.moved(session)
        return epoch >= mark.epoch and session not in self._trial.erased and not replaceable

    def _audit(self) -> None:
        trial = self._trial
        for machine in trial.machines.values():
            self.backups[machine.name].append(machine.folder.copy())
            for cell, epoch in served_by(machine).items():
                if (record := trial.record(cell)) is not None and epoch >= record.epoch:
                    self._audit_primary(machine, cell, epoch)
        trial.world.after(AUDIT_S, self._audit)

    def _audit_primary(self, machine: Machine, cell: int, epoch: int) -> None:
        served = {bytes.fromhex(row.session): row.tokens for row in machine.node.stored(cell) or ()}
        served_s = self._ledger.served.seconds(cell, self._trial.world.now)
        for session, mark in self._ledger.marks[cell].items():
            text, what = served.get(session), f"{machine} serves cell {cell} in epoch {epoch}"
            if not mark.met_by(text) and self._owed(cell, session, epoch):
                has = "none" if text is None else len(text) if len(text) < mark.length else "other tokens in place"
                self._fail(f"{what} with {has} of the {mark.length} acknowledged tokens of {session.hex()}")
            if text is None:
                self._gone_s.setdefault((cell, session), served_s)
            elif session in self._erased:
                self._fail(f"{what} with session {session.hex()}, although phone {self._erased[session]} was erased")
            elif text and session not in self._trial.erased and not self._ledger.moved(session):
                gone_for_s = served_s - self._gone_s.pop((cell, session), served_s)
                if gone_for_s > EXPIRY_MARGIN_S:  # a primary may expire it, and die before any other server hears
                    self._fail(f"{what} with session {session.hex()}, which had expired")

    def _fail(self, what: str) -> None:
        raise ViolationError(f"at {self._trial.now_s:.3f} s, {what}")


def texts_in(contents: CellContents) -> Texts:
    """The log is in the order of the changes, so a piece that differs from the text before it has replaced that."""
    texts: Texts = {}
    logged = (piece for body in contents.entries for piece in entries.decode(body).pieces)
    for piece in (*contents.archived.values(), *logged):
        text = texts.get(piece.session) if piece.head is None else texts.setdefault(piece.session, [])
        if text is not None and piece.start <= len(text):
            tokens = array(TOKEN_TYPE, piece.tokens).tolist()
            if text[piece.start : piece.start + len(tokens)] != tokens:
                text[piece.start :] = tokens
    return texts
