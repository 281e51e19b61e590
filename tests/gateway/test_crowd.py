"""Many callers who dial the gateway at once."""

import asyncio
import socket
from contextlib import ExitStack

import pytest
import uvloop
from gateway.test_gateway import serving


@pytest.mark.xfail(strict=True, raises=BlockingIOError, reason="uvloop accepts one caller in each turn of the loop")
def test_a_health_check_behind_a_crowd_is_answered_in_a_few_turns_of_the_loop():
    """With hundreds of replies streaming, each turn takes tens of milliseconds."""

    async def scene():
        async with serving() as (_, sdk):
            with ExitStack() as callers:
                address = sdk.base_url.host, sdk.base_url.port
                *_, last = (callers.enter_context(socket.create_connection(address)) for _ in range(100))
                last.sendall(b"GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n")
                for _ in range(30):
                    await asyncio.sleep(0)
                return last.recv(12, socket.MSG_DONTWAIT)

    assert uvloop.run(scene()) == b"HTTP/1.1 200"
