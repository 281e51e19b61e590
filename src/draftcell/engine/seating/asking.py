"""A request that may be new: it is composed, put to the door's test, vetted, and then opens its session."""

from functools import partial

from draftcell.engine.limits import Limit
from draftcell.engine.seating.admission import RETRY_S, doubted
from draftcell.engine.seating.answers import Answers
from draftcell.engine.seating.arrivals import Arrivals
from draftcell.engine.seating.birth import birth_of
from draftcell.engine.seating.composer import MissingTextError, UnknownNoticeError
from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.desk import Clerk, Desk
from draftcell.engine.seating.migration import Migration
from draftcell.engine.seating.resuming import Resuming
from draftcell.engine.seating.usher import Usher
from draftcell.engine.seating.vetting import Vetting, unfit
from draftcell.models.base import UNVETTED
from draftcell.protocol.engines import EngineProfile
from draftcell.protocol.peer import Departure, Fetched, Head
from draftcell.protocol.phone import (
    Ask,
    Error,
    NamingRefuse,
    Request,
    Resume,
)
from draftcell.protocol.requests import NO_VERIFIER, OVER_CACHE
from draftcell.replication.catch_up import Adopted
from draftcell.rules.rulebook import WAITING

OTHER_TOKENIZER = "the phone's tokenizer is not the one that this cell's model uses; find the station again"


