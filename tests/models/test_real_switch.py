"""Real models with different tokenizers take each other's place, at a station that has no verifier."""

import asyncio
import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest
from model_tools import Bench, save_tiny_model
from msgspec.structs import replace
from real_fleet import real_fleet, until

from draftcell.client import Client, DeniedError
from draftcell.protocol.phone import Decoding, Request
from draftcell.settings import ModelSettings, OwnVerifier

pytestmark = [pytest.mark.models, pytest.mark.cluster]
REQUEST = Request("Next train?", 0, 400, decoding=Decoding(ignore_eos=True))


def test_an_app_that_connects_again_when_denied_gets_each_reply_whole_in_its_own_tokenizer(runner, tiny, tmp_path):
    new = Bench(runner, save_tiny_model(tmp_path / "new", seed=1, extra_word="▁other"))
    replies = {each.text.tokenizer: each.alone(REQUEST).tokens for each in (tiny, new)}
    seen, seeds, going = [], itertools.count(), [True]

    async def ride(url):
        while going:
            async with await Client.connect(url, "a", "ada") as client:
                try:
                    while going:
                        tokens = [token async for token in client.ask(replace(REQUEST, seed=next(seeds)), new=True)]
                        assert tokens == replies[client.text.tokenizer]
                        seen.append(client.text.tokenizer)
                except DeniedError as error:
                    assert "tokenizer" in str(error)

    with real_fleet(tmp_path, "abcd", start_s=120, model=ModelSettings(name=tiny.name, threads=1)) as fleet:
        first, *others = fleet.settings.servers
        servers = replace(first, verifier=OwnVerifier(absent=True)), *others
        with ThreadPoolExecutor() as pool:
            riding = pool.submit(asyncio.run, ride(fleet.settings.phone_url(first)))
            try:
                until(lambda: seen or riding.done())
                fleet.write(replace(fleet.settings, servers=servers, model=ModelSettings(name=new.name, threads=1)))
                done = fleet.run("switch-model", within_s=400)
                assert done.returncode == 0 and done.stdout.endswith("runs on b, c, d\n"), done.stdout + done.stderr
                count = len(seen) + 2
                until(lambda: len(seen) >= count or riding.done(), 120)
            finally:
                going.clear()
            riding.result()
    assert (seen[0], seen[-1]) == (tiny.text.tokenizer, new.text.tokenizer)
