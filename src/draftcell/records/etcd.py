"""Cell records in etcd."""

import asyncio
import random
import re
from base64 import b64encode
from binascii import unhexlify
from collections.abc import Mapping
from contextlib import suppress
from hashlib import sha256
from math import inf
from pathlib import Path

from draftcell.errors import UserError
from draftcell.net.expiry import shown_chain_ends
from draftcell.net.tls import client_context
from draftcell.ports import ErasureWrite, Reading, StoredErasures
from draftcell.protocol.erasures import ERASURE_BYTES
from draftcell.records.etcd_connections import Connections
from draftcell.records.etcd_member import NO_ROLE, REFUSALS, SILENT, EtcdCredentials, EtcdMember, Range, Transaction
from draftcell.records.pacing import StorePace
from draftcell.records.store import (
    ANSWER_WITHIN_S,
    EDITION,
    ERASURE_SUMS,
    LINEAGE,
    RESTART,
    SERVERS,
    Identity,
    OtherStoreError,
    Store,
    StoreError,
)
from draftcell.sessions.erasures import unpack
from draftcell.sessions.waits import SOUGHT, SOUGHT_AT
from draftcell.settings import RecordSettings, TlsSettings
from draftcell.textfile import read_text

ASK_ANOTHER_AFTER_S, ASK_ANOTHER_WITHIN_S = 0.15, 0.8
CELLS_A_CALL = 100  # etcd takes 128 steps in a transaction
NAMES = {LINEAGE: "lineage", SERVERS: "servers", ERASURE_SUMS: "erasures/sums"}
NAMES |= {EDITION: "settings", RESTART: "restart", SOUGHT: "sought"}
# etcd keeps every old value until it is told not to, and takes no writes past 2 GiB. An erasure leaves about 4 kB.
COLD_TRIES = 4  # more, for new credentials, which need a connection and a login that the old ones do not
REVISIONS_KEPT, COMPACT_EVERY = 50_000, 500
MOST_REVISIONS = 200_000  # with more, nobody is compacting them in time
ERASURE_KEY = re.compile(rb"erasures/([0-9a-f]{%d})\Z" % (2 * ERASURE_BYTES))
OTHER = "it is another cluster, or has been emptied or restored"


