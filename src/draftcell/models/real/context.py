"""A session's text, and how much of it a model has read."""

from collections.abc import Sequence

from draftcell.models.real.attention import KeysAndValues, Span

CHUNK_TOKENS = 128


class Context:
    """The *fixed computation* reads a text from its start in whole chunks, then the rest, each in a pass of its own.

    Its logits are the same to the last bit whatever else the verifier does, so it settles near ties.
    """

    def __init__(self, prompt: list[int]) -> None:
        self.cache = KeysAndValues()
        self.tokens = list(prompt)
        self.prompt_tokens = len(prompt)
        self.read = 0  # the cache is filled for this many tokens
        self.settled = 0  # and for this many it holds what the fixed computation gives
        self.tied = False  # the next token is a near tie

    @property
    def position(self) -> int:
        return len(self.tokens) - self.prompt_tokens

    @property
    def unread(self) -> int:
        """Tokens to read before the next one can be chosen; at least the last, whose logits choose it."""
        return len(self.tokens) - (self.settled if self.tied else self.read)

    def move_to(self, reply: Sequence[int]) -> None:
        """Make the text the prompt and `reply`, and keep the cache as far as the old text agrees."""
        tokens = [*self.tokens[: self.prompt_tokens], *reply]
        if tokens == self.tokens:
            return
        pairs = zip(self.tokens, tokens, strict=False)
        same = next((place for place, (old, new) in enumerate(pairs) if old != new), len(tokens))
        self.tokens, self.tied = tokens, False
        self.read = min(self.read, same, len(tokens) - 1)
        self.settled = min(self.settled, self.read - self.read % CHUNK_TOKENS)

    def next_chunk(self) -> Span:
        """The next whole chunk of the fixed computation. The caller must run it, alone."""
        start, self.settled = self.settled, self.settled + CHUNK_TOKENS
        self.read = max(self.read, self.settled)
        return Span(self.cache, start, self.tokens[start : self.settled], 0)

    def rest(self, draft: Sequence[int] = ()) -> Span:
        """What is unread, and a draft after it. Once it has run, pass the tokens that were chosen to `extend`."""
        start = len(self.tokens) - self.unread
        return Span(self.cache, start, [*self.tokens[start:], *draft], 1 + len(draft))

    def extend(self, chosen: list[int]) -> None:
        """Leaves the rejected part of the draft beyond `read`, where the next pass writes over it."""
        self.tokens += chosen
        self.read = len(self.tokens) - 1
        self.tied = False
