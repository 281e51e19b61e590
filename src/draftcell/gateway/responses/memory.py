"""Recent responses, for requests that name one by its id. Vercel's provider does so by default.

No server can reach a gateway, so the gateway asks. Each entry notes the phones whose sessions had any of its text. It
is used only once the cell has said, for each of them, that no erasure has come since and that it is not too old.
"""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from typing import NamedTuple

import msgspec

from draftcell.client import Client, ClientError, DeniedError
from draftcell.client.api import NOTHING_KEPT
from draftcell.gateway.errors import ApiError, from_client
from draftcell.gateway.responses.items import Turn
from draftcell.protocol.phone import REVOKED, Kept

KEPT_S = 900.0  # or less, if the cell keeps a reply for less
ENQUIRE_EVERY_S = 10.0
MOST_BYTES = 64 << 20
ENTRY_BYTES = 600  # for a key and its notes

Origin = tuple[Client, tuple[bytes, ...]]  # a phone, and the erasures of it that came before its session

_turns = msgspec.json.Decoder(list[Turn])


class Entry(NamedTuple):
    data: bytes
    at: float
    origins: frozenset[Origin]

    def lives(self, answers: Mapping[Client, Kept]) -> bool:
        age_s = time.monotonic() - self.at
        spared = (answers[phone].spares(named, age_s) for phone, named in self.origins if phone in answers)
        return age_s < KEPT_S and all(spared)


class Memory:
    """Only the loop may keep or forget. Any thread may look."""

    def __init__(self) -> None:
        self.entries: OrderedDict[str, Entry] = OrderedDict()
        self._bytes = 0

    def keep(self, key: str, entry: Entry) -> None:
        self.entries[key] = entry
        self._bytes += len(entry.data) + ENTRY_BYTES
        while self._bytes > MOST_BYTES:
            self._forget(next(iter(self.entries)))

    async def keep_forgetting(self, holding_text: Callable[[], Iterable[Client]]) -> None:
        """The phones forget too, as they ask. While the cell is out of reach, its last answer counts."""
        answers: dict[Client, Kept] = {}
        while True:
            await asyncio.sleep(ENQUIRE_EVERY_S)
            phones = {phone for entry in self.entries.values() for phone, _ in entry.origins}.union(holding_text())
            answers = {phone: kept for phone, kept in answers.items() if phone in phones and kept != NOTHING_KEPT}
            with suppress(ClientError):
                await _enquire(phones, answers)
            for key in [key for key, entry in self.entries.items() if not entry.lives(answers)]:
                self._forget(key)

    def _forget(self, key: str) -> None:
        self._bytes -= len(self.entries.pop(key).data) + ENTRY_BYTES


class Conversation:
    """One request's use of the memory. What it keeps has the origins of all that it has recalled."""

    def __init__(self, memory: Memory, caller: bytes) -> None:
        """An id means nothing to any other `caller`."""
        self._caller = caller.hex()
        self.origins: set[Origin] = set()
        self._memory = memory
        self._recalled: dict[tuple[str, str], Entry] = {}
        self._answers: dict[Client, Kept] = {}

    @property
    def phones(self) -> set[Client]:
        return {phone for phone, _ in self.origins}

    def recall(self, key: str, field: str) -> tuple[list[Turn], int]:
        """With their size in bytes. They may go nowhere before `confirm` has returned."""
        if (entry := self._memory.entries.get(self._caller + key)) is None:
            raise _not_held(key, field)
        self._recalled[key, field] = entry
        self.origins |= entry.origins
        return _turns.decode(entry.data), len(entry.data)

    async def confirm_for(self, phone: Client) -> tuple[bytes, ...] | None:
        """Call once that phone is about to ask. The cell checks for it, given these erasures in the request."""
        await self.confirm(self.phones - {phone})
        return self._answers.get(phone, NOTHING_KEPT).erasures if self._recalled else None

    async def confirm(self, phones: set[Client]) -> None:
        """No `ClientError` gets out, since the pool would blame the phone that is asking."""
        try:
            await _enquire(phones, self._answers)
        except ClientError as error:
            raise from_client(error) from error
        for asked, entry in self._recalled.items():
            if not entry.lives(self._answers):
                raise _not_held(*asked)

    def keep(self, key: str, turns: list[Turn]) -> None:
        entry = Entry(msgspec.json.encode(turns), time.monotonic(), frozenset(self.origins))
        self._memory.keep(self._caller + key, entry)


async def _enquire(phones: set[Client], answers: dict[Client, Kept]) -> None:
    """It raises only once every phone has ended. A rider who is revoked can hear of no erasure, so counts as erased."""

    async def one(phone: Client) -> None:
        try:
            answers[phone] = await phone.forget_erased()
        except DeniedError as error:
            if str(error) != REVOKED:  # a new token will cure it
                raise
            answers[phone] = NOTHING_KEPT

    for error in filter(None, await asyncio.gather(*map(one, phones), return_exceptions=True) if phones else ()):
        raise error


def _not_held(key: str, field: str) -> ApiError:
    code = "item_not_found" if field == "input" else "previous_response_not_found"
    message = f"{field} names {key}, which this gateway does not hold; send whole items, with store: false"
    return ApiError(400, code, message, param=field)
