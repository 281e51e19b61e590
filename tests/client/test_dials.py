"""A dial that is given up, or whose time runs out, on real sockets."""

import asyncio
import socket

import picows
import pytest
import uvloop

from draftcell.net.websocket import WebSocketNetwork, listen


class Listener:
    def __init__(self):
        self.reasons, self.ended = [], asyncio.Event()

    def received(self, data):
        pass

    def closed(self, reason):
        self.reasons.append(reason)
        self.ended.set()


@pytest.mark.parametrize("how", ["closed", "timed out"])
def test_a_dial_that_is_given_up_hangs_up_on_a_server_that_never_answers(how):
    async def scene():
        loop, listener = asyncio.get_running_loop(), Listener()
        with socket.create_server(("127.0.0.1", 0)) as paused:
            paused.setblocking(False)
            network = WebSocketNetwork(within_s=60 if how == "closed" else 2)
            link = network.dial(f"ws://127.0.0.1:{paused.getsockname()[1]}", listener)
            connection, _ = await loop.sock_accept(paused)
            with connection:
                assert (await loop.sock_recv(connection, 4096)).startswith(b"GET")
                link.close() if how == "closed" else await listener.ended.wait()
                return await asyncio.wait_for(loop.sock_recv(connection, 4096), 10)

    assert uvloop.run(scene()) == b""


def test_a_link_whose_time_runs_out_just_as_it_opens_ends_only_once(monkeypatch):
    connect, far_ends, near, far = picows.ws_connect, [], Listener(), Listener()

    async def connect_too_late(*args, **options):
        await connect(*args, **options)
        raise TimeoutError  # as when a starved loop meets the server's answer and the timer in one turn

    def accept(link):
        far_ends.append(link)
        return far

    async def scene():
        async with await listen("127.0.0.1", 0, accept) as server:
            link = WebSocketNetwork().dial(f"ws://127.0.0.1:{server.sockets[0].getsockname()[1]}", near)
            await link.dialling
            far_ends[0].close("goodbye")
            while "goodbye" not in near.reasons:
                await asyncio.sleep(0.01)

    monkeypatch.setattr(picows, "ws_connect", connect_too_late)
    uvloop.run(asyncio.wait_for(scene(), 30))
    assert len(near.reasons) == 1
