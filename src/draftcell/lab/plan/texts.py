"""A model's replies and a drafter's guesses along them, as a scenario's recorded text."""

import asyncio
import random
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec
from msgspec import Struct

from draftcell.errors import UserError
from draftcell.guess.tokens import encoder, end_tokens
from draftcell.jsonlines import read_lines
from draftcell.models.base import Guesses, RankedDrafter
from draftcell.models.standin.recording import END_ID, RecordedReply
from draftcell.models.text import ChatMessage, Text
from draftcell.protocol.limits import MAX_REPLY_TOKENS
from draftcell.protocol.phone import Request

HELD_OUT_PART = 0.2
MOST_HELD_OUT = 100
DRAFTERS = 32  # whose steps share a pass
STEP_WITHIN_S = 120.0


class SampleText(Struct):
    question: str
    reply: str


class Exchange(Struct):
    request: Request
    prompt: list[int]
    reply: list[int]


def read_samples(path: Path) -> list[SampleText]:
    return list(read_lines(path, SampleText, '{"question": "Next train?", "reply": "At 9:15."}'))


class TextRecorder:
    """Owns the change of ids: in recorded text, one fixed id ends a reply, so it trades places with the model's."""

    def __init__(self, text: Text, new_drafter: Callable[[], RankedDrafter] | None) -> None:
        self._new_drafter = new_drafter
        ends = sorted(end_tokens(text)) or [2**31 - 1]
        self.end = END_ID if END_ID in ends else ends[0]
        self._ids = {END_ID: self.end} | dict.fromkeys(ends, END_ID)

    def ids(self, tokens: Sequence[int]) -> list[int]:
        return [self._ids.get(token, token) for token in tokens]

    async def lines(self, exchanges: list[Exchange]) -> list[RecordedReply]:
        """With no drafter, every guess is that the reply ends, with no confidence."""
        lines = []
        for first in range(0, len(exchanges), DRAFTERS):
            lines += await asyncio.gather(*map(self._line, exchanges[first : first + DRAFTERS]))
        return lines

    async def _line(self, exchange: Exchange) -> RecordedReply:
        drafter, reply = self._new_drafter and self._new_drafter(), exchange.reply
        steps = [
            await _guess(drafter, exchange.request, reply[:position]) if drafter else [(self.end, 0.0)]
            for position in range(len(reply))
        ]
        guesses = [self.ids([token for token, _ in step]) for step in steps]
        confidences = [[round(chance, 3) for _, chance in step] for step in steps]
        return RecordedReply(self.ids(exchange.prompt), self.ids(reply), guesses, confidences)


async def record_samples(path: Path, system: str, text: Text, recorder: TextRecorder, folder: Path) -> tuple[str, str]:
    """A scenario's `replies` and `corpus`. No question that is asked has a reply in the corpus."""
    samples, encode = read_samples(path), encoder(text)
    questions = sorted({sample.question for sample in samples})
    if not (count := min(int(HELD_OUT_PART * len(questions)), MOST_HELD_OUT)):
        raise UserError(f"{path}: it needs at least {1 / HELD_OUT_PART:.0f} different questions")
    asked = set(random.Random(0).sample(questions, count))

    def tokens(sample: SampleText) -> list[int]:
        return [*encode(sample.reply)[: MAX_REPLY_TOKENS - 1], recorder.end]

    def exchange(sample: SampleText) -> Exchange:
        chat = [*([ChatMessage("system", system)] if system else []), ChatMessage("user", sample.question)]
        return Exchange(Request(text.chat_prompt(chat), 0, MAX_REPLY_TOKENS), encode(sample.question), tokens(sample))

    held_out = {sample.question: sample for sample in samples if sample.question in asked}
    replies, corpus = folder / "replies.jsonl", folder / "corpus.jsonl"
    write_lines(replies, await recorder.lines(list(map(exchange, held_out.values()))))
    write_lines(corpus, [{"reply": recorder.ids(tokens(each))} for each in samples if each.question not in asked])
    return str(replies), str(corpus)


def write_lines(path: Path, lines: Sequence[object]) -> None:
    path.write_bytes(msgspec.json.Encoder().encode_lines(lines))


async def _guess(drafter: RankedDrafter, request: Request, reply: list[int]) -> Guesses:
    done: asyncio.Future[Guesses] = asyncio.get_running_loop().create_future()
    drafter.guess(request, reply, (), done.set_result)
    try:
        return await asyncio.wait_for(done, STEP_WITHIN_S)
    except TimeoutError:
        raise UserError(f"the drafter gave no guess in {STEP_WITHIN_S:g} s") from None
