"""All that servers have acknowledged, whether or not it reached a phone, and how long each part must be kept."""

from collections import defaultdict
from collections.abc import Callable
from typing import NamedTuple

from draftcell.lab.sim.cluster import Cluster
from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.served import SLOT_S, ServedTime
from draftcell.protocol.phone import Ack, Admit, Hello

EXPIRY_MARGIN_S = 2 * SLOT_S  # the judge's own error, at each end of a session's age
STALEST_S = 40.0  # of what a relay or a deposed primary sends


class Debt(NamedTuple):
    """How far a session was acknowledged in one cell. Each token follows from all before it, so the last names them."""

    phone: str
    length: int = 0
    last: int | None = None
    epoch: int = 0  # the latest to have sent it
    served_s: float = -STALEST_S  # the cell's, by which it was last saved
    slot: int = 0  # the cell's next, when a primary with no successor last sent it

    def met_by(self, text: list[int] | None) -> bool:
        return text is not None and (not self.length or text[self.length - 1 : self.length] == [self.last])


class AckLedger:
    def __init__(self, cluster: Cluster) -> None:
        self.debts: defaultdict[int, dict[bytes, Debt]] = defaultdict(dict)  # by cell and session
        self.served = ServedTime(cluster)
        self._cluster = cluster
        self._tokens: defaultdict[tuple[int, bytes], dict[int, int]] = defaultdict(dict)  # the last at each position
        self._earlier: defaultdict[tuple[int, bytes], list[Debt]] = defaultdict(list)  # each debt's prefixes, as owed

    def note(self, machine: Machine, hello: Hello, session: bytes, message: Admit | Ack) -> None:
        cluster, cell = self._cluster, hello.cell
        debt = self.debts[cell].get(session) or Debt(hello.credential)
        service, record = machine.node.cells[cell].service, cluster.record(cell)
        epoch = service.primary.epoch if service else 0
        current = record is not None and epoch >= record.epoch
        served_s = self.served.seconds(cell, cluster.world.now) - (0 if current else STALEST_S)
        debt = debt._replace(epoch=max(debt.epoch, epoch), served_s=max(debt.served_s, served_s))
        if current:
            debt = debt._replace(slot=self.served.next_slot(cell))
        if isinstance(message, Admit) and current and not self.kept(cell, session, cluster.world.now):
            debt = debt._replace(length=0)  # a phone that never heard its admission asks again, however late
        elif isinstance(message, Ack):
            length = message.position + len(message.tokens)
            self._tokens[cell, session].update(enumerate(message.tokens, message.position))
            # A rider who comes back brings the text of another cell, in place of any that it missed here.
            if length > debt.length or (current and self.moved(session)):
                debt = debt._replace(length=length, last=message.tokens[-1])
        self.owe(cell, session, debt)

    def owe(self, cell: int, session: bytes, debt: Debt) -> None:
        self.debts[cell][session], earlier = debt, self._earlier[cell, session]
        while earlier and earlier[-1].length > debt.length:
            earlier.pop()
        earlier.append(debt)

    def fall_back(self, cell: int, session: bytes, stands: Callable[[Debt], bool]) -> bool:
        """Owe only the latest acknowledgement that stands, at the age that it has. Returns whether any did not."""
        earlier = self._earlier[cell, session]
        count = len(earlier)
        while earlier and not stands(earlier[-1]):
            earlier.pop()
        if not earlier:
            self.debts[cell].pop(session, None)
        elif len(earlier) < count:
            self.debts[cell][session] = earlier[-1]
        return len(earlier) < count

    def forget(self, session: bytes) -> None:
        for cell in self.debts:
            self.fall_back(cell, session, lambda debt: False)

    def forks(self, cell: int, session: bytes, text: list[int]) -> bool:
        """Whether that text has another token where the cell owes one."""
        debt, tokens = self.debts[cell].get(session), self._tokens[cell, session]
        return debt is not None and any(tokens.get(at, token) != token for at, token in enumerate(text[: debt.length]))

    def moved(self, session: bytes) -> bool:
        return sum(session in debts for debts in self.debts.values()) > 1

    def kept(self, cell: int, session: bytes, at: float) -> bool:
        """Whether the cell cannot have expired the session by then."""
        debt, retention_s = self.debts[cell].get(session), self._cluster.fleet.retention_s
        return debt is not None and self.served.seconds(cell, at) - debt.served_s < retention_s - EXPIRY_MARGIN_S
