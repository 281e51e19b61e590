"""Making a pass's sampling noise on a spare core, while a CPU runs the model. See journal/vllm-speed.md."""

import os
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress

from draftcell.models.noise import Luck
from draftcell.models.vllm.messages import PassRow


class EarlyNoise:
    """Owns a thread on the given core, and what it finds for one pass. Without a core, it finds nothing early."""

    def __init__(self, vocabulary: int, core: int | None) -> None:
        self._vocabulary = vocabulary
        self._found: dict[tuple[int, int, int], Future[Luck]] = {}
        self._thread = None
        if core is not None:
            self._thread = ThreadPoolExecutor(1, "noise", _keep_to, (core,))

    def begin(self, rows: Iterable[PassRow]) -> None:
        if self._thread is None:
            return
        for row in rows:
            if row.draw is not None and row.draw.temperature:
                for ahead in range(row.scored):
                    key = row.draw.seed, row.draw.position + ahead, self._vocabulary
                    if key not in self._found:
                        self._found[key] = self._thread.submit(Luck, *key)

    def take(self, seed: int, position: int, vocabulary: int) -> Luck:
        """If the thread has not yet begun on it, as on a busy core, the caller does the work itself."""
        found = self._found.pop((seed, position, vocabulary), None)
        if found is None or found.cancel():
            return Luck(seed, position, vocabulary)
        return found.result()

    def end(self) -> None:
        self._found.clear()


def _keep_to(core: int) -> None:
    with suppress(OSError):  # the process may have lost that core since it started
        os.sched_setaffinity(0, {core})
