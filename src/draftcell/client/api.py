"""The asyncio face of a phone."""

import asyncio
import math
import operator
import secrets
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterator, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial
from itertools import islice
from pathlib import Path
from typing import Self, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from draftcell.client.addresses import is_encrypted
from draftcell.client.credential import Renewable, TokenSource
from draftcell.client.errors import (
    ClientError,
    DeniedError,
    OtherModelError,
    OtherTokenizerError,
    RefusedError,
    RequestError,
    UnavailableError,
)
from draftcell.client.patience import Patience, awake_timeout
from draftcell.client.phone import NoDrafter, Phone
from draftcell.client.proxy import ProxyRole
from draftcell.client.saved import Saved as Saved
from draftcell.client.session import ANSWER_WITHIN_S, Listener
from draftcell.client.station import find_model, find_station
from draftcell.client.storage import FolderStorage
from draftcell.client.tls import system_tls
from draftcell.models.base import Drafter, RankedDrafter
from draftcell.models.ngrams.drafter import NgramDrafter
from draftcell.models.notices import Notice
from draftcell.models.replies import CallReader, Delta
from draftcell.models.text import ReplyText, Text, template_sum
from draftcell.net.clock import RealClock
from draftcell.net.websocket import WebSocketNetwork
from draftcell.ports import Clock, Network
from draftcell.protocol.phone import MOST_USERS, Born, Finish, Kept, Mark, Prefixes, Renew, Request, encode
from draftcell.protocol.requests import choices_objection, choices_of
from draftcell.protocol.wording import Wording

SHOWN_DRAFT_TOKENS = 8  # a quiet cell orders no drafts, and a reader who wants them would see none
LOOK_EVERY_S = 0.01
ENQUIRY_GAP_S = 0.02  # which keeps well within a link's rate of messages
ENQUIRE_AGAIN_S = 1.0
LOCATE_AGAIN_S = 5.0
UNTOLD_S = 20.0  # with no answer to an enquiry, after which any text may have been erased
USUALLY_KEPT, NOTHING_KEPT = Kept(0, 900, ()), Kept(0, 0, ())

Shared = TypeVar("Shared")
Waker = Callable[[Callable[[], object]], object]
Locate = Callable[[int], Awaitable[tuple[Sequence[str], int]]]


class Update(Struct):
    final: list[int]  # the tokens that became final since the last update
    draft: list[int]  # the phone's whole guess at what follows them


class Rules(Struct, frozen=True):
    """Those of the operator's rules that an app must know to write a request."""

    system_prompt: str = ""  # with which each chat's system message must begin, if there is one
    max_reply_tokens: int | None = None

    @classmethod
    def among(cls, prefixes: Prefixes) -> Self:
        return cls(prefixes.texts.get(prefixes.system_prompt, ""), prefixes.max_reply_tokens or None)


