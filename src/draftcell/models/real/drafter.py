"""The drafter for a real model."""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial

from draftcell.models.real.choice import scores
from draftcell.models.real.context import CHUNK_TOKENS, Context
from draftcell.models.real.model import Model
from draftcell.protocol.phone import Request


class RealDrafter:
    """Asks the model's thread for one step at a time, so a wrong chain is dropped at once and drafters take turns."""

    def __init__(self, model: Model) -> None:
        self.tokenizer = model.text.tokenizer
        self._model = model
        self._loop = asyncio.get_running_loop()
        self._chain: tuple[Request, list[int], Callable[[int], object]] | None = None
        self._target = 0
        self._stepping = False
        self._prompt: str | None = None  # this and the context belong to the model's thread
        self._context = Context([])

    def begin(self, request: Request, tokens: Sequence[int], emit: Callable[[int], object]) -> None:
        self._chain = request, list(tokens), emit
        self._target = 0

    def run_to(self, position: int) -> None:
        self._target = position
        self._step()

    def _step(self) -> None:
        if self._stepping or self._chain is None or len(self._chain[1]) >= self._target:
            return
        self._stepping = True
        request, reply, _ = self._chain
        work = self._loop.run_in_executor(self._model.thread, self._next_token, request, reply)
        work.add_done_callback(partial(self._stepped, reply))

    def _stepped(self, drafted_after: list[int], work: asyncio.Future[int | None]) -> None:
        self._stepping = False
        token = work.result()
        if self._chain and token is not None:
            _, reply, emit = self._chain
            if reply is drafted_after and len(reply) < self._target:
                reply.append(token)
                emit(token)
        self._step()

    def _next_token(self, request: Request, reply: list[int]) -> int | None:
        """None if the step went on reading."""
        if request.text != self._prompt:
            self._prompt, self._context = request.text, Context(self._model.text.encode(request.text))
        context = self._context
        # A target with a larger output layer may use ids that this model lacks.
        context.move_to([token if token < self._model.vocabulary else 0 for token in reply])
        if len(context.tokens) > self._model.context_tokens:
            return 0  # any guess is as good, and the phone may be waiting for a full draft
        if context.unread > CHUNK_TOKENS:
            self._model.run([context.next_chunk()])
            return None
        token = int(scores(self._model.run([context.rest()])[0][-1], request, len(reply)).argmax())
        context.extend([token])
        return token
