"""A chat as blocks, cut so that each turn's request begins with the blocks and the prompt of the turn before."""

from collections.abc import Sequence
from itertools import pairwise

from draftcell.errors import UserError
from draftcell.models.text import ChatMessage, Text, Tool
from draftcell.protocol.limits import MAX_BLOCKS


def chat_blocks(text: Text, messages: Sequence[ChatMessage], tools: Sequence[Tool] = ()) -> tuple[tuple[str, ...], str]:
    """The prefix and the prompt for the assistant's next turn. Joined, they are `text.chat_prompt(messages, tools)`."""
    whole = text.chat_prompt(messages, tools)
    starts = [*system_blocks(text, messages[0].content, tools)] if messages and messages[0].role == "system" else []
    replies = [place for place, message in enumerate(messages) if place and message.role == "assistant"]
    starts += [_rendered(text, messages[:place], tools) for place in replies[: MAX_BLOCKS - 1]]
    # A template may write a turn differently once another follows, so only the part that stayed is a block.
    cuts = {len(start) if whole.startswith(start) else common_length(start, whole) for start in starts}
    blocks = [whole[first:end] for first, end in pairwise([0, *sorted(cuts - {0, len(whole)}), len(whole)])]
    return tuple(blocks[:-1]), blocks[-1]


def system_blocks(text: Text, system: str, tools: Sequence[Tool] = ()) -> tuple[str, ...]:
    """What every chat with this system prompt begins with; nothing if the model cannot have such a chat."""
    chats = [_rendered(text, [ChatMessage("system", system), ChatMessage("user", word)], tools) for word in "ab"]
    return (block,) if (block := chats[0][: common_length(*chats)]) else ()


def common_length(one: Sequence[object], other: Sequence[object]) -> int:
    """How many characters, blocks or tokens the two begin with alike."""
    pairs = enumerate(zip(one, other, strict=False))
    return next((place for place, (ours, theirs) in pairs if ours != theirs), min(len(one), len(other)))


def _rendered(text: Text, messages: Sequence[ChatMessage], tools: Sequence[Tool]) -> str:
    try:
        return text.chat_prompt(messages, tools)
    except UserError:
        return ""
