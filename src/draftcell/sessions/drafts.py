"""The drafted tokens that a primary holds for one session."""

from collections.abc import Sequence

from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.protocol.phone import Draft


class Chain:
    """Drafted tokens that follow the committed text.

    A draft names its position. The part that is already committed is dropped if it matches, and the whole chain if
    it does not, so resends, late drafts and drafting ahead are one case.
    """

    __slots__ = ("_end", "held")

    def __init__(self) -> None:
        self.held: list[int] = []
        self._end: int | None = None  # where a following draft must start; None once the chain has gone wrong

    def add(self, draft: Draft, committed: Sequence[int]) -> None:
        if draft.follows:
            if draft.position != self._end:
                return
        elif draft.position > len(committed):
            return
        else:
            self.held = []
        self._end = draft.position + len(draft.tokens)
        late = committed[draft.position : self._end]
        if late and list(late) != draft.tokens[: len(late)]:
            self._end = None
            return
        self.held += draft.tokens[len(late) :]
        if len(self.held) > MAX_DRAFT_TOKENS:
            del self.held[MAX_DRAFT_TOKENS:]
            self._end = None

    def committed(self, tokens: list[int]) -> None:
        held = self.held
        if held:
            if held[: len(tokens)] == tokens[: len(held)]:
                del held[: len(tokens)]
            else:
                held.clear()
                self._end = None
