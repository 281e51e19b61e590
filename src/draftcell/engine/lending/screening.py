"""A verifier's own look at each request that another server sends it, before any of it is cached.

Whoever admits a request has vetted it, and usually with the same model's reader. Then only a quick check is repeated.
During a change of model the primary has another model's reader, so the whole of the vetting is done here.
"""

from functools import partial
from typing import NamedTuple

from draftcell.models.base import UNVETTED, RequestReader
from draftcell.protocol.limits import SEAT_KEPT_S
from draftcell.protocol.phone import Request


class Finding(NamedTuple):
    objection: str | None  # None until the reader has answered
    until: float


class GuestScreening:
    """Owns the findings on unvetted requests, until their primaries send them again."""

    def __init__(self, reader: RequestReader) -> None:
        self._reader = reader
        self._findings: dict[bytes, Finding] = {}  # by session

    def objection(self, session: bytes, request: Request, unvetted: bool, now: float) -> str | None:
        """Empty if the engine can take the session. None while it is being read off the loop."""
        if unvetted and (objection := self._vetted(session, request, now)) != "":
            return objection
        return self._reader.guests_objection(request)

    def sweep(self, now: float) -> None:
        """An objection may quote a rider's grammar, so none is kept for long."""
        findings = self._findings.items()
        self._findings = {session: each for session, each in findings if each.objection is None or now < each.until}

    def _vetted(self, session: bytes, request: Request, now: float) -> str | None:
        if session not in self._findings:
            self._findings[session] = Finding(None, now + SEAT_KEPT_S)
            self._reader.vet(request, partial(self._found, session))
        if (objection := self._findings[session].objection) is not None:
            del self._findings[session]
        return None if objection == UNVETTED else objection

    def _found(self, session: bytes, objection: str, seconds: float) -> None:
        self._findings[session] = Finding(objection, self._findings[session].until + seconds)
