import asyncio
import io
from functools import partial

import pytest
from client.stub_cell import StubCell, in_loop
from rich.console import Console

from draftcell.cli.chat import ShownReply, TerminalChat, Turn
from draftcell.cli.connection import ConnectionOptions, Phones
from draftcell.cli.gateway import gateway
from draftcell.cli.screen import ReplyScreen
from draftcell.client import Client, ClientError, RequestError
from draftcell.errors import UserError
from draftcell.models.base import CRASHES
from draftcell.models.plugin.recovery import BLAMED
from draftcell.models.plugin.requests import UNREADABLE
from draftcell.models.standin.words import Words
from draftcell.models.text import ChatMessage
from draftcell.protocol.phone import Error
from draftcell.protocol.wording import Wording

DIM = "\x1b[2m"


def shown(terminal, *updates):
    console = Console(file=io.StringIO(), force_terminal=terminal, width=20, color_system="standard", _environ={})
    with ReplyScreen(console) as screen:
        for final, draft in updates:
            screen.add(final)
            screen.show(draft)
    return console.file.getvalue()


def test_a_draft_is_dim_and_is_gone_at_the_end():
    output = shown(True, ("Platform", " nine"), (" two", " leaves"))
    assert f"Platform{DIM} nine" in output
    assert output.rpartition("\x1b[2K")[2].startswith("Platform two\n")


def test_a_space_just_past_the_margin_still_parts_two_words():
    output = shown(True, ("10 12 14 16 18 20 22", ""), (" ", ""), ("24", ""))
    assert "24" in output and "2224" not in output


def test_a_pipe_gets_only_final_text():
    assert shown(False, ("Platform", " nine"), (" two", "")) == "Platform two\n"


@pytest.mark.parametrize("terminal", [False, True])
def test_a_reply_stays_text(terminal):
    output = shown(terminal, ("[red]a\x1b]0;b\x07", "\x9b2J"))
    assert "[red]a]0;b" in output
    assert "\x07" not in output and "\x9b" not in output


@in_loop
async def test_a_long_conversation_forgets_its_oldest_exchanges_but_not_for_a_question_that_fails():
    conversation, taken = TerminalChat(Words(), "Be brief.", 9), []

    async def answer(prefix, prompt, max_tokens):
        if len(prompt := "".join(prefix) + prompt) > 70:
            raise RequestError("bad_request", "too long")
        taken.append(prompt)
        return ShownReply("Yes", 1, False)

    await conversation.take_turn("A", answer)
    await conversation.take_turn("B", answer)
    with pytest.raises(RequestError):
        await conversation.take_turn("long" * 20, answer)
    await conversation.take_turn("C", answer)
    assert taken[-1] == "system: Be brief.\nuser: B\nassistant: Yes\nuser: C\nassistant:"


@in_loop
async def test_every_reply_has_room_for_its_limit_unless_its_question_fills_the_model():
    conversation, prompts, lengths = TerminalChat(Words(), None, 20), [], []

    async def answer(prefix, prompt, max_tokens):
        prompts.append(prompt := "".join(prefix) + prompt)
        if (room := 100 - Words().count(prompt)) <= 0:
            raise RequestError("bad_request", "too long")
        lengths[-1] += (count := min(room, max_tokens))
        return ShownReply(" abc" * count, count, count < max_tokens)

    for number in range(30):
        lengths.append(0)
        assert await conversation.take_turn("?" * (number * 7 % 30), answer)
    assert set(lengths) == {20}
    assert len(prompts) <= 32 and sum(prompt.endswith(" abc") for prompt in prompts) == 1
    assert not await conversation.take_turn("?" * 350, answer)


