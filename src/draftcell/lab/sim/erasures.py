"""What each run of `draftcell erase` must take and may take, worked out from the true order of events."""

from collections.abc import Iterable
from itertools import pairwise

from draftcell.lab.sim.cluster import Cluster
from draftcell.lab.sim.disk import ERASURES, Contents, Texts
from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.memory import DiskKnowledge
from draftcell.sessions.erasures import owner, owners_of

Quirk = tuple[int, int]  # a token that an engine drew at random, and the next. A text that is made again lacks it.


class EraseRun:
    """One run of the command."""

    def __init__(self, cluster: Cluster, phone: str, packed: bytes, earlier: set[bytes]) -> None:
        admitted = {bytes.fromhex(row["session"]): row for row in cluster.rows if row["event"] == "admit"}
        self.phone = phone  # or a gateway's user
        # It must take these.
        self.sessions = {each for each, row in admitted.items() if str(row["phone"]) == phone or each in earlier}
        self.earlier = earlier  # all that any server had been asked for
        self.done = False
        self._store = cluster.store
        self.packed = packed
        self.quirks: set[Quirk] = set()  # of those sessions
        self.asked_again: set[bytes] = set()
        self._folders: dict[Machine, Contents] = {}

    @property
    def hearers(self) -> list[Machine]:
        """The servers that answered, and whose folder has not been replaced since."""
        return [machine for machine, contents in self._folders.items() if machine.folder.contents is contents]

    def left_in(self, held: Texts) -> set[bytes]:
        """A session that was asked for again may have been made afresh, so only its quirks give the old text away."""
        named = self.sessions & held.keys()
        return {each for each in named if each not in self.asked_again or self.quirks & {*pairwise(held[each])}}

    def heard(self, machine: Machine) -> None:
        self._folders[machine] = machine.folder.contents

    def end(self, done: bool) -> None:
        self.done = done
        for machine in self.hearers:
            _note(machine, frozenset([self]))

    def known_to(self, machine: Machine) -> bool:
        return self in _known(machine)

    def binds(self, primary: Machine, cut_off: bool) -> bool:
        """Once it is done, a server that has not heard has restarted. It has then read the store, unless `cut_off`."""
        return self.known_to(primary) or (self.done and not cut_off and self.packed not in self._store.forgotten)


def share_erasures(machines: list[Machine]) -> None:
    """These servers are in step, so each knows every erasure that any of them does."""
    if known := frozenset().union(*map(_known, machines)):
        for machine in machines:
            _note(machine, known)


def _known(machine: Machine) -> frozenset[object]:
    """The note goes with the folder's file of erasures. A cell's copy may outlast that, or be lost without it."""
    return file.memory.erasures if (file := machine.folder.contents.get(ERASURES)) else frozenset()


def _note(machine: Machine, erasures: frozenset[object]) -> None:
    machine.folder.archive(ERASURES).memory = DiskKnowledge(erasures=_known(machine) | erasures)


class EraseRuns(list[EraseRun]):
    def __init__(self, cluster: Cluster, quirks: set[Quirk]) -> None:
        super().__init__()
        self.exposed: set[bytes] = set()  # the sessions that one of them may take
        self._cluster = cluster
        self._quirks = quirks
        self._owners: dict[bytes, list[bytes]] = {}  # by session: its phone's hash, and any user's

    def begin(self, phone: str, packed: bytes = b"") -> EraseRun:
        earlier = {session for session, owners in self._owners.items() if owner(phone) in owners}
        self.exposed.update(earlier)
        self.append(erasure := EraseRun(self._cluster, phone, packed, earlier))
        texts = (self._cluster.taken(session) for session in erasure.sessions if self._quirks)
        erasure.quirks = {pair for text in texts for pair in pairwise(text) if pair in self._quirks}
        return erasure

    def asked(self, machine: Machine, phone: str, session: bytes, user: bytes | None = None) -> None:
        """That server may now make the session afresh."""
        self._owners[session] = owners_of(phone, user)
        for erasure in self.of(session):
            erasure.asked_again.add(session)
            if not erasure.known_to(machine):
                self.exposed.add(session)

    def admitted(self, machine: Machine, phone: str, session: bytes) -> None:
        """The request may have left out text, and so not have shown which session it was for."""
        if session not in self._owners:
            self.asked(machine, phone, session)

    def outlived(self, machine: Machine, cell: int, session: bytes) -> bool:
        """Call as it is shown. It is no longer exposed once a primary that has every erasure of its rider holds it."""
        node = machine.node_for(cell)
        if not (reached := self._reached(machine, cell, session)) or node.cells[cell].service is None:
            return False
        if not all(reached):
            self.exposed.add(session)
        elif session in self.exposed and node.copies[cell].table.get(session) is not None:
            self.exposed.remove(session)
            return True
        return False

    def unheard(self, machine: Machine, cell: int, session: bytes) -> bool:
        """Its rider has been erased, but no word of that has come to this process."""
        reached = self._reached(machine, cell, session)
        return bool(reached) and not any(reached) and all(erasure.packed for erasure in self.of(session))

    def _reached(self, machine: Machine, cell: int, session: bytes) -> list[bool]:
        return [bool(each.packed) and each.packed in machine.node_for(cell).erasures for each in self.of(session)]

    def of(self, session: bytes) -> Iterable[EraseRun]:
        return (erasure for erasure in self if owner(erasure.phone) in self._owners.get(session, ()))
