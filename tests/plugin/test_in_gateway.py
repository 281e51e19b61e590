"""The gateway calls a plug-in's tokenizer and template with every user's text."""

import asyncio

import aiohttp
import pytest
from real_fleet import real_fleet

from draftcell.lab.cluster.processes import running
from draftcell.settings import ModelSettings

pytestmark = pytest.mark.cluster


def test_a_chat_that_ends_or_hangs_the_engines_text_fails_alone(tmp_path):
    (tmp_path / "orders").write_text("")
    model = ModelSettings(name=f"plugin:unruly:{tmp_path}", fixed_ms=0)

    async def run():
        async with running("gateway", "--port", "0", "--fleet", fleet.file) as gateway, aiohttp.ClientSession() as http:
            url = next(word for word in (await gateway.stdout.readline()).decode().split() if "://" in word).rstrip(",")

            async def chat(content):
                body = {"model": model.name, "messages": [{"role": "user", "content": content}], "max_tokens": 4}
                async with asyncio.timeout(60), http.post(f"{url}/chat/completions", json=body) as answer:
                    return (await answer.json())["choices"][0]["message"]["content"] if answer.ok else answer.status

            for content, status in [("chat_prompt exits", 400), ("count exits", 400), ("chat_prompt hangs", 400)]:
                assert await chat(content) == status
                assert await chat("Next train?") == "The "

    with real_fleet(tmp_path, "ab", model=model) as fleet:
        asyncio.run(run())
