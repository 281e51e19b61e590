"""Recent responses, for requests that name one by its id. Vercel's provider does so by default.

No server can reach a gateway, so the gateway asks. Each entry notes the phones and users whose sessions had any of its
text. It is used only once the cell has said, for each, that it is not too old, and that any erasure since
was ordered before it began.

A gateway that gets no answer can neither keep the text nor drop it. So entries are sealed under their phones' keys,
which a phone drops when it has no answer, and which the cell gives again only if there has been no erasure.
"""

import asyncio
import os
import time
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from hashlib import sha256
from http import HTTPStatus
from math import inf
from operator import attrgetter
from typing import NamedTuple

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec.structs import replace

from draftcell.client import Client, ClientError, DeniedError, Reply
from draftcell.client.api import NOTHING_KEPT
from draftcell.gateway.errors import ApiError, from_client
from draftcell.gateway.responses.items import Turn
from draftcell.gateway.responses.parts import Part
from draftcell.protocol.phone import REVOKED, Born, Kept, Mark
from draftcell.sessions.births import born_on, date_of, oldest, outlives

KEPT_S = 900.0  # or less, if the cell keeps a reply for less
ENQUIRE_EVERY_S = 10.0
ENQUIRY_GAP_S = 0.003  # between phones. A thousand that asked at once held the loop up for a quarter of a second.
ANSWER_WITHIN_S = 10.0
NONCE_BYTES = 12
MOST_BYTES = 64 << 20
ENTRY_BYTES = 600  # for a key and its notes
IN_PATH = "response_id"


class EntryOrigin(NamedTuple):
    """A session that had some of an entry's text."""

    phone: Client
    erasures: tuple[bytes, ...]  # of that phone, that came before the session
    marks: tuple[Mark, ...]  # of its user, if it had one
    born: Born | None = None

    def outlives(self, kept: Kept) -> bool:
        """Whether it began after each erasure that has become known since its admission, as the cell judges that."""
        for erasure in set(kept.erasures).difference(self.erasures):
            if not outlives(born_on(self.born, for_user=False), date_of(erasure)):
                return False
        for user, mark in self.marks:
            changed = kept.marks.get(user, mark) != mark
            if changed and not outlives(born_on(self.born, for_user=True), kept.erased_on.get(mark, inf)):
                return False
        return True


# An id names the turns that it stands for, and perhaps a response too.
TURNS, RESPONSE = "t", "r"

_turns = msgspec.json.Decoder(list[Turn])


class Opening(NamedTuple):
    """What a stored response began from."""

    echo: dict[str, object]
    history: list[Turn]
    reached: float  # the number of its last event, if it is only a part


class SealedError(Exception):
    """A phone lacks its key. Recall again after `confirm`."""


class MemoryEntry(NamedTuple):
    data: bytes
    at: float
    origins: frozenset[EntryOrigin]
    caller: str = ""
    owned: tuple[str, ...] = ()  # the keys of other entries that are deleted with it
    part: Part | None = None  # if it is of a rider's response that broke off

    @property
    def phones(self) -> set[Client]:
        return {origin.phone for origin in self.origins}

    @property
    def size(self) -> int:
        return len(self.data) + ENTRY_BYTES

    def lives(self, answers: Mapping[Client, Kept]) -> bool:
        age_s = time.monotonic() - self.at
        answered = [(each, answers[each.phone]) for each in self.origins if each.phone in answers]
        return age_s < KEPT_S and all(age_s < kept.retention_s and each.outlives(kept) for each, kept in answered)


@dataclass
class Holding:
    """One caller's entries."""

    keys: OrderedDict[str, None]  # the oldest first
    size: int = 0


