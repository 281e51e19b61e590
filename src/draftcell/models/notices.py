"""A cell's notice: the text and the tools that its operator has published for every request there to begin with."""

import re
from hashlib import sha256
from typing import Any

import msgspec
from msgspec import Struct

from draftcell.errors import UserError
from draftcell.models.text import Tool
from draftcell.models.tools import TOOL_NAME, tool_grammar
from draftcell.protocol.limits import MAX_NOTICE_BYTES
from draftcell.protocol.phone import NOTICE_MARK, SESSION_ID_BYTES

PUBLISH_WITHIN_S = 6.0  # that a server waits for one to be saved and prefilled
GAP = "\n\n"  # between a system prompt and a notice


class Notice(Struct, frozen=True):
    """One version. With none published, it is empty."""

    version: str = ""
    text: str | None = ""  # None on a phone that has no need of it
    tools: tuple[Tool, ...] = ()

    @property
    def spelled(self) -> str:
        """What to put in a request: the text, or else a mark that the cell replaces with it."""
        return NOTICE_MARK + self.version if self.text is None else self.text

    def after(self, system: str) -> str:
        """A system message of that prompt, and then this notice."""
        return GAP.join(filter(None, (system, self.spelled)))


class Posting(Struct, forbid_unknown_fields=True):
    """What an operator sends. Each tool may be as in OpenAI's API, or only its `function`."""

    text: str = ""
    tools: list[dict[str, Any]] = []


class _Function(Tool, frozen=True, forbid_unknown_fields=True):
    pass


def checked(body: bytes) -> str:
    """A posting as it is saved. Chat templates trim messages, so the text is trimmed, and then reads alike in all."""
    try:
        posting = msgspec.json.decode(body.decode("utf-8-sig"), type=Posting)
        tools = msgspec.convert([tool.get("function", tool) for tool in posting.tools], list[_Function])
        saved = msgspec.json.encode(Notice("", posting.text.strip().replace("\r\n", "\n"), tuple(tools)))
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise UserError(f'a notice must be JSON like {{"text": "...", "tools": [...]}}: {error}') from None
    if (size := len(posting.text.strip().encode()) + len(msgspec.json.encode(tools)) * bool(tools)) > MAX_NOTICE_BYTES:
        raise UserError(f"the notice and its tools have {size} bytes, and may have {MAX_NOTICE_BYTES}")
    if len({tool.name for tool in tools if re.match(TOOL_NAME, tool.name)}) < len(tools):
        raise UserError("tools must each have a name of their own, of up to 64 letters, digits, _ . or -")
    if tools:
        tool_grammar(tools)  # which raises for a schema that no phone could use
    return saved.decode()


def version_of(saved: str) -> str:
    """It follows from the content, so equal notices are one notice in every cell."""
    return sha256(saved.encode()).digest()[:SESSION_ID_BYTES].hex()


def read(saved: str) -> Notice:
    return msgspec.structs.replace(msgspec.json.decode(saved, type=Notice), version=version_of(saved))
