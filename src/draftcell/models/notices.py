"""A cell's notice: the text and the tools that its operator has published for every request there to begin with."""

import re
from hashlib import sha256
from typing import Any

import msgspec
from msgspec import Struct

from draftcell.errors import UserError
from draftcell.models.text import Tool
from draftcell.models.tools import TOOL_NAME, tool_grammar
from draftcell.protocol.limits import MAX_GRAMMAR_BYTES, MAX_NOTICE_BYTES
from draftcell.protocol.marks import MARKED
from draftcell.protocol.nesting import TOO_DEEP, too_deep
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
    if too_deep(body):
        raise UserError(f"in a notice, {TOO_DEEP}")
    try:
        posting = msgspec.json.decode(body.decode("utf-8-sig"), type=Posting)
        tools = msgspec.convert([tool.get("function", tool) for tool in posting.tools], list[_Function])
        saved = msgspec.json.encode(
            Notice("", posting.text.removeprefix("\ufeff").strip().replace("\r\n", "\n"), tuple(tools))
        )
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise UserError(f'a notice must be JSON like {{"text": "...", "tools": [...]}}: {error}') from None
    if (size := len(posting.text.strip().encode()) + len(msgspec.json.encode(tools)) * bool(tools)) > MAX_NOTICE_BYTES:
        raise UserError(f"the notice and its tools have {size} bytes, and may have {MAX_NOTICE_BYTES}")
    if len({tool.name for tool in tools if re.match(TOOL_NAME, tool.name)}) < len(tools):
        raise UserError("tools must each have a name of their own, of up to 64 letters, digits, _ . or -")
    if tools and (size := len(tool_grammar(tools).encode())) > MAX_GRAMMAR_BYTES:  # it raises for a bad schema
        raise UserError(f"the grammar for the notice's tools has {size} bytes, and may have {MAX_GRAMMAR_BYTES}")
    if MARKED.search(saved.decode()):
        raise UserError("a notice may not contain the mark of a notice")
    return saved.decode()


def version_of(saved: str) -> str:
    """It follows from the content, so equal notices are one notice in every cell."""
    return sha256(saved.encode()).digest()[:SESSION_ID_BYTES].hex()


def read(saved: str) -> Notice:
    """One that was saved with no limit on its depth gives only its text, since no phone could use such tools."""
    usable = saved.partition(',"tools":')[0] + "}" if too_deep(saved.encode()) else saved
    return msgspec.structs.replace(msgspec.json.decode(usable, type=Notice), version=version_of(saved))