class ResponseMemory:
    """Only the loop may keep or forget. Any thread may look.

    When it is full, the caller who holds most loses her oldest entry. So nobody loses any to one who holds more.
    """

    def __init__(self) -> None:
        self.entries: dict[str, MemoryEntry] = {}
        self._holdings: dict[str, Holding] = {}  # by caller
        self._keys_of: dict[Client, set[str]] = {}  # of the entries that have any text from that phone
        self._bytes = 0

    def keep(self, key: str, entry: MemoryEntry) -> None:
        if key in self.entries:  # a rider's ids follow from her session, which she may read twice
            self._forget(key)
        self.entries[key] = entry
        for phone in entry.phones:
            self._keys_of.setdefault(phone, set()).add(key)
        holding = self._holdings.setdefault(entry.caller, Holding(OrderedDict()))
        holding.keys[key] = None
        holding.size += entry.size
        self._bytes += entry.size
        while self._bytes > MOST_BYTES:
            largest = max(self._holdings.values(), key=attrgetter("size"))
            self._forget(next(iter(largest.keys)))

    def delete(self, key: str) -> bool:
        """With all that it owns. False if it is not held."""
        if (entry := self.entries.get(key)) is None:
            return False
        for each in self.entries.keys() & {key, *entry.owned}:
            self._forget(each)
        return True

    def needs(self, phone: Client) -> bool:
        return phone in self._keys_of

    def forget_phone(self, phone: Client) -> None:
        for key in list(self._keys_of.get(phone, ())):
            self._forget(key)

    async def keep_forgetting(
        self, holding_text: Callable[[], Iterable[Client]], absent: Callable[[], set[Client]] = set
    ) -> None:
        """The phones forget too, as they ask. While the cell is out of reach, its last answer counts.

        Marks have no order, so one says nothing of an entry that was made after it was asked for.
        No link is dialled for a rider who is `absent`. Her phone drops its key instead, and asks if she returns.
        """
        answers: dict[Client, Kept] = {}
        while True:
            await asyncio.sleep(ENQUIRE_EVERY_S)
            keys = list(self.entries)
            origins = {origin for entry in self.entries.values() for origin in entry.origins}
            phones = {origin.phone for origin in origins}.union(holding_text())
            answers = {phone: replace(kept, marks={}) for phone, kept in answers.items() if phone in phones}
            answers = {phone: kept for phone, kept in answers.items() if kept != NOTHING_KEPT}
            for phone in phones & absent():
                phone.drop_text()
                phones.remove(phone)
            with suppress(ClientError, TimeoutError):
                async with asyncio.timeout(ANSWER_WITHIN_S):
                    await _enquire(phones, origins, answers, ENQUIRY_GAP_S)
            for key in self.entries.keys() & keys:
                if not self.entries[key].lives(answers):
                    self._forget(key)

    def _forget(self, key: str) -> None:
        entry = self.entries.pop(key)
        self._bytes -= entry.size
        holding = self._holdings[entry.caller]
        holding.size -= entry.size
        del holding.keys[key]
        if not holding.keys:
            del self._holdings[entry.caller]
        for phone in entry.phones:
            self._keys_of[phone].remove(key)
            if not self._keys_of[phone]:
                del self._keys_of[phone]


