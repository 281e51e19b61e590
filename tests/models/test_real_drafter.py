import asyncio

import pytest

from draftcell.models.load import load_drafter
from draftcell.protocol.phone import Request

pytestmark = pytest.mark.models


def guess(drafter, request, tokens, path=()):
    done = asyncio.get_running_loop().create_future()
    drafter.guess(request, tokens, path, done.set_result)
    return done


@pytest.mark.parametrize("temperature", [0.0, 1.0])
def test_drafters_of_the_target_itself_rank_its_token_first_on_any_branch(tiny, temperature):
    requests = [Request(f"Train {n}", n, 12, temperature, prefix=("x" * 700,)) for n in range(3)]

    async def walk(request, reply):
        drafter = load_drafter(tiny.name)
        for position, token in enumerate(reply):
            final = position // 3 * 3
            await guess(drafter, request, reply[:final], [99, 2**20])
            tokens, confidences = zip(*await guess(drafter, request, reply[:final], reply[final:position]), strict=True)
            assert tokens[0] == token and len(set(tokens)) == 4
            assert list(confidences) == sorted(confidences, reverse=True) and 0 < sum(confidences) <= 1.001

    async def together(replies):
        await asyncio.gather(*map(walk, requests, replies))

    tiny.runner.run(together([tiny.alone(request).tokens for request in requests]))


def test_an_abandoned_step_never_answers(tiny):
    async def run():
        drafter, other, request = load_drafter(tiny.name), load_drafter(tiny.name), Request("x", 0, 9)
        replaced = guess(drafter, request, [])
        await asyncio.sleep(0)  # it is under way
        await guess(drafter, request, [5])
        dropped = guess(drafter, request, [5, 6])
        await asyncio.sleep(0)
        drafter.abandon()
        await guess(other, request, [])
        assert not replaced.done() and not dropped.done()

    tiny.runner.run(run())
