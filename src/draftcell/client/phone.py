"""A phone: its links, its drafter and one session at a time. Plain callbacks, so the simulator runs it too."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from urllib.parse import urlsplit

from msgspec.structs import replace

from draftcell.client.credential import Renewable, check_credential
from draftcell.client.drafting import LARGEST_COUNT, Chain, DraftingPace, NoDrafting
from draftcell.client.errors import DeniedError
from draftcell.client.links import REDIAL_S, Links, ServerLink
from draftcell.client.places import Place, Places, Storage
from draftcell.client.proxy import ProxyRole
from draftcell.client.quoting import Quoter
from draftcell.client.saved import Saved
from draftcell.client.session import Listener, PhoneSession, checked_request
from draftcell.client.tree import Tree
from draftcell.client.vouching import Voucher
from draftcell.models.base import Drafter, RankedDrafter
from draftcell.models.notices import Notice
from draftcell.models.text import Text
from draftcell.ports import Clock, Network
from draftcell.protocol.limits import MAX_REPLY_TOKENS
from draftcell.protocol.phone import (
    VERSION,
    Ack,
    Answer,
    Enquire,
    Hello,
    Kept,
    Leave,
    Mark,
    NamingError,
    Posted,
    Prefixes,
    Request,
    ToProxy,
    encode,
)
from draftcell.protocol.wording import Wording

TOKEN_DENIED = "the token"  # how a denial starts when another token may cure it
BY_DATE = "the token has expired", "the token's exp", "the token's iat"  # and when it rests on the server's clock
LEAVE = encode(Leave())
BLANK = Request("Hello", 0, 1)
UNKNOWN = Request("", 0, MAX_REPLY_TOKENS)  # stands for the request of a session that is only resumed
LEAVE_AFTER_S = 0.2  # a phone that asks again sooner keeps its seat, and saves a message


class NoDrafter:
    """For a phone with no model. It still gets the verifier's own token at every turn."""

    def __init__(self, tokenizer: int = 0) -> None:
        self.tokenizer = tokenizer

    def begin(self, request: Request, tokens: Sequence[int], emit: Callable[[int], object]) -> None:
        pass

    def run_to(self, position: int) -> None:
        pass


def is_server(url: str) -> bool:
    try:
        parts = urlsplit(url)
        return parts.scheme in ("ws", "wss") and bool(parts.hostname) and parts.port != 0
    except ValueError:
        return False


def check_station(servers: Sequence[str], cell: int) -> None:
    if isinstance(servers, str) or not servers:
        raise ValueError("servers must be a list with at least one URL")
    for url in servers:
        if not is_server(url):
            raise ValueError(f"{url}: a server must be ws://HOST:PORT or wss://HOST:PORT")
    if not 0 <= cell <= LARGEST_COUNT:
        raise ValueError(f"{cell}: a cell's number must be from 0 to {LARGEST_COUNT}")


