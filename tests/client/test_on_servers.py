"""The library on real servers: through faults, and from station to station."""

import asyncio
import signal

import pytest
from client.real_cell import SCENARIO, cell_in, phone, primary, target
from client.stub_cell import in_loop
from msgspec.structs import replace

from draftcell.client import Request
from draftcell.lab.check.target import target_reply
from draftcell.models.standin.words import FIRST_HALVES, Words
from draftcell.settings import cell_urls

pytestmark = pytest.mark.cluster
CELLS = (0, 2, 4)


async def read(reply, count):
    """The next `count` tokens."""
    tokens = []
    async for token in reply:
        tokens.append(token)
        if len(tokens) == count:
            break
    return tokens


async def catch_up(reply):
    """Wait for a token that had not yet arrived."""
    known = len(reply.tokens)
    async for _ in reply:
        if len(reply.tokens) > known:
            return
    raise AssertionError("the reply ended too soon for the test")


@pytest.mark.parametrize("secure", [False, True])
@in_loop
async def test_a_reply_outlives_a_pause_a_power_cut_and_the_app_itself(tmp_path, secure):
    request = Request("Next train?", 1, 2000)
    async with cell_in(tmp_path, secure) as cluster:
        async with phone(cluster, "ada") as client:
            reply = client.ask(request)
            await catch_up(reply)
            (paused := await primary(cluster)).process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(0.2)
            await catch_up(reply)
            paused.process.send_signal(signal.SIGCONT)
            for server in cluster.servers.values():
                server.kill()
                server.reap()
            await asyncio.sleep(0.2)
            for server in cluster.servers.values():
                server.start()
            await catch_up(reply)
            shown = reply.tokens
        async with phone(cluster, "ada") as client:
            again = await anext(client.ask(request).updates(drafts=False))
        assert shown == again.final[: len(shown)] == target(request)[: len(shown)]


@in_loop
async def test_a_reply_follows_its_rider(tmp_path):
    async with cell_in(tmp_path, cells=CELLS, servers=5) as cluster:

        def move(client, cell):
            client.move(cell_urls(cluster.fleet, cell), cell)

        async def ride(seed, *route):
            """A stop is a cell and how many tokens the rider stays for. The reply ends in the last."""
            request, tokens = Request("Next train?", seed, 150), []
            async with phone(cluster, f"rider {seed}") as client:
                reply = client.ask(request)
                for cell, stay in route:
                    move(client, cell)
                    tokens += await read(reply, stay) if stay else []
                assert not reply.finish
                assert tokens + [token async for token in reply] == target(request)
                assert client.primary == cell_urls(cluster.fleet, route[-1][0])[0]

        await asyncio.gather(
            ride(1, (0, 20), (2, 20)),
            ride(2, (0, 20), (2, 20), (4, 20)),
            ride(3, (0, 20), (2, 0), (4, 20)),
            ride(4, (0, 20), (2, 20), (0, 20), (2, 20)),
            ride(5, (0, 20), (2, 0), (0, 20)),
            ride(6, (0, 0), (2, 20)),
        )

        for seed, fault in enumerate((signal.SIGSTOP, signal.SIGKILL)):
            request = Request("During a failover", seed, 100)
            async with phone(cluster, "late rider") as client:
                tokens = await read(reply := client.ask(request), 20)
                (old := await primary(cluster)).process.send_signal(fault)
                move(client, 4)
                assert tokens + [token async for token in reply] == target(request)
                old.process.send_signal(signal.SIGCONT)


@in_loop
async def test_a_character_whose_halves_come_from_two_primaries_appears_once_and_whole(tmp_path):
    request = Request("Next train to Harrow?", 2651895, 10)
    tokens = target_reply(1, request)
    split = next(position for position, token in enumerate(tokens, 1) if token in FIRST_HALVES)
    slow = replace(SCENARIO.verifier, fixed_ms=400)  # time enough to kill the primary between two tokens
    async with cell_in(tmp_path, seed=1, verifier=slow) as cluster, phone(cluster, "ada", drafter=None) as client:
        doomed, reply = await primary(cluster), client.ask(request)

        async def kill_between_the_halves():
            while len(reply.tokens) < split:
                await asyncio.sleep(0.002)
            doomed.kill()
            while client.primary == first_url:
                await asyncio.sleep(0.002)
            return reply.tokens

        await reply.admission()
        first_url, killing = client.primary, asyncio.create_task(kill_between_the_halves())
        pieces = [piece async for piece in reply.text()]
        assert await killing == tokens[:split]
    assert "".join(pieces) == b"".join(map(Words().piece, tokens)).decode()
    assert "".join(pieces).count("🚄") == 1