class Conversation:
    """One request's use of the memory. What it keeps has the origins of all that it has recalled."""

    def __init__(self, memory: ResponseMemory, caller: bytes) -> None:
        """An id means nothing to any other `caller`."""
        self._caller = caller.hex()
        self.stored = False  # its response is to be kept
        self._keys: dict[EntryOrigin, bytes | None] = {}
        self._memory = memory
        self._recalled: dict[tuple[str, str], MemoryEntry] = {}
        self._answers: dict[Client, Kept] = {}
        self._takes_any_part = False

    @property
    def phones(self) -> set[Client]:
        return {origin.phone for origin in self._keys}

    @property
    def marks(self) -> dict[bytes, bytes]:
        """By user, of the text that it has recalled."""
        return dict(mark for entry in self._recalled.values() for origin in entry.origins for mark in origin.marks)

    @property
    def born(self) -> Born | None:
        """Of the oldest text that it has recalled."""
        births = [origin.born for entry in self._recalled.values() for origin in entry.origins]
        return oldest(births) if births else None

    def recall(self, key: str, field: str) -> tuple[list[Turn], int]:
        """With their size in bytes. They may go nowhere before `confirm` has returned."""
        data = self._unsealed(TURNS, key, field)
        return _turns.decode(data), len(data)

    async def retrieve(self, key: str) -> bytes:
        """A stored response, as JSON."""
        return await self._confirmed(RESPONSE, key)

    async def opening(self, key: str) -> Opening | None:
        """For a response that is read again, if it is held. Only the cell can say that a response is gone."""
        self._takes_any_part = True
        try:
            response = msgspec.json.decode(await self._confirmed(RESPONSE, key))
            turns = _turns.decode(self._unsealed(TURNS, key, IN_PATH))
        except ApiError as error:
            if error.status != HTTPStatus.NOT_FOUND:
                raise
            self._recalled.clear()
            self._keys.clear()
            return None
        part = self._recalled[key, IN_PATH].part
        echo = {name: value for name, value in response.items() if name != "usage"}
        return Opening(echo, turns[: len(turns) - len(response["output"])], inf if part is None else part.last_event)

    def delete(self, key: str) -> None:
        """A stored response and its items. Later responses keep their own copies of its text."""
        if not self._memory.delete(self._caller + RESPONSE + key):
            raise _not_held(key, IN_PATH)

    async def _confirmed(self, kind: str, key: str) -> bytes:
        try:
            data = self._unsealed(kind, key, IN_PATH)
        except SealedError:
            await self.confirm(self.phones)
            data = self._unsealed(kind, key, IN_PATH)
        await self.confirm(self.phones)
        return data

    def _unsealed(self, kind: str, key: str, field: str) -> bytes:
        if (entry := self._memory.entries.get(self._caller + kind + key)) is None:
            raise _not_held(key, field)
        self._recalled[key, field] = entry
        if (cipher := self._cipher(entry.origins)) is None:
            raise SealedError
        try:
            return cipher.decrypt(entry.data[:NONCE_BYTES], entry.data[NONCE_BYTES:], None)
        except InvalidTag:  # a phone has another name or fleet by now, so it would hear of no erasure of this
            raise _not_held(key, field) from None

    def _cipher(self, origins: Iterable[EntryOrigin]) -> AESGCM | None:
        """The request keeps each key that it has once had, since it has the text anyway."""
        keys = {origin: origin.phone.key_for(origin.erasures) for origin in origins}
        keys |= {origin: key for origin in keys if (key := self._keys.get(origin)) is not None}
        self._keys |= keys
        held = sorted(key for key in keys.values() if key is not None)
        return AESGCM(sha256(b"".join(held)).digest()) if len(held) == len(keys) else None

    async def admitted(self, phone: Client, reply: Reply) -> None:
        origin = EntryOrigin(phone, reply.erasures, reply.marks, reply.born)
        if self.stored and self._cipher([origin]) is None:
            await phone.forget_erased()
            self._cipher([origin])

    async def confirm_for(self, phone: Client) -> tuple[bytes, ...] | None:
        """Call once that phone is about to ask. The cell checks for it, given these erasures in the request."""
        if self.stored and not phone.has_key:  # now, so that a reply that breaks off can be kept
            await phone.ask_for_key()
        await self.confirm(self.phones - {phone})
        return self._answers.get(phone, NOTHING_KEPT).erasures if self._recalled else None

    async def confirm(self, phones: set[Client]) -> None:
        """No `ClientError` gets out, since the pool would blame the phone that is asking."""
        try:
            await _enquire(phones, self._keys, self._answers)
            if phones and not self._takes_any_part:
                await self._check_parts()
        except ClientError as error:
            raise from_client(error) from error
        for asked, entry in self._recalled.items():
            if not entry.lives(self._answers) or self._cipher(entry.origins) is None:
                raise _not_held(*asked)

    async def _check_parts(self) -> None:
        """A later turn must not go on from a part of a response that its rider has read more of elsewhere."""
        parts = {entry.part: asked for asked, entry in self._recalled.items() if entry.part is not None}
        for part, asked in parts.items():
            if not await part.is_all():
                raise _not_held(*asked)

    def keep(
        self, key: str, response: object, history: list[Turn], output: list[Turn], part: Part | None = None
    ) -> None:
        """A response, the conversation that it ends, and each of its items.

        The response goes in last, so it outlasts the others, and can delete them for as long as they are held.
        """
        named = {key: history + output} | {turn.id: [turn] for turn in output}
        owned = {self._caller + TURNS + name: turns for name, turns in named.items()}
        for name, turns in owned.items():
            self._seal(name, turns, part)
        self._seal(self._caller + RESPONSE + key, response, part, tuple(owned))

    def _seal(self, key: str, value: object, part: Part | None, owned: tuple[str, ...] = ()) -> None:
        """A phone's key is lacking only if the rider was erased as the reply began."""
        origins, nonce = frozenset(self._keys), os.urandom(NONCE_BYTES)
        if (cipher := self._cipher(origins)) is not None:
            sealed = nonce + cipher.encrypt(nonce, msgspec.json.encode(value), None)
            self._memory.keep(key, MemoryEntry(sealed, time.monotonic(), origins, self._caller, owned, part))


async def _enquire(
    phones: set[Client], origins: Iterable[EntryOrigin], answers: dict[Client, Kept], gap_s: float = 0.0
) -> None:
    """It raises only once every phone has ended. A rider who is revoked can hear of no erasure, so counts as erased."""
    marks = defaultdict[Client, set[Mark]](set)
    for origin in origins:
        marks[origin.phone].update(origin.marks)

    errors: list[ClientError] = []

    async def one(phone: Client) -> None:
        try:
            answers[phone] = await phone.forget_erased({user for user, _ in marks[phone]}, marks[phone])
        except ClientError as error:
            if isinstance(error, DeniedError) and str(error) == REVOKED:  # a new token will cure any other denial
                answers[phone] = NOTHING_KEPT
            else:
                errors.append(error)

    began = time.monotonic()
    try:
        async with asyncio.TaskGroup() as enquiries:
            for number, phone in enumerate(phones):
                if (early_s := began + number * gap_s - time.monotonic()) > 0:
                    await asyncio.sleep(early_s)
                enquiries.create_task(one(phone))
        if errors:
            raise errors[0]
    finally:
        errors.clear()  # their tracebacks lead back here, and that cycle would keep every phone of this round


def _not_held(key: str, field: str) -> ApiError:
    if field == IN_PATH:
        return ApiError(404, "response_not_found", f"this gateway does not hold the response {key}", param=field)
    code = "item_not_found" if field == "input" else "previous_response_not_found"
    message = f"{field} names {key}, which this gateway does not hold; send whole items, with store: false"
    return ApiError(400, code, message, param=field)
