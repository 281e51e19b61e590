"""draftcell chat"""

import asyncio
import secrets
import sys
import time
from collections.abc import Iterator
from typing import Annotated

from cyclopts import Parameter, validators
from rich.console import Console

from draftcell.cli.connection import Connection, Phones
from draftcell.cli.screen import ReplyScreen, printable
from draftcell.client import Client, ClientError, Finish, Request
from draftcell.models.load import load_text
from draftcell.models.text import ChatMessage, ReplyText, Text
from draftcell.protocol.limits import MAX_PROMPT_BYTES, MAX_REPLY_TOKENS

INTERRUPTED = 130


def chat(
    question: str | None = None,
    /,
    *,
    connection: Connection | None = None,
    system: str | None = None,
    max_tokens: Annotated[int, Parameter(validator=validators.Number(gte=1, lte=MAX_REPLY_TOKENS))] = 256,
    temperature: Annotated[float, Parameter(validator=validators.Number(gte=0, lte=10))] = 0.0,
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
    text, notes = load_text(source.model), Console(stderr=True, markup=False, highlight=False, emoji=False)
    interactive = question is None and sys.stdin.isatty()
    opening, turns = [ChatMessage("system", system)] if system else [], list[ChatMessage]()

    async def connect() -> Client:
        return source.client()

    # The loop runs only during a reply, so that the prompt is a plain `input` with its editing and its Ctrl-C.
    with asyncio.Runner() as runner:
        client = runner.run(connect())
        try:
            for line in _questions(interactive) if question is None else [question]:
                asked = ChatMessage("user", line)
                prompt = fit_prompt(text, opening, [*turns, asked])
                request = Request(prompt, secrets.randbits(63) if seed is None else seed, max_tokens, temperature)
                try:
                    turns += [asked, ChatMessage("assistant", runner.run(_show_reply(client, text, request, notes)))]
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


def fit_prompt(text: Text, opening: list[ChatMessage], turns: list[ChatMessage]) -> str:
    """Forget the oldest exchanges until the conversation fits in a prompt."""
    for first in range(0, len(turns), 2):
        prompt = text.chat_prompt(opening + turns[first:])
        if len(prompt.encode(errors="replace")) <= MAX_PROMPT_BYTES:
            break
    return prompt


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


async def _show_reply(client: Client, text: Text, request: Request, notes: Console) -> str:
    began, first_s = time.monotonic(), 0.0
    settled, parts, servers = ReplyText(text), [], list[str]()
    with client.ask(request) as reply, ReplyScreen(Console()) as screen:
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
    if notes.is_terminal:
        count, cut = len(reply.tokens), " (the limit)" if reply.finish == Finish.LENGTH else ""
        rate = f"{count / (time.monotonic() - began):.0f} a second, the first in {first_s:.2f} s"
        notes.print(printable(f"{count} tokens{cut}, {rate}, from {' then '.join(servers)}"), style="italic cyan")
    return "".join(parts)
