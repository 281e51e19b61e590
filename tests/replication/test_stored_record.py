"""When a process may be sure of the record store, reading by reading."""

from types import SimpleNamespace

import msgspec
import pytest

from draftcell.ports import Reading
from draftcell.protocol.peer import Member, Record
from draftcell.replication.stored_record import StoredRecord


def reading(version, era="1", puts=None, released=False):
    fields = msgspec.to_builtins(Record(1, version, Member("a", 1), (Member("b", 1),)))
    return Reading(msgspec.json.encode(fields if released else fields | {"puts": version}), era, puts or version)


SURE = [reading(1), reading(2)]


@pytest.mark.parametrize(
    ("readings", "sure"),
    [
        ([reading(1), reading(1)], False),
        (SURE, True),
        ([Reading(None, "1", 0), reading(1)], True),
        ([*SURE, reading(2, era="2")], False),
        ([*SURE, reading(3, era="2")], False),
        ([*SURE, reading(2, era="2"), reading(3, era="2")], True),
        ([*SURE, reading(2, puts=3)], False),
        ([*SURE, Reading(None, "1", 0)], False),
        ([*SURE, Reading(b"garbage", "1", 3)], False),
        ([reading(1, released=True), reading(1, era="2", released=True)], False),
        ([reading(1, released=True), reading(2, era="2")], False),
    ],
)
def test_sureness(readings, sure):
    left = list(readings)
    records = SimpleNamespace(read=lambda cell, done, failed: done(left.pop(0)))
    stored = StoredRecord(0, records, SimpleNamespace(time=lambda: 0.0))
    while left:
        stored.read(lambda: None, pytest.fail)
    assert stored.sure == sure
