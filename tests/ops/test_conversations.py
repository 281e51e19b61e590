"""A conversation on real servers: the operator's prefix changes by `reload`, and the turns leave the disks."""

import asyncio

import pytest
from msgspec.structs import replace
from real_fleet import contents, real_fleet, until

from draftcell.client import ChatMessage, Request, chat_blocks, load_text
from draftcell.lab.check.target import target_reply

pytestmark = pytest.mark.cluster


def test_turns_expire_with_the_last_session_that_has_them(tmp_path):
    text = load_text("hash")

    def stored(words):
        try:
            return any(words in data for name in "abc" for data in contents(tmp_path / name).values())
        except FileNotFoundError:
            return True

    async def converse(fleet):
        async with fleet.client("ada", text=text) as client:
            turns = [ChatMessage("system", (await client.prefixes())["help"])]
            for seed in range(3):
                turns.append(ChatMessage("user", f"<private {seed}>" + "?" * 500))
                prefix, prompt = chat_blocks(text, turns)
                reply = client.ask(Request(prompt, seed, 10, prefix=prefix))
                said = "".join([piece async for piece in reply.text()])
                assert reply.tokens == target_reply(1, Request(text.chat_prompt(turns), seed, 10))
                turns.append(ChatMessage("assistant", said))
            fleet.write(replace(fleet.settings, prefixes={"help": "Be kind."}))
            assert (await asyncio.to_thread(fleet.run, "reload")).returncode == 0
            async with asyncio.timeout(30):
                while await client.prefixes() != {"help": "Be kind."}:
                    await asyncio.sleep(0.05)

    with real_fleet(tmp_path, retention_s=15, prefixes={"help": "Be brief. " * 1600}) as fleet:
        asyncio.run(converse(fleet))
        assert stored(b"<private 0>")
        until(lambda: not stored(b"<private") and not stored(b"Be brief."), within_s=90)
