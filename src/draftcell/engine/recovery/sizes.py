"""How long each of a cell's texts is now, as arrays with a column for each seat in use."""

from collections import Counter
from collections.abc import Iterable, Mapping, Set

import numpy as np

from draftcell.control.estimates.crowd import Flags, Ints
from draftcell.engine.lending.helpers import Helper
from draftcell.engine.prefill.text import Entry, Text


class Sizes:
    """Owns one snapshot. A shared part that only one session uses counts as that session's text."""

    def __init__(self, texts: Mapping[int, Text], unadmitted: Set[int]) -> None:
        by_parent = {text.entry.parent: text.shared for text in texts.values()}
        users = Counter[Entry]()
        for parent, count in Counter(text.entry.parent for text in texts.values()).items():
            users.update(dict.fromkeys(by_parent[parent], count))
        self.common = {part for part, count in users.items() if count > 1}
        # Both go by the key of the first part.
        begun = {part: shared[0].key for shared in by_parent.values() for part in shared if part in self.common}
        self._common_tokens = Counter[bytes]()
        for part, key in begun.items():
            self._common_tokens[key] += part.tokens
        self._private_firsts = {
            text.shared[0].key: (column, text.shared[0].tokens)
            for column, text in enumerate(texts.values())
            if text.shared and text.shared[0] not in self.common
        }
        private = {parent: self.private(shared) for parent, shared in by_parent.items()}
        rows = [(len(t.tokens), t.entry.tokens + private[t.entry.parent], t.longest) for t in texts.values()]
        self.seats: Ints = np.array(list(texts), dtype=np.int64)
        self.admitted: Flags = np.array([seat not in unadmitted for seat in texts], dtype=bool)
        self.reply, prompt, longest = np.array(rows, dtype=np.int64).reshape(-1, 3).T
        self.whole: Ints = prompt + self.reply
        self.to_come: Ints = longest - self.reply

    def private(self, shared: list[Entry]) -> int:
        return sum(part.tokens for part in shared if part not in self.common)

    def cold(self, helper: Helper) -> Ints:
        """The tokens of each text that the helper's cache lacks."""
        return self._beyond(helper, helper.warm)

    def unordered(self, helper: Helper) -> Ints:
        """Those that it will still lack once it has done as it was asked."""
        return self._beyond(helper, np.maximum(helper.ordered, helper.warm))

    def prefixes_missing(self, held: Iterable[list[bytes]]) -> Ints:
        """For each verifier's first parts. One that has a first part is taken to have the common parts after it."""
        common = self._common_tokens
        return np.array([common.total() - sum(common[key] for key in keys) for keys in held], dtype=np.int64)

    def _beyond(self, helper: Helper, lengths: Ints) -> Ints:
        beyond: Ints = (self.reply - lengths[self.seats]).clip(0, self.whole)
        for column, tokens in filter(None, map(self._private_firsts.get, helper.stock.prefixes)):
            beyond[column] = min(beyond[column], self.whole[column] - tokens)
        return beyond
