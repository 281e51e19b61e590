"""Where a request's text is cut into the parts that a verifier caches.

The server chooses, and a phone's blocks are only hints. Each part takes a slot in a batch, so none is short. A cut
depends only on the text before it, so a conversation's next turn begins with the same parts as this one.
"""

from collections.abc import Iterable, Iterator

from draftcell.models.chats import common_length, rendered
from draftcell.models.text import ChatMessage, Text, Tool
from draftcell.protocol.limits import MAX_BLOCKS

LEAST_PART_CHARS = 256
MARK = "\u2693"  # stands for a message or a tool, to find what a chat template puts around it


def spaced(places: Iterable[int], start: int) -> Iterator[int]:
    """Those of the places that are far enough from `start` and from each other."""
    for place in sorted(places):
        if place - start >= LEAST_PART_CHARS:
            yield (start := place)


def private_cuts(text: str, public: list[int], block_ends: Iterable[int], turn_end: str) -> list[int]:
    """After the `public` cuts. All of a chat up to its last turn's end is kept, since the next turn repeats it."""
    start = at = public[-1] if public else 0
    ends = list(block_ends)
    while turn_end and (at := text.find(turn_end, at + 1)) > 0:
        ends.append(at)
    return list(spaced(ends, start))[: MAX_BLOCKS - len(public)]


def turn_end(text: Text) -> str:
    """What follows a rider's message, whether or not it has been answered. Empty if the model has no chats."""
    turns = [ChatMessage("user", MARK), ChatMessage("assistant", "a"), ChatMessage("user", "b")]
    asked, answered = (rendered(text, chat, ()).partition(MARK)[2] for chat in (turns[:1], turns))
    return asked[: common_length(asked, answered)]


def system_openings(text: Text) -> set[str]:
    """What may come before a system prompt. A template that puts the tools first has no such text for them."""
    chat = [ChatMessage("system", 2 * MARK), ChatMessage("user", "a")]
    openings = (rendered(text, chat, tools).partition(2 * MARK) for tools in ((), [Tool(MARK)]))
    return {opening for opening, found, _ in openings if found and MARK not in opening}
