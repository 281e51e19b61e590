"""The rule for acks: whose confirmations a write needs before phones may see it.

A write needs every standby that the record lists or may yet list. Where the record allows skips, it may do without one
late standby if it has all the others and the reserve, which must be one server at least. Any standby and any other
server of the record then hold every write between them, and the primary can release nothing once those two have moved
on to a later epoch.

A takeover goes by the one record that it finds in the store. So while a swap may yet land, each record is judged by
itself, and each may do without a different standby.

Where the record names a site, a write also needs one of the site's two, and with both it may skip all who are slow.
"""

from collections.abc import Collection
from math import inf

from draftcell.protocol.peer import NO_PROCESS, Member, Record
from draftcell.replication.follower import Follower

Followers = dict[str, Follower]


def confirmed(
    followers: Followers,
    records: list[Record],
    joining: list[Member],
    late: Collection[str],
    slow: Collection[str] = (),
) -> int:
    """The last write that may be released, whichever of the records is in the store. The first is the known one."""
    awaited = [*joining, *(member for record in records for member in record.standbys)]
    seq = _least(followers, awaited)
    if late:
        # A write must be on a second disk, even if a record leaves a takeover nobody to merge but this server.
        limits: list[float] = [max(_least(followers, [member]) for member in records[0].backers)]
        limits += [_least(followers, [member]) for member in joining if member.name not in late]
        limits += [_found_by_any_heir(followers, record, late) for record in records]
        seq = int(min(limits))
    if slow and on_site(followers, records):
        seq = max(seq, _least(followers, [m for m in awaited if m.name in records[0].site or m.name not in slow]))
    for record in records:
        if record.site and record.primary.name not in record.site:
            seq = min(seq, max((_least(followers, [member]) for member in record.on_site), default=0))
    return seq


def _found_by_any_heir(followers: Followers, record: Record, late: Collection[str]) -> float:
    """The last write that a takeover from this record is sure to find. It may be missing from one late standby."""
    seq: float = _least(followers, list(record.standbys))
    for skipped in record.standbys:
        if record.skips and skipped.name in late:
            others = [member for member in record.backers if member.name != skipped.name]
            seq = max(seq, _least(followers, others) if others else inf)
    return seq


def on_site(followers: Followers, records: list[Record]) -> bool:
    """Every record lists both of one site's servers, and those processes have confirmed something."""
    if not all(len(record.on_site) == 2 and record.site == records[0].site for record in records):
        return False
    return _least(followers, [m for record in records for m in record.on_site if m != record.primary]) > 0


def admit_stand_ins(followers: Followers, records: list[Record], census_at: float) -> float | None:
    """Let a restarted server count again although the record store cannot be told.

    Its disk may have forgotten a later epoch. But that epoch's primary would have needed two servers of the record,
    so there is none if all the others have confirmed a write since the new process caught up. A census shows the same.
    Returns the moment after which one would admit those that are left, if any are.
    """
    left = []
    for member in (member for record in records for member in record.backers if member.start != NO_PROCESS):
        if (follower := followers.get(member.name)) and follower.confirming and not follower.progress(member):
            naming = [record.backers for record in records if any(m.name == member.name for m in record.backers)]
            others = [other for backers in naming for other in backers if other.name != member.name]
            backed = others and all(r.skips for r in records) and _least(followers, others) >= follower.in_step_seq
            if backed or census_at > follower.in_step_at:
                follower.stand_in = follower.member
            else:
                left.append(follower.in_step_at)
    return max(left, default=None)


def confirmed_since(followers: Followers, members: list[Member], since: float) -> bool:
    """Each of these processes, or its stand-in, has confirmed a write that was sent after that moment."""
    return _least(followers, members) > 0 and all(followers[member.name].fresh_at > since for member in members)


def _least(followers: Followers, members: list[Member]) -> int:
    return min([followers[member.name].progress(member) if member.name in followers else 0 for member in members])
