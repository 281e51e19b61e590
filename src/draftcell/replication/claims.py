"""Whether a server may take a cell, as a pure function of the record and of what the other servers said.

There are three ways in, and each ends in a compare-and-swap:

- a takeover, by a process that the record lists and that is sure of the store;
- a recovery, by any other, once every server that may hold the cell has answered. It must then merge them all;
- a founding, when there is no record and no server of the fleet remembers one.

The last two may go on without one silent server. The record then names it, and the cell is in `doubt`.

A fourth needs no store: the two machines of a `site` begin a term by themselves, in doubt of all the others.

Waiting times only choose among servers that may all safely claim.
"""

from collections.abc import Callable
from dataclasses import dataclass
from dataclasses import replace as replace_fields

from msgspec.structs import replace

from draftcell.protocol.peer import NO_PROCESS, HandoverRequest, Lines, Member, Rank, Record, Waits, Witness
from draftcell.replication.holders import added, holders
from draftcell.replication.timing import ABSENT_S, ANSWER_S, FRESH_S, GIVE_UP_S, HEARTBEAT_S, LATE_S
from draftcell.sessions.lines import behind_s

FOUNDED = "the cell is new"
EPOCH_LEAP = 1000  # past any epoch that servers which are left out may have reached
MANY = 5  # servers
WAY_ON = "if it is gone for good, run `draftcell recover --without {}`"
NEEDS_SITE = (
    "{} and {} could serve by themselves, so one must start, on a new machine with an empty folder if need be. "
    "If both have left the fleet file, put one entry back until the cell is served"
)


@dataclass(frozen=True)
class EpochClaim:
    record: Record
    reason: str
    absent: tuple[str, ...] = ()  # listed servers that did not answer
    request: HandoverRequest | None = None
    without: frozenset[str] = frozenset()  # servers that an operator has given up
    former: tuple[str, ...] = ()  # candidates under earlier fleet files
    era: str = ""  # of the store, in which it was made
    lines: tuple[Lines, ...] = ()  # of each server that answered
    waits: tuple[Waits, ...] = ()  # likewise
    on_site: bool = False  # so the store has not been told


