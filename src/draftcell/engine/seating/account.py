"""One account for each phone, to which all that it makes a server do is charged in seconds.

A phone earns a part of the server's time, and a part of the verifier's for prefill. Once it has run ahead of either,
its requests are refused until it has caught up, so it slows only itself. Its running reply is never held back.
A debt for vetting a request or following a grammar holds back only new sessions, and never a resume.
Work on the loop is priced by its size and not timed, so that a pause of the server is charged to nobody.
"""

from array import array
from collections.abc import Sized

from msgspec.structs import replace

from draftcell.engine.prefill.state import Prefill
from draftcell.engine.seating.admission import RETRY_RESUME_S
from draftcell.protocol.phone import Request, encode
from draftcell.sessions.session import TOKEN_BYTES, Session
from draftcell.sessions.texts import DIGEST_CHARS

SERVER_PART = 0.05
LEAST_VERIFIER_PART = 0.1  # a phone has an equal part with the others that are seated, or else this
SWEEP_EVERY_S = 20.0
AHEAD_S = 5.0  # of earnings, that a phone may spend in advance
REFUSE_EVERY_S = RETRY_RESUME_S  # the soonest that a phone is told to retry. One that is quicker waits for its answer.

MESSAGE_S = 40e-6
REQUEST_S = 2e-3  # or a hello
READ_BYTE_S = 0.05e-6  # to copy and hash it, or to send it
STORED_BYTE_S = 1.25e-6  # the same, and to write it to every copy
DECODED_TOKEN_S = 2e-6


def prefill_wait_s(owed_s: float, price_s: float, idle_s: float, resumed: bool) -> float:
    """How long a prefill must wait, with all in seconds of earnings. `idle_s` have passed since the last one.

    One long prompt is given on credit, and so is its resume. A phone that is in debt may still have what it has earned
    since, so a short turn can follow a long one.
    """
    return max(min(owed_s - AHEAD_S - price_s * resumed, price_s - idle_s), 0.0)


def prefill_s(prefill: Prefill, session: bytes, request: Request, tokens: "array[int] | None", now: float) -> float:
    """The whole verifier's time for the tokens and slots that a session lacks, besides what it shares with others."""
    if not prefill.needed:
        return 0.0
    text, pace = prefill.cache.open(session, request, tokens), prefill.pace
    lacking = [text.own_missing(), *text.unasked()[min(text.request.public, 1) :]]
    prefill.close(text, now)
    return sum(count + pace.slot_tokens for count in lacking if count) / pace.tokens(1) * pace.share


