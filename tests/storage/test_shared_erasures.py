"""The file of erasures that a server's workers share."""

import asyncio

from draftcell.server.hub.erasures import SharedErasures
from draftcell.sessions.erasures import ID_BYTES, owner

ADA, BOB = (owner(name) + bytes(ID_BYTES) for name in ("ada", "bob"))


class File:
    def __init__(self):
        self.writes = []

    def load_erasures(self):
        return b""

    def save_erasures(self, packed, done):
        self.writes.append((packed, done))


def test_an_erasure_is_passed_on_and_written_once_and_each_worker_waits_until_it_is_synced():
    async def run():
        file, told = File(), []
        shared = SharedErasures(file, told.append)
        asks = [asyncio.create_task(shared.save(each)) for each in (ADA, BOB + ADA, BOB)]
        await asyncio.sleep(0)
        assert told == [ADA, BOB] and shared.known == b"".join(packed for packed, _ in file.writes) == ADA + BOB
        assert not any(ask.done() for ask in asks)
        for _, done in file.writes:
            done()
        await asyncio.wait_for(asyncio.gather(*asks), 30)

    asyncio.run(run())
