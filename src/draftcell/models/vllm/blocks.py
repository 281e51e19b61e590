"""Which blocks of vLLM's KV cache hold which text.

vLLM's scheduler and prefix cache never run, so nothing but `drop` frees a block, and no text is shared but by its key.
"""

from dataclasses import dataclass, field

from draftcell.models.plugin.interfaces import EngineError
from draftcell.protocol.limits import MAX_SEATS

# A text begins in the block that its prefix ends in, of which it needs a copy, and it ends in a block that is not full.
SPARE_BLOCKS = 2
BLOCKS_FOR_A_KEY = 8  # so that at most a quarter of the cache is kept spare
MOST_KEYS = 2 * MAX_SEATS


@dataclass
class Holding:
    """One key's part of a text. It begins at the start of a block."""

    computed: int  # the place in the whole text up to which the keys and values are right
    counted: int = 0  # its tokens, as the server counts them
    blocks: list[int] = field(default_factory=list)


class KvBlocks:
    """Owns the free blocks. Any `keys` texts with `tokens` tokens together fit, wherever each begins and ends."""

    def __init__(self, blocks: int, block_tokens: int) -> None:
        self.block_tokens = block_tokens
        self._free = list(range(blocks - 1, 0, -1))
        self.keys = min(len(self._free) // BLOCKS_FOR_A_KEY, MOST_KEYS)
        self.tokens = (len(self._free) - SPARE_BLOCKS * self.keys) * block_tokens
        self._holdings: dict[bytes, Holding] = {}

    @property
    def counted(self) -> int:
        return sum(holding.counted for holding in self._holdings.values())

    def block_start(self, place: int) -> int:
        return place - place % self.block_tokens

    def holding(self, key: bytes, start: int) -> Holding:
        """Of the text that follows `start` tokens of other keys."""
        if key not in self._holdings:
            self._holdings[key] = Holding(self.block_start(start))
        return self._holdings[key]

    def fit(self, holding: Holding, start: int, end: int) -> None:
        """Gives it just the blocks for the text from `start` to `end`."""
        wanted = -(-(end - self.block_start(start)) // self.block_tokens)
        if wanted - len(holding.blocks) > len(self._free):
            raise EngineError("its cache is full, though the server keeps within its limits")
        while len(holding.blocks) < wanted:
            holding.blocks.append(self._free.pop())
        while len(holding.blocks) > wanted:
            self._free.append(holding.blocks.pop())
        holding.computed = min(holding.computed, end)

    def drop(self, key: bytes) -> None:
        if key in self._holdings:
            self._free += self._holdings.pop(key).blocks
