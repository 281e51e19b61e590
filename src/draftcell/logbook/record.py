"""What is kept of one request. It has no text, and is one line of `GET /requests`."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

Outcome = Literal[
    "waiting",  # it is not yet admitted
    "running",
    "finished",
    "refused",  # and the phone did not ask again
    "denied",
    "failed",  # with an `error`
    "other_model",  # the phone was told which model the cell gives, and usually asks again at once
    "left",  # the phone gave it up
    "disconnected",  # the phone's link closed
    "stopped",  # the server took the seat back, or the phone asked again
    "moved",  # another cell took the reply
    "deposed",  # this server stopped being the cell's primary
]
UNDER_WAY: tuple[Outcome, ...] = ("waiting", "running")

COVERS = "Records-Cover-Seconds"  # a header: for so long, the server has kept the record of every reply that it served
NOT_SERVING = "the primary was not ready to serve"
TOO_LONG = "too_long"  # an error's code in a record. Phones are told `bad_request`.


class RecordQuery(Struct, forbid_unknown_fields=True, omit_defaults=True):
    """The query of `GET /requests`. A record must match all that is given."""

    rider: str | None = None  # the name in her tokens, or the `user` of her requests through a gateway
    id: str | None = None
    within_s: Annotated[float, Meta(ge=0)] | None = None  # it is under way, or its record was closed so lately


class RequestRecord(Struct, kw_only=True, omit_defaults=True, gc=False):
    """One server's part in a request. A reply that resumes has a further record with the same id.

    Times count from when this server first heard the request, so they leave out the radio.
    """

    at: float  # that moment, in seconds since 1970
    server: str
    outcome: Outcome
    id: str = ""  # of its session, in hex. It is empty if the request was turned down before that was known.
    rider: str = ""  # empty if a denied token's signature was not good
    cell: int | None = None
    verifier: str = ""  # the server that checked its latest tokens
    resumed: bool = False
    from_cell: int | None = None
    failover: str = ""  # why this server had just become the primary, if the rider waited for that
    waited_ms: int = 0  # since its last token, as a phone that resumes says
    prompt_tokens: int = 0  # 0 for a verifier that does not count them
    cached_tokens: int = 0
    position: int = 0  # of the first token that this server made
    tokens: int = 0  # that it made
    finish: str = ""  # "stop" or "length"
    seat_ms: int | None = None
    admitted_ms: int | None = None
    first_token_ms: int | None = None
    end_ms: int = 0
    longest_wait_ms: int = 0  # for a token, once it was admitted
    refusals: dict[str, int] = {}  # how often it was refused, by cause
    holds: tuple[str, ...] = ()  # why it was told to wait
    denials: dict[str, int] = {}  # how often its token or tokenizer was denied, by cause
    error: str = ""  # only the code, since an error's message may quote the request

    @property
    def ended_at(self) -> float:
        return self.at + self.end_ms / 1000