@dataclass(frozen=True)
class Poll:
    """What the other servers have answered, which is all that a claim may rest on."""

    me: Member
    candidates: list[str]
    standbys: int
    stored: Record | None
    answers: dict[Member, Witness]  # this server's own among them
    waited_s: float  # besides a round trip
    request: HandoverRequest | None = None  # the primary's, that this server take the cell
    gone: frozenset[str] | None = None  # if an operator has asked for a recovery: the servers to go on without
    sure: bool = True  # the store has lost no swap, as far as `stored`
    all_heard_s: float = 0.0  # for which it has not been `short`
    emptied: bool = False  # this process dropped its copy or was counted early, and has not caught up since
    outsiders: tuple[
        str, ...
    ] = ()  # servers that are no candidates, and that must be heard since the cell is `forgotten`
    date_s: float = 0.0  # by this server's clock, which may be wrong
    ignored_s: float = 0.0  # for which those that are awaited have ignored it, and no new process has answered
    cell_site: tuple[str, ...] = ()  # by the fleet file
    tardy: tuple[str, ...] = ()  # far slower to answer than the others
    slowest_s: float = 0.0  # that a server's last answer took, besides a round trip
    store_back: bool = False  # this server has only just reached the store again, and the others will soon do so too
    elsewhere: tuple[str, ...] = ()  # servers that have told a `blank` recovery that they know the cell
    enquiring: tuple[str, ...] = ()  # those that it still gives time to answer
    in_fleet: Callable[[str], bool] = bool
    covered: Callable[[Record], Record] = replace  # as this process has agreed to read it (`cover`)

    @property
    def records(self) -> list[Record]:
        return list(filter(None, (self.stored, *(witness.known for witness in self.answers.values()))))

    @property
    def record(self) -> Record | None:
        """The newest that anyone has seen, in case the store was rolled back."""
        return newest_of(*self.records)

    @property
    def dated(self) -> int:
        """For a founding or a recovery: above every term that anyone remembers, and no earlier than the date."""
        return max(0, int(self.date_s * 1e6), *(max(record.term, record.ranked) for record in self.records))

    @property
    def open_lines(self) -> tuple[int, ...]:
        return tuple(sorted({line for each in self.records for line in each.open_lines}))

    @property
    def former(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys(sum((witness.former for witness in self.answers.values()), self.elsewhere)))

    @property
    def blank(self) -> bool:
        """The cell has a record, but none of its servers or candidates has answered with a whole copy."""
        whole = {member.name for member, witness in self.answers.items() if witness.whole}
        record = self.record if whole.isdisjoint(self.candidates) else None
        return record is not None and whole.isdisjoint(record.holders)

    @property
    def forgotten(self) -> bool:
        """No disk that has answered has any trace of the cell, so nothing shows that the record is not an old one."""
        return not any(witness.whole or witness.lines for witness in self.answers.values())

    @property
    def holders(self) -> list[str]:
        """The servers that may hold the cell. A restored record counts on nobody, so its own may have been retired."""
        record, stored, former = self.record, self.stored, self.former
        if record and stored and record.newer_than(stored) and record.term >= stored.term:
            former, stored = (*stored.holders, *stored.all_candidates, *former), None
        return holders(self.candidates, filter(None, (record, stored)), former, self.in_fleet)

    @property
    def unheard(self) -> list[str]:
        return [*self.silent(self.holders), *self.outsiders]

    @property
    def writing(self) -> set[Member]:
        """A server whose disk has stalled counts only as a copy to merge."""
        return {member for member, witness in self.answers.items() if not witness.condition.stalled}

    @property
    def site(self) -> tuple[str, ...]:
        """For a founding or a recovery. No operator can give up both machines, since nothing would stop them."""
        return (self.record and self.record.site) or self.cell_site

    @property
    def site_out(self) -> bool:
        return bool(self.site) and not any(member.name in self.site for member in self.writing)

    @property
    def founders(self) -> list[str]:
        """The members of a new cell, its primary first."""
        names = [name for name in self.candidates if name not in (self.gone or ())]
        names = [name for name in names if [name] != self.silent(names)][: self.standbys + 1]
        return sorted(names, key=lambda name: name in self.cell_site[1:])

    @property
    def awaited(self) -> list[str]:
        return [name for name in self.unheard if name not in (self.gone or ())]

    @property
    def short(self) -> bool:
        """Of the answers that a recovery or a founding needs. The last server is given a moment, to save a doubt.

        The slowest of many has already used much of the riders' time, so then only the home is worth a wait.
        """
        home_silent = self.candidates[0] in self.awaited
        patience_s = ANSWER_S if home_silent or len(self.answers) < MANY else HEARTBEAT_S
        patience_s = patience_s if self.record is not None else GIVE_UP_S * (1 + home_silent)
        off_site = len(self.silent(list(self.site))) == 2
        return off_site or len(self.awaited) > (len(self.answers) > 1 and self.ignored_s >= patience_s)

    @property
    def listed(self) -> bool:
        """This process may take over. One that has dropped its copy counts as restarted."""
        record = self.record
        current = self.sure and record == self.stored and not self.emptied
        return current and record is not None and self.me in record.members and not record.quorum

    def silent(self, names: list[str]) -> list[str]:
        answered = {member.name for member in self.answers}
        return [name for name in names if name not in answered]


def newest_of(*records: Record | None) -> Record | None:
    return max(filter(None, records), key=lambda record: (record.epoch, record.version), default=None)


def electors(stored: Record | None, known: Record | None) -> list[str]:
    """Who runs an election, as far as one server knows. After a restore, the others may know only the stored record."""
    records = filter(None, (newest_of(stored, known), stored))
    return list(dict.fromkeys(name for record in records for name in record.names))


def decide(poll: Poll) -> EpochClaim | str:
    """A claim, or what the server is waiting for."""
    record = poll.record
    if not poll.answers[poll.me].condition.leads:
        return ""
    if record is None:
        return _found(poll)
    if poll.stored is None and poll.gone is None:
        return "the cell record is missing; run `draftcell recover`"
    record = poll.covered(record)
    # A primary that stood aside for its disk would take the cell back before any restarted server could recover it.
    aside = poll.me == record.primary and poll.me not in poll.writing
    counted_on = poll.unheard if record.unmerged else poll.silent(record.holders)
    off_site = record.site and poll.request is None and poll.writing.isdisjoint(record.on_site)
    unbacked = record.skips and record.backers == (poll.me,) and poll.awaited == [record.primary.name]
    aside |= unbacked and poll.request is None  # no takeover can do without that primary, but a recovery can
    if poll.listed and not (aside or off_site) and not set(counted_on) & (poll.gone or set()):
        return _take_over(poll, record)
    return _recover(poll, record)


