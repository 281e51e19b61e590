"""draftcell chat"""

import asyncio
import secrets
import sys
import time
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from typing import Annotated

from cyclopts import Parameter, validators
from rich.console import Console

from draftcell.cli.connection import Connection, Phones
from draftcell.cli.main import INTERRUPTED
from draftcell.cli.screen import ReplyScreen, printable
from draftcell.client import Client, ClientError, Finish, Request, RequestError, chat_blocks
from draftcell.models.text import ChatMessage, ReplyText, Text
from draftcell.protocol.limits import MAX_REPLY_TOKENS, MAX_TEMPERATURE

HINT_AFTER_S = 2.0


def chat(
    question: str | None = None,
    /,
    *,
    connection: Connection | None = None,
    system: str | None = None,
    max_tokens: Annotated[int, Parameter(validator=validators.Number(gte=1, lte=MAX_REPLY_TOKENS))] = 256,
    temperature: Annotated[float, Parameter(validator=validators.Number(gte=0, lte=MAX_TEMPERATURE))] = 0.0,
    seed: Annotated[int | None, Parameter(validator=validators.Number(gte=0, lt=2**64))] = None,
) -> None:
    """Ask questions and watch the replies stream, with drafted text dim until it is final.

    Ctrl-C stops a reply, and Ctrl-D quits. Example: draftcell chat "Next train to Harrow?"

    Parameters
    ----------
    question
        Answer this and exit. Without it, each line of input is a turn of one conversation.
    system
        A system message to begin the conversation with.
    max_tokens
        The most tokens in a reply.
    temperature
        0 always takes the likeliest token.
    seed
        The same seed and conversation give the same reply. Default: a new one each turn.
    """
    source = Phones(connection or Connection())
    text, notes = source.text, Console(stderr=True, markup=False, highlight=False, emoji=False)
    interactive = question is None and sys.stdin.isatty()
    conversation = Conversation(text, system)

    async def connect() -> Client:
        return source.client()

    async def answer(client: Client, prefix: tuple[str, ...], prompt: str) -> str:
        request = Request(prompt, secrets.randbits(63) if seed is None else seed, max_tokens, temperature, (), prefix)
        return await _show_reply(client, text, request, notes)

    # The loop runs only during a reply, so that the prompt is a plain `input` with its editing and its Ctrl-C.
    with asyncio.Runner() as runner:
        client = runner.run(connect())
        try:
            for line in _questions(interactive) if question is None else [question]:
                try:
                    runner.run(conversation.take_turn(line, partial(answer, client)))
                except (ClientError, KeyboardInterrupt) as error:
                    notes.print(printable(f"draftcell: {error}" if str(error) else "stopped"), soft_wrap=True)
                    if not interactive:
                        sys.exit(1 if isinstance(error, ClientError) else INTERRUPTED)
        except KeyboardInterrupt:
            print()
            sys.exit(INTERRUPTED)
        finally:
            runner.get_loop().call_soon(client.close)
            runner.run(asyncio.sleep(0.01))


class Conversation:
    def __init__(self, text: Text, system: str | None) -> None:
        self._text = text
        self._opening = [ChatMessage("system", system)] if system else []
        self._turns: list[ChatMessage] = []

    async def take_turn(self, line: str, answer: Callable[[tuple[str, ...], str], Awaitable[str]]) -> None:
        """Only the cell knows how long a prompt its model takes, so the oldest exchanges go until it takes one.

        A turn that fails forgets nothing.
        """
        turns = [*self._turns, ChatMessage("user", line)]
        while True:
            try:
                reply = await answer(*chat_blocks(self._text, self._opening + turns))
                break
            except RequestError as error:
                if error.code != "bad_request" or len(turns) == 1:
                    raise
                del turns[:2]
        self._turns = [*turns, ChatMessage("assistant", reply)]


def _questions(interactive: bool) -> Iterator[str]:
    if interactive:
        import readline  # noqa: F401  (importing it gives `input` editing and history)
    while True:
        try:
            line = input("> " if interactive else "").strip()
        except EOFError:
            print(end="\n" if interactive else "")
            return
        if line:
            yield line


def _explain_wait(client: Client, notes: Console) -> None:
    if notes.is_terminal:
        why = "a seat" if client.primary else "the cell to answer (`draftcell up` starts one on this machine)"
        notes.print(f"waiting for {why}", style="italic cyan")


async def _show_reply(client: Client, text: Text, request: Request, notes: Console) -> str:
    began, first_s = time.monotonic(), 0.0
    settled, parts, servers = ReplyText(text), [], list[str]()
    with client.ask(request) as reply:
        hint = asyncio.get_running_loop().call_later(HINT_AFTER_S, _explain_wait, client, notes)
        try:
            await reply.admission()
        finally:
            hint.cancel()
        with ReplyScreen(Console()) as screen:
            async for update in reply.updates(drafts=screen.shows_drafts):
                if update.final:
                    first_s = first_s or time.monotonic() - began
                    parts.append(settled.feed(update.final))
                    screen.add(parts[-1])
                    if client.primary and [client.primary] != servers[-1:]:
                        servers.append(client.primary)
                screen.show(settled.preview(update.draft))
            parts.append(settled.flush())
            screen.add(parts[-1])
    client.leave()  # the loop is about to stop, and the seat would be held while the user reads
    if notes.is_terminal:
        count, cut = len(reply.tokens), " (the limit)" if reply.finish == Finish.LENGTH else ""
        rate = f"{count / (time.monotonic() - began):.0f} a second, the first in {first_s:.2f} s"
        notes.print(printable(f"{count} tokens{cut}, {rate}, from {' then '.join(servers)}"), style="italic cyan")
    return "".join(parts)
