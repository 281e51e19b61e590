"""The relay between servers delays bytes, holds them while a direction is cut, and loses none."""

import asyncio
import time
from contextlib import asynccontextmanager, closing
from functools import partial

import pytest
import uvloop

from draftcell.lab.cluster.processes import LOOPBACK, Ports
from draftcell.lab.faults import relay
from draftcell.lab.faults.relay import MOST_HELD_BYTES, Forwarder, Route

THERE, BACK = ("a", "b"), ("b", "a")


class Rig:
    def __init__(self, route):
        self.route, self.forwarder, self.accepted, self.writers = route, Forwarder(), asyncio.Queue(), []

    def accept(self, reader, writer):
        self.writers.append(writer)
        self.accepted.put_nowait((reader, writer))

    async def dial(self):
        reader, writer = await asyncio.open_connection(LOOPBACK, self.route.port)
        self.writers.append(writer)
        writer.write(b"hello")
        return reader, writer

    async def connect(self):
        near = await self.dial()
        far = await self.accepted.get()
        assert await far[0].readexactly(5) == b"hello"
        return *near, *far


@asynccontextmanager
async def rig(round_trip_ms=0):
    with closing(Ports()) as ports:
        made = Rig(Route(next(ports), "a", "b", next(ports), round_trip_ms))
        accept = partial(made.forwarder.accept, made.route)
        made.target = await asyncio.start_server(made.accept, LOOPBACK, made.route.target_port)
        with (
            closing(made.forwarder.clock),
            closing(made.target),
            closing(await asyncio.get_running_loop().create_server(accept, LOOPBACK, made.route.port)),
        ):
            async with asyncio.timeout(30):
                yield made
            for writer in made.writers:
                writer.transport.abort()


async def stays_silent(waiting):
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(waiting, 0.2)


def test_each_way_takes_half_the_round_trip_and_a_close_follows_the_data():
    async def scene():
        async with rig(round_trip_ms=100) as made:
            near_in, near_out, far_in, far_out = await made.connect()
            began = time.monotonic()
            near_out.write(b"ping")
            assert await far_in.readexactly(4) == b"ping"
            there = time.monotonic()
            far_out.write(b"pong")
            far_out.close()
            assert await near_in.read() == b"pong"
            assert min(there - began, time.monotonic() - there) >= 0.05

    uvloop.run(scene())


def test_a_cut_direction_holds_data_and_the_close_until_it_heals():
    async def scene():
        async with rig() as made:
            near_in, near_out, far_in, far_out = await made.connect()
            made.forwarder.cut({THERE})
            near_out.write(b"held")
            far_out.write(b"free")
            assert await near_in.readexactly(4) == b"free"
            near_out.close()
            await stays_silent(far_in.read(1))
            made.forwarder.cut(set())
            assert await far_in.read() == b"held"

    uvloop.run(scene())


def test_no_connection_opens_while_the_way_back_is_cut_and_one_that_was_given_up_never_does(monkeypatch):
    monkeypatch.setattr(relay, "SYN_EVERY_S", 0.02)

    async def scene():
        async with rig() as made:
            made.forwarder.cut({BACK})
            await made.dial()
            _, impatient = await made.dial()
            impatient.close()
            await stays_silent(made.accepted.get())
            made.forwarder.cut(set())
            await made.accepted.get()
            await stays_silent(made.accepted.get())

    uvloop.run(scene())


def test_a_dead_target_closes_the_connection():
    async def scene():
        async with rig() as made:
            made.target.close()
            reader, _ = await made.dial()
            assert await reader.read() == b""

    uvloop.run(scene())


def test_a_flood_waits_at_its_sender_and_arrives_whole():
    async def scene():
        async with rig(round_trip_ms=2) as made:
            _, near_out, far_in, _ = await made.connect()
            flood = bytes(range(256)) * (16 * MOST_HELD_BYTES // 256)
            near_out.write(flood)
            await asyncio.sleep(0.5)
            assert near_out.transport.get_write_buffer_size() > 0
            assert await far_in.readexactly(len(flood)) == flood

    uvloop.run(scene())
