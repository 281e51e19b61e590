"""One account for each phone, to which all that it makes a server do is charged in seconds.

A phone earns a fixed part of the server's time. Once it has run ahead of that, its requests are refused until it has
caught up, so it slows only itself. Its running reply is never held back. Work on the loop is priced by its size and
not timed, so that a pause of the server is charged to nobody.
"""

from collections.abc import Sized

from draftcell.sessions.table import TOKEN_BYTES, Session

SERVER_PART = 0.05
AHEAD_S = 5.0  # of earnings, that a phone may spend in advance
REFUSE_EVERY_S = 0.25  # a phone that retries sooner waits that long for its answer
TOO_OFTEN = "this phone is asking too often"

MESSAGE_S = 40e-6
REQUEST_S = 2e-3  # or a hello
READ_BYTE_S = 0.05e-6  # to copy and hash it, or to send it
STORED_BYTE_S = 1.25e-6  # the same, and to write it to every copy
DECODED_TOKEN_S = 2e-6


class Account:
    """Owns the time at which one phone will have paid for its work so far."""

    __slots__ = ("_charged", "_reply", "answer_at", "links", "paid_at", "vetting")

    def __init__(self) -> None:
        self.paid_at = 0.0
        self.answer_at = 0.0  # its next request waits until then
        self.vetting = False  # and until the verifier has looked at its last one
        self.links = 0
        self._reply: Sized = ()  # that its seat last held
        self._charged = 0  # of that reply's tokens

    def charge(self, server_s: float, now: float) -> None:
        self.paid_at = (self.paid_at if self.paid_at > now else now) + server_s / SERVER_PART

    def request(self, size_bytes: int, now: float) -> float:
        """Charge for a request and return 0, or return how long the phone must wait before it asks again."""
        if (wait_s := self.paid_at - now - AHEAD_S) > 0:
            return wait_s + REQUEST_S / SERVER_PART
        self.charge(REQUEST_S + size_bytes * STORED_BYTE_S, now)
        return 0.0

    def refused(self, retry_s: float, now: float) -> None:
        self.answer_at = now + min(retry_s, REFUSE_EVERY_S)

    def seated(self, session: Session, position: int, now: float) -> None:
        """A session that comes back, from the archive or from another cell, is stored again and so charged again."""
        self.settle(now)
        tokens = session.tokens
        if tokens and tokens is not self._reply:
            self.charge((len(session.head.request.prompt.encode()) + len(tokens) * TOKEN_BYTES) * STORED_BYTE_S, now)
        elif tokens:
            self.charge((len(tokens) - position) * TOKEN_BYTES * READ_BYTE_S, now)
        self._reply, self._charged = tokens, len(tokens)

    def settle(self, now: float) -> None:
        """Charge for storing the tokens that its reply has gained."""
        self.charge((len(self._reply) - self._charged) * TOKEN_BYTES * STORED_BYTE_S, now)
        self._charged = len(self._reply)


class Accounts:
    """Owns a server's accounts. One outlasts its phone's links until it is paid, so dialling again clears no debt."""

    def __init__(self) -> None:
        self._accounts: dict[str, Account] = {}
        self._unlinked: dict[str, Account] = {}

    def __len__(self) -> int:
        return len(self._accounts)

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

    def tick(self, now: float) -> None:
        for phone in [phone for phone, account in self._unlinked.items() if account.paid_at <= now]:
            del self._accounts[phone], self._unlinked[phone]
