"""Many callers who dial the gateway at once."""

import asyncio
import logging
import resource
import socket
from contextlib import ExitStack, closing

import uvloop
from gateway.test_gateway import serving


def test_a_health_check_behind_a_crowd_is_answered_in_a_few_turns_of_the_loop():
    """With hundreds of replies streaming, each turn takes tens of milliseconds."""

    async def scene():
        async with serving() as (_, sdk):
            await sdk.completions.create(model="hash", prompt="Once")  # so that the check need not dial the cell
            with ExitStack() as callers:
                address = sdk.base_url.host, sdk.base_url.port
                *_, last = (callers.enter_context(socket.create_connection(address)) for _ in range(100))
                last.sendall(b"GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n")
                for _ in range(30):
                    await asyncio.sleep(0)
                return last.recv(12, socket.MSG_DONTWAIT)

    assert uvloop.run(scene()) == b"HTTP/1.1 200"


def test_a_crowd_that_uses_up_the_files_is_shed_quietly_and_the_gateway_serves_on(caplog):
    async def health(address):
        reader, writer = await asyncio.open_connection(*address)
        with closing(writer):
            writer.write(b"GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n")
            return await reader.readexactly(12)

    async def scene():
        loop, limits = asyncio.get_running_loop(), resource.getrlimit(resource.RLIMIT_NOFILE)
        async with serving() as (_, sdk):
            address = sdk.base_url.host, sdk.base_url.port
            with ExitStack() as callers:
                *_, last = (callers.enter_context(socket.create_connection(address)) for _ in range(200))
                callers.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
                resource.setrlimit(resource.RLIMIT_NOFILE, (last.fileno() + 20, limits[1]))
                last.setblocking(False)
                assert await asyncio.wait_for(loop.sock_recv(last, 1), 30) == b""
            return await health(address)

    assert uvloop.run(scene()) == b"HTTP/1.1 200"
    assert not [record for record in caplog.records if record.levelno >= logging.WARNING]
