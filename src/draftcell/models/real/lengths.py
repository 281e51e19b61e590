"""The lengths of text that matter to an architecture, from wherever its configuration keeps them."""

import re
from collections.abc import Iterator
from typing import Any

UNSTATED_TOKENS = 2048
_TURNING_POINT = re.compile(r"window(_size|_length)?$|chunk_size$|^floor_scale$|^original_max_position_embeddings$")


def longest_text(config: Any) -> int:
    """Past this, the model has no positions, or the library rescales those of the whole text as it grows.

    Or it attends only to the best `index_topk` tokens. Our kernel does not, and a trial could miss the weakest ones.
    """
    text = config.get_text_config()
    rescaled = [
        table.get("original_max_position_embeddings")
        for table in _tables(text.to_dict())
        if table.get("rope_type") == "longrope"
    ]
    stated = [getattr(text, name, None) for name in ("max_position_embeddings", "index_topk")]
    return min(filter(None, [*stated, *rescaled]), default=UNSTATED_TOKENS)


def turning_points(config: Any) -> dict[str, int]:
    """The settings that take effect only on a text longer than their value, such as a sliding window."""
    return {
        name: value
        for table in _tables(config.get_text_config().to_dict())
        for name, value in table.items()
        if type(value) is int and value > 0 and _TURNING_POINT.search(str(name))
    }


def _tables(table: dict[str, Any]) -> Iterator[dict[str, Any]]:
    yield table
    for value in table.values():
        if isinstance(value, dict):
            yield from _tables(value)
