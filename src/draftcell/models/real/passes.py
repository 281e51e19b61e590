"""One pass over a model's weights: the tokens of many texts stand in one list of rows, with no padding."""

import numpy as np
from numba import get_num_threads

from draftcell.models.real.cache import Floats, KvCache, Span
from draftcell.models.real.kernels.attention import Groups, Rows, attend, group_keys

NO_WINDOW = 2**31


class Pass:
    """Owns what every layer of a pass needs to know about its rows. It is worked out once."""

    def __init__(self, cache: KvCache, spans: list[Span]) -> None:
        self.cache = cache
        self.tokens = np.concatenate([span.tokens for span in spans])
        sizes = [len(span.tokens) for span in spans]
        self.scored = np.flatnonzero(np.repeat([span.scored for span in spans], sizes))
        parents: list[int] = []
        positions: list[int] = []
        for span in spans:
            first = len(parents)
            for parent in span.parents.tolist():
                parents.append(-1 if parent < 0 else first + parent)
                positions.append(len(span.context) if parent < 0 else positions[first + parent] + 1)
        context_starts = np.cumsum([0, *(len(span.context) for span in spans[:-1])], dtype=np.int32)
        self.rows = Rows(
            np.array(positions, np.int32),
            np.concatenate([span.slots for span in spans]),
            np.array(parents, np.int32),
            np.repeat(context_starts, sizes),
            np.concatenate([span.context for span in spans]),
        )
        self._groups: dict[tuple[int, int], Groups] = {}
        self._threads = get_num_threads()

    def attend(
        self, queries: Floats, keys: Floats, values: Floats, scale: float, window: int | None, cap: float | None = None
    ) -> Floats:
        """The keys and values are a layer of the cache, in which those of this pass are already stored."""
        kind = queries.shape[1] // len(keys), window or NO_WINDOW
        if kind not in self._groups:
            self._groups[kind] = group_keys(self.rows, *kind)
        mixed: Floats = attend(queries, keys, values, self._groups[kind], float(scale), float(cap or 0), self._threads)
        return mixed
