"""The rule for acks beside what a takeover assumes, for every pair of small records that may be in the store."""

from itertools import combinations, product

from draftcell.protocol.peer import Member, Record
from draftcell.replication import quorum
from draftcell.replication.follower import Follower

PRIMARY, *SERVERS = (Member(name, 1) for name in "abcde")
GROUPS = [group for size in range(len(SERVERS) + 1) for group in combinations(SERVERS, size)]
RECORDS = [
    Record(1, 1, PRIMARY, standbys, skips=skips, reserve=reserve)
    for standbys, skips, reserve in product(GROUPS, (False, True), (None, *SERVERS))
    if 1 <= len(standbys) <= 3 and reserve not in standbys
]


def released(records, holders, late):
    followers = {member.name: Follower(member.name, 0) for member in SERVERS}
    for member in holders:
        followers[member.name].member, followers[member.name].confirmed = member, 1
    return quorum.confirmed(followers, records, [], [member.name for member in late]) == 1


def every_takeover_finds_it(record, holders):
    """An heir merges one other server of a record that allows skips, and none otherwise. The primary has all."""
    for heir in set(record.standbys) - set(holders):
        if not record.skips or any(other not in holders for other in record.backers if other != heir):
            return False
    return True


def test_a_write_is_released_just_when_every_takeover_from_either_record_would_find_it():
    for holders in GROUPS:
        late = [member for member in SERVERS if member not in holders]
        for known, pending in product(RECORDS, repeat=2):
            second_disk = any(member in holders for member in known.backers)
            safe = second_disk and all(every_takeover_finds_it(each, holders) for each in (known, pending))
            assert released([known, pending], holders, late) == safe, (known, pending, holders)


def test_only_a_late_standby_is_skipped():
    for holders, late, record in product(GROUPS, GROUPS, RECORDS):
        if released([record], holders, late):
            assert set(record.standbys) <= {*holders, *late}, (record, holders, late)
