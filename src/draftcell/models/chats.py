"""A chat as blocks, cut so that each turn's request begins with the blocks and the prompt of the turn before."""

import secrets
from collections import OrderedDict
from collections.abc import Sequence
from hashlib import sha256
from itertools import pairwise
from threading import Lock

import msgspec

from draftcell.errors import UserError
from draftcell.models.text import ChatMessage, Text, Tool
from draftcell.protocol.limits import MAX_BLOCKS, MAX_PROMPT_BYTES
from draftcell.protocol.marks import MARKED

CUTS_KEPT = 20_000
# Where each earlier turn ended. Without these, every turn would render the chat once for each turn before it.
_cuts: OrderedDict[bytes, int] = OrderedDict()
_cuts_lock = Lock()


def chat_blocks(text: Text, messages: Sequence[ChatMessage], tools: Sequence[Tool] = ()) -> tuple[tuple[str, ...], str]:
    """The prefix and the prompt for the assistant's next turn. Joined, they are `text.chat_prompt(messages, tools)`.

    A cell may share the first block among riders, so it ends before anything that the rider said.
    It would fill in a notice's mark wherever that stood, so one that a rider could have typed is refused.
    """
    if MARKED.search(msgspec.json.encode([turn for turn in messages if turn.role != "system"]).decode()):
        raise UserError("the mark of a notice may stand only in a system message")
    whole = text.chat_prompt(messages, tools)
    if len(whole) > MAX_PROMPT_BYTES:  # no cell takes it, and each cut would cost as much again
        return (), whole
    cuts: set[int] = set()
    if messages and messages[0].role == "system":
        cuts.update(_cut(start, whole) for start in system_blocks(text, messages[0].content, tools))
    if not any(cuts):
        cuts.add(opening_chars(text, [], tools, whole) or min(len(whole), 1))
    so_far = sha256(msgspec.json.encode((text.tokenizer, tools, sorted(cuts))))
    turns = 0  # a template may give many turns one cut, and each costs a rendering
    for place, message in enumerate(messages):
        so_far.update(msgspec.json.encode(message))
        if place and message.role == "assistant" and len(cuts) < MAX_BLOCKS and turns < 2 * MAX_BLOCKS:
            key, turns = so_far.digest(), turns + 1
            cut = _cuts.get(key) or _cut(rendered(text, messages[:place], tools), whole)
            _remember(key, cut)
            cuts.add(min(cut, len(whole)))
    blocks = [whole[first:end] for first, end in pairwise([0, *sorted(cuts - {0, len(whole)}), len(whole)])]
    return tuple(blocks[:-1]), blocks[-1]


def opening_chars(text: Text, leading: Sequence[ChatMessage], tools: Sequence[Tool], whole: str) -> int:
    """How much of a chat's text is the same whatever its rider says after those messages."""
    return min(common_length(rendered(text, [*leading, ChatMessage("user", word)], tools), whole) for word in "ab")


def system_blocks(text: Text, system: str, tools: Sequence[Tool] = ()) -> tuple[str, ...]:
    """What every chat with this system prompt begins with; nothing if the model cannot have such a chat."""
    chats = [rendered(text, [ChatMessage("system", system), ChatMessage("user", word)], tools) for word in "ab"]
    return (block,) if (block := chats[0][: common_length(*chats)]) else ()


def escaped_reply(text: Text, reply: str) -> str:
    """The start of a reply as a prompt must spell it to go on from there, so that none of it becomes a control token.

    Only a template's turns are escaped. One that rewrites the model's own, as for reasoning, leaves a user's whole.
    """
    mark = secrets.token_hex(8)
    marked = mark + reply + mark
    for turns in ([ChatMessage("user", "a"), ChatMessage("assistant", marked)], [ChatMessage("user", marked)]):
        if len(parts := rendered(text, turns, ()).split(mark)) == 3:
            return parts[1]
    return reply


def common_length(one: Sequence[object], other: Sequence[object]) -> int:
    """How many characters, blocks or tokens the two begin with alike."""
    pairs = enumerate(zip(one, other, strict=False))
    return next((place for place, (ours, theirs) in pairs if ours != theirs), min(len(one), len(other)))


def _remember(key: bytes, cut: int) -> None:
    with _cuts_lock:
        _cuts[key] = cut
        _cuts.move_to_end(key)
        if len(_cuts) > CUTS_KEPT:
            _cuts.popitem(last=False)


def _cut(start: str, whole: str) -> int:
    """A template may write a turn differently once another follows, so only the part that stayed is a block."""
    return len(start) if whole.startswith(start) else common_length(start, whole)


def rendered(text: Text, messages: Sequence[ChatMessage], tools: Sequence[Tool]) -> str:
    try:
        return str(getattr(text, "unchecked_prompt", text.chat_prompt)(messages, tools))
    except UserError:
        return ""