class Phone:
    def __init__(
        self,
        clock: Clock,
        network: Network,
        drafter: Drafter | RankedDrafter,
        servers: Sequence[str],
        cell: int,
        credential: str | Renewable,
        text: Text | None = None,
        storage: Storage | None = None,
        wired: bool = False,
    ) -> None:
        self.quoter = Quoter(text)
        self.cell = cell
        self.denial: str | None = None  # the latest since there was a primary
        self.denial_is_final = False
        self.told: Callable[[Kept], object] = lambda kept: None
        self.astray: Callable[[], object] = lambda: None
        self.linked: Callable[[], object] = lambda: None  # to a primary
        self.proxy: ProxyRole | None = None
        self.enquiries = 0
        self._clock = clock
        self._network = network
        self._wired = wired
        self._drafter = drafter
        self._credential = credential
        self._tokenizer = drafter.tokenizer
        self._drafting = (
            partial(Tree, clock, drafter, DraftingPace())
            if isinstance(drafter, RankedDrafter)
            else partial(Chain, clock, drafter, DraftingPace())
        )
        self._no_drafting = partial(NoDrafting, clock, DraftingPace())
        self._ticket = 0
        self._renewed = False  # the primary has denied a token in this search, and the app's function was asked again
        self._latest: PhoneSession | None = None
        self._places = Places(clock, storage)
        self.links = self._link_to(servers, cell)

    @property
    def session(self) -> PhoneSession | None:
        """The unfinished session, if there is one."""
        return None if self._latest is None or self._latest.over else self._latest

    @property
    def holds_text(self) -> bool:
        return self._latest is not None or bool(self.quoter.earlier)

    @property
    def users(self) -> set[bytes]:
        """Those whom it has asked for, and still holds text of."""
        marks = [each.marks for each in self.quoter.earlier] + ([self._latest.marks] if self._latest else [])
        return {user for each in marks for user, _ in each}

    def forget(self, kept: Kept) -> None:
        """Drop what it has of sessions that are over, and that the cell has erased or may have expired."""
        now, latest, drafter = self._clock.time(), self._latest, self._drafter
        earlier = self.quoter.earlier
        self.quoter.earlier = [each for each in earlier if kept.spares(each.erasures, now - each.at, each.marks)]
        if latest and latest.over and not kept.spares(latest.erasures, now - latest.advanced_at, latest.marks):
            self._latest = None
            with suppress(Exception):  # a drafter keeps its text until it is given another, and may fail at any call
                if isinstance(drafter, RankedDrafter):
                    drafter.guess(BLANK, (), (), lambda guesses: None)
                else:
                    drafter.begin(BLANK, (), lambda token: None)

    def ask(
        self, request: Request, listener: Listener, new: bool = False, wording: Wording | None = None
    ) -> PhoneSession:
        self._check_free()
        place = self._places.of(request := checked_request(request), new)
        asking = self.quoter, self.cell, self._next_ticket, self._voucher(new and not place.shown), self._places, place
        fits = self._drafter.tokenizer == self._tokenizer
        drafting = self._drafting if fits and not isinstance(self._drafter, NoDrafter) else self._no_drafting
        return self._begin(PhoneSession(self._clock, self.links, drafting, *asking, request, listener, wording))

    def resume(self, saved: Saved, listener: Listener, all_shown: bool = False) -> PhoneSession:
        """Read a saved reply from its start. With no prompt, nothing is drafted."""
        self._check_free()
        place = Place(saved.key, session=saved.session, cell=saved.cell, served_on=self._clock.date(), closed=False)
        place.length, place.text_hash, place.sure = saved.length, saved.text_hash, all_shown
        place.shown, place.terms = saved.length > 0, self._places.terms_of(saved.key)
        if saved.cell == self.cell:
            self.links.begin_with(saved.primary)
        if saved.guess_s:
            self.links.recall_speed(saved.guess_s)
        voucher = self._voucher(all_shown and not saved.length)
        asking = self.quoter, self.cell, self._next_ticket, voucher, self._places, place
        request, wording = replace(UNKNOWN, stop=tuple(saved.stop)), Wording(*saved.wording) if saved.wording else None
        reading = request, listener, wording, saved.session
        session = PhoneSession(self._clock, self.links, self._no_drafting, *asking, *reading)
        session.model_stop = saved.model_stop
        return self._begin(session)

    def _check_free(self) -> None:
        if self.session is not None:
            raise RuntimeError("a phone has one session at a time: finish or cancel the last one first")

    def _begin(self, session: PhoneSession) -> PhoneSession:
        self.denial = None
        self._latest = session
        if self.proxy is not None:
            self.proxy.begin()
        try:
            self.links.need(True)
            if self.links.primary is not None:
                self._go_on(session)
        except BaseException:  # the app gets no session, so it could never end this one
            session.stop()
            raise
        return session

    def use_text(self, text: Text | None) -> None:
        """Between replies. A link names its tokenizer once, and the drafter rests while that is not its own."""
        if text is not self.quoter.text and self.session is None:
            self.quoter.text, tokenizer = text, 0 if text is None else text.tokenizer
            if tokenizer != self._tokenizer:
                self._tokenizer = tokenizer
                self.move(self.links.seeds, self.cell)

    def _next_ticket(self) -> int:
        self._ticket = self._ticket % LARGEST_COUNT + 1
        return self._ticket

    def _voucher(self, new: bool) -> Voucher:
        return Voucher(new)

    def cancel(self) -> None:
        """Give up the seat. The listener hears nothing more, and asking the same again continues the reply."""
        if session := self.session:
            session.stop()
        self.links.send(LEAVE)

    def move(self, servers: Sequence[str], cell: int) -> None:
        """Go to another station's cell, taking the unfinished reply along."""
        if self.proxy is not None:
            self.proxy.begin()
        old_links = self.links
        self.links, self.cell = self._link_to(servers, cell), cell
        self.links.follow_move(old_links)
        old_links.send(LEAVE)
        old_links.close()
        if session := self.session:
            session.use(self.links, cell)
            self.links.need(not session.over)

    def close(self) -> None:
        """It leaves no cycle, so that a gateway's phones are freed with no collection, which would stop all others.

        It drops its text too, since it will hear of no erasure, and an error's traceback may still hold it.
        """
        self.cancel()
        self.links.close()
        self._latest, self.quoter.earlier = None, []
        self.told, self.astray = lambda kept: None, lambda: None

    def vanish(self) -> None:
        """Stop as a phone with a flat battery does, without a word."""
        self.links.vanish()
        self.cancel()

    def greet(self, line: ServerLink, give_up: Callable[[str], object]) -> None:
        """A call of the app's function may hang, or only be slow. So it is not given up, but a phone that waits for it
        makes further calls beside it. The first token to come is sent, and only the first call can fail the link.
        """
        credential = self._credential

        def lacks_token(reason: str) -> None:
            if not line.greeted:
                if self.links.primary is None:
                    self._deny(reason, not self._begun)
                give_up(reason)

        if isinstance(credential, str):
            self._greet_with(credential)
        else:
            self._clock.call_at(self._clock.time() + REDIAL_S, partial(self._fetch_again, line, credential))
            credential.fetch(self._greet_with, lacks_token)

    def _fetch_again(self, line: ServerLink, source: Renewable) -> None:
        if line in self.links.ungreeted:
            self._clock.call_at(self._clock.time() + REDIAL_S, partial(self._fetch_again, line, source))
            if self.links.searching:
                source.fetch(self._greet_with, lambda _: None)

    def _greet_with(self, token: str) -> None:
        """A token goes to every link that waits, since a slow function may answer only after the asker is gone."""
        self._places.greeted_with(token)
        hello = encode(Hello(VERSION, self.cell, token, self._tokenizer, self.quoter.prefixes.version, True))
        for line in self.links.ungreeted:
            line.greeted, line.token, line.prefixes = True, token, self.quoter.prefixes
            line.link.send(hello)
        if session := self.session:
            session.greeted()

    def offered(self, line: ServerLink, texts: Prefixes | Posted) -> None:
        if isinstance(texts, Posted):
            self.quoter.noticeboard.posted(texts)
        else:
            held = self.quoter.prefixes
            line.prefixes = held if held.version == texts.version else texts
            self.quoter.prefixes = self.links.prefixes(held) or (held if self.links.epoch else line.prefixes)

    def enquire(self, users: tuple[bytes, ...] = (), marks: tuple[Mark, ...] = ()) -> int:
        self.enquiries += 1
        self.links.send(encode(Enquire(self.enquiries, users, marks)))
        return self.enquiries

    def heard_kept(self, kept: Kept) -> None:
        self._places.forget(kept.erasures)
        self.told(kept)

    def prefixes(self) -> Prefixes | None:
        """The primary's named prefixes, or None while the phone is finding out. Call again soon."""
        if (prefixes := self.links.prefixes(self.quoter.prefixes) if self._in_touch() else None) is not None:
            self.quoter.prefixes = prefixes
        return prefixes

    def notice(self, text: bool | None = None) -> Notice | None:
        """The cell's notice, or None while it is being fetched. By default, only a phone that drafts gets its text."""
        if not self._in_touch():
            return None
        with_text = not isinstance(self._drafter, NoDrafter) if text is None else text
        return self.quoter.noticeboard.current(self.links, with_text, self._clock.time())

    def _in_touch(self) -> bool:
        if (primary := self.links.primary) is not None and primary.contact.current(self.enquire):
            return True
        if self.session is None:
            self.links.need(True)
        return False

    def switched(self) -> None:
        self.denial, self._renewed = None, False
        if (primary := self.links.primary) is not None and primary.status is not None:
            self._places.served_by(primary.status.fleet)
        self.quoter.prefixes = self.links.prefixes(self.quoter.prefixes) or self.quoter.prefixes
        if session := self.session:
            self._go_on(session)
        self.linked()

    def _go_on(self, session: PhoneSession) -> None:
        if self.proxy is not None:
            self.proxy.introduce(self.links.send)
        session.switched()

    def heard_as_proxy(self, message: ToProxy) -> None:
        if self.proxy is not None:
            self.proxy.heard(message)

    def answered(self, message: Answer, by_primary: bool) -> None:
        session = self._latest
        if session is None or session.over:
            return
        if session.takes(message):
            if isinstance(message, NamingError):
                session.refused_id = message.id
            session.answered(message, by_primary)
            if self.proxy is not None and isinstance(message, Ack) and message.tokens:
                self.proxy.has_tokens(self.links.send)
            if session.over and isinstance(message, Ack):
                self._clock.call_at(self._clock.time() + LEAVE_AFTER_S, partial(self._leave_after, session))

    def denied(self, reason: str, by_primary: bool) -> None:
        """The phone goes on for as long as another server or a renewed token may help.

        A reply that has begun was let in with this token. Every server's date may be wrong for a while after a power
        cut, so no denial that rests on a date ends it before the app's patience does.
        """
        renewable = not isinstance(self._credential, str) and reason.startswith(TOKEN_DENIED)
        if self._begun:
            self._deny(reason, self.links.all_deny and not (renewable or reason.startswith(BY_DATE)))
        else:
            self._deny(reason, self.links.all_deny or (by_primary and not renewable))

    def denied_hello(self, reason: str, token: str) -> None:
        """No other server can let in a token that the primary denies. So the app's function has one chance to give
        another. A reply that has begun is worth waiting for a failover, or for the primary's date to be put right.
        """
        source = self._credential
        if self._begun:
            self.denied(reason, True)
            return
        self.links.rest()
        if isinstance(source, str) or self._renewed or not reason.startswith(TOKEN_DENIED):
            self._deny(reason, True)
            return

        def fetched(again: str) -> None:
            if again == token and self._renewed and self.links.searching and not self._begun:
                self._deny(reason, True)

        self._deny(reason, False)
        self._renewed = True
        source.fetch(fetched, lambda _: fetched(token))

    def token_changed(self) -> None:
        self.denial, self._renewed = None, False
        self.links.token_changed()

    @property
    def _begun(self) -> bool:
        return self.session is not None and self.session.id is not None

    def _deny(self, reason: str, final: bool) -> None:
        self.denial, self.denial_is_final = reason, final
        self._renewed = self._renewed and not final
        if final and (session := self.session):
            session.end(DeniedError(reason))

    def tick(self, now: float) -> None:
        if session := self.session:
            session.tick(now)
        # A reply that this cell was serving knows its latest addresses, and needs the uplink for them.
        if self.links.astray and not (self._begun and self.links.epoch):
            self.astray()

    def _leave_after(self, session: PhoneSession) -> None:
        """The primary cannot know that the last ack arrived, so it holds the seat until it is told."""
        if session is self._latest:
            self.links.send(LEAVE)

    def _link_to(self, servers: Sequence[str], cell: int) -> Links:
        check_station(servers, cell)
        credential = self._credential
        seed = check_credential(credential) if isinstance(credential, str) else credential.jitter_seed
        return Links(self._clock, self._network, servers, seed, self, self._wired)
