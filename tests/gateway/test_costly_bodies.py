"""What one caller's request may cost the others, and what it may leave in the log."""

import asyncio
import subprocess
import threading
import tracemalloc

import openai
import pytest
from client.stub_cell import in_loop
from gateway.test_gateway import CHAT, serving

from draftcell.client import ChatMessage, Tool, chat_blocks, json_grammar
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.models.standin.words import Words
from draftcell.protocol.limits import MAX_BLOCKS

EXCHANGE = [ChatMessage("user", "hi"), ChatMessage("assistant", "a")]


class Counted(Words):
    renderings = 0

    def chat_prompt(self, messages, tools=()):
        self.renderings += 1
        return super().chat_prompt(messages, tools)


class Forgetful(Counted):
    def chat_prompt(self, messages, tools=()):
        return super().chat_prompt(messages[-1:], tools)


def test_a_chat_that_no_cell_would_take_is_rendered_once():
    chat_blocks(text := Counted(), EXCHANGE * 20, [Tool(f"f{number}") for number in range(15_000)])
    assert text.renderings == 1


def test_renderings_are_bounded_even_if_turns_make_no_new_block():
    chat_blocks(text := Forgetful(), EXCHANGE * 5000)
    assert text.renderings < 3 * MAX_BLOCKS


def test_a_long_name_is_not_copied_for_each_schema_under_it():
    schema = {"properties": {"k" * 100_000: {"allOf": [{}] * 2000}}}
    tracemalloc.start()
    try:
        json_grammar(schema)
        assert tracemalloc.get_traced_memory()[1] < 10e6
    finally:
        tracemalloc.stop()


@in_loop
async def test_others_are_answered_while_a_long_chat_is_being_read(monkeypatch):
    began, others_done, render = threading.Event(), threading.Event(), Words.chat_prompt

    def slow(self, messages, tools=()):
        if len(messages[0].content) > 20_000:
            began.set()
            assert others_done.wait(20)
        return render(self, messages, tools)

    monkeypatch.setattr(Words, "chat_prompt", slow)
    async with serving() as (_, sdk):
        messages = [{"role": "user", "content": "?" * 200_000}]
        long = asyncio.ensure_future(sdk.chat.completions.create(model="hash", messages=messages))
        await asyncio.to_thread(began.wait, 20)
        await sdk.chat.completions.create(**CHAT)
        others_done.set()
        with pytest.raises(openai.BadRequestError, match="the prompt has 200017 bytes"):
            await long


@pytest.mark.cluster
@in_loop
async def test_a_malformed_request_leaves_no_key_in_the_log(tmp_path):
    key = "sk-a-throwaway-key"
    command = *DRAFTCELL, "gateway", "--port", "0", "--api-key", key
    gateway = await asyncio.create_subprocess_exec(
        *command, cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    try:
        port = int((await gateway.stdout.readline()).partition(b"/v1")[0].rpartition(b":")[2])
        for line in (f"Authorization: Bearer {key}\n", f"Authorization Bearer {key}", f"A: {key}{'x' * 9000}"):
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            writer.write(f"GET /v1/models HTTP/1.1\r\nHost: localhost\r\n{line}\r\n\r\n".encode())
            assert b" 400 " in await reader.readline()
            writer.close()
    finally:
        gateway.terminate()
        _, log = await gateway.communicate()
    assert key not in log.decode()
