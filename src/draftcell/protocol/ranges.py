"""The ranges of the numbers that a server takes from other servers and from operators, which the decoders check.

Each is far wider than any sound value, and narrow enough that sums fit the core's arrays, the disk and the wire.
Epochs and tokens are a `phone.Count`.
"""

from typing import Annotated, Final

from msgspec import Meta

LINE_BITS: Final = 33  # of a stamp (`sessions.lines`)
SECOND_BITS: Final = 30

Serial = Annotated[int, Meta(ge=0, lt=2**63 - 1)]  # may have an epoch in its upper half
Amount = Annotated[int, Meta(ge=-(2**48), le=2**48)]  # an estimate, which may be overdrawn or stand for no limit
Seconds = Annotated[float, Meta(ge=-1e15, le=1e15)]
Span = Annotated[float, Meta(ge=1e-9, le=1e15)]  # a time or a rate, by which others are divided
Rate = Annotated[float, Meta(ge=0, le=1e15)]
Line = Annotated[int, Meta(ge=0, lt=2**LINE_BITS)]
Second = Annotated[int, Meta(ge=0, lt=2**SECOND_BITS)]
Stamp = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Term = Annotated[int, Meta(ge=0, lt=2**62)]  # an epoch above a date in microseconds
Dated = Annotated[int, Meta(ge=0, lt=2**61)]
Hash = Annotated[int, Meta(ge=0, lt=2**32)]
Slots = Annotated[int, Meta(ge=0, le=1024)]  # of one batch
RankCode = Annotated[int, Meta(ge=0, le=4)]  # a text's rank in a queue for prefill
