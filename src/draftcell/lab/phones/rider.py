"""One simulated phone and the person who keeps asking it questions. It runs on real sockets and in the simulator."""

import random
from collections.abc import Sequence
from functools import partial
from typing import Protocol

from draftcell.client.errors import ClientError
from draftcell.client.links import ServerLink
from draftcell.client.phone import Phone
from draftcell.client.session import Listener
from draftcell.client.vouching import Voucher
from draftcell.lab.phones.asking import asker_for
from draftcell.lab.scenario.spec import PhoneSpec, Scenario, draw
from draftcell.ports import Clock, Network, Timer
from draftcell.protocol.limits import PING_EVERY_S, PRIMARY_PINGS
from draftcell.protocol.phone import Ack, Answer, Request, session_id
from draftcell.sessions.texts import digest

# By then every server has given up a vanished phone's links. An hour's worth would use up this machine's ports.
SOCKETS_KEPT_S = (PRIMARY_PINGS + 2) * PING_EVERY_S
PAUSE_AFTER_ERROR_S = 1.0
SOONEST_LOOK_S, LATEST_LOOK_S = 0.005, 0.25


class Recorder(Protocol):
    def __call__(self, t: float, event: str, **keys: object) -> object: ...


class WatchedPhone(Phone):
    """Notes which acks tell of a new commit: those that follow another ack on the same link, with no admission between.

    The target is a pure function, so the tokens alone cannot show that a position was committed twice.
    """

    fresh = False  # the message that is being taken
    _acked_on: ServerLink | None = None

    def answered(self, message: Answer, by_primary: bool) -> None:
        line = self.links.primary if by_primary and isinstance(message, Ack) else None
        self.fresh, self._acked_on = line is not None and line is self._acked_on, line
        super().answered(message, by_primary)


class NeverVouching(Voucher):
    def sending(self, cell: int, epoch: int, doubt: int, acked: bool) -> tuple[int, bool]:
        return 0, False


class OldPhone(WatchedPhone):
    def _voucher(self, new: bool) -> Voucher:
        return NeverVouching(new)


class Rider(Listener):
    """Joins `spec.join_s` after `start`, and asks until it vanishes or is told to `leave`."""

    def __init__(
        self,
        spec: PhoneSpec,
        scenario: Scenario,
        clock: Clock,
        network: Network,
        servers: Sequence[str],
        credential: str,
        record: Recorder,
        start: float = 0.0,
    ) -> None:
        self.phone: WatchedPhone | None = None  # while in the station
        self._spec = spec
        self._clock = clock
        self._record = record
        self._rng = random.Random(spec.seed)
        self._asker = asker_for(spec, scenario, clock)
        self._prefix = () if spec.group.prefix is None else (scenario.prefixes[spec.group.prefix],)
        self._noticed = bool(scenario.notice_bytes)
        self._asked = 0
        self._session = ""
        self._vanishing: Timer | None = None

        def join() -> None:
            kind = WatchedPhone if spec.group.vouches else OldPhone
            self.phone = kind(clock, network, self._asker.drafter, servers, spec.cell, credential)
            if spec.stay_s is not None:
                self._vanishing = clock.call_at(start + spec.join_s + spec.stay_s, self.vanish)
            self._ask()

        self._next = clock.call_at(start + spec.join_s, join)

    def move(self, servers: Sequence[str], cell: int) -> None:
        if self.phone is not None:
            self._note("move", cell=cell)
            self.phone.move(servers, cell)

    def leave(self) -> None:
        """Give up the seat and close every link."""
        if phone := self._depart():
            phone.close()

    def vanish(self) -> None:
        if phone := self._depart():
            phone.vanish()
            self._vanishing = self._clock.call_at(self._clock.time() + SOCKETS_KEPT_S, phone.links.close)

    def admitted(self) -> None:
        self._note("admit", session=self._session)

    def refused(self, reason: str, retry_s: float) -> None:
        self._note("refuse", session=self._session, retry_s=retry_s, reason=reason)

    def held(self, reason: str) -> None:
        self._note("wait", session=self._session, reason=reason)

    def acked(self, position: int, tokens: list[int]) -> None:
        epoch, fresh = (self.phone.links.epoch, self.phone.fresh) if self.phone else (0, False)
        now, phone, session = self._clock.time(), self._spec.phone, self._session
        self._record(
            now, "ack", phone=phone, session=session, position=position, tokens=tokens, epoch=epoch, fresh=fresh
        )

    def ended(self, error: ClientError | None) -> None:
        pause_s = draw(self._spec.group.think_s, self._rng)
        if error is not None:
            self._note("error", session=self._session, kind=type(error).__name__, message=str(error))
            pause_s = max(pause_s, PAUSE_AFTER_ERROR_S)
        then = self.leave if self._asked == self._spec.group.questions else self._ask
        self._next = self._clock.call_at(self._clock.time() + pause_s, then)

    def _ask(self, wanted_at: float | None = None) -> None:
        """It may first have to fetch the cell's notice. The event says how long that took, so the wait is counted."""
        if self.phone is None:
            return
        now, notice = self._clock.time(), self.phone.notice() if self._noticed else None
        waited_s = 0.0 if wanted_at is None else now - wanted_at
        if self._noticed and not (notice and notice.text):
            look_at = now + min(max(waited_s / 8, SOONEST_LOOK_S), LATEST_LOOK_S)
            self._next = self._clock.call_at(look_at, partial(self._ask, now - waited_s))
            return
        spec, group = self._spec, self._spec.group
        (prompt, max_tokens), seed = self._asker.question(self._rng), spec.phone << 32 | self._asked
        request = Request(prompt, seed, max_tokens, prefix=(*self._prefix, notice.spelled) if notice else self._prefix)
        self._asked += 1
        self._session = session_id(str(spec.phone), request).hex()
        keys = {"prompt": prompt, "seed": seed, "max_tokens": max_tokens}
        named: dict[str, object] = {"prefix": group.prefix} if self._prefix else {}
        named |= {"notice": digest(notice.spelled), "waited_s": round(waited_s, 6)} if notice else {}
        self._note("ask", cell=self.phone.cell, session=self._session, **keys, **named)
        self.phone.ask(request, self, new=True)

    def _depart(self) -> Phone | None:
        self._next.cancel()
        if self._vanishing is not None:
            self._vanishing.cancel()
        phone, self.phone = self.phone, None
        if phone is not None:
            self._note("leave")
        return phone

    def _note(self, event: str, **keys: object) -> None:
        self._record(self._clock.time(), event, phone=self._spec.phone, **keys)