def on_site(poll: Poll) -> EpochClaim | None:
    """For the home, if it and its disk hear no primary. Emptied folders, as on new machines, begin nothing."""
    record, site = poll.record, poll.cell_site
    there = {member: witness for member, witness in poll.answers.items() if member.name in site}
    if record is None or record.site != site or site[:1] != (poll.me.name,) or len(there) < 2:
        return None
    if not any(each.whole or each.damaged for each in there.values()):
        return None
    if not all(each.lost and each.condition.site == site and not each.condition.stalled for each in there.values()):
        return None
    disk = tuple(member for member in there if member != poll.me)
    own = Record(record.epoch + EPOCH_LEAP, record.version, poll.me, disk, dated=poll.dated, site=site)
    others = tuple(name for name in poll.holders if name not in site)
    reason = f"no other server has taken the cell, so it goes on with {site[1]}"
    poll = replace_fields(poll, gone=None)
    claim = _claim(poll, _following(poll, record, own), reason, (), others)
    return replace_fields(claim, on_site=True)


def lacking(names: list[str]) -> str:
    return f"the copy of {' and '.join(names)}; {WAY_ON.format(' '.join(names))}"


def _found(poll: Poll) -> EpochClaim | str:
    founders = poll.founders
    if poll.me.name not in founders[:1]:
        return f"its home server, {poll.candidates[0]}, has yet to found the cell"
    if poll.short or len(founders) < 2:
        return f"a new cell needs {', '.join(poll.awaited or poll.unheard)} to answer"
    standbys = tuple(member for name in founders[1:] for member in poll.answers if member.name == name)
    record = Record(0, 0, poll.me, standbys, dated=poll.dated, site=poll.site)
    return _claim(poll, record, FOUNDED, (), tuple(poll.awaited))


def _take_over(poll: Poll, record: Record) -> EpochClaim | str:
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
    candidates = tuple(dict.fromkeys([*record.candidates, *poll.candidates]))
    taken = replace(record, standbys=listed, candidates=candidates, added=added(record, candidates))
    return _claim(poll, taken, reason, absent)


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
    heard_on_site = [member for member in record.on_site if member in poll.answers]
    if not witnesses:
        return f"no other server confirms that {record.primary.name} is lost"
    if record.site and poll.me not in record.on_site and not any(poll.answers[m].lost for m in heard_on_site):
        return f"{heard_on_site[0].name} still hears {record.primary.name}"
    # Where acks may have skipped this server, it could do nothing without another that the record names.
    named = [member.name for member in (record.primary, *record.backers) if member != poll.me]
    if record.skips and not set(witnesses) & set(named):
        way_on = f", and a recovery needs {lacking(poll.awaited)}" if poll.awaited else ""
        return f"acks may have skipped this server, so a takeover needs {' or '.join(named)}{way_on}"
    return ""


def _outranked(poll: Poll, record: Record) -> str:
    """A better placed standby is given a moment to claim, and is passed over if it does not.

    Servers that are slow to answer are as slow to claim. If the moment were over by then, all would claim at once,
    and chance could give most of a hub's cells to one heir.
    """
    heirs = {
        member: poll.answers[member].condition for member in (record.primary, *record.heirs) if member in poll.answers
    }
    own, phones = heirs[poll.me], max(condition.phones for condition in heirs.values())
    best = min(heirs, key=lambda member: heirs[member].rank(phones))
    moment_s = LATE_S + min(poll.slowest_s, ANSWER_S) if own.willing else ABSENT_S
    if best != poll.me and poll.waited_s < moment_s:
        return f"{best.name} is better placed to take over"
    if own.hung and poll.waited_s < ABSENT_S:
        return f"{record.primary.name} may only have stalled, and this server's verifier has hung"
    unheard = poll.silent([member.name for member in record.heirs])
    if unheard and own.cold and poll.waited_s < LATE_S:
        return f"{unheard[0]} may have the sessions' text cached"
    return ""


