"""What a server needs of whatever checks phones' tokens."""

from typing import Literal, NamedTuple, Protocol


class Grant(NamedTuple):
    """What an accepted token said."""

    name: str
    expires: float  # seconds since 1970
    signer: bytes = b""  # a digest of the secret that signed it
    staff: bool = False


class Tokens(Protocol):
    """Both calls raise `TokenError`, with the reason, for a token that is not good."""

    def grant(self, audience: Literal["phone"], credential: str) -> Grant: ...

    def confirm(self, grant: Grant) -> None:
        """Check again, cheaply, a token that was accepted earlier."""