class Asking(Clerk):
    """Owns the requests that are being vetted."""

    def __init__(self, desk: Desk, answers: Answers, usher: Usher, arrivals: Arrivals, resuming: Resuming) -> None:
        super().__init__(desk)
        self._rules = desk.rules
        self._answers = answers
        self._usher = usher
        self._arrivals = arrivals
        self._resuming = resuming
        self._vetting = Vetting(desk.scheduler.verifier, desk.requests)

    def ask(self, connection: PhoneConnection, ask: Ask, now: float, fetched: tuple[bytes, ...] = ()) -> None:
        try:
            request = self._composer.compose(connection.phone, ask, partial(connection.account.charge, now=now))
        except MissingTextError as error:
            if isinstance(error, UnknownNoticeError) and error.name not in fetched:
                wanted = Resume(ask.ticket, error.name, 0, from_cell=error.cell)
                if self._migrations.fetch(Migration(connection, wanted, ask, fetched=(*fetched, error.name)), now):
                    return
                if self._migrations.origin(wanted) is None and self._board.unsure:
                    self._answers.refuse(connection, ask.ticket, doubted(connection.phone, now), now)
                    return
            self._send(connection, Error(ask.ticket, error.code, str(error)))
            return
        phone = connection.phone
        self._scheduler.scribe.named(connection, name := self._composer.session_id(phone, request))
        if self._usher.gives_way(connection, ask.ticket, self._table.get(name), now):  # before it is vetted or judged
            return
        known = phone in self._seats.by_phone or self._table.get(name)
        engine = self._engines.choose(connection.tokenizer)
        if not known:
            refusal = self._admission.knock(phone, now) or self._usher.at_the_door(connection, engine, now)
            # In doubt, a missing server may have the session. Only a lack of CPU is then worth not finding that out.
            if refusal and (not self._doubt.missing or refusal[1] == Limit.CPU):
                self._answers.refuse(connection, ask.ticket, refusal, now)
                return
        self._vetting.start(connection, ask, request, engine)
        self.seat_vetted(now)

    def notice_fetched(self, migration: Migration, ask: Ask, answer: Fetched, now: float) -> None:
        """The request marks another cell's notice, and that cell has answered."""
        connection = migration.connection
        if answer.doubted and not self._board.has_copy(migration.resume.session):
            self._answers.refuse(connection, ask.ticket, doubted(connection.phone, now), now)
            return
        if answer.piece and answer.piece.head:
            self._board.brought(answer.piece.head.request.prompt, migration.fetched)
        elif answer.doubted:
            self._board.make_do(migration.fetched)
        self._requests.pause(connection, partial(self.ask, connection, ask, fetched=migration.fetched))

    def do_without_notice(self, migration: Migration, ask: Ask, now: float) -> None:
        """The notice's cell is silent, so use this cell's copy. With none, the phone is told to try again.

        Only a cell that the fleet lacks is given up, and then only for a request that can have no reply here.
        """
        connection, has_copy = migration.connection, self._board.has_copy(migration.resume.session)
        in_fleet, charge = self._migrations.knows(migration.cell), partial(connection.account.charge, now=now)
        if not (has_copy or migration.detour):
            self._migrations.fetch(migration, now)
        elif has_copy or not (in_fleet or self._composer.may_have(connection.phone, ask.request, charge)):
            self._board.make_do(migration.fetched)
            self.ask(connection, ask, now, fetched=migration.fetched)
        else:
            self._answers.refuse(connection, ask.ticket, (RETRY_S, self._migrations.silence(migration)), now)

    def seat_vetted(self, now: float) -> None:
        """Act on what the vetting has found: this server's own, and that of the helpers which were sent a session."""
        for number, objection in list(self._scheduler.placement.hopeless.items()):
            seat = self._seats.by_number[number]
            self._scheduler.reject(seat, objection, now)
            self._usher.free(seat, now)
        for connection, ask, request, objection in self._vetting.finished(now):
            self._open(connection, ask, request, objection, now)

    def _open(
        self,
        connection: PhoneConnection,
        ask: Ask,
        request: Request,
        objection: str,
        now: float,
        ended: Departure | None = None,
    ) -> None:
        """An objection stops only a new session. One that is saved has tokens to give, and may go on at a helper.

        The trail from the departure that has `ended` leads to no copy, so that reply has expired.
        """
        if not self._desk.ready:
            self._requests.defer(connection, ask)
            return
        name = self._composer.session_id(connection.phone, request)
        resume = Resume(ask.ticket, name, 0, vouch=ask.vouch, wording=ask.wording)
        if (session := self._table.get(name)) is not None and not (ended and session.left == ended):
            anew = partial(self._open, connection, ask, request, objection, ended=session.left)
            self._resuming.resume(connection, resume, now, anew)
            return
        if not connection.confirm():  # its token may have expired while the ask was waiting
            return
        if objection == UNVETTED:
            self._send(connection, NamingRefuse(ask.ticket, int(RETRY_S * 1000), objection, name))
            return
        if not self._doubt.allows(connection.phone, resume, None, asked=True):
            self._resuming.hold(connection, resume, now)
            return
        if (engine := self._engines.choose(connection.tokenizer)) is None:
            if self._engines.given and ask.wording is not None:  # so the phone can take another model's text
                self._send(connection, self._engines.describe(self._engines.given[0], ask.ticket))
            elif self._engines.given:
                connection.deny(OTHER_TOKENIZER)
            else:
                self._answers.refuse(connection, ask.ticket, (RETRY_S, NO_VERIFIER), now)
            return
        if not engine.wording.fits(ask.wording):
            self._send(connection, self._engines.describe(engine, ask.ticket))
            return
        reason = objection or unfit(self._scheduler.verifier, engine, request)
        if not reason and self._scheduler.placement.outgrows_every_cache(name, request, engine.identity, now):
            reason = OVER_CACHE
        if reason:
            self._send(connection, Error(ask.ticket, "bad_request", reason))
            return
        if self._rules.in_force and self._against_the_rules(connection, ask, request, engine, now):
            return
        if self._usher.contested(connection, ask.ticket, None, now):
            return
        if self._usher.overdrawn(connection, ask.ticket, name, request, now):
            return
        refusal, staff = self._usher.at_the_door(connection, engine, now), connection.grant.staff
        while not refusal and (limit := self._guard.lacks(name, request, now, True, engine.identity)):
            if not (staff and self._usher.turn_away_newcomer(Limit.STAFF, now)):
                refusal = self._admission.refuse(connection.phone, limit, now, staff)
        if refusal:
            seat = self._seats.by_phone.get(connection.phone)  # it may have been one of those newcomers
            if seat is not None and not (seat.running or seat.owed_elsewhere(connection)):  # TCP may deliver late
                self._usher.free(seat, now)
            self._answers.refuse(connection, ask.ticket, refusal, now)
            return
        born = birth_of(ask, self._table, session)
        if session is None:
            session = self._table.open(name, Head(connection.phone, request))
        else:
            self._arrivals.adopted(Adopted([], [session]), now)
            session.start_over()
        session.engine, session.born = engine.identity, born
        self._rules.opened(session, now)
        self._usher.seat(connection, resume, session, now, new=True)

    def _against_the_rules(
        self, connection: PhoneConnection, ask: Ask, request: Request, engine: EngineProfile, now: float
    ) -> bool:
        """True if the operator's rules keep it from opening a session. It has then been told, or put aside."""
        put_aside = partial(self._vetting.put_aside, connection, ask, request)
        proxy = self._desk.proxies.of(connection)
        breach = self._rules.breach(connection.phone, request, engine, put_aside, now, proxy.choices if proxy else 1)
        if breach is not None and breach is not WAITING:
            self._scheduler.meter.refused(breach.code)
            self._scheduler.meter.asks.left(connection.phone, connection)  # she is not waiting for the cell
            self._send(connection, breach.answer(ask.ticket, self._scheduler.scribe.id_of(connection)))
        return breach is not None
