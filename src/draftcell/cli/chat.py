"""draftcell chat"""

import asyncio
import math
import secrets
import sys
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Annotated, NamedTuple

from rich.console import Console

from draftcell.cli.connection import ConnectionOptions, Phones
from draftcell.cli.main import INTERRUPTED
from draftcell.cli.options import ReplyTokens, Temperature, within
from draftcell.cli.screen import ReplyScreen, printable
from draftcell.client import Client, ClientError, Finish, OtherModelError, Request, RequestError, Rules, chat_blocks
from draftcell.gateway.stations import Stations
from draftcell.models.chats import escaped_reply
from draftcell.models.notices import GAP
from draftcell.models.text import ChatMessage, ReplyText, Text
from draftcell.models.thinking import ThoughtReader, thinking_after
from draftcell.protocol.requests import ENGINE_FAILED
from draftcell.protocol.rules import FINAL_CODES, PROMPT_OVER_LIMIT
from draftcell.protocol.wording import Wording

HINT_AFTER_S = 2.0


def chat(
    question: str | None = None,
    /,
    *,
    connection: ConnectionOptions | None = None,
    station: str | None = None,
    system: str | None = None,
    max_tokens: ReplyTokens = 256,
    temperature: Temperature = 0.0,
    seed: Annotated[int | None, within(0, 2**64 - 1)] = None,
) -> None:
    """Ask questions and watch the replies stream, with drafted text dim until it is final.

    Ctrl-C stops a reply, and Ctrl-D quits. Example: draftcell chat "Next train to Harrow?"

    Parameters
    ----------
    question
        Answer this and exit. Without it, each line of input is a turn of one conversation.
    station
        With --url, the station's name. Default: that of the server that answers.
    system
        A system message to begin the conversation with.
    max_tokens
        The most tokens in a reply.
    temperature
        0 always takes the likeliest token.
    seed
        The same seed and conversation give the same reply. Default: a new one each turn.
    """
    source = Phones(connection or ConnectionOptions(), [station] if station else [])
    text, notes = source.text, Console(stderr=True, markup=False, highlight=False, emoji=False)
    interactive = question is None and sys.stdin.isatty()
    conversation = TerminalChat(text, system, max_tokens)

    async def connect() -> Client:
        return source.client(remember=seed is not None)

    async def take_turn(stations: Stations, line: str) -> None:
        with _explaining_wait(client, notes):
            conversation.obey(await client.rules())
        while True:
            client.use_text((model := stations.model).text)
            turn = Turn(client, model.text, notes, seed, temperature, model.wording)
            try:
                return await turn.take(conversation, line)
            except OtherModelError as other:
                await stations.follow(other)
                if turn.tokens:  # its first part is showing
                    raise
            except RequestError as error:
                if turn.tokens or error.code not in FINAL_CODES or not conversation.obey(await client.rules()):
                    raise

    # The loop runs only during a reply, so that the prompt is a plain `input` with its editing and its Ctrl-C.
    with asyncio.Runner() as runner:
        client = runner.run(connect())
        try:
            for line in _questions(interactive) if question is None else [question]:
                try:
                    runner.run(take_turn(source.stations, line))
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


class ShownReply(NamedTuple):
    text: str
    tokens: int
    crowded: bool  # it filled the model's context before its own limit


class TerminalChat:
    def __init__(self, text: Text, system: str | None, max_tokens: int) -> None:
        self.text = text
        self._max_tokens = max_tokens
        self._system = system
        self._rules = Rules()
        self._turns: list[ChatMessage] = []
        self._context_tokens = math.inf  # until a reply has filled it
        self._wording: Wording | None = None

    def go_on_with(self, text: Text, wording: Wording | None) -> None:
        """Another model may have another context."""
        if wording != self._wording:
            self._context_tokens = math.inf
        self.text, self._wording = text, wording

    def obey(self, rules: Rules) -> bool:
        """Write later turns under these rules. False if they are the ones that it had."""
        before, self._rules = self._rules, rules
        return rules != before

    async def take_turn(self, line: str, answer: Callable[[tuple[str, ...], str, int], Awaitable[ShownReply]]) -> bool:
        """The oldest exchanges go until the prompt and its reply fit. False if even the question left too little room.

        Only the cell knows the model's context. So the first reply to fill it is continued from a shorter history.
        A turn that fails forgets nothing.
        """
        turns, reply, left = [*self._turns, ChatMessage("user", line)], "", self._max_tokens
        if self._rules.max_reply_tokens is not None:
            left = min(left, self._rules.max_reply_tokens)
        system = GAP.join(filter(None, (self._rules.system_prompt, self._system)))
        opening = [ChatMessage("system", system)] if system else []
        while True:
            prefix, prompt = chat_blocks(self.text, opening + turns)
            prompt += reply and escaped_reply(self.text, reply)
            size, last = self.text.count("".join(prefix) + prompt), len(turns) == 1
            try:
                if last or size + left <= self._context_tokens:
                    said = await answer(prefix, prompt, left)
                    reply, left = reply + said.text, left - said.tokens
                    if last or not said.crowded:
                        break
                    self._context_tokens = size + said.tokens
            except RequestError as error:
                if error.code not in ("bad_request", PROMPT_OVER_LIMIT) or str(error).startswith(ENGINE_FAILED) or last:
                    raise
            del turns[:2]
        self._turns = [*turns, ChatMessage("assistant", reply)]
        return not said.crowded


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


