"""Each rider's requests and tokens in the last hour, as one primary counts them.

Nothing here is saved, and nothing runs for each token. A request is charged its prompt and all of its `max_tokens` when
the cell takes it, since a resume is never refused. What the reply did not use is given back once it has ended.
A new primary counts again from the sessions that the cell still has.
"""

from collections import deque
from dataclasses import dataclass
from math import ceil

from draftcell.protocol.rules import HOURLY_REQUESTS, HOURLY_TOKENS
from draftcell.rules.breach import Breach
from draftcell.sessions.erasures import owner
from draftcell.sessions.session import Session
from draftcell.sessions.table import Table

HOUR_S = 3600.0
LOOK_EVERY_S = 10.0  # at an unfinished reply. It is under the least `retention_s`, so each end is seen.
TOKEN_BYTES = 4  # to estimate an inherited prompt, which it would hold the loop up to count


@dataclass(slots=True)
class Charge:
    """For one request."""

    at: float
    prompt_tokens: int = 0
    reply_tokens: int = 0  # its `max_tokens`, until it is settled
    session: bytes | None = None  # until then
    made: int = 0  # the reply's tokens, when it was last looked at

    @property
    def tokens(self) -> int:
        return self.prompt_tokens + self.reply_tokens


class Hourly:
    """Owns the charges of the riders who have asked in the last hour."""

    def __init__(self, table: Table) -> None:
        self._table = table
        self._charges: dict[str, deque[Charge]] = {}  # by rider, the oldest first
        self._unsettled: deque[tuple[float, Charge]] = deque()  # each with the time of its next look
        self._riders: deque[tuple[float, str]] = deque()  # each with the time at which she may be forgotten

    def breach(
        self, rider: str, most_requests: int | None, most_tokens: int | None, now: float, requests: int = 1
    ) -> Breach | None:
        """A rider who has any tokens left may ask, since nobody knows how long a reply will be.

        The first of several `requests` that are of use only together needs room for them all.
        """
        charges = self._of(rider, now)
        if most_requests is not None and (over := len(charges) + requests - most_requests) > 0:
            message = f"the operator allows each rider {most_requests} requests in an hour"
            if requests > 1:
                message += f", and each of these {requests} choices is one"
            wait_s = charges[over - 1].at + HOUR_S - now if over <= len(charges) else HOUR_S
            return Breach(HOURLY_REQUESTS, message, wait_s)
        if most_tokens is None:
            return None
        if charges:
            self._settle(charges[-1])  # her next question often follows before its look
        used = 0
        for charge in reversed(charges):
            used += charge.tokens
            if used >= most_tokens:
                message = f"the operator allows each rider {most_tokens} tokens in an hour"
                return Breach(HOURLY_TOKENS, message, charge.at + HOUR_S - now)
        return None

    def charge(self, session: Session, prompt_tokens: int, now: float) -> None:
        """Call after `breach`, for the session that the request has opened."""
        self._charges[session.head.phone].append(self._unsettled_charge(session, prompt_tokens, now, now))

    def charge_refused(self, rider: str, now: float) -> None:
        """A request that was refused, and counts all the same."""
        self._of(rider, now).append(Charge(now))

    def review(self, now: float) -> None:
        while self._unsettled and self._unsettled[0][0] <= now:
            _, charge = self._unsettled.popleft()
            self._settle(charge)
            if charge.session is not None and now < charge.at + HOUR_S:
                self._unsettled.append((now + LOOK_EVERY_S, charge))
        while self._riders and self._riders[0][0] <= now:
            _, rider = self._riders.popleft()
            if self._of(rider, now):
                self._riders.append((now + HOUR_S, rider))
            else:
                del self._charges[rider]

    def _of(self, rider: str, now: float) -> deque[Charge]:
        if rider not in self._charges:
            self._charges[rider] = deque(self._inherited(rider, now))
            self._riders.append((now + HOUR_S, rider))
        charges = self._charges[rider]
        while charges and charges[0].at + HOUR_S <= now:
            charges.popleft()
        return charges

    def _inherited(self, rider: str, now: float) -> list[Charge]:
        """Her saved sessions, each as of its last use. One that moved in was counted where it was asked."""
        charges = []
        for session in self._table.owned_by({owner(rider)}):
            if session.lost_a_merge or (session.moves and not session.left):
                continue
            prompt_tokens = ceil(len(session.head.request.text.encode()) / TOKEN_BYTES)
            at = now - max(self._table.age_s(session.touched), 0)
            charges.append(charge := self._unsettled_charge(session, prompt_tokens, at, now))
            self._settle(charge)
        return sorted(charges, key=lambda charge: charge.at)

    def _unsettled_charge(self, session: Session, prompt_tokens: int, at: float, now: float) -> Charge:
        charge = Charge(at, prompt_tokens, session.head.request.max_tokens, session.id)
        self._unsettled.append((now + LOOK_EVERY_S, charge))
        return charge

    def _settle(self, charge: Charge) -> None:
        """Give back what the reply can no longer use. One that has gone to another cell may use it all there."""
        if charge.session is None:
            return
        session = self._table.get(charge.session)
        if session is not None:
            charge.made = len(session.tokens)
        if session is None or session.finish:
            charge.reply_tokens, charge.session = charge.made, None
        elif session.left:
            charge.session = None
