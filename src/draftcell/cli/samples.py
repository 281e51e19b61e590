"""`draftcell samples`"""

import asyncio
import secrets
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Annotated

import msgspec
from msgspec import Struct
from rich.console import Console
from rich.progress import track

from draftcell.cli.connection import ConnectionOptions, Phones
from draftcell.cli.options import ReplyTokens, Temperature, within
from draftcell.client import Client, ClientError, OtherModelError, RefusedError, Request, RequestError, chat_blocks
from draftcell.errors import UserError
from draftcell.gateway.stations import Stations
from draftcell.jsonlines import read_lines
from draftcell.models.text import ChatMessage, ReplyText
from draftcell.protocol.limits import MAX_ADMITTED
from draftcell.textfile import read_text


class AnsweredQuestion(Struct):
    reply: object
    question: str = ""


def samples(
    questions: Path,
    out: Path,
    /,
    *,
    connection: ConnectionOptions | None = None,
    system_file: Path | None = None,
    max_tokens: ReplyTokens = 256,
    temperature: Temperature = 0.0,
    phones: Annotated[int, within(1, MAX_ADMITTED)] = 32,
) -> None:
    """Ask a running cell your sample questions, and write its replies as a file for the fleet's `corpus`.

    Replies are added as they end, and a second run asks only what the file lacks. Never use riders' own questions.
    It exits 1 if a question was not answered.

    Example: `draftcell samples questions.txt corpus.jsonl --system-file system.txt`

    Parameters
    ----------
    questions
        A text file with one question on each line.
    out
        The file of replies.
    system_file
        The system prompt that riders' requests have.
    max_tokens
        The most tokens in a reply.
    temperature
        0 always takes the likeliest token.
    phones
        How many questions to ask at once.
    """
    lines = dict.fromkeys(filter(None, map(str.strip, read_text(questions).split("\n"))))
    if not lines:
        raise UserError(f"{questions}: there is no question in it")
    opening = [ChatMessage("system", read_text(system_file).strip())] if system_file else []
    begun = out.exists() and out.stat().st_size > 0
    done = {each.question for each in read_lines(out, AnsweredQuestion, '{"reply": "At 9:15."}')} if begun else set()
    wanted, source = [line for line in lines if line not in done], Phones(connection or ConnectionOptions())
    refused: list[str] = []

    async def ride(number: int, waiting: Iterator[str], file: IO[bytes]) -> None:
        async with source.client(number) as client:
            for question in waiting:
                turns = [*opening, ChatMessage("user", question)]
                try:
                    reply = await _whole(client, source.stations, turns, max_tokens, temperature)
                except RequestError as error:
                    refused.append(question)
                    print(f"draftcell: {questions}: {question[:40]!r}: {error}", file=sys.stderr)
                else:
                    file.write(msgspec.json.encode({"question": question, "reply": reply}) + b"\n")

    async def ask_all(file: IO[bytes]) -> None:
        notes = Console(stderr=True)
        waiting = iter(track(wanted, "Asking", console=notes, transient=True, disable=not notes.is_terminal))
        count = min(phones, len(wanted), len(source.tokens or wanted))
        await asyncio.gather(*(ride(number, waiting, file) for number in range(count)))

    with out.open("a+b", buffering=0) as file:
        if begun and file.seek(-1, 2) and file.read(1) != b"\n":
            file.write(b"\n")
        try:
            asyncio.run(ask_all(file))
        except ClientError as error:
            sys.exit(f"draftcell: {error}; {out} keeps the replies so far, so run this again")
    print(f"Added {len(wanted) - len(refused)} replies to {out}. Name it as `corpus` in the fleet file, and apply.")
    sys.exit(bool(refused))


async def _whole(
    client: Client, stations: Stations, turns: list[ChatMessage], max_tokens: int, temperature: float
) -> str:
    """A full cell is waited for, since riders come first."""
    while True:
        _, text, _, wording = stations.model
        client.use_text(text)
        prefix, prompt = chat_blocks(text, turns)
        request, settled = Request(prompt, secrets.randbits(63), max_tokens, temperature, (), prefix), ReplyText(text)
        try:
            return settled.feed([token async for token in client.ask(request, wording=wording)]) + settled.flush()
        except OtherModelError as other:
            await stations.follow(other)
        except RefusedError as refusal:
            await asyncio.sleep(refusal.retry_s)
