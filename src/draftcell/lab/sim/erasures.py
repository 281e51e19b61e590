"""What each run of `draftcell erase` must take and may take, worked out from the true order of events."""

from draftcell.lab.sim.cluster import Cluster
from draftcell.lab.sim.disk import Contents
from draftcell.lab.sim.machine import Machine


class Erasure:
    """One run of the command."""

    def __init__(self, cluster: Cluster, phone: str, earlier: set[bytes]) -> None:
        admitted = (row for row in cluster.rows if row["event"] == "admit" and str(row["phone"]) == phone)
        self.phone = phone
        self.sessions = {bytes.fromhex(row["session"]) for row in admitted}  # which it must take
        self.earlier = earlier  # all that any server had been asked for
        self.done = False
        self._store = cluster.store
        self._restored_in = cluster.store.restored_in
        self._folders: dict[Machine, Contents] = {}

    @property
    def hearers(self) -> list[Machine]:
        """The servers that answered, and whose folder has not been replaced since."""
        return [machine for machine, contents in self._folders.items() if machine.folder.contents is contents]

    def heard(self, machine: Machine) -> None:
        self._folders[machine] = machine.folder.contents

    def end(self, done: bool) -> None:
        self.done = done
        for machine in self.hearers:
            for copy in machine.folder.contents.values():
                copy.memory = copy.memory._replace(erasures=copy.memory.erasures | {self})

    def known_to(self, machine: Machine, cell: int) -> bool:
        return self in machine.folder.archive(cell).memory.erasures

    def binds(self, primary: Machine, cell: int) -> bool:
        """Once it is done, a server that has not heard has restarted, and so must have read the store."""
        return self.known_to(primary, cell) or (self.done and self._store.restored_in == self._restored_in)


class Erasures(list[Erasure]):
    def __init__(self, cluster: Cluster) -> None:
        super().__init__()
        self.exposed: set[bytes] = set()  # the sessions that one of them may take
        self._cluster = cluster
        self._owners: dict[bytes, str] = {}

    def begin(self, phone: str) -> Erasure:
        earlier = {session for session, owner in self._owners.items() if owner == phone}
        self.exposed.update(earlier)
        self.append(erasure := Erasure(self._cluster, phone, earlier))
        return erasure

    def asked(self, machine: Machine, cell: int, phone: str, session: bytes) -> None:
        """That server may now make the session afresh."""
        self._owners[session] = phone
        for erasure in (each for each in self if each.phone == phone):
            erasure.sessions.discard(session)
            if not erasure.known_to(machine, cell):
                self.exposed.add(session)

    def admitted(self, machine: Machine, cell: int, phone: str, session: bytes) -> None:
        """The request may have left out text, and so not have shown which session it was for."""
        if session not in self._owners:
            self.asked(machine, cell, phone, session)
