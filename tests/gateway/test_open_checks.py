"""What callers with no valid token can still do to a station's gateway."""

import asyncio

from client.stub_cell import Peer, in_loop
from gateway.test_fair_shares import station
from gateway.test_gateway import CHAT
from open_bugs import open_bug, promised

from draftcell.gateway import checks
from draftcell.gateway.checks import Lane
from draftcell.protocol import phone as wire


@open_bug("expired-tokens-fill-a-gateways-checks")
@in_loop
async def test_forged_tokens_that_the_cell_is_slow_to_deny_keep_no_new_rider_waiting(monkeypatch):
    received, forged = Peer.received, [f"forged{number}" for number in range(checks.AT_ONCE[Lane.NEW])]

    def receive(peer, data):
        if isinstance(hello := wire.from_phone.decode(data), wire.Hello) and hello.credential in forged:
            peer.cell.heard.append(hello)
        else:
            received(peer, data)

    monkeypatch.setattr(Peer, "received", receive)
    async with station(patience_s=100) as (cell, sdk_for):
        calls = [asyncio.create_task(sdk_for(token).chat.completions.create(**CHAT)) for token in forged]
        await cell.hears(wire.Hello, len(forged))
        calls.append(rider := asyncio.create_task(sdk_for("ada").chat.completions.create(**CHAT)))
        answered, _ = await asyncio.wait([rider], timeout=2)
        for call in calls:
            call.cancel()
    promised(answered, "her token waits behind the forged ones")
