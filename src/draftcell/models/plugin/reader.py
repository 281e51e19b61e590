"""A server's end of the process in which a plug-in reads requests and tokens."""

import logging
import pickle
from collections.abc import Callable, Mapping, Sequence
from threading import Event, Lock
from typing import TypeVar, TypeVarTuple, cast

from draftcell.errors import UserError
from draftcell.models.plugin import reading
from draftcell.models.plugin.child import Child, Program, despite_signals, weight
from draftcell.models.plugin.interfaces import Engine, EngineError
from draftcell.models.text import ChatMessage, Tool

QUICK_S = 2.5
TRIES = 2  # one failure may be no request's fault
PAGE_TOKENS = 256

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

log = logging.getLogger(__name__)


class ReadError(EngineError):
    """The engine fails on this one input. Any other `EngineError` means that it cannot be started."""


class Reader:
    """Owns the process, and starts another when it ends. Every call blocks, on any thread."""

    def __init__(self, model: str, closed: Event) -> None:
        self._model = model
        self._program = Program(reading.__name__, closed)
        self._child, self._loading = Child(self._program, model.encode()), True
        self._facts: reading.Facts | None = None
        self._lock = Lock()

    def close(self) -> None:
        with self._lock:
            self._child.close()

    def ready(self) -> reading.Facts:
        with self._lock:
            return despite_signals(self._ready)

    def revive(self) -> None:
        """It does not wait for a call that is under way in a running process."""
        if not self._child.running:
            self.ready()

    def call(self, function: Callable[[Engine, *Arguments], T], *arguments: *Arguments, within_s: float = 0.0) -> T:
        message, failures = pickle.dumps((function, arguments)), 0.0
        with self._lock:
            while failures < TRIES:
                despite_signals(self._ready)
                try:
                    value, problem = pickle.loads(self._child.call(message, within_s or QUICK_S))
                    break
                except EngineError as error:
                    log.warning("the engine failed in %s: %s", function.__name__, problem := str(error))
                    failures += weight(error)
        if problem is not None:
            raise ReadError(problem)
        return cast("T", value)

    def _ready(self) -> reading.Facts:
        if not (self._loading or self._child.running):
            self._child.close()
            self._child, self._loading = Child(self._program, self._model.encode()), True
        if self._loading or self._facts is None:
            self._loading = False
            facts, problem = pickle.loads(self._child.loaded())
            if problem is not None or facts != (self._facts or facts):
                self._child.close()
                problem = problem or "it has started again with another tokenizer"
                raise EngineError(problem.removeprefix(f"model {self._model} cannot be loaded: "))
            self._facts = facts
        return cast("reading.Facts", self._facts)


class ReadText:
    """A plug-in's `Text`, through a reader. It owns the pieces that have been asked for, and their neighbours."""

    def __init__(self, reader: Reader, speller: Reader | None = None) -> None:
        """With a `speller` for the pieces, they wait for no other thread's prompt."""
        facts = reader.ready()
        self.tokenizer, controls, self.stop_strings, self.end_tokens, encodes, traits, self.template_sum = facts
        vars(self).update(dict.fromkeys(traits, True))
        self.controls: Mapping[str, int] = controls
        self.encode = self._encode if encodes else None
        self._reader, self._speller = reader, speller or reader
        self._speller.ready()
        self._pieces: dict[int, bytes | None] = {}

    def chat_prompt(self, messages: Sequence[ChatMessage], tools: Sequence[Tool] = ()) -> str:
        try:
            return self._reader.call(reading.chat_prompt, messages, tools)
        except ReadError as error:
            raise UserError(str(error)) from None

    def count(self, prompt: str) -> int:
        return self._reader.call(reading.count, prompt)

    def piece(self, token: int) -> bytes:
        """Nothing if the engine fails on it. That only spoils a guess, or a quotation, which has a checksum."""
        if token not in self._pieces:
            self._fetch_page(token)
        return self._pieces[token] or b""

    def sure_piece(self, token: int) -> bytes:
        """For deciding where a reply ends, which no failure may change. Raises `ReadError`."""
        if token not in self._pieces:
            self._fetch_page(token)
        if self._pieces[token] is None:
            self._pieces |= self._speller.call(reading.pieces, [token])
        if (piece := self._pieces[token]) is None:
            raise ReadError(f"it has no piece for the token {token}")
        return piece

    def _fetch_page(self, token: int) -> None:
        page = range(first := token - token % PAGE_TOKENS, first + PAGE_TOKENS)
        wanted = [token, *(other for other in page if other != token and other not in self._pieces)]
        try:
            self._pieces |= self._speller.call(reading.pieces, wanted)
        except ReadError:
            self._pieces |= dict.fromkeys(wanted)

    def _encode(self, text: str) -> list[int]:
        """For guesses, which can do without."""
        try:
            return self._reader.call(reading.encode, text)
        except ReadError:
            return []


class ShownText(ReadText):
    """For text that a user sees, of which no piece may be left out."""

    piece = ReadText.sure_piece

    def count(self, prompt: str) -> int:
        try:
            return super().count(prompt)
        except ReadError as error:
            raise UserError(f"the engine cannot read this request: {error}") from None