def _recover(poll: Poll, record: Record) -> EpochClaim | str:
    if poll.request is None and (led := [member for member, witness in poll.answers.items() if not witness.lost]):
        return "" if poll.me in led else f"{led[0].name} still leads, or hears a primary"
    if len(poll.silent(list(poll.site))) == 2:
        return NEEDS_SITE.format(*poll.site)
    if poll.short:
        restarted = poll.me not in record.members or record.quorum or poll.emptied
        why = "a restarted disk may be old" if restarted else "the record store may have been restored"
        why = "every write needs the site" if poll.listed and record.site else why
        return f"{why}, so recovery needs {lacking(poll.awaited)}"
    if len(poll.answers) < 2:
        return "recovery needs a second server"
    if poll.enquiring:
        return "no candidate has a copy, so the other servers are being asked"
    if poll.site_out:
        return f"every write needs {' or '.join(poll.site)}, and each is away or has a stalled disk"
    order = [*record.names, *sorted(member.name for member in poll.answers)]

    def rank(member: Member) -> tuple[int, ...]:
        """A disk that is far behind would have much to fetch. Cells go home, or else spread over those that are up."""
        disk, away = poll.answers[member], member.name != poll.candidates[0]
        spare = member.name not in (electors(poll.stored, disk.known) or record.names)
        behind = any(behind_s(disk.lines, other.lines) > GIVE_UP_S for other in poll.answers.values())
        cannot_claim = disk.storeless and not poll.store_back
        unfit = not disk.condition.leads, disk.condition.stalled, cannot_claim, spare, not disk.whole, behind
        running = member in record.members and not record.quorum  # so it has the phones' links, and may take over
        loath = disk.condition.draining, not running, member.name in poll.tardy
        return *unfit, *loath, away, disk.condition.cells, order.index(member.name)

    best, patience_s = min(poll.answers, key=rank), FRESH_S * (1 if poll.me in poll.writing else 2)
    if best != poll.me and poll.request is None and poll.all_heard_s < patience_s:
        return f"{best.name} is better placed to recover the cell"
    if poll.me.name != poll.candidates[0] and poll.request is None and poll.all_heard_s < HEARTBEAT_S:
        return "servers take their own cells first"
    others = [name for name in record.holders if name != poll.me.name] or [
        member.name for member in poll.answers if member != poll.me
    ]
    disks = tuple(Member(name, NO_PROCESS) for name in others)
    recovery = Record(record.epoch, record.version, poll.me, disks, quorum=len(disks) + 1, dated=poll.dated)
    recovery = _following(poll, record, replace(recovery, site=poll.site))
    reason = "an operator asked for a recovery" if poll.gone is not None else "no listed process can vouch for the cell"
    return _claim(poll, recovery, reason, tuple(poll.silent(others)), tuple(poll.awaited))


def _following(poll: Poll, last: Record, new: Record) -> Record:
    """What a term that begins with a census takes over from the last record."""
    asked = tuple(name for name in poll.holders if name not in (poll.gone or ()))
    former = tuple((name, stamp) for name, stamp in last.former if name in asked and name not in poll.candidates)
    new = replace(new, found=last.found, lapsed=last.lapsed)
    return replace(new, open_lines=poll.open_lines, candidates=asked, former=former)


def _latest_notice(poll: Poll, claimed: Record, in_doubt: bool) -> Rank:
    """Any disk that has restarted may be an old one, and have shared a later notice with the missing server."""
    last = poll.record
    running = (last.primary, *last.backers) if last and not last.quorum else ()
    restarted = not all(member in running and each.whole for member, each in poll.answers.items())
    known = (record.notice for record in (last, poll.stored) if record)
    return max([(claimed.term, 0) if in_doubt and restarted else (0, 0), *known])


def _claim(
    poll: Poll, record: Record, reason: str, absent: tuple[str, ...], missing: tuple[str, ...] = ()
) -> EpochClaim:
    """Epochs are dealt round the candidates, so two servers never share one, even if the store forgets a claim."""
    names = list(dict.fromkeys([*poll.candidates, poll.me.name]))
    without = frozenset(poll.unheard) & (poll.gone or set())
    last = record.epoch + EPOCH_LEAP * bool(without or missing)
    epoch = last + 1 + (names.index(poll.me.name) - last) % len(names)
    reason += f", without {', '.join(sorted(without))}" if without else ""
    unmerged = missing or record.unmerged
    claimed = replace(record, epoch=epoch, version=record.version + 1, primary=poll.me, unmerged=unmerged)
    claimed = replace(claimed, retention=max(each.retention for each in (record, *poll.records)))
    claimed = replace(claimed, notice=_latest_notice(poll, claimed, bool(missing)))
    lines = tuple(witness.lines for witness in poll.answers.values())
    waits = tuple(witness.waits for witness in poll.answers.values())
    return EpochClaim(claimed, reason, absent, poll.request, without, poll.former, lines=lines, waits=waits)