@in_loop
async def test_a_reply_that_fails_after_its_admission_is_not_asked_again_with_less_history():
    async with StubCell([5, 6, 0]) as cell, Client(cell.urls, "ada") as client, asyncio.timeout(10):
        conversation, turn = TerminalChat(Words(), None, 9), partial(Turn, client, Words(), Console(), 1, 0.0)
        await turn().take(conversation, "A")
        cell.stall_at = 2
        taking = asyncio.create_task(turn().take(conversation, "B"))
        while not (client._phone.session and client._phone.session.tokens):
            await asyncio.sleep(0.01)
        cell.stall_at = None
        client._phone.answered(Error(client._phone.session.ticket, "bad_request", "out of memory"), True)
        with pytest.raises(ClientError, match="out of memory"):
            await taking


@pytest.mark.parametrize(
    ("said", "printed", "warned"), [("<think>Hm.</think>\n\nYes.", "Yes.\n", False), ("<think>Hm.", "", True)]
)
@in_loop
async def test_thinking_is_not_printed_as_the_answer(capsys, said, printed, warned):
    class Thinker(Words):
        thinks = True

        def piece(self, token):
            return bytes([token])

    async with StubCell(list(said.encode())) as cell, Client(cell.urls, "ada") as client:
        turn = Turn(client, Thinker(), Console(stderr=True), 1, 0.0)
        await turn.take(TerminalChat(Thinker(), None, len(said)), "A")
    out, err = capsys.readouterr()
    assert (out, "while the model thought" in err) == (printed, warned)


@pytest.mark.parametrize("reason", [UNREADABLE, BLAMED, CRASHES])
@in_loop
async def test_an_engine_that_fails_before_the_admission_costs_no_history(reason):
    conversation, prompts = TerminalChat(Words(), None, 9), []

    async def answer(prefix, prompt, max_tokens):
        prompts.append("".join(prefix) + prompt)
        if len(prompts) == 2:
            raise RequestError("bad_request", reason)
        return ShownReply("Yes", 1, False)

    await conversation.take_turn("A", answer)
    with pytest.raises(RequestError, match=reason):
        await conversation.take_turn("B", answer)
    await conversation.take_turn("C", answer)
    assert prompts[-1] == "user: A\nassistant: Yes\nuser: C\nassistant:"


@in_loop
async def test_bad_options_get_one_line(tmp_path):
    (tokens := tmp_path / "tokens").write_text("one\ntwo\none\n")
    with pytest.raises(UserError, match="must be ws://"):
        Phones(ConnectionOptions(server=["127.0.0.1:7400"])).client()
    with pytest.raises(UserError, match="missing: cannot read the file"):
        Phones(ConnectionOptions(token_file=tmp_path / "missing"))
    with pytest.raises(UserError, match="has 2"):
        gateway(connection=ConnectionOptions(token_file=tokens), phones=3)
    with pytest.raises(UserError, match="loopback"):
        gateway(host="0.0.0.0")


@in_loop
async def test_a_pipe_gets_only_final_text_even_if_colour_is_forced(monkeypatch, capsys):
    monkeypatch.setenv("FORCE_COLOR", "1")
    monkeypatch.setenv("TERM", "xterm")
    async with StubCell([500, 600, 700, 0]) as cell, Client(cell.urls, "ada") as client:
        await Turn(client, Words(), Console(stderr=True), 1, 0.0).take(TerminalChat(Words(), None, 9), "A")
    assert capsys.readouterr().out == b"".join(map(Words().piece, [500, 600, 700])).decode() + "\n"


@in_loop
async def test_history_that_fits_a_new_models_longer_context_is_kept():
    async with StubCell([]) as cell, Client(cell.urls, "ada") as client:
        conversation = TerminalChat(Words(), None, 9)
        for line, cell.reply, context in ("A", [5, 0], 16), ("B", [5, 6], 16), ("Trains? " * 9, [5, 0], 1024):
            await Turn(client, Words(), Console(), 1, 0.0, Wording(1, 1, context)).take(conversation, line)
        assert conversation._turns[0] == ChatMessage("user", "B")  # whose reply filled the old context
