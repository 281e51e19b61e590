"""The ways in which a reply can fail. Failovers and lost links are not among them."""

from collections.abc import Sequence
from typing import Self

from draftcell.protocol.phone import OTHER_MODEL
from draftcell.protocol.rules import code_in
from draftcell.protocol.wording import Wording


class ClientError(Exception):
    """The reply will not go on. The tokens that it has shown are still final."""

    def copy(self) -> Self:
        """For an object that keeps an error to raise. Raising that one would make a cycle of both, with any text."""
        other = type(self).__new__(type(self), *self.args)
        vars(other).update(vars(self))
        return other


class DeniedError(ClientError):
    """The cell does not take this phone: its token, tokenizer or protocol version is wrong."""


class RequestError(ClientError):
    """The request can never succeed. `code` is one of the protocol's error codes."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class OtherModelError(RequestError):
    """The prompt was written for another model than the cell now gives, which runs on `servers`."""

    def __init__(self, message: str, wording: Wording, servers: Sequence[str]) -> None:
        super().__init__(OTHER_MODEL, message)
        self.wording = wording
        self.servers = servers


class OtherTokenizerError(OtherModelError, DeniedError):
    """That model has another tokenizer too, so the app may ask again, or connect again to get its drafter."""


class RefusedError(ClientError):
    """The cell has no seat now, or one of the operator's rules bids the rider wait. `code` says which.

    `id` is the request's, as in `Reply.id`.
    """

    def __init__(self, reason: str, retry_s: float, id: str | None = None) -> None:
        super().__init__(f"{reason}; try again in {retry_s:.1f} s")
        self.retry_s = retry_s
        self.code = code_in(reason) or "cell_full"
        self.id = id


class UnavailableError(ClientError):
    """No token came for as long as the app was willing to wait."""


class ContradictionError(ClientError):
    """A server acknowledged tokens that differ from those already shown as final."""