class Reply(Listener):
    """A reply under way. It advances whether or not anyone is reading, and has one reader."""

    def __init__(
        self,
        clock: Clock,
        phone: Phone,
        text: Text | None,
        request: Request | Saved,
        patience_s: float,
        seat_within_s: float,
        new: bool = False,
        wording: Wording | None = None,
        learn: Callable[[OtherModelError], Awaitable[bool]] | None = None,
        wake_by: Waker = operator.call,
        all_shown: bool = False,
    ) -> None:
        self._phone = phone
        self._wake_by = wake_by
        self._learn = learn
        self._text = text
        self._patience_s = patience_s
        self._seat_within_s = seat_within_s
        self._news = asyncio.Event()
        self._error: ClientError | None = None
        self._refusal: RefusedError | None = None  # the latest since the last token
        self._refused_s = 0.0  # that refusals have told it to wait
        self._read = 0
        self._settled: ReplyText | None = None  # it holds text back, which the next loop must get
        self._drafts_wanted = False
        if isinstance(request, Saved):
            self._session = phone.resume(request, self, all_shown)
        else:
            self._session = phone.ask(request, self, new, wording)
        self._patience = Patience(clock, patience_s, self._give_up, self._session.uploading)

    @property
    def tokens(self) -> list[int]:
        """All that is final so far."""
        return list(self._session.shown)

    @property
    def id(self) -> str | None:
        """For an operator's `draftcell why`. It is known once a cell has admitted or refused the request."""
        return (self._session.id or self._session.refused_id).hex() or None

    @property
    def saved(self) -> Saved:
        """For `Client.resume`. Await `admission` first, and take it afresh as the reply grows."""
        if (saved := self._session.saved) is None:
            raise RuntimeError("a reply is saved only once it has been admitted")
        return saved

    @property
    def finish(self) -> Finish:
        return self._session.finish

    @property
    def accepted(self) -> int:
        """How many of the final tokens this phone had drafted and sent."""
        return self._session.draft.accepted

    @property
    def cached_tokens(self) -> int:
        """Of the prompt, that were not prefilled for this reply. A cell says so only if the request has a circle."""
        return self._session.cached

    @property
    def erasures(self) -> tuple[bytes, ...]:
        """For `Kept.spares`, once it is admitted."""
        return self._session.erasures

    @property
    def marks(self) -> tuple[Mark, ...]:
        """Likewise, if its request names a user."""
        return self._session.marks

    @property
    def born(self) -> Born | None:
        """For a request with a circle: what the cell compares with the date of an erasure that it hears of late."""
        return self._session.born

    async def admission(self) -> None:
        """Wait until the cell has given the reply a seat."""
        while not self._session.admitted and not self._session.finish:
            await self._raise_if_failed()
            await self._wait()

    async def updates(self, *, drafts: bool = True) -> AsyncIterator[Update]:
        """Every change to the final text or the draft. Changes that the reader was too slow for come as one."""
        session = self._session
        self._want_drafts(drafts)
        draft: list[int] = []
        while True:
            if self._read < len(session.shown) or (drafts and not session.withheld and draft != session.draft.tokens):
                final, draft = session.shown[self._read :], list(session.draft.tokens)
                self._read += len(final)
                yield Update(final, list(draft))
            elif session.over:
                await self._raise_if_failed()
                return
            else:
                await self._wait()

    async def text(self, model: Text | None = None, *, by_token: bool = False) -> AsyncIterator[str]:
        """The final text as it grows: whole characters, and no part of a stop string.

        A caller that asked with a `wording` of its own gives that `model`. The pieces are as large as they can be,
        or else come `by_token`, and are then the same whenever the reply is read.
        """
        if (model := model or self._text) is None:
            raise RuntimeError("text needs the model's tokenizer: pass text=load_text(MODEL) to the client")
        session = self._session
        self._want_drafts(False)
        while not (session.shown or session.over):  # the first token settles the model, and so its stop strings
            await self._wait()
        settled = self._settled = self._settled or ReplyText(model, session.request.stop, session.model_stop)
        while self._read < len(session.shown) or not session.over:
            if self._read >= len(session.shown):
                await self._wait()
                continue
            start = self._read
            self._read = start + 1 if by_token else len(session.shown)
            if piece := settled.feed(session.shown[start : self._read]):
                yield piece
        await self._raise_if_failed()
        if piece := settled.flush():
            yield piece

    async def pieces(
        self, reader: CallReader, model: Text | None = None, by_token: bool = False
    ) -> AsyncIterator[Delta]:
        """A chat's thinking, text and calls as they grow. It gives up the seat at one of the reader's stop strings."""
        async for text in self.text(model, by_token=by_token):
            for piece in reader.feed(text):
                yield piece
            if reader.stopped:
                self.cancel()
                return
        for piece in reader.flush(cut_short=self.finish == Finish.LENGTH):
            yield piece

    async def __aiter__(self) -> AsyncIterator[int]:
        session = self._session
        while self._read < len(session.shown) or not session.over:
            if self._read < len(session.shown):
                self._read += 1
                yield session.shown[self._read - 1]
            else:
                await self._wait()
        await self._raise_if_failed()

    def _want_drafts(self, wanted: bool) -> None:
        self._drafts_wanted = wanted
        self._session.draft.least_ahead = SHOWN_DRAFT_TOKENS if wanted else 0

    async def _raise_if_failed(self) -> None:
        if isinstance(self._error, OtherModelError) and (learn := self._learn) is not None:
            if await learn(other := self._error):
                self._error = OtherTokenizerError(f"{other}, with that model's tokenizer", other.wording, other.servers)
            self._learn = None
        if self._error is not None:
            raise self._error.copy()

    def cancel(self, error: ClientError | None = None) -> None:
        """Give up the seat, unless the reply has ended. A reader gets an error, never a reply that looks whole."""
        if not self._session.over:
            self._phone.cancel()
            self.ended(error or ClientError("the reply was cancelled"))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.cancel()

    def progressed(self) -> None:
        self._refusal = None
        self._patience.renew()

    def admitted(self) -> None:
        self.progressed()
        self._news.set()

    def refused(self, reason: str, retry_s: float) -> None:
        """If it would give up before the cell's time, it does so now, while the app can still keep to that time."""
        self._refusal = RefusedError(reason, retry_s, self.id)
        self._refused_s += retry_s
        too_late = self._refused_s > self._seat_within_s or not self._patience.outlasts(retry_s)
        if self._session.id is None and too_late:
            self.cancel(self._refusal)

    def held(self, reason: str) -> None:
        self._refusal = RefusedError(reason, ANSWER_WITHIN_S, self.id)

    def advanced(self) -> None:
        self.progressed()
        if self._read:
            self._wake_by(self._news.set)
        else:
            self._news.set()

    def drafted(self) -> None:
        if self._drafts_wanted:
            self._news.set()

    def ended(self, error: ClientError | None) -> None:
        self._error = error
        self._patience.cancel()
        self._session.drop_listener()
        self._news.set()

    def _wait(self) -> Awaitable[object]:
        self._news.clear()
        return self._news.wait()

    def _give_up(self) -> None:
        links = self._phone.links
        if links.primary is not None and self._refusal is not None:
            self.cancel(self._refusal)
            return
        if links.primary is None and self._phone.denial is not None:
            self.cancel(DeniedError(self._phone.denial))
            return
        why = links.trouble if links.primary is None else f"{links.primary.url} is not sending any"
        self.cancel(UnavailableError(f"no token for {self._patience_s:g} s: {why}"))


