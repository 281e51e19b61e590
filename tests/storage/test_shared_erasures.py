"""The file of erasures that a server's workers share."""

import asyncio

from draftcell.server.hub.erasures import LOOK_EVERY_S, SharedErasures
from draftcell.sessions.erasures import ID_BYTES, owner

ADA, BOB = (owner(name) + bytes(ID_BYTES) for name in ("ada", "bob"))


class File:
    saved = b""

    def load_erasures(self):
        return self.saved

    def save_erasures(self, packed, done):
        self.saved += packed
        done()


def test_an_erasure_is_passed_on_at_once_and_saved_when_every_worker_has_saved_what_it_spared():
    async def run():
        file, told = File(), []
        shared = SharedErasures(file, lambda packed, _: told.append(packed), workers=2)
        asks = [asyncio.create_task(shared.save(each, {}, 0)) for each in (ADA, BOB)]
        await asyncio.sleep(5 * LOOK_EVERY_S)
        assert told == [ADA, BOB] and not file.saved and not shared.saved and not any(ask.done() for ask in asks)
        asks.append(asyncio.create_task(shared.save(BOB + ADA, {}, 1)))
        await asyncio.wait_for(asyncio.gather(*asks), 30)
        assert file.saved == shared.saved == ADA + BOB

    asyncio.run(run())
