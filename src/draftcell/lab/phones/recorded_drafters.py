"""Stand-in drafters that replay a real drafter's guesses, at a simulated phone's speed.

A step gives what was recorded for its position, whatever text it extends. So a guess that is used under any other text,
or to judge an earlier token, leaks the answer.
"""

from collections.abc import Callable, Sequence

from draftcell.lab.phones.ranked_drafter import PacedRankedDrafter
from draftcell.models.base import Guesses
from draftcell.models.standin.drafter import PacedDrafter
from draftcell.models.standin.recording import Recording
from draftcell.ports import Clock
from draftcell.protocol.phone import Request


class RecordedDrafter(PacedDrafter):
    def __init__(self, clock: Clock, tokens_s: float, recording: Recording) -> None:
        super().__init__(clock, tokens_s)
        self._recording = recording

    def _root(self, request: Request, tokens: Sequence[int]) -> None:
        self._line = self._recording.lines[request.prompt]

    def _token(self, position: int) -> int:
        return self._line.guessed(position, 1)[0][0]


class RankedRecordedDrafter(PacedRankedDrafter):
    def __init__(self, clock: Clock, tokens_s: float, recording: Recording, guesses: int) -> None:
        super().__init__(clock, tokens_s)
        self._recording = recording
        self._count = guesses

    def _prepare(self, request: Request, tokens: Sequence[int], path: Sequence[int]) -> Callable[[], Guesses]:
        line, position = self._recording.lines[request.prompt], len(tokens) + len(path)
        return lambda: line.guessed(position, self._count)