class Client:
    """One phone: one credential, one seat and one reply at a time. Create it inside the event loop.

    `servers` needs only one live member of the cell, which names the rest. `credential` is the operator's token,
    or any name if the cell has no secret, or a function (plain or async) that gives the current token before each dial.
    `text` is the tokenizer of the cell's model, which the cell then checks.
    A reply fails once the cell has shown no progress for `patience_s` of the time in which this process ran.
    `locate` gives a cell's present servers and number, or its successor's. It is called when no known server answers.
    `remember` is the folder in which a later run of the app finds where its replies are: True for the usual one.
    A `wired` client saves the CPU that others spend to notice within a second that their radio has dropped out.
    It also gives a silent server only a second before it dials the next.
    A process with many clients can give them one `clock`, whose timers cost less than the event loop's.
    """

    def __init__(
        self,
        servers: Sequence[str],
        credential: str | TokenSource,
        *,
        cell: int = 0,
        text: Text | None = None,
        drafter: Drafter | RankedDrafter | None = None,
        tls: ssl.SSLContext | None = None,
        patience_s: float = 30.0,
        network: Network | None = None,
        locate: Locate | None = None,
        remember: Path | bool = True,
        wired: bool = False,
        clock: Clock | None = None,
    ) -> None:
        if text is not None and drafter is not None and drafter.tokenizer != text.tokenizer:
            raise ValueError("the drafter's tokenizer is not the model's")
        self.wake_by: Waker = operator.call  # runs what wakes a reply's reader, for all but its first tokens
        self._text, self._template = text, template_sum(text)
        self._in_use = text, self._template  # the text that the app has
        self._plain: Wording | None = None  # with no wording, a phone with another tokenizer is only denied
        self._clock = clock or RealClock()
        self._patience_s = patience_s
        self._reply: Reply | None = None
        self._closed = False
        if tls is None and any(map(is_encrypted, servers)):
            tls = system_tls()
        network = network or WebSocketNetwork(tls)
        drafter = drafter or NoDrafter(0 if text is None else text.tokenizer)
        token = credential if isinstance(credential, str) else Renewable(credential)
        storage = None if remember is False else FolderStorage(None if remember is True else Path(remember))
        self._phone = Phone(self._clock, network, drafter, servers, cell, token, text, storage, wired)
        self._phone.told, self._phone.astray = self._told, self._astray
        self._linked = asyncio.Event()
        self._phone.linked = self._linked.set
        self._find_model = partial(find_model, credential=credential, tls=tls, patience_s=patience_s, network=network)
        self._locate = locate
        self._locating: asyncio.Task[None] | None = None
        self._kept, self._answered, self._enquiring = USUALLY_KEPT, asyncio.Event(), asyncio.Lock()
        self._enquire_at, self._told_at = 0.0, self._clock.time()
        self._keys: dict[frozenset[bytes], bytes] = {}  # by the erasures that each came after

    @classmethod
    async def connect(
        cls,
        url: str,
        station: str,
        credential: str | TokenSource,
        *,
        text: Text | None = None,
        drafter: Drafter | RankedDrafter | None = None,
        tls: ssl.SSLContext | None = None,
        patience_s: float = 30.0,
        remember: Path | bool = True,
    ) -> Self:
        """A client at that station. Unless given its own, it has the fleet's tokenizer and any published n-grams."""
        find = partial(find_station, url, tls=tls, patience_s=patience_s)
        found = await find(station, credential)
        own_text, text = text, text or await found.text()
        if drafter is None and (table := await found.ngrams()) is not None:
            drafter = NgramDrafter(table, text)

        cells = {found.cell}  # of that station, which the app may have left

        async def locate(cell: int) -> tuple[Sequence[str], int]:
            if cell not in cells:
                return (), cell
            again = await find(found.name, credential)
            cells.add(again.cell)
            return again.servers, again.cell

        phone = partial(cls, text=text, drafter=drafter, tls=tls, patience_s=patience_s, remember=remember)
        client = phone(found.servers, credential, cell=found.cell, locate=locate)
        client._in_use = own_text, template_sum(own_text)
        client._plain = None if own_text else Wording()
        return client

    @property
    def text(self) -> Text | None:
        """The model's tokenizer and chat template, which `OtherModelError` replaces.

        A request counts as written with the text that the app last took from here, or else gave the client.
        So an app that keeps an old one goes on getting that error, and one that writes no chats never does.
        """
        self._in_use = self._text, self._template
        return self._text

    def use_text(self, text: Text | None) -> None:
        """For later replies, if the caller keeps models' texts itself. None leaves the tokenizer to their wording."""
        self._text, self._template = text, template_sum(text)

    @property
    def primary(self) -> str | None:
        """The URL of the server in use, or None while the phone is looking for one."""
        line = self._phone.links.primary
        return None if line is None else line.url

    @property
    def known_servers(self) -> list[str]:
        """Those that it was given, beginning with the last known primary. A later client dials in that order."""
        return self._phone.links.likeliest_first

    def ask(
        self, request: Request, *, new: bool = False, seat_within_s: float = math.inf, wording: Wording | None = None
    ) -> Reply:
        """Start a reply. If refused it asks again when told, unless those waits add up to over `seat_within_s`.

        Say `new` if this rider has never made the request, as when the seed was just drawn. Any other request waits
        at a cell that is in doubt, since a missing server may hold a reply to it.
        A caller that keeps models' texts itself gives the `wording` of the one that it used.
        """
        self._check_open()
        text, template = self._in_use
        own = Wording(template) if template and getattr(text, "wrote_chats", True) else self._plain
        self._phone.use_text(self._text)
        how = self._patience_s, seat_within_s, new, wording or own, None if wording else self._learn
        self._reply = Reply(self._clock, self._phone, self._text, request, *how, self.wake_by)
        return self._reply

    def resume(self, saved: Saved, *, all_shown: bool = False) -> Reply:
        """Read one of this rider's replies from its start, and go on with it. It fails rather than begin anew.

        Say `all_shown` only if nobody was shown more of it than `saved` covers. A cell in doubt can then serve it.
        """
        self._check_open()
        self._phone.use_text(self._text)
        reading = self._clock, self._phone, self._text, Saved(*saved), self._patience_s, math.inf
        learn = self._learn if self._phone.proxy is None else None  # a proxy's owner keeps models' texts itself
        self._reply = Reply(*reading, learn=learn, wake_by=self.wake_by, all_shown=all_shown)
        return self._reply

    def choices(self, request: Request, n: int, *, new: bool = False) -> Iterator[Reply]:
        """That many replies to the request. A phone has one seat, so taking the next cancels one that is unfinished."""
        if reason := choices_objection(request, n):
            raise RequestError("bad_request", reason)
        for choice in choices_of(request, n):
            with self.ask(choice, new=new) as reply:
                yield reply

    async def _learn(self, other: OtherModelError) -> bool:
        """Take that model's text, and say whether it has another tokenizer."""
        last = self._text
        if other.wording.template != self._template and (text := await (await self._find_model(other)).text()):
            self.use_text(text)
            return last is not None and text.tokenizer != last.tokenizer
        return False

    async def sign_in(self) -> None:
        """Wait until the cell's primary has taken the token. An ask does that by itself, and then need not dial."""
        async with self._patiently():
            await self._link()

    def become_proxy(self) -> ProxyRole:
        """Stand in for a rider who may have other proxies. A reply that she continues through one of those ends here.

        A request for another reply is refused while one of those has her seat.
        """
        role = self._phone.proxy = ProxyRole(secrets.randbits(31))
        return role

    def renew(self, saved: Saved) -> None:
        """The cell that `saved` names is to go on knowing where the reply is, for as long as it is kept here."""
        if saved.cell != self._phone.cell:
            self._phone.links.send(encode(Renew(saved.session, saved.cell)))

    async def unfinished_length(self, session: bytes) -> int | None:
        """For a proxy: how many tokens that reply has. None if it has ended, or this cell may not have them all."""
        assert self._phone.proxy is not None
        async with self._patiently():
            while True:
                await self._link()
                with suppress(TimeoutError):
                    async with asyncio.timeout(ENQUIRE_AGAIN_S):
                        return await self._phone.proxy.measure(self._phone.links.send, session)

    def token_changed(self) -> None:
        """The token function now gives another token, so no denial of an earlier one may end a call."""
        self._phone.token_changed()

    async def prefixes(self) -> dict[str, str]:
        """The operator's system prompts, by name. A request that contains one uploads only its name."""
        return dict((await self._find(self._phone.prefixes)).texts)

    async def rules(self) -> Rules:
        """As they are now. They come with the prefixes."""
        return Rules.among(await self._find(self._phone.prefixes))

    @property
    def known_rules(self) -> Rules | None:
        """As the primary last gave them, or None while the phone has no link to it."""
        prefixes = self._phone.links.prefixes(self._phone.quoter.prefixes)
        return None if prefixes is None else Rules.among(prefixes)

    async def notice(self, *, text: bool | None = None) -> Notice:
        """The station's notice and tools as they are now. It costs a round trip only if they have changed.

        A phone with no drafter is not sent the text, unless the app asks for `text` in order to show it.
        """
        return await self._find(lambda: self._phone.notice(text))

    async def _find(self, look: Callable[[], Shared | None]) -> Shared:
        async with self._patiently():
            while (found := look()) is None:
                await asyncio.sleep(LOOK_EVERY_S)
                self._check_open()
                await self._link()
        return found

    @property
    def holds_text(self) -> bool:
        return self._phone.holds_text

    async def forget_erased(self, users: Collection[bytes] = (), given: Collection[Mark] = ()) -> Kept:
        """Ask the cell what it still keeps of this phone's sessions, and drop the client's own copies of the rest.

        The answer covers every erasure that ended before the call. A phone that is denied, or has had no answer for
        a while, drops all of its text. It has the marks of those `users`, and of any whose text the client holds.
        For each mark of theirs that it was `given` and that has changed, it has the date of the erasure.
        """
        first, wanted = self._phone.enquiries + 1, {*users, *self._phone.users}
        marks: dict[bytes, bytes] = {}
        erased_on: dict[bytes, float] = {}
        try:
            async with self._patiently(), self._enquiring:
                while wanted or self._kept.serial < first:
                    asked = tuple(islice(wanted, MOST_USERS))
                    theirs = tuple(islice((mark for mark in given if mark[0] in asked), MOST_USERS))
                    if await self._enquire(asked, theirs) == self._kept.serial:  # even if its server knows of no marks
                        wanted.difference_update(asked)
                    if self._kept.serial >= first:
                        marks |= self._kept.marks
                        erased_on |= self._kept.erased_on
                        wanted.difference_update(marks)
        except DeniedError:
            self._told_at = -math.inf
            raise
        finally:
            if untold := self._clock.time() > self._told_at + UNTOLD_S:
                self._keys.clear()
            self._phone.forget(NOTHING_KEPT if untold else replace(self._kept, marks=marks))
            if self._phone.session is None:
                self._reply = None
        return replace(self._kept, marks=marks, erased_on=erased_on)

    def drop_text(self) -> None:
        """In place of `forget_erased`, for an idle phone that is not worth a link. Its key goes too."""
        self._keys.clear()
        self._reply = None
        self._phone.forget(NOTHING_KEPT)

    @property
    def has_key(self) -> bool:
        return bool(self._keys)

    async def ask_for_key(self) -> None:
        """Do not wait for the answer. A link keeps its order, so the key comes before the next request's admission."""
        await self.sign_in()
        self._phone.enquire()

    def key_for(self, erasures: tuple[bytes, ...]) -> bytes | None:
        """To seal the text of replies that came after just those. `forget_erased` fetches it, and drops it.

        An earlier key is kept, since a reply may outlive an erasure that its cell heard of late.
        """
        return self._keys.get(frozenset(erasures))

    async def _enquire(self, users: tuple[bytes, ...], marks: tuple[Mark, ...]) -> int:
        """Returns its serial, once any answer has come or it is time to ask again."""
        await asyncio.sleep(max(self._enquire_at - self._clock.time(), 0))
        await self._link()
        self._enquire_at = self._clock.time() + ENQUIRY_GAP_S
        self._answered.clear()
        serial = self._phone.enquire(users, marks)
        with suppress(TimeoutError):
            async with asyncio.timeout(ENQUIRE_AGAIN_S):
                await self._answered.wait()
        return serial

    def _told(self, kept: Kept) -> None:
        if kept.serial > self._kept.serial:
            self._keys[frozenset(kept.erasures)] = kept.key
            self._kept, self._told_at = replace(kept, key=b""), self._clock.time()
            self._answered.set()

    def _astray(self) -> None:
        async def relocate(locate: Locate, phone: Phone) -> None:
            with suppress(ClientError):  # the phone's own trouble is what the app is told
                servers, cell = await locate(phone.cell)
                if cell == phone.cell:
                    phone.links.relocate(servers)
                elif phone.links.primary is None:
                    phone.move(servers, cell)
            await asyncio.sleep(LOCATE_AGAIN_S)

        if self._locate is not None and (self._locating is None or self._locating.done()):
            self._locating = asyncio.create_task(relocate(self._locate, self._phone))

    def _stop_locating(self) -> None:
        if self._locating is not None:
            self._locating.cancel()

    async def _link(self) -> None:
        phone = self._phone
        while phone.links.primary is None:
            self._check_open()
            if phone.denial is not None and phone.denial_is_final:
                raise DeniedError(phone.denial)
            phone.links.need(True)
            self._linked.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(LOOK_EVERY_S):
                    await self._linked.wait()

    @asynccontextmanager
    async def _patiently(self) -> AsyncIterator[None]:
        self._check_open()
        phone = self._phone
        if phone.session is None:
            phone.denial = None
        try:
            async with awake_timeout(self._patience_s):
                yield
        except TimeoutError:
            if phone.denial is not None:
                raise DeniedError(phone.denial) from None
            raise UnavailableError(f"no primary for {self._patience_s:g} s: {phone.links.trouble}") from None
        finally:
            if phone.session is None:
                phone.links.need(False)

    def split(self, text: str, secret: bytes = b"") -> tuple[tuple[str, ...], str]:
        """A prefix and a prompt for a text that may carry on one of this phone's, or begin with a named prefix."""
        return self._phone.quoter.split(text, secret)

    def known_chars(self, text: str, secret: bytes = b"") -> int:
        """How much of the text's start this phone need not upload."""
        return len(text) - len(self.split(text, secret)[1])

    def move(self, servers: Sequence[str], cell: int) -> None:
        """The rider is now at another station. A reply under way continues there."""
        self._check_open()
        self._phone.move(servers, cell)
        self._stop_locating()

    def leave(self) -> None:
        """Give up the seat now, cancelling any reply under way. The links stay open for the next."""
        if self._reply is not None and self._phone.session is not None:
            self._reply.cancel()
        else:
            self._phone.cancel()

    def close(self) -> None:
        self._closed = True
        if self._reply is not None:
            self._reply.cancel(UnavailableError("the client was closed"))
        self._reply = None
        self._phone.close()
        self._stop_locating()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()

    def _check_open(self) -> None:
        if self._closed:
            raise UnavailableError("the client is closed")
