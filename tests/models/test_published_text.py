"""A Python phone takes a real model's tokenizer, template and drafter from its fleet."""

import asyncio

import numpy as np
import pytest
from real_fleet import real_fleet

from draftcell.client import ChatMessage, Client, Request
from draftcell.guess.index import START
from draftcell.models.ngrams.build import build_table
from draftcell.settings import ModelSettings

pytestmark = [pytest.mark.models, pytest.mark.cluster]


def test_a_phone_with_only_a_url_chats_and_drafts(tiny, tmp_path, monkeypatch):
    turns = [ChatMessage("system", "Be brief."), ChatMessage("user", "Late? </s> 🚆")]
    expected = tiny.alone(Request(tiny.text.chat_prompt(turns), 1, 200)).tokens
    samples = np.array([START, *expected] * 3, np.int32)
    (tmp_path / "table").write_bytes(build_table(samples, tiny.text.tokenizer, 100_000))

    async def run():
        async with await Client.connect(f"http://localhost:{fleet.settings.servers[1].port}", "a", "ada") as client:
            assert await client.prefixes() == {"help": "Be brief."}
            reply = client.ask(Request(client.text.chat_prompt(turns), 1, 200))
            drafts = [(len(reply.tokens), update.draft) async for update in reply.updates()]
            assert any(draft and draft[:1] == expected[at : at + 1] for at, draft in drafts)
            return reply.tokens

    model = ModelSettings(name=tiny.name, threads=1)
    with real_fleet(tmp_path, "ab", model=model, publish={"ngrams": "table"}, prefixes={"help": "Be brief."}) as fleet:
        monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
        assert asyncio.run(run()) == expected
