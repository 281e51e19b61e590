"""Every waiting request gets its turn in the record store's short list, however many others wait."""

from types import SimpleNamespace

import pytest

from draftcell.cell import sought
from draftcell.lab.sim.records import RecordClient, RecordStore
from draftcell.lab.sim.world import Process, World
from draftcell.protocol.peer import Member
from draftcell.replication.doubt import MOST_WAITS
from draftcell.sessions.waits import Sought

RETENTION_S = 30
MESSENGERS = SimpleNamespace(holders=lambda cell: ["s0"], send=lambda seeking: None)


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
        servers.append(sought.SoughtReplies(Member(str(number), 1), records, world, cells, MESSENGERS))
        world.run_to(world.now + 1 / 16)
    for _ in range(16 * RETENTION_S // 2):
        for context, request in asking:
            context.sought[request] = world.now
        for server in servers:
            server.tick(world.now, RETENTION_S)
        world.run_to(world.now + 1 / 16)
    assert len(heard) == len(asking)


def test_every_request_that_can_wait_at_each_of_three_cuts_is_heard_within_the_usual_retention(monkeypatch):
    world, heard, servers, asking = World(1), set(), [], {}
    store = RecordStore(world, 0.001)
    monkeypatch.setattr(sought, "_keep", lambda _, cell, new, now: heard.update(r for r in new if r.from_cell == cell))
    serving = SimpleNamespace(session_manager=SimpleNamespace(ready=True))
    cells = [SimpleNamespace(service=serving, context=SimpleNamespace(sought={})) for _ in range(6)]
    for number, cell in enumerate(cells):
        records = RecordClient(store, str(number), Process(world))
        servers.append(sought.SoughtReplies(Member(str(number), 1), records, world, {number: cell}, MESSENGERS))
        asking[number] = [Sought(b"", b"", at, None, number, number - 1) for at in range(number % 2 * MOST_WAITS)]
    for second in range(800):
        for number, cell in enumerate(cells):
            cell.context.sought |= dict.fromkeys(() if second % 4 else asking[number], world.now)
            servers[number].tick(world.now, 900)
            world.run_to(world.now + 1 / len(cells))
    assert len(heard) == 3 * MOST_WAITS
