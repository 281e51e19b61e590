"""Whether a server may take a cell, as a pure function of the record and of what the other servers said.

There are three ways in, and each ends in a compare-and-swap:

- a takeover, by a process that the record lists, which has everything once it has merged one other's copy;
- a recovery, when every listed process is gone, by a restarted server that must first merge the others' disks;
- a founding, when there is no record and nobody remembers one.

Waiting times only choose among servers that may all safely claim.
"""

from dataclasses import dataclass, field

from msgspec.structs import replace

from draftcell.protocol.peer import NO_PROCESS, Handover, Member, Record, Witness
from draftcell.replication.marks import Marks
from draftcell.replication.timing import ABSENT_S, ANSWER_S, FRESH_S, GIVE_UP_S, HEARTBEAT_S, LATE_S

WHOLE_COPIES = 2  # so that one wiped or rolled-back disk loses nothing


@dataclass(frozen=True)
class Claim:
    record: Record
    reason: str
    absent: tuple[str, ...] = ()  # listed servers that did not answer
    request: Handover | None = None
    marks: Marks = field(default_factory=Marks)  # that are stored with the record


@dataclass(frozen=True)
class Poll:
    """What the other servers have answered, which is all that a claim may rest on."""

    me: Member
    candidates: list[str]
    standbys: int
    stored: Record | None
    answers: dict[Member, Witness]  # this server's own among them
    waited_s: float  # besides a round trip
    request: Handover | None = None  # the primary's, that this server take the cell
    recover: bool = False  # an operator has asked for a missing record to be rebuilt
    emptied: bool = False  # this process dropped its copy, and has not caught up since

    @property
    def record(self) -> Record | None:
        """The newest that anyone has seen, in case the store was rolled back."""
        return newest_of(self.stored, *(witness.known for witness in self.answers.values()))

    def silent(self, names: list[str]) -> list[str]:
        answered = {member.name for member in self.answers}
        return [name for name in names if name not in answered]


def newest_of(*records: Record | None) -> Record | None:
    return max(filter(None, records), key=lambda record: (record.epoch, record.version), default=None)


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
    listed = tuple(member for member in record.members if member != poll.me)
    if poll.request is not None:  # which waits for no answers
        reason = f"{record.primary.name} handed over, as {poll.request.reason}"
        # The primary may be this server, if an earlier claim landed after it had timed out.
        absent = tuple(member.name for member in listed if member == record.primary and poll.request.unhealthy)
    elif not poll.answers[poll.me].lost:
        return ""
    elif obstacle := _unconfirmed(poll, record, witnesses := _witnesses(poll, record)) or _outranked(poll, record):
        return obstacle
    else:
        reason = f"{record.primary.name} is lost, and {witnesses[0]} confirms it"
        absent = tuple(member.name for member in listed if member not in poll.answers)
        # With no other member to ask, this one may have been dropped by a swap that the store has since lost. If two
        # servers are silent, they may be serving together, so the claim does not vouch for what the primary holds.
        if len(absent) == len(listed) and len(poll.silent(list({*poll.candidates, *record.names}))) > 1:
            record = replace(record, unmerged=tuple(sorted({*record.unmerged, record.primary.name})))
    return _claim(poll, replace(record, standbys=listed), reason, absent)


def _witnesses(poll: Poll, record: Record) -> list[str]:
    """If no member answers, the reserve knows as much as one. Any other server shows that this one is not cut off."""
    others = {member: witness for member, witness in poll.answers.items() if member != poll.me}
    heard = [member for member in others if member.name in record.names] or [
        member for member in others if poll.waited_s > (HEARTBEAT_S if member == record.reserve else LATE_S)
    ]
    return [member.name for member in heard if others[member].lost]


def _unconfirmed(poll: Poll, record: Record, witnesses: list[str]) -> str:
    if record.primary in poll.answers and not poll.answers[record.primary].lost:
        return f"{record.primary.name} still leads"
    if not witnesses:
        return f"no other server confirms that {record.primary.name} is lost"
    # Where acks may have skipped this server, it could do nothing without another that the record names.
    named = [member.name for member in (record.primary, *record.backers) if member != poll.me]
    if record.skips and not set(witnesses) & set(named):
        return f"acks may have skipped this server, so a takeover needs the disk of {' or '.join(named)}"
    return ""


def _outranked(poll: Poll, record: Record) -> str:
    """A better placed standby is given a moment to claim, and is passed over if it does not."""
    heirs = {member: poll.answers[member].condition for member in record.members if member in poll.answers}
    own, phones = heirs[poll.me], max(condition.phones for condition in heirs.values())
    best = min(heirs, key=lambda member: heirs[member].rank(phones))
    if best != poll.me and poll.waited_s < (LATE_S if own.willing else ABSENT_S):
        return f"{best.name} is better placed to take over"
    unheard = poll.silent([member.name for member in record.standbys])
    if unheard and own.cold and poll.waited_s < LATE_S:
        return f"{unheard[0]} may have the sessions' text cached"
    return ""


def _recover(poll: Poll, record: Record) -> Claim | str:
    for member, witness in poll.answers.items():
        if not witness.lost or (member in record.members and not record.quorum):
            return f"{member.name} is running, and will bring this server into step"
    disks = {member: witness for member, witness in poll.answers.items() if member.name in record.names}
    quorum = max(WHOLE_COPIES, record.quorum)
    silent = poll.silent(record.names)
    if silent and (sum(witness.whole for witness in disks.values()) < quorum or poll.waited_s < ANSWER_S):
        return f"every listed process is gone, and recovery needs the disk of {' or '.join(silent)}"
    latest = max(witness.clock for witness in disks.values())

    def rank(member: Member) -> tuple[int, ...]:
        """A disk that is far behind would have much to fetch. Cells go home, or else spread over those that are up."""
        disk, away = disks[member], member.name != poll.candidates[0]
        unfit = not disk.whole, latest - disk.clock > GIVE_UP_S, disk.condition.draining
        return *unfit, away, disk.condition.cells, record.names.index(member.name)

    best = min(disks, key=rank)
    if best != poll.me and poll.waited_s < FRESH_S:
        return f"{best.name} is better placed to recover the cell"
    return _recovery(poll, record, quorum, "every listed process is gone")


def _recovery(poll: Poll, record: Record, quorum: int, reason: str) -> Claim:
    disks = tuple(Member(name, NO_PROCESS) for name in record.names if name != poll.me.name)
    if poll.me.name not in record.names:
        quorum += 1
    unmerged = {record.primary.name, *record.unmerged, *(member.name for member in record.backers)} - {poll.me.name}
    recovery = Record(record.epoch, record.version, poll.me, disks, quorum, tuple(sorted(unmerged)))
    return _claim(poll, recovery, reason, tuple(poll.silent([disk.name for disk in disks])))


def _claim(poll: Poll, record: Record, reason: str, absent: tuple[str, ...]) -> Claim:
    """Epochs are dealt round the candidates, so two servers never share one, even if the store forgets a claim."""
    names = list(dict.fromkeys([*poll.candidates, poll.me.name]))
    epoch = record.epoch + 1 + (names.index(poll.me.name) - record.epoch) % len(names)
    return Claim(
        replace(record, epoch=epoch, version=record.version + 1, primary=poll.me), reason, absent, poll.request
    )
