"""Every waiting request gets its turn in the record store's short list, however many others wait."""

from types import SimpleNamespace

import pytest

from draftcell.cell import sought
from draftcell.lab.sim.records import RecordClient, RecordStore
from draftcell.lab.sim.world import Process, World
from draftcell.protocol.peer import Member
from draftcell.sessions.waits import Sought

RETENTION_S = 30


@pytest.mark.parametrize("crowds", [[[300, 5]], [[150]] * 8], ids=["two cells", "eight servers"])
def test_a_reader_hears_of_every_request_within_half_a_retention(crowds, monkeypatch):
    world, heard, asking, servers = World(1), set(), [], []
    store = RecordStore(world, 0.001)
    monkeypatch.setattr(sought, "_keep", lambda service, cell, requests, now: heard.update(requests))
    serving = SimpleNamespace(session_manager=SimpleNamespace(ready=True))
    for number, counts in enumerate([*crowds, [0]]):
        cells = {}
        for cell, count in enumerate(counts, 10 * number):
            cells[cell] = SimpleNamespace(service=None if count else serving, context=SimpleNamespace(sought={}))
            asking += [(cells[cell].context, Sought(b"", b"", at, None, cell, None)) for at in range(count)]
        records = RecordClient(store, str(number), Process(world))
        servers.append(sought.SoughtReplies(Member(str(number), 1), records, world, cells))
        world.run_to(world.now + 1 / 16)
    for _ in range(16 * RETENTION_S // 2):
        for context, request in asking:
            context.sought[request] = world.now
        for server in servers:
            server.tick(world.now, RETENTION_S)
        world.run_to(world.now + 1 / 16)
    assert len(heard) == len(asking)
