"""Which model a chat was written for. A cell's model can change at any time, so each request says it."""

import zlib
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import astuple, replace

Checksum = Annotated[int, Meta(ge=0, lt=2**31)]


def checksum(text: str) -> int:
    return 1 + zlib.crc32(text.encode(errors="replace")) % (2**31 - 1)


class Wording(Struct, array_like=True, frozen=True, omit_defaults=True, gc=False):
    """Checksums of a model's chat template with its tokenizer, and of its name. A 0 is unknown, and fits any."""

    template: Checksum = 0
    name: Checksum = 0
    context_tokens: Annotated[int, Meta(ge=0, lt=2**31)] = 0
    engine: Checksum = 0  # of its identity. An ask that has this wants no saved reply once the cell gives another.
    inexact: Annotated[int, Meta(ge=0, le=1)] = 0  # 1 if that engine serves with `exact = false`

    def fits(self, other: "Wording | None") -> bool:
        pairs = () if other is None else zip(astuple(self), astuple(other), strict=True)
        return all(ours == theirs or not (ours and theirs) for ours, theirs in pairs)

    def of_any_engine(self) -> "Wording":
        return replace(self, engine=0, inexact=0)