class Account:
    """Owns the times at which one phone will have paid for its work so far."""

    def __init__(self) -> None:
        self.paid_at = self.prefill_paid_at = self.grammar_paid_at = self._vetting_paid_at = 0.0
        self.answer_at = 0.0  # its next request waits until then
        self.vetting = False  # and until the verifier has looked at its last one
        self.links = 0
        self._links_paid_at = self._prefilled_at = self._price_s = 0.0
        self._reply: Sized = ()  # that its seat last held
        self._charged = 0  # of that reply's tokens
        self._swept = -1  # its length at the last sweep
        self._moved_in: bytes | None = None  # a session whose storing is paid for, until its seat

    @property
    def clear_at(self) -> float:
        return max(self.paid_at, self.prefill_paid_at, self.grammar_paid_at, self._vetting_paid_at)

    def charge(self, server_s: float, now: float) -> None:
        self.paid_at = (self.paid_at if self.paid_at > now else now) + server_s / SERVER_PART

    def vetted(self, seconds: float, now: float) -> None:
        self._vetting_paid_at = max(self._vetting_paid_at, now) + seconds / SERVER_PART

    def request(self, size_bytes: int, now: float, vetted: bool = False) -> float:
        """Charge for a request and return 0, or return how long the phone must wait before it asks again."""
        if (wait_s := max(self.paid_at, self._vetting_paid_at * vetted) - now - AHEAD_S) > 0:
            return wait_s + REQUEST_S / SERVER_PART
        self.charge(REQUEST_S + size_bytes * STORED_BYTE_S, now)
        return 0.0

    def may_link(self, now: float) -> bool:
        """Only a debt for links keeps a phone from another, or after a long request its resume might find none."""
        return self._links_paid_at - now <= AHEAD_S

    def linked(self, sent_bytes: int, now: float) -> None:
        server_s = REQUEST_S + sent_bytes * READ_BYTE_S
        self._links_paid_at = max(self._links_paid_at, now) + server_s / SERVER_PART
        self.charge(server_s, now)

    def quote(self, verifier_s: float, others: int, resumed: bool, now: float) -> float:
        """How long a session that needs this prefill must wait for a seat. It is charged if it is seated."""
        self._price_s = verifier_s / max(1 / (1 + others), LEAST_VERIFIER_PART)
        wait_s = prefill_wait_s(self.prefill_paid_at - now, self._price_s, now - self._prefilled_at, resumed)
        return max(wait_s, self.grammar_paid_at - now - AHEAD_S) if verifier_s and not resumed else wait_s

    def refused(self, retry_s: float, now: float) -> None:
        self.answer_at = now + min(retry_s, REFUSE_EVERY_S)

    def seated(self, session: Session, position: int, new: bool, now: float) -> None:
        """A resume writes its session whole, unless that has begun and has just had the seat."""
        if not (new or session.id == self._moved_in or (session.tokens and session.tokens is self._reply)):
            self.stores(session, now)
        self._moved_in = None
        if self._price_s:
            self.prefill_paid_at, self._prefilled_at = max(self.prefill_paid_at, now) + self._price_s, now
        self.settle(now)
        self.charge((len(session.tokens) - position) * TOKEN_BYTES * READ_BYTE_S, now)
        self._reply, self._charged, self._swept = session.tokens, len(session.tokens), -1

    def moved_in(self, session: Session, now: float) -> None:
        """A move pays for storing once, whether or not it gets a seat. Twice could hold the next one up for 5 s."""
        self.stores(session, now)
        self._moved_in = session.id

    def stores(self, session: Session, now: float) -> None:
        """Charge for all of it but the blocks that every rider shares."""
        request = session.head.request
        own = encode(replace(request, prefix=request.prefix[request.public :]))
        size_bytes = len(own) + len(request.prefix) * DIGEST_CHARS + len(session.tokens) * TOKEN_BYTES
        self.charge(size_bytes * STORED_BYTE_S, now)

    def settle(self, now: float) -> None:
        """Charge for storing the tokens that its reply has gained."""
        self.charge((len(self._reply) - self._charged) * TOKEN_BYTES * STORED_BYTE_S, now)
        self._charged = len(self._reply)

    def sweep(self) -> None:
        """Keep only the length of a reply that has stopped, since a link may long outlast its text."""
        if len(self._reply) == self._swept:
            self._reply = range(self._swept)
        self._swept = len(self._reply)


class Accounts:
    """Owns a server's accounts. One outlasts its phone's links until it is paid, so dialling again clears no debt."""

    def __init__(self) -> None:
        self._accounts: dict[str, Account] = {}
        self._unlinked: dict[str, Account] = {}
        self._sweep_at = 0.0

    def link(self, phone: str) -> Account:
        self._unlinked.pop(phone, None)
        account = self._accounts.setdefault(phone, Account())
        account.links += 1
        return account

    def unlink(self, phone: str, now: float) -> None:
        account = self._accounts[phone]
        account.links -= 1
        if not account.links:
            account.settle(now)
            self._unlinked[phone] = account

    def followed(self, phone: str, grammar_s: float, now: float) -> None:
        """Charge for following a reply's grammar, even if the phone has not waited for the token."""
        account = self.link(phone)
        account.grammar_paid_at = max(account.grammar_paid_at, now) + grammar_s / SERVER_PART
        self.unlink(phone, now)

    def tick(self, now: float) -> None:
        if now >= self._sweep_at:
            self._sweep_at = now + SWEEP_EVERY_S
            for account in self._accounts.values():
                account.sweep()
        for phone in [phone for phone, account in self._unlinked.items() if account.clear_at <= now]:
            del self._accounts[phone], self._unlinked[phone]
