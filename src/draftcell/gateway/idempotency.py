"""A rider's `Idempotency-Key`. The same key and body name the same session at the cell, through any gateway."""

import dataclasses
import secrets
from hashlib import sha256

import msgspec
from aiohttp import web
from msgspec.structs import replace

from draftcell.gateway.bodies import WantedReply, decode_body
from draftcell.protocol.marks import ONLY_SAVED
from draftcell.protocol.phone import KEY_NAME_BYTES
from draftcell.protocol.wording import Wording

HEADER = "Idempotency-Key"
KEY_BYTES = 16


def key_of(http: web.Request, body: bytes) -> bytes | None:
    """It covers the body, so a key that is used again for another question is never given the first one's reply.

    It covers what the JSON means, and not its bytes. Swift's encoder writes an object's keys in a new order each time.
    """
    if not (given := http.headers.get(HEADER)):
        return None
    meaning = msgspec.json.encode(decode_body(body), order="sorted")
    return sha256(repr((given, http.path)).encode() + meaning).digest()[:KEY_BYTES]


def seed_of(key: bytes) -> int:
    """So that a cell which has no trace of the reply makes the same one."""
    return int.from_bytes(key[:7])


def keyed(choices: list[WantedReply], key: bytes, wording: Wording) -> list[WantedReply]:
    """A key finds only what the same model gave. Another's tokens would be spelled wrong, and have the wrong name.

    A reply that is made anew gets a new id. The first may live on in a cell that it moved to, with another text.
    """
    model = wording.template.to_bytes(4) + wording.name.to_bytes(4)

    def with_key(choice: WantedReply, index: int) -> WantedReply:
        name = key + model + index.to_bytes(4)
        assert len(name) == KEY_NAME_BYTES
        circle = choice.request.circle and replace(choice.request.circle, key=name + secrets.token_bytes(4))
        return choice._replace(request=replace(choice.request, circle=circle))

    return [with_key(choice, index) for index, choice in enumerate(choices)]


def with_any_tools(choice: WantedReply, may_call: bool) -> WantedReply:
    """For a request whose tools are the notice's. Its saved reply may have calls though the notice now has no tools."""
    chat = dataclasses.replace(choice.chat, has_tools=True, may_call=may_call)
    stop = () if chat.structured else choice.request.stop  # or the cell could cut a call that its reader would not
    return choice._replace(chat=chat, request=replace(choice.request, stop=stop))


def only_if_saved(choice: WantedReply) -> WantedReply:
    request = replace(choice.request, prefix=(), prompt=ONLY_SAVED, decoding=None)
    return choice._replace(request=replace(request, circle=request.circle and replace(request.circle, chars=0)))
