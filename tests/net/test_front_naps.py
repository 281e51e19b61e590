"""When a front naps, on a clock that only its naps move."""

import asyncio
import socket
from types import SimpleNamespace

import msgspec
import pytest

from draftcell.server.front import process, wire

AWAY_MS = 25.5


def naps_around_an_absence(monkeypatch, drafts):
    """Each nap's length in ms, and how many drafts the server had been given by its start."""
    clock, naps, given = SimpleNamespace(now=100.0), [], []
    monkeypatch.setattr(process, "monotonic", lambda: clock.now)

    def nap(ms):
        naps.append((ms, len(given)))
        clock.now += ms / 1000

    def take(frame):
        given.extend(msgspec.msgpack.decode(frame[wire.LENGTH_BYTES :]))

    async def run(down):
        monkeypatch.setattr(process.select, "poll", lambda: SimpleNamespace(register=lambda *_: None, poll=nap))
        front = process.PhoneLinks(down, SimpleNamespace(sendall=take))
        front.data_received(wire.frame([(wire.AWAY, int(1e6 * clock.now + 1000 * AWAY_MS), b"")]))
        for number in range(drafts):
            front.tell(wire.MESSAGE, number, b"draft")
        for _ in range(100):
            await asyncio.sleep(0)

    with socket.socket() as down:
        asyncio.run(run(down))
    assert len(given) == drafts
    return naps


@pytest.mark.parametrize(("drafts", "brief_naps"), [(3, 0), (90, 13)])
def test_only_a_crowded_front_goes_on_napping_once_its_server_is_back(monkeypatch, drafts, brief_naps):
    away = [(10, 0), (10, 0), (5, 0)]
    assert naps_around_an_absence(monkeypatch, drafts) == away + [(1, drafts)] * brief_naps
