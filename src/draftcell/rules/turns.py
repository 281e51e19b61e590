"""Whether the rest of a chat, after its system turn, could open another.

A phone sends one string, and may put any control token in it. No list of ways to spell a system turn could be whole,
so this works the other way round: it has the template write chats of every other kind of turn, and allows only the
control tokens that those have. One that leads a role's name, as `<|im_start|>` does, may lead only those names.
"""

import re
from collections.abc import Iterator, Sequence

from draftcell.models.chats import rendered
from draftcell.models.layout import MARK
from draftcell.models.text import ChatMessage, Text, Tool, ToolCall, find_controls
from draftcell.protocol.phone import Decoding

SYSTEM = "\u2691"  # stands for the system message, as MARK does for any other
ROLE = re.compile(r"[^\W\d]\w*\W?")  # a name and the sign that ends it, so that "user" does not allow "user as system"
ESCAPES = re.compile("[\ufdd0\ufdd1]")  # a real model's tokenizer takes these out of a prompt
TOKEN_BY_NUMBER = "<["  # in llguidance's grammars, which may also spell a control token out

_USER, _REPLY = ChatMessage("user", MARK), ChatMessage("assistant", MARK, reasoning=MARK)
_CALL = ChatMessage("assistant", "", (ToolCall(MARK, "{}"),))
_CHATS = [_USER], [_USER, _REPLY, _USER], [_USER, _CALL, ChatMessage("tool", MARK)]


def writings(text: Text, chat: Sequence[ChatMessage] = (_USER,), tools: Sequence[Tool] = ()) -> set[str]:
    """The chat after a system message, as the template writes it at each setting of its switch for thinking."""
    messages = [ChatMessage("system", SYSTEM), *chat]
    if hasattr(text, "switched_prompts"):
        return set(text.switched_prompts(messages, tools))
    return {rendered(text, messages, tools)}


def as_plain_text(text: Text, prompt: str) -> str:
    """With a line break for each control token, and no escape that could hide a word."""
    parts, done = [], 0
    for _, start, end in find_controls(text, prompt):
        parts.append(prompt[done:start])
        done = end
    return ESCAPES.sub("", "\n".join([*parts, prompt[done:]]))


class TemplateTurns:
    """What one chat template writes in the turns of riders, of the model and of tools."""

    def __init__(self, text: Text) -> None:
        self._text = text
        self._roles: dict[int, set[str]] = {}  # by control token: the names that it may lead
        self._free: set[int] = set()  # any text may follow these
        samples = list(self._samples())
        for sample in samples:
            self._learn(sample)
        self._plain_opener = self._find_plain_opener(samples)

    def opens_system_turn(self, rest: str) -> bool:
        if self._plain_opener is not None and self._plain_opener.search(as_plain_text(self._text, rest)):
            return True
        return self._has_stray_control(rest)

    def forces_controls(self, decoding: Decoding | None) -> bool:
        """Whether the request could make the model write a system turn for itself.

        A grammar that names a control token gets a clear refusal here. Safety does not rest on finding every such
        name, since the built-in engines let no grammar write one.
        """
        if decoding is None or not self._text.controls:
            return False
        if decoding.ignore_eos or TOKEN_BY_NUMBER in decoding.grammar:
            return True
        for spelling, token in self._text.controls.items():
            if spelling in decoding.grammar or f"<{token}>" in decoding.grammar:
                return True
        ends = getattr(self._text, "end_tokens", ())
        controls = {token for token in self._text.controls.values() if token not in ends}
        return any(bias > 0 and token in controls for token, bias in decoding.logit_bias)

    def _samples(self) -> Iterator[str]:
        """Each begins at the first rider's message, since the text before that is checked whole."""
        for chat in _CHATS:
            for tools in (), [Tool("f")]:
                for written in writings(self._text, chat, tools):
                    yield written.partition(MARK)[2]

    def _learn(self, sample: str) -> None:
        for token, _, end in find_controls(self._text, sample):
            if role := ROLE.match(sample, end):
                self._roles.setdefault(token, set()).add(role[0])
            else:
                self._free.add(token)

    def _has_stray_control(self, text: str) -> bool:
        for token, _, end in find_controls(self._text, text):
            if token in self._free:
                continue
            if not text.startswith(tuple(self._roles.get(token, ())), end):
                return True
        return False

    def _find_plain_opener(self, samples: Sequence[str]) -> re.Pattern[str] | None:
        """Some templates open a system turn with ordinary text, such as `<<SYS>>`, which any message could have."""
        chat = rendered(self._text, [ChatMessage("system", SYSTEM), _USER], ())
        opening, found, _ = chat.partition(SYSTEM)
        if not found or not opening.strip() or self._has_stray_control(opening.removeprefix(self._first(opening))):
            return None
        word = opening.split()[-1]
        if any(word in sample for sample in samples):
            return None
        start_of_line = r"^[ \t]*" if word[0].isalnum() else ""
        return re.compile(start_of_line + re.escape(word), re.IGNORECASE | re.MULTILINE)

    def _first(self, opening: str) -> str:
        """The control token that begins every text, such as `<s>`, if the opening has one. It opens no turn."""
        for token, start, end in find_controls(self._text, opening)[:1]:
            if start == 0 and token not in self._roles and opening[end:].strip():
                return opening[:end]
        return ""