class EtcdStore(Store):
    """Owns the choice of member. Every call also reads the store's identity, so no other cluster's answer counts."""

    name = "etcd"

    def __init__(self, settings: RecordSettings, number: int = 0) -> None:
        """A server's `number` chooses the member that it asks first, so that a fleet spreads over them."""
        self.place = f"the prefix {settings.prefix}"
        self._usual_s = 0.0  # for a call to end either way, of late
        self._pace = StorePace()
        self._preferred = self._number = number
        self._prefix = settings.prefix
        self._settings = settings
        self._files = _files_digest(settings)
        credentials = _credentials(settings)
        self.certificate_ends_at = shown_chain_ends(settings.tls)
        self._connections = Connections(settings.etcd)
        self._members = [EtcdMember(self._connections, self._pace, url, credentials) for url in settings.etcd]

    @property
    def site(self) -> str:
        return f"in etcd under {self._prefix}"

    @property
    def _member(self) -> EtcdMember:
        return self._members[self._preferred % len(self._members)]

    async def reload(self, settings: RecordSettings) -> None:
        """Cells run on without etcd, so settings that it refuses would otherwise show only at the next failover."""
        files = _files_digest(settings)
        credentials, ends_at = _credentials(settings), shown_chain_ends(settings.tls)
        moving = settings.etcd != self._settings.etcd
        elsewhere = {*settings.etcd}.isdisjoint(self._settings.etcd)
        connections = Connections(settings.etcd) if elsewhere else self._connections
        tokens = {member.url: member.token_for(credentials) for member in self._members}
        spare = [EtcdMember(connections, self._pace, url, credentials, tokens.get(url, "")) for url in settings.etcd]
        try:
            before, after = await asyncio.gather(self.survey(patient=False), self._survey(spare, patient=False))
            if (settings, files) != (self._settings, self._files):  # or else the survey only finds outdated tokens
                for _ in range(COLD_TRIES if _clusters(before) else 0):
                    if set(after.values()) == {SILENT}:
                        after = await self._survey(spare, patient=False)
                _check_change(before, after, moving)
                for member in [each for each in spare if isinstance(after[each.url], Identity)][:1]:
                    await self._check_writes(member)
            self._settings, self._files, self.certificate_ends_at = settings, files, ends_at
            if moving:
                connections.keep_to(settings.etcd)
                self._members, spare, self._preferred = spare, self._members, self._number
                self._connections, connections = connections, self._connections
                await asyncio.sleep(ANSWER_WITHIN_S)  # calls that are under way end where they began
            else:
                for member, tried in zip(self._members, spare, strict=True):
                    member.use(credentials, "" if isinstance(after[member.url], str) else tried.token_for(credentials))
        finally:
            for member in spare:
                member.close()
            if elsewhere:
                await connections.close()

    async def _check_writes(self, member: EtcdMember) -> None:
        """A role that may only read would show at the next failover."""
        with suppress(TimeoutError):
            async with asyncio.timeout(self._pace.patience_s):
                if await member.transact(self._empty_write()) == NO_ROLE:
                    raise UserError(f"records: etcd answers, but {NO_ROLE}")

    async def survey(self, patient: bool) -> dict[str, Identity | str]:
        return await self._survey(self._members, patient)

    async def _survey(self, members: list[EtcdMember], patient: bool) -> dict[str, Identity | str]:
        found: dict[str, Identity | str] = {member.url: SILENT for member in members}

        async def ask(member: EtcdMember) -> None:
            for _ in range(2):  # the token of a member that is seldom asked may have expired
                reply = await member.transact({"success": self._reads(LINEAGE)})
                found[member.url] = reply if isinstance(reply, str) else _identity(reply)
                if not isinstance(reply, str):
                    break
            if not patient and not isinstance(reply, str) and not limit.expired():
                limit.reschedule(min(until, _deadline(ASK_ANOTHER_AFTER_S)))

        until = _deadline(self._pace.patience_s)
        try:
            async with asyncio.timeout_at(until) as limit:
                await asyncio.gather(*map(ask, members))
        except TimeoutError:
            pass
        return found

    async def read(self, cell: int, expected: Identity | None = None) -> bytes | None:
        return _record((await self._call({"success": self._reads(cell)}, expected))[0]).value()

    async def look_at(self, cells: list[int], expected: Identity | None = None) -> list[Reading]:
        reads, rest = self._reads(*cells[:CELLS_A_CALL], ERASURE_SUMS), cells[CELLS_A_CALL:]
        reply, _ = await self._call({"success": reads}, expected)
        sums = reply.responses[-1].response_range.value() or b""
        readings = [_reading(reply, at)._replace(erasure_sums=sums, date=reply.date) for at in range(1, len(reads) - 1)]
        return readings + (await self.look_at(rest, expected) if rest else [])

    async def mark(self, cell: int, expected: Identity | None = None) -> object:
        reads = [*self._reads(), {"request_range": {"key": self._key(cell), "keys_only": True}}]
        return _reading((await self._call({"success": reads}, expected))[0])

    async def swap(self, cell: int, old: Reading | bytes | None, new: bytes, expected: Identity | None = None) -> bool:
        """The write is tied to the revision that held `old`, so of all its tries one at most can ever land."""
        reads = self._reads(cell)
        found, _ = await self._call({"success": reads}, expected)
        before = _record(found)
        if (old.of_record() != _reading(found)) if isinstance(old, Reading) else (old != before.value()):
            return False
        same = self._equal(cell, "MOD", mod_revision=before.kvs[0].mod_revision if before.kvs else "0")
        put = _put(self._key(cell), new)
        transaction = {"compare": [same, *self._guards(expected)], "success": [*reads, put], "failure": reads}
        reply, tries = await self._write(transaction, expected, found.era)
        if reply.succeeded:
            return True
        after = _record(reply).value()
        if tries == 1 and after != before.value():
            return False
        if tries > 1 and after == new:
            return True  # an earlier try landed: a record names the process that wrote it
        raise StoreError("the record changed, perhaps after this swap landed")

    async def read_erasures(self, parts: list[int], expected: Identity | None = None) -> StoredErasures:
        spans = [{"key": self._erasure(f"{part:02x}"), "range_end": self._erasure(f"{part:02x}g")} for part in parts]
        lists = [{"request_range": span | {"keys_only": True}} for span in spans]
        reply, _ = await self._call({"success": [*self._reads(ERASURE_SUMS), *lists]}, expected)
        keys = (ERASURE_KEY.search(each.key) for step in reply.responses[2:] for each in step.response_range.kvs)
        return StoredErasures(unhexlify(b"".join(key[1] for key in keys if key)), _record(reply).value())

    async def write_erasures(self, write: ErasureWrite, expected: Identity | None = None) -> bool:
        reads, same = self._reads(), self._equal(ERASURE_SUMS, "MOD", mod_revision="0")
        if write.old_sums is not None:
            same = self._equal(ERASURE_SUMS, "VALUE", value=b64encode(write.old_sums).decode())
        puts = [_put(self._erasure(erasure.hex())) for erasure in unpack(write.packed)]
        puts.append(_put(self._key(ERASURE_SUMS), write.sums))
        transaction = {"compare": [same, *self._guards(expected)], "success": [*reads, *puts], "failure": reads}
        return (await self._write(transaction, expected))[0].succeeded

    async def growth(self) -> str:
        reply, _ = await self._call({"success": self._reads(LINEAGE)}, None)
        old = int(reply.header.revision) - MOST_REVISIONS
        if old <= 0 or not await self._member.has_revision(self._key(LINEAGE), old):
            return ""
        flags = f"--auto-compaction-mode revision --auto-compaction-retention {REVISIONS_KEPT}"
        return f"etcd keeps over {MOST_REVISIONS:,} old revisions, and takes no writes once full. Run it with {flags}"

    async def probe(self, expected: Identity | None = None) -> None:
        await self._call(self._empty_write(), expected)

    def _empty_write(self) -> Mapping[str, object]:
        """One that etcd judges as a write, and never makes."""
        never = self._equal(LINEAGE, "MOD", mod_revision="-1")
        return {"compare": [never], "success": [_put(self._key(LINEAGE))], "failure": self._reads(LINEAGE)}

    async def close(self) -> None:
        for member in self._members:
            member.close()
        await self._connections.close()

    def _key(self, cell: int) -> str:
        name = f"sought/{SOUGHT_AT - cell}" if cell <= SOUGHT_AT else NAMES.get(cell, f"cells/{cell}")
        return b64encode((self._prefix + name).encode()).decode()

    def _erasure(self, name: str) -> str:
        return b64encode(f"{self._prefix}erasures/{name}".encode()).decode()

    def _reads(self, *cells: int) -> list[object]:
        return [{"request_range": {"key": self._key(key)}} for key in (LINEAGE, *cells)]

    def _guards(self, expected: Identity | None) -> list[object]:
        if expected is None or expected.lineage is None:
            return []
        return [self._equal(LINEAGE, "VALUE", value=b64encode(expected.lineage).decode())]

    def _equal(self, cell: int, target: str, **value: str) -> dict[str, str]:
        return {"key": self._key(cell), "target": target, "result": "EQUAL", **value}

    async def _write(
        self, transaction: Mapping[str, object], expected: Identity | None, era: int | None = None
    ) -> tuple[Transaction, int]:
        """Whoever makes a round revision compacts, so the fleet needs no agreement on that."""
        reply, tries = await self._call(transaction, expected, era)
        oldest = int(reply.header.revision) - REVISIONS_KEPT
        if reply.succeeded and oldest > 0 and oldest % COMPACT_EVERY == 0:
            self._member.compact(oldest)
        return reply, tries

    async def _call(
        self, transaction: Mapping[str, object], expected: Identity | None, era: int | None = None
    ) -> tuple[Transaction, int]:
        """The first good answer and the number of tries made. Members are asked in turn, without giving up on any.

        The next is asked only once an answer is late for this store, and each round is slower than the last. The
        store's pace may be that of one slow member, so in the first round the next member's own counts too.
        """
        loop, members, count = asyncio.get_running_loop(), self._members, len(self._members)
        first, tries, began = self._preferred, 0, loop.time()
        asking: dict[asyncio.Task[Transaction | str], int] = {}
        reasons: dict[int, str] = {}

        def left_s(until: float = inf) -> float:
            return min(until, began + self._pace.patience_s) - loop.time()

        def awaited_s(pause_s: float) -> float:
            """A slow store's pace is no reason to wait for members that have died."""
            silent = (self._connections.silent(members[each].url, pause_s / 2) for each in asking.values())
            store_s = pause_s if self._pace.late_s <= pause_s or all(silent) else self._pace.late_s
            next_s = members[(first + tries) % count].late_s if tries < count else inf
            return min(store_s, max(next_s, ASK_ANOTHER_AFTER_S))

        try:
            while left_s() > 0 and not (tries >= count and _most_are_other(reasons, count)):
                member = (first + tries) % count
                asking[loop.create_task(members[member].transact(transaction, era))] = member
                reasons.setdefault(member, SILENT)
                late_s = max(ASK_ANOTHER_AFTER_S, 3 * self._usual_s) * 2 ** (tries // count)
                asked_at, pause_s = loop.time(), min(late_s, ASK_ANOTHER_WITHIN_S) * random.uniform(0.8, 1)
                tries += 1
                while asking and (wait_s := min(left_s(asked_at + awaited_s(pause_s)), pause_s)) > 0:
                    answered, _ = await asyncio.wait(asking, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
                    for task in answered:
                        member, reply = asking.pop(task), task.result()
                        if not isinstance(reply, str) and expected in (None, _identity(reply)):
                            self._preferred = member
                            return reply, tries
                        reasons[member] = reply if isinstance(reply, str) else OTHER
                    if answered and tries % count:
                        break
                else:
                    if tries % count == 0 and not _most_are_other(reasons, count):  # all were asked, so do not spin
                        await asyncio.sleep(left_s(asked_at + pause_s))
        finally:
            self._usual_s = (self._usual_s + loop.time() - began) / 2
            for task in asking:
                task.cancel()
        kind = OtherStoreError if OTHER in reasons.values() else StoreError
        raise kind("; ".join(f"{members[member].url}: {why}" for member, why in sorted(reasons.items())))


def _put(key: str, value: bytes = b"") -> object:
    return {"request_put": {"key": key, "value": b64encode(value).decode()}}


def _check_change(old: dict[str, Identity | str], new: dict[str, Identity | str], moving: bool) -> None:
    """Anything will do in the place of a store that does not answer, but for credentials that etcd has refused."""
    before, after = _clusters(old), _clusters(new)
    if before and not after:
        changed = "URLs" if moving else "certificates and password"
        raise UserError(f"records: etcd takes the old {changed}, but not the new: {new.popitem()[1]}")
    if not after and (refusal := next((why for why in new.values() if why in REFUSALS), None)):
        raise UserError(f"records: etcd answers, but {refusal}")
    if moving and before and after - before:
        raise UserError("records.etcd: this is another cluster, and the old one still answers. Stop that one first")


def _clusters(found: dict[str, Identity | str]) -> set[str]:
    return {each.cluster for each in found.values() if isinstance(each, Identity)}


def _most_are_other(reasons: dict[int, str], members: int) -> bool:
    return 2 * list(reasons.values()).count(OTHER) >= members


def _identity(reply: Transaction) -> Identity:
    return Identity(f"etcd cluster {int(reply.header.cluster_id):x}", reply.responses[0].response_range.value())


def _record(reply: Transaction) -> Range:
    return reply.responses[1].response_range


def _reading(reply: Transaction, at: int = 1) -> Reading:
    """A key that is deleted and written again counts its puts from 1, so that is a new era too."""
    if not (found := reply.responses[at].response_range.kvs):
        return Reading(None, str(reply.era), 0)
    return Reading(found[0].value, f"{reply.era}, created at {found[0].create_revision}", int(found[0].version))


def _credentials(settings: RecordSettings) -> EtcdCredentials:
    usual = TlsSettings() if any(url.startswith("https:") for url in settings.etcd) else None
    return EtcdCredentials(client_context(settings.tls or usual, identify=True), _account(settings))


def _files_digest(settings: RecordSettings) -> bytes:
    """Of the certificates and the password. One that cannot be read is reported as it is loaded."""
    tls, digest = settings.tls or TlsSettings(), sha256()
    for name in filter(None, (tls.ca, tls.cert, tls.key, settings.password_file)):
        with suppress(OSError):
            digest.update(sha256(Path(name).read_bytes()).digest())
    return digest.digest()


def _account(settings: RecordSettings) -> dict[str, str] | None:
    if settings.user is None or settings.password_file is None:
        return None
    if not (password := read_text(Path(settings.password_file)).rstrip("\n")):
        raise UserError(f"{settings.password_file}: there is no password in it")
    return {"name": settings.user, "password": password}


def _deadline(after_s: float) -> float:
    return asyncio.get_running_loop().time() + after_s
