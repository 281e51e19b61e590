"""A model's text as files for phones in other languages, with its rules already worked out."""

from typing import Any

import msgspec

from draftcell.models.text import Text, traits

TEXT_FILE = "text.json"  # enough to chat
TOKENIZER_FILE = "tokenizer.json"  # only a drafter needs to split text


class ChatRules(msgspec.Struct):
    template: str | None  # in Jinja
    template_with_tools: str | None = None  # without one, tools are spelled out in plain turns
    variables: dict[str, Any] = {}  # that the templates may use
    markers: list[dict[str, Any]] | None = None  # None if the model knows no escapes
    opening: str = ""  # the spelling of the tokens that the tokenizer puts before a prompt


def published_files(text: Text) -> dict[str, bytes]:
    """By name. A plug-in's text may have none."""
    return getattr(text, "published", dict)()


def text_file(text: Text, vocabulary: int, rules: ChatRules) -> bytes:
    """A piece has one character for each of its bytes."""
    described = {
        "tokenizer": text.tokenizer,
        "controls": text.controls,
        "stop_strings": text.stop_strings,
        **dict.fromkeys(traits(text), True),
        "pieces": [text.piece(token).decode("latin-1") for token in range(vocabulary)],
    }
    return msgspec.json.encode(msgspec.structs.asdict(rules) | described)
