"""Real servers ping real phones, to find out which server they reach."""

import asyncio
import socket

import pytest
from real_fleet import real_fleet

from draftcell.client import Request
from draftcell.lab.check.target import target_reply
from draftcell.net.websocket import WebSocketNetwork

pytestmark = pytest.mark.cluster


class Cable:
    """Carries connections to one port. Once cut, it closes nothing and carries nothing."""

    def __init__(self, port):
        self.port, self.cut, self.writers = port, False, []

    async def accept(self, reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.port)
        self.writers += [writer, far_writer]
        await asyncio.gather(self.carry(reader, far_writer), self.carry(far_reader, writer), return_exceptions=True)

    async def carry(self, reader, writer):
        while data := await reader.read(65536):
            if not self.cut:
                writer.write(data)


def test_a_primary_that_a_phone_cannot_reach_hands_over_to_a_standby_that_it_can(tmp_path):
    request = Request("Next train?", 5, 400)

    async def ride():
        cable = Cable(fleet.settings.server("a").port)
        async with await asyncio.start_server(cable.accept, "127.0.0.1", 0) as listener:

            async def opener(host, port):
                opened = socket.create_connection(
                    listener.sockets[0].getsockname() if port == cable.port else (host, port)
                )
                opened.setblocking(False)
                return opened

            tokens = []
            async with fleet.client("ada", network=WebSocketNetwork(opener=opener), patience_s=60) as client:
                async for token in client.ask(request):
                    tokens.append(token)
                    cable.cut = len(tokens) > 150
            for writer in cable.writers:
                writer.close()
            return tokens

    with real_fleet(tmp_path) as fleet:
        assert asyncio.run(ride()) == target_reply(1, request)
        assert "a handed over, as phones do not reach it" in fleet.log("b") + fleet.log("c")
