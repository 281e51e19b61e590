"""One request and its reply, as the phone sees them: asking, resuming, and joining acks into a gap-free text."""

from array import array
from collections.abc import Callable
from functools import partial
from math import inf

import msgspec

from draftcell.client import stored_places
from draftcell.client.drafting import LARGEST_COUNT, Drafting
from draftcell.client.errors import ClientError, ContradictionError, OtherModelError, RequestError, UnavailableError
from draftcell.client.links import TICK_S, Links
from draftcell.client.places import Place, Places, can_check
from draftcell.client.quoting import Quoter
from draftcell.client.saved import Saved
from draftcell.client.stored_places import LONGEST_RETENTION_S, StoredPlaces
from draftcell.client.vouching import Voucher
from draftcell.ports import Clock, Timer
from draftcell.protocol import limits
from draftcell.protocol.phone import (
    ERASED,
    IN_DOUBT,
    LONG_SILENT,
    MISSING_TEXT,
    Ack,
    Admit,
    Alive,
    Answer,
    Born,
    Doubted,
    Error,
    Finish,
    Leave,
    Mark,
    NamingAdmit,
    NamingRefuse,
    OtherModel,
    Refuse,
    Request,
    Resume,
    Wait,
    encode,
    encode_ask,
    encode_resume,
    handed_ticket,
)
from draftcell.protocol.requests import objection
from draftcell.protocol.wording import Wording
from draftcell.sessions.running_hash import hash_of

ANSWER_WITHIN_S = 3.0
ANNOUNCED_BYTES = 2000  # a sign of life goes ahead of a longer ask, so that it can be given a share
MOST_DOUBLINGS = 3
LEAST_RETRY_S = 0.05
NOT_REPEATED = "the first reply's cell does not answer, and this one may give another; ask with a new seed"


class Listener:
    """What a session tells its app. Override what you need."""

    def admitted(self) -> None:
        """Called once, however often the session resumes."""

    def refused(self, reason: str, retry_s: float) -> None:
        """The session asks again after `retry_s`, unless it is cancelled."""

    def held(self, reason: str) -> None:
        """The session has been admitted, but has no seat for now. It goes on by itself."""

    def progressed(self) -> None:
        """The cell is prefilling for the session, which has to wait for that."""

    def acked(self, position: int, tokens: list[int]) -> None:
        """Each ack that has tokens, as it arrived: repeats too, and before any check."""

    def advanced(self) -> None:
        """The session's `tokens` grew, and the reply goes on."""

    def drafted(self) -> None:
        """The session's draft grew."""

    def ended(self, error: ClientError | None) -> None:
        """The reply is whole, or has failed. The phone is free for another."""


def checked_request(request: Request) -> Request:
    """As a server will read it, with tuples for any lists.

    A server closes the link on a request that breaks the limits, and that would look like a fault to ride out.
    """
    try:
        if not (reason := objection(request)):
            read = msgspec.msgpack.decode(encode(request), type=Request)
            return request if read == request else read
    except (msgspec.DecodeError, UnicodeError, OverflowError, TypeError, AttributeError) as error:
        reason = f"the request is outside the protocol's limits: {error}"
    raise RequestError("bad_request", reason)


