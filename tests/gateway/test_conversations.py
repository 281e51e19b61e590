"""Ordinary OpenAI requests through the gateway to real servers, with the bytes of every ask counted."""

import asyncio
from types import SimpleNamespace

import openai
import pytest
from real_fleet import real_fleet

from draftcell.client import ChatMessage, Request, load_text
from draftcell.gateway.access import GatewayAccess
from draftcell.gateway.app import Gateway
from draftcell.gateway.pool import PhonePool
from draftcell.lab.check.target import target_reply
from draftcell.models.text import reply_text
from draftcell.net.websocket import WebSocketNetwork
from draftcell.protocol.packed import read_phone
from draftcell.protocol.phone import Ask

pytestmark = [pytest.mark.cluster, pytest.mark.filterwarnings("ignore:deprecated")]

SYSTEM = "You help riders of Harrow Transit. " * 460
TEXT = load_text("hash")


def expected(prompt, seed):
    return reply_text(TEXT, target_reply(1, Request(prompt, seed, 30)))


async def chat(sdk, number, turns):
    turns.append({"role": "user", "content": f"Rider {number} asks: " + "which way? " * 40})
    answer = await sdk.chat.completions.create(model="hash", messages=turns, seed=number, max_tokens=30)
    said = answer.choices[0].message.content
    assert said == expected(TEXT.chat_prompt([ChatMessage(**turn) for turn in turns]), number)
    turns.append({"role": "assistant", "content": said})


async def complete(sdk, number, turns):
    turns.append({"content": f"Rider {number} asks: " + "which way? " * 40})
    prompt = "".join(turn["content"] for turn in turns)
    said = (await sdk.completions.create(model="hash", prompt=prompt, seed=number, max_tokens=30)).choices[0].text
    assert said == expected(prompt, number)
    turns.append({"content": said})


@pytest.mark.parametrize("take_turn", [chat, complete])
def test_only_the_new_question_is_uploaded(take_turn, tmp_path):
    uploads = []

    def dial(url, receiver):
        link = WebSocketNetwork(None).dial(url, receiver)

        def send(data):
            if isinstance(read_phone(data), Ask):
                uploads.append(len(data))
            link.send(data)

        return SimpleNamespace(send=send, close=link.close, reached=True)

    async def run(fleet):
        pool = PhonePool(lambda n: fleet.client(f"phone {n}", text=TEXT, network=SimpleNamespace(dial=dial)), 4, 4, 30)
        async with (
            Gateway(pool, TEXT, "hash", 256, GatewayAccess()).listening("127.0.0.1", 0) as port,
            openai.AsyncOpenAI(base_url=f"http://127.0.0.1:{port}/v1", api_key="unused", max_retries=0) as sdk,
        ):
            chats = [[{"role": "system", "content": SYSTEM}] for _ in range(4)]
            await asyncio.gather(*(take_turn(sdk, *each) for each in enumerate(chats)))
            for _ in range(3):
                for each in enumerate(chats):
                    await take_turn(sdk, *each)

    with real_fleet(tmp_path, prefixes={"help": SYSTEM}) as fleet:
        asyncio.run(run(fleet))
    assert len(uploads) >= 16 and max(uploads) < 455 + 140
