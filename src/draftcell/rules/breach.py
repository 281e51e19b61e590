"""What a rule has against a request."""

from typing import NamedTuple

from draftcell.protocol.phone import NamingError, NamingRefuse
from draftcell.protocol.rules import reason_with


class Breach(NamedTuple):
    code: str
    message: str
    retry_s: float | None = None  # None if the same request would be refused again

    def answer(self, ticket: int, request_id: bytes) -> NamingError | NamingRefuse:
        if self.retry_s is None:
            return NamingError(ticket, self.code, self.message, request_id)
        return NamingRefuse(ticket, int(self.retry_s * 1000), reason_with(self.code, self.message), request_id)
