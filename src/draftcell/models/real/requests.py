"""How a Hugging Face model reads requests. That takes its tokenizer and two of its sizes, but no weights or torch."""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from draftcell.models.base import UNVETTED, Part, RequestReader
from draftcell.models.memo import Memo, digest
from draftcell.models.real.grammars import Grammars, NoAnswerError
from draftcell.models.real.markers import ESCAPE
from draftcell.models.real.prompts import split_prompt
from draftcell.models.real.tokenizer import RealText
from draftcell.models.text import Text
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import Decoding, Request
from draftcell.protocol.requests import over_context

COSTLY_KEPT = 256
SHORT_CHARS = 8192  # tokenised in 4 ms, which is less than a wait for the next tick
BAD_GRAMMAR = "grammar is not supported as it is: {}"


class RealReader(RequestReader):
    """Owns the prompts that are in use, as tokens, and the threads on which long ones and grammars are looked over."""

    def __init__(self, text: RealText, grammars: Grammars, context_tokens: int) -> None:
        self.text: Text = text
        self.context_tokens = context_tokens
        self._grammars = grammars
        self._loop = asyncio.get_running_loop()
        grammars.orders()  # so that the first grammar need not wait for it
        self._prompt = Memo(partial(split_prompt, text), 2 * MAX_SEATS)
        text.count(ESCAPE)  # the first escape builds a second tokenizer, which would stall the server
        self._costly: deque[bytes] = deque(maxlen=COSTLY_KEPT)  # requests' digests
        # Apart, so that a request with no grammar never waits for another's.
        self._readers = {False: ThreadPoolExecutor(1, "prompts"), True: ThreadPoolExecutor(1, "grammars")}

    def objection(self, request: Request) -> str:
        if reason := self._beyond_the_model(request, self.context_tokens):
            return reason
        return BAD_GRAMMAR.format("it takes too long to follow") if digest(request) in self._costly else ""

    def guests_objection(self, request: Request) -> str | None:
        return self._beyond_the_model(request, self.context_tokens)

    def _beyond_the_model(self, request: Request, context_tokens: int) -> str:
        prompt, vocabulary = self._prompt(request), self._grammars.vocabulary
        if reason := over_context(prompt.length, context_tokens):
            return reason
        if prompt.highest >= vocabulary:
            return f"the prompt has token {prompt.highest}, which the tokenizer knows and the model does not"
        rules = request.decoding or Decoding()
        if any(token >= vocabulary for token, _ in rules.logit_bias):
            return f"logit_bias may name only the model's tokens, which are below {vocabulary}"
        if rules.min_tokens and self.text.stop_strings:
            return "min_tokens is not supported by a model that has stop strings of its own"
        return ""

    def vet(self, request: Request, done: Callable[[str, float], object], context_tokens: int = 0) -> None:
        grammar = request.decoding.grammar if request.decoding else ""

        def read() -> tuple[str, float]:
            began = time.monotonic()
            self._prompt(request)
            seconds = time.monotonic() - began
            try:
                problem, trial_s = self._grammars.trial(grammar) if grammar else ("", 0.0)
            except NoAnswerError:
                return UNVETTED, seconds
            return problem and BAD_GRAMMAR.format(problem), seconds + trial_s

        def answer(problem: str, seconds: float) -> None:
            while digest(request) in self._costly:  # it may have been another phone's, of which this one must not hear
                self._costly.remove(digest(request))
            done(problem or self._beyond_the_model(request, context_tokens or self.context_tokens), seconds)

        if grammar or len(request.text) > SHORT_CHARS:
            work = self._loop.run_in_executor(self._readers[bool(grammar)], read)
            work.add_done_callback(lambda work: answer(*work.result()))
        else:
            answer(*read())

    def parts(self, session: bytes, request: Request) -> tuple[Part, ...]:
        prompt = self._prompt(request)
        return *(Part(key, len(tokens)) for key, tokens in prompt.shared.items()), Part(session, len(prompt.own))
