"""Whether a server may take a cell, as a pure function of the record and of what the other servers said.

There are three ways in, and each ends in a compare-and-swap:

- a takeover, by a process that the record lists, and that therefore has everything;
- a recovery, when every listed process is gone, by a restarted server that must first merge the others' disks;
- a founding, when there is no record and nobody remembers one.

Waiting times only choose among servers that may all safely claim.
"""

from dataclasses import dataclass

from draftcell.protocol.peer import Member, Record, Witness

YIELD_S = 0.3  # to a better placed standby, and before a server outside the cell counts as a witness
UNWILLING_S = 1.0
ALL_DISKS_S = 0.7  # that a recovery waits for every disk before it makes do with enough
YIELD_RECOVERY_S = 1.5
WHOLE_COPIES = 2  # so that one wiped or rolled-back disk loses nothing
NO_PROCESS = 0  # a start that names a disk and no running process


@dataclass(frozen=True)
class Claim:
    record: Record
    reason: str


@dataclass(frozen=True)
class Poll:
    me: Member
    candidates: list[str]
    standbys: int
    stored: Record | None
    answers: dict[Member, Witness]  # this server's own among them
    waited_s: float
    handover: str = ""  # the primary's reason for asking this server to take the cell
    recover: bool = False  # an operator has asked for a missing record to be rebuilt
    emptied: bool = False  # this process dropped its copy, and has not caught up since

    @property
    def record(self) -> Record | None:
        """The newest that anyone has seen, in case the store was rolled back."""
        newest = self.stored
        for witness in self.answers.values():
            if witness.known is not None and witness.known.newer_than(newest):
                newest = witness.known
        return newest

    def silent(self, names: list[str]) -> list[str]:
        answered = {member.name for member in self.answers}
        return [name for name in names if name not in answered]


def decide(poll: Poll) -> Claim | str:
    """A claim, or what the server is waiting for."""
    record = poll.record
    if record is None:
        return _found(poll)
    if poll.stored is None:
        if not poll.recover:
            return "the cell record is missing; run `draftcell recover` once every former member is up"
        if silent := poll.silent([*poll.candidates, *(n for n in record.names if n not in poll.candidates)]):
            return f"the cell record can be rebuilt once {', '.join(silent)} answers"
        return _recovery(poll, record, len(record.members), "an operator asked for the lost record to be rebuilt")
    if poll.me.name not in record.names:
        return ""
    if poll.me in record.members and not record.quorum:
        return "this server has dropped its copy, and cannot take over" if poll.emptied else _take_over(poll, record)
    return _recover(poll, record)


def _found(poll: Poll) -> Claim | str:
    founders = poll.candidates[: poll.standbys + 1]
    if poll.me.name != founders[0]:
        return f"its home server, {founders[0]}, has yet to found the cell"
    if silent := poll.silent(founders):
        return f"a new cell needs {', '.join(silent)} to answer"
    standbys = tuple(member for name in founders[1:] for member in poll.answers if member.name == name)
    return Claim(Record(1, 1, poll.me, standbys), "the cell is new")


def _take_over(poll: Poll, record: Record) -> Claim | str:
    others = {member: witness for member, witness in poll.answers.items() if member != poll.me}
    reason = poll.handover
    if not reason:
        if not poll.answers[poll.me].lost:
            return ""
        members = [witness.lost for member, witness in others.items() if member.name in record.names]
        if record.primary in others and not others[record.primary].lost:
            return f"{record.primary.name} still leads"
        witnesses = [
            member.name
            for member, witness in others.items()
            if witness.lost and (member.name in record.names or (not members and poll.waited_s > YIELD_S))
        ]
        if not witnesses:
            return f"no other server confirms that {record.primary.name} is lost"

        def rank(member: Member) -> tuple[bool, int, int]:
            condition = poll.answers[member].condition
            return not condition.willing, condition.seats, record.members.index(member)

        best = min((member for member in poll.answers if member in record.members), key=rank)
        if best != poll.me and poll.waited_s < (UNWILLING_S if rank(poll.me)[0] else YIELD_S):
            return f"{best.name} is better placed to take over"
        reason = f"{record.primary.name} is lost, and {witnesses[0]} confirms it"
    listed = tuple(member for member in record.members if member != poll.me)
    alive = listed if poll.handover else tuple(member for member in listed if member in others)
    return _claim(poll, record, alive or listed, 0, record.unmerged, reason)


def _recover(poll: Poll, record: Record) -> Claim | str:
    for member, witness in poll.answers.items():
        if not witness.lost or (member in record.members and not record.quorum):
            return f"{member.name} is running, and will bring this server into step"
    disks = {member: witness for member, witness in poll.answers.items() if member.name in record.names}
    quorum = max(WHOLE_COPIES, record.quorum)
    silent = poll.silent(record.names)
    if silent and (sum(witness.whole for witness in disks.values()) < quorum or poll.waited_s < ALL_DISKS_S):
        return f"every listed process is gone, and recovery needs the disk of {' or '.join(silent)}"
    best = min(disks, key=lambda m: (not disks[m].whole, disks[m].condition.draining, record.names.index(m.name)))
    if best != poll.me and poll.waited_s < YIELD_RECOVERY_S:
        return f"{best.name} is better placed to recover the cell"
    return _recovery(poll, record, quorum, "every listed process is gone")


def _recovery(poll: Poll, record: Record, quorum: int, reason: str) -> Claim:
    disks = tuple(Member(name, NO_PROCESS) for name in record.names if name != poll.me.name)
    if poll.me.name not in record.names:
        quorum += 1
    unmerged = tuple(sorted({*record.unmerged, *record.names} - {poll.me.name}))
    return _claim(poll, record, disks, quorum, unmerged, reason)


def _claim(
    poll: Poll, record: Record, standbys: tuple[Member, ...], quorum: int, unmerged: tuple[str, ...], reason: str
) -> Claim:
    """Epochs are dealt round the candidates, so two servers never share one, even if the store forgets a claim."""
    names = list(dict.fromkeys([*poll.candidates, poll.me.name]))
    epoch = record.epoch + 1 + (names.index(poll.me.name) - record.epoch) % len(names)
    return Claim(Record(epoch, record.version + 1, poll.me, standbys, quorum, unmerged), reason)