@contextmanager
def _explaining_wait(client: Client, notes: Console) -> Iterator[None]:
    hint = asyncio.get_running_loop().call_later(HINT_AFTER_S, _explain_wait, client, notes)
    try:
        yield
    finally:
        hint.cancel()


def _explain_wait(client: Client, notes: Console) -> None:
    if notes.is_terminal:
        why = "a seat" if client.primary else "the cell to answer (`draftcell up` starts one on this machine)"
        notes.print(f"waiting for {why}", style="italic cyan")


class Turn:
    """Shows one reply, which may take more than one request."""

    def __init__(
        self,
        client: Client,
        text: Text,
        notes: Console,
        seed: int | None,
        temperature: float,
        wording: Wording | None = None,
    ) -> None:
        self._wording = wording
        self._client = client
        self._text = text
        self._notes = notes
        self._seed, self._temperature = seed, temperature
        self._stack = ExitStack()
        self._screen: ReplyScreen | None = None
        self._thought: ThoughtReader | None = None
        self._began, self._first_s = time.monotonic(), 0.0
        self.tokens, self._accepted, self._finish = 0, 0, Finish.NOT_YET
        self._servers: list[str] = []

    async def take(self, conversation: TerminalChat, line: str) -> None:
        conversation.go_on_with(self._text, self._wording)
        with self._stack:
            had_room = await conversation.take_turn(line, self._answer)
        self._client.leave()  # the loop is about to stop, and the seat would be held while the user reads
        if not had_room:
            self._notes.print("draftcell: the reply is cut short, as the question fills the model", soft_wrap=True)
        elif self._thought is not None and self._thought.under_way:
            self._notes.print("draftcell: the reply ended while the model thought; raise --max-tokens", soft_wrap=True)
        if self._notes.is_terminal:
            cut, servers = " (the limit)" if self._finish == Finish.LENGTH else "", " then ".join(self._servers)
            rate = f"{self.tokens / (time.monotonic() - self._began):.0f} a second, the first in {self._first_s:.2f} s"
            note = f"{self.tokens} tokens{cut}, {rate}, {self._accepted} drafted here, from {servers}"
            self._notes.print(printable(note), style="italic cyan")

    async def _answer(self, prefix: tuple[str, ...], prompt: str, max_tokens: int) -> ShownReply:
        client, settled, parts = self._client, ReplyText(self._text), []
        thought = self._thought = self._thought or ThoughtReader(thinking_after(self._text, "".join(prefix) + prompt))
        seed = secrets.randbits(63) if self._seed is None else self._seed
        request = Request(prompt, seed, max_tokens, self._temperature, (), prefix)
        with client.ask(request, new=self._seed is None, wording=self._wording) as reply:
            with _explaining_wait(client, self._notes):
                await reply.admission()
            console = Console(force_terminal=sys.stdout.isatty())  # FORCE_COLOR would make rich take a pipe for one
            screen = self._screen = self._screen or self._stack.enter_context(ReplyScreen(console))
            try:
                async for update in reply.updates(drafts=screen.shows_drafts):
                    if update.final:
                        self._first_s = self._first_s or time.monotonic() - self._began
                        parts.append(settled.feed(update.final))
                        screen.add(thought.feed(parts[-1])[1])
                        if client.primary and [client.primary] != self._servers[-1:]:
                            self._servers.append(client.primary)
                    screen.show(settled.preview(update.draft) if thought.over else "(thinking)")
            except RequestError as error:  # it was admitted, so a shorter history is no cure, and text may be showing
                raise ClientError(str(error)) from error
        count, self._finish = len(reply.tokens), reply.finish
        self.tokens += count
        self._accepted += reply.accepted
        if not (crowded := reply.finish == Finish.LENGTH and count < max_tokens):  # or it may end in half a character
            parts.append(settled.flush())
            screen.add(thought.feed(parts[-1])[1] + thought.flush(cut_short=False)[1])
        return ShownReply("".join(parts), count, crowded)