class PhoneSession:
    def __init__(
        self,
        clock: Clock,
        links: Links,
        drafting: Callable[[Links, Request, Callable[[], object]], Drafting],
        quoter: Quoter,
        cell: int,
        next_ticket: Callable[[], int],
        voucher: Voucher,
        places: Places,
        place: Place,
        request: Request,
        to: Listener,
        wording: Wording | None = None,
        known_id: bytes | None = None,
    ) -> None:
        """With a `known_id` it only resumes that session, and never asks."""
        self.ticket = next_ticket()
        self.request = request
        self.id = known_id  # otherwise known once admitted
        self.admitted = False
        self.refused_id = b""  # that it would have, as the latest refusal said
        self._only_resumes = known_id is not None
        self._quotable = known_id is None and request.key is None  # or the cell's blocks may not be the request's
        self.erasures: tuple[bytes, ...] = ()  # of this phone, that came before the session
        self.marks: tuple[Mark, ...] = ()  # of its user, if it has one, when it was admitted
        self.born: Born | None = None  # if it has a circle
        self.cached = 0  # tokens of the prompt, if the request has a circle
        self.model_stop: tuple[str, ...] | None = None  # see `Saved`
        self.tokens: list[int] = []  # final
        self.finish = Finish.NOT_YET
        self.over = False
        self.advanced_at = clock.time()
        self.draft = drafting(links, request, to.drafted)
        self._clock = clock
        self._links = links
        self._listener = to
        self._cell = cell
        self._next_ticket = next_ticket
        self._voucher = voucher
        self._places = places
        self._place = place
        self._wording = wording
        self._answer_by: float | None = None  # set while an ask or a resume is unanswered
        self._asks = 0  # that have gone up, less those that were refused
        self._repeats = 0
        self._uploaded_by = 0.0  # on the slowest uplink
        self._quoter = quoter
        self._misses = 0
        self._retry: Timer | None = None
        self._doubt_there: tuple[int, int, int] | None = None  # the term of another cell, which has the reply
        self._skipped: int | None = None  # a handover's ticket, whose admission came before the id was known
        self._proof_failed = False  # the cell could not match what an earlier ask showed
        self._proof_put_off = False  # it could not for a doubt, so it is to be tried again once that lets an ask in
        self._first: Place | None = None  # of a reply that this one has yet to repeat
        self._was_closed = False  # its place, before this session opened it
        self._may_be_behind = False  # it has been admitted again, and has had no ack since
        self._for_user = request.user is not None
        self._reading = False  # the device's disk, before it asks
        voucher.go_on_from(place.terms)
        if self._resumed is not None and not place.shown and clock.date() > place.served_on + LONGEST_RETENTION_S:
            place.session = None

    @property
    def saved(self) -> Saved | None:
        """None until its id is known."""
        place, shown, links = self._first or self._place, self.shown, self._links
        if self.id is None:
            return None
        length, text_hash = place.length, place.text_hash
        if shown or self._proof_failed:
            length, text_hash = len(shown), hash_of(array("I", shown))
        wording = msgspec.structs.astuple(self._wording.of_any_engine()) if self._wording else ()
        way = links.last_primary_url, 0.0 if links.guess_s == inf else links.guess_s
        session = place.session or self.id
        return Saved(
            session, place.cell, self.request.stop, length, text_hash, wording, place.key, *way, self.model_stop
        )

    @property
    def withheld(self) -> bool:
        return self._first is not None

    @property
    def shown(self) -> list[int]:
        """The tokens that the app may have."""
        return [] if self.withheld else self.tokens

    def uploading(self) -> bool:
        """Its ask may still be on the way up, so the cell cannot be blamed for not answering."""
        links = self._links
        return links.primary is not None and links.asking_bytes > 0 and self._clock.time() < self._uploaded_by

    def use(self, links: Links, cell: int) -> None:
        """Carry on in another cell."""
        self._links = self.draft.links = links
        self._cell = cell
        self._cancel_retry()
        if self.withheld:
            self.end(UnavailableError("the rider moved while a silent cell's reply was being made anew; ask again"))

    def greeted(self) -> None:
        """The rider is known. An app that has restarted in mid-reply need not wait out each server that is paused."""
        if self._links.guess_s == inf:
            self._places.read(self._place, self._recall_speed)

    def _recall_speed(self, disk: StoredPlaces) -> None:
        if (guess_s := stored_places.guess_s(disk, self._place.key)) is not None:
            self._links.recall_speed(guess_s)

    def switched(self) -> None:
        if self.id is not None or self._retry is None:
            self._recall_and_ask()

    def _recall_and_ask(self) -> None:
        """Until it is admitted, another run of the app may have had more of the reply than this one knows."""
        if self.id is not None:
            self._ask()
        elif not self._reading:
            self._reading = True
            self._places.read(self._place, partial(self._recalled, self._place))

    def _recalled(self, place: Place, disk: StoredPlaces) -> None:
        self._reading = False
        if self.over:
            return
        if self.id is None and self._links.primary is not None:
            self._places.recall(place, disk)
        self._ask()

    def tick(self, now: float) -> None:
        if self._links.primary is None or self._retry is not None or self._reading:
            return
        if self._answer_by is not None:
            if now > self._answer_by:
                self._ask(self._repeats + 1)
        elif now - self._links.sent_at > limits.SEAT_KEPT_S - 1:
            self._ask()  # this process was suspended for so long that the seat may be gone
        else:
            self.draft.tick(now)
            self._stay_alive(now)

    def _stay_alive(self, now: float) -> None:
        if now - self._links.sent_at >= limits.ALIVE_EVERY_S - TICK_S:
            self._links.send(encode(self.draft.alive(now)))

    def takes(self, message: Answer) -> bool:
        """Whether the message is for this session. After a handover, the cell goes on under another ticket unasked.

        That ticket follows from the id. If its admission came too soon to be taken, so did its first acks, and later
        ones would leave a gap. They are all ignored until the cell admits the session under that ticket again.
        """
        if message.ticket == self.ticket:
            return True
        if isinstance(message, Admit) and message.ticket == handed_ticket(self.ticket, message.session):
            self._skipped = message.ticket if self.id is None else None
        if self.id is None or message.ticket == self._skipped:
            return False
        return message.ticket == handed_ticket(self.ticket, self.id)

    def answered(self, message: Answer, by_primary: bool) -> None:
        if isinstance(message, Ack):
            self._take(message, by_primary)
        elif isinstance(message, Admit):
            self._admit(message, by_primary)
        elif not by_primary:
            return
        elif isinstance(message, Wait):
            self._wait(message)
        elif isinstance(message, Refuse):
            self._refuse(message)
        elif isinstance(message, OtherModel):
            self.end(OtherModelError(message.message, message.wording, self._links.to_ask(message.servers)))
        elif message.code == "unknown_session":
            self._gone(message)
        elif self._only_resumes and self._proving and message.code == "text_differs":
            self.end(ContradictionError("the cell's reply is not the one that was saved"))
        elif self._proving and not self._only_resumes:
            self._give_up_proof()
        elif message.code != MISSING_TEXT:
            self.end(RequestError(message.code, message.message))
        elif self.id is None:
            self._misses += 1
            self._ask()

    def _gone(self, error: Error) -> None:
        """The reply has expired or been erased. A request that was only repeated begins anew."""
        repeated = self.id is None and self._resumed is not None
        if error.message == ERASED and not self._for_user:
            self._places.forget_up_to(self._place)
        self._places.drop(self._place)
        if repeated:
            self.ticket = self._next_ticket()
            self._recall_and_ask()
        else:
            self.end(RequestError(error.code, error.message))

    def end(self, error: ClientError | None) -> None:
        self.stop()
        self._listener.ended(error)

    def stop(self) -> None:
        if not self.over and self.admitted and self._place.session is not None:
            self._close_place()
        self.over = True
        self._cancel_retry()
        self.draft.stop()
        self._links.need(False)

    def drop_listener(self) -> None:
        """For one that holds this session, once it is over. The two would otherwise be a cycle, with their text."""
        self._listener = Listener()
        self.draft.grew = self._listener.drafted

    def _open_place(self) -> None:
        self._was_closed = self._place.closed
        self._places.open(self._place)

    def _reopen_place(self) -> None:
        """Another run may have had the seat meanwhile, and closed the place at the text that it was shown."""
        self._may_be_behind = True
        self._note_shown()
        self._place.sure = False
        self._places.open(self._place)

    def _close_place(self) -> None:
        """The first ack after an admission brings all that is saved, and so all that any run has been shown."""
        if self._may_be_behind:
            self._note_shown()
        elif self._note_shown():
            self._place.sure = self._place.closed = True
        elif not self.tokens:
            self._place.closed = self._was_closed
        self._places.store(self._place)

    def _note_shown(self) -> bool:
        """Put the text that the app has in the reply's place. False if an earlier ask gave it more."""
        place, shown = self._place, self.shown
        if self.withheld or not (self.finish or len(shown) >= max(place.length, 1)):
            return False
        place.length, place.text_hash = len(shown), hash_of(array("I", shown))
        place.guess_s = self._links.guess_s
        return True

    @property
    def _proving(self) -> bool:
        """Whether it is resuming by the hash of what an earlier ask showed, as every remembered reply does first.

        The cell can then choose the copy that has that text, and be sure of it even in a doubt. Once it has admitted
        the session, its first ack leaves a gap, and the phone resumes from the start.
        """
        remembered = self._place.session is not None and self._place.length > 0
        return remembered and not self.admitted and not self._proof_failed

    @property
    def _resumed(self) -> bytes | None:
        """The session to resume. A request that is asked again has one too, unless an ask can find its reply."""
        if self.id is not None:
            return self.id
        return self._place.session if self._proving or self._place.cell != self._cell else None

    def _give_up_proof(self, for_now: bool = False) -> None:
        """The cell lacks that text. The reply may simply have expired, so the request goes on without it."""
        self._proof_put_off = for_now
        self._proof_failed, self._place.sure, self.ticket = True, False, self._next_ticket()
        self._ask()

    def _prove_again(self) -> None:
        """Only a plain ask keeps a reply through a doubt. But it names no text, and the cell may now have two."""
        self._proof_failed = self._proof_put_off = False
        self._asks, self.ticket = 0, self._next_ticket()
        self._ask()

    def _start_over(self) -> None:
        """The app did ask, so it may. But a first reply that may still exist stays the request's, until this one has
        repeated it. Another text is neither shown, nor carried to a cell where it could replace the first.
        """
        place, self.ticket = self._place, self._next_ticket()
        if place.length or not place.closed:
            self._first, self._place = place, Place()
        else:
            place.clear()

    def _may_repeat(self, first: Place, finish: Finish) -> bool:
        if not can_check(first, self._place.engine):
            return False
        if len(self.tokens) < first.length:
            return not finish
        if same := hash_of(array("I", self.tokens[: first.length])) == first.text_hash:
            first.session, first.cell, first.served_on = self.id, self._cell, self._clock.date()
            first.erasures, first.engine = self.erasures, self._place.engine
            self._first, self._place = None, first
            self._open_place()
        return same

    def _ask(self, repeats: int = 0) -> None:
        """Each repeat waits twice as long, since on a thin uplink it only queues behind the one before."""
        self._cancel_retry()
        self.draft.unsend()
        now, vouch = self._clock.time(), self._vouch()
        if (resumed := self._resumed) is None:
            self._asks += 1
            ask = self._quoter.ask(self.ticket, self.request, self._misses)
            data = encode_ask(msgspec.structs.replace(ask, vouch=vouch, wording=self._wording))
        else:
            waited_s = now - self.advanced_at if self.id else max(self._clock.date() - self._place.served_on, 0)
            waited_ms = min(int(waited_s * 1000), LARGEST_COUNT)
            position, text_hash = len(self.tokens), hash_of(array("I", self.tokens)) if self.tokens else None
            if self._proving:
                position, text_hash = self._place.length, self._place.text_hash
            from_cell = None if self._place.cell == self._cell else self._place.cell
            place = resumed, position, waited_ms, from_cell, text_hash
            begun = self.tokens or (self._only_resumes and self._place.length)
            wording = None if begun else self._wording  # the first token settles a reply's model
            there = self._vouch_to(*self._doubt_there) if self._doubt_there else 0
            resume = Resume(self.ticket, *place, vouch=vouch, wording=wording, vouch_there=there)
            resume.trial, resume.room = self._proving and not self._only_resumes, self._place.room * (position > 0)
            resume.admitted = self.id is not None and not resume.owed(self._cell)
            data = encode_resume(resume)
        upload_s = len(data) / limits.SLOWEST_UPLINK_BYTES_S
        answer_s = (ANSWER_WITHIN_S + upload_s) * 2 ** min(repeats, MOST_DOUBLINGS)
        self._answer_by, self._repeats, pacer = now + answer_s, repeats, self._links.pacer
        pacer.clear()
        if resumed is not None:
            self._links.send(data)
            if repeats or self._place.cell != self._cell:  # in a failover, a whole cell's first resumes queue
                self._links.expect_answer()
        elif self._links.primary is not None:
            self._answer_by += pacer.wait_s()
            self._links.asking_bytes = len(data)
            if not repeats:
                self._uploaded_by = now + pacer.wait_s() + upload_s
            if len(data) > ANNOUNCED_BYTES:
                pacer.send(encode(Alive()))
            pacer.queue(data)

    def _vouch(self) -> int:
        if (primary := self._links.primary) is None or (status := primary.status) is None:
            return 0
        return self._vouch_to(self._cell, status.epoch, status.doubt)

    def _vouch_to(self, cell: int, epoch: int, doubt: int) -> int:
        names_all_shown = bool(self.shown) or (self._proving and self._place.sure)
        vouch, renew = self._voucher.sending(cell, epoch, doubt, names_all_shown)
        if renew:
            self.ticket = self._next_ticket()
        return vouch

    def _admit(self, admit: Admit, by_primary: bool) -> None:
        self._place.cell = self._cell  # whichever server says so, this cell has saved the session
        if self._proof_put_off and self._place.length and not self.withheld:
            self._doubt_there = None
            self._prove_again()
            return
        self._proof_put_off = False
        self._place.served_on, self._doubt_there = self._clock.date(), None
        self._place.room = admit.room if isinstance(admit, NamingAdmit) and admit.room else self._place.room
        self._place.engine = admit.engine if isinstance(admit, NamingAdmit) else 0
        if isinstance(admit, NamingAdmit) and admit.stop_strings is not None:
            self.model_stop = admit.stop_strings
        if by_primary:
            self._answer_by = None
            self._cancel_retry()
            self.draft.unsend()
        if not self.admitted:
            self.admitted = True
            self.id = self._place.session = admit.session
            if isinstance(admit, NamingAdmit):
                self.erasures, self.cached, self.born = admit.erasures, admit.cached, admit.born
                self.marks = () if self.request.user is None else ((self.request.user, admit.mark),)
                self._for_user = self._for_user or bool(admit.mark)
            self._place.erasures = self.erasures
            self._open_place()
            if self._quotable:
                now = self._clock.time()
                self._quoter.remember(admit.session, self.request, self.tokens, self.erasures, now, self.marks)
            self._listener.admitted()
        else:
            self._reopen_place()

    def _take(self, ack: Ack, by_primary: bool) -> None:
        """An ack is saved whoever sent it, so its tokens count. Only the primary's order does."""
        tokens, new = self.tokens, ack.tokens
        if new:
            self._listener.acked(ack.position, new)
        if ack.position != len(tokens):
            if not 0 <= ack.position < len(tokens):
                if by_primary and self._answer_by is None:
                    self._ask()
                return
            known = tokens[ack.position : ack.position + len(new)]
            if new[: len(known)] != known:
                self._contradicted(f"the cell changed tokens that were final, from position {ack.position}")
                return
            new = new[len(known) :]
        tokens += new
        self._may_be_behind = False
        if new:
            self._place.shown, self._place.served_on = True, self._clock.date()
        if self._first is not None and not self._may_repeat(self._first, ack.finish):
            self._contradicted(NOT_REPEATED)
            return
        if new and not self._place.length:  # in case the app is killed in mid-reply
            self._place.sure = False
            self._note_shown()
            self._places.store(self._place)
        if ack.finish:
            self.draft.count(new)
            self._complete(ack)
            return
        if new:
            self.advanced_at = self._clock.time()
            self.draft.advance(tokens, new)
        if by_primary and self._answer_by is None:
            self._links.flowing = bool(tokens)
            self.draft.obey(ack)
        elif by_primary and self._retry is None and not ack.tokens:
            self._wait_on()
        if new:
            self._listener.advanced()

    def _refuse(self, refusal: Refuse) -> None:
        self._asks -= 1
        if isinstance(refusal, NamingRefuse) and refusal.id:
            self.refused_id = refusal.id
        if self.id is not None and self._asks > 0:
            self._ask()  # the admission of another ask has overtaken this, as from the last primary
            return
        if self._proving and self.id is None and refusal.reason == IN_DOUBT:
            self._give_up_proof(for_now=True)
            return
        retry_s = max(refusal.retry_ms / 1000, LEAST_RETRY_S)
        self._cancel_retry()
        self._links.flowing = True  # it has nothing better to do than open its spare links
        self._retry = self._clock.call_at(self._clock.time() + retry_s, self._recall_and_ask)
        self._listener.refused(refusal.reason, retry_s)

    def _wait(self, wait: Wait) -> None:
        if wait.reason == LONG_SILENT and self.id is None and self._resumed is not None:
            self._start_over()
            self._ask()
        elif isinstance(wait, Doubted) and wait.term != self._doubt_there:
            self._doubt_there = wait.term
            self._ask()
        elif self._proving and self.id is None and wait.reason == IN_DOUBT:
            self._give_up_proof(for_now=True)
        elif self._answer_by is None:
            self._ask()
        else:
            self._links.flowing, self._repeats = True, 0
        self._listener.held(wait.reason)

    def _wait_on(self) -> None:
        """An empty ack ahead of the admission is a sign of progress, so the request need not go up again."""
        now = self._clock.time()
        self._answer_by, self._links.asking_bytes = now + ANSWER_WITHIN_S, 0
        self._stay_alive(now)
        self._listener.progressed()

    def _complete(self, ack: Ack) -> None:
        if (end := ack.position + len(ack.tokens)) < len(self.tokens):
            self._contradicted(f"the cell ended the reply at {end}, before tokens that were final")
        else:
            self.finish = ack.finish
            self.end(None)

    def _contradicted(self, how: str) -> None:
        self._links.send(encode(Leave()))
        self.end(ContradictionError(how))

    def _cancel_retry(self) -> None:
        if self._retry is not None:
            self._retry.cancel()
            self._retry = None
