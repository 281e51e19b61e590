"""`draftcell erase`"""

import asyncio
import random
import re
import secrets
import sys
import time
from collections.abc import Iterable
from contextlib import suppress
from math import inf

import msgspec
from msgspec.structs import replace

from draftcell import __version__
from draftcell.admin.client import AbsentError, AdminClient, AdminError
from draftcell.cli.options import LOCAL_FLEET, ONLY_ABSENT, FleetPath, Seconds
from draftcell.editions.current import current_fleet
from draftcell.editions.edition import Edition, FleetFile
from draftcell.errors import UserError
from draftcell.protocol.admin import ERASE_WITHIN_S, ERASURE_ID, Erased, Erasure, ServerStatus
from draftcell.protocol.greeting import UNNAMED_RELEASE
from draftcell.records.client import opened
from draftcell.records.store import ANSWER_WITHIN_S, LINEAGE, StoreError
from draftcell.sessions.erasures import CLOCK_RATE, new_id, owner, writes
from draftcell.settings import Fleet, ServerSettings, edition_number

RETRY_S = 0.5


def erase(phone: str, /, *, id: str | None = None, fleet: FleetPath = LOCAL_FLEET, timeout_s: Seconds = 15.0) -> None:
    """Erase one rider's sessions from every copy, in every cell.

    Exits with 0 once no server's files hold them. Exits with 3 if only servers that do not answer are left, each of
    which erases them once it is back on this release. Exits with 1 if the erasure is unfinished for any other reason.

    A reply that the rider is reading ends in an error. Other riders notice nothing. It is safe to run again.

    Example: `draftcell erase rider-17 --fleet fleet.toml`

    Parameters
    ----------
    phone
        The name in the rider's tokens, or in the `user` field of her requests through a gateway.
    id
        Finish the erasure that printed this id. That spares the sessions which the rider has begun since.
    timeout_s
        How long to keep trying the servers and the record store.
    """
    if not phone or phone != phone.encode(errors="replace").decode():
        raise UserError("PHONE: give the name that is in the rider's tokens")
    if id is not None and not re.match(ERASURE_ID, id):
        raise UserError("--id: give the 16 characters that the unfinished run printed")
    settings, erasure = current_fleet(fleet), Erasure(phone, id or new_id(time.time(), secrets.randbits(63)).hex())
    sys.exit(asyncio.run(_erase(FleetFile(fleet), settings, erasure, time.monotonic() + timeout_s)))


async def _erase(file: FleetFile, fleet: Fleet, erasure: Erasure, deadline: float) -> int:
    answers: dict[str, Erased] = {}
    failures: dict[str, AdminError] = {}
    servers, editions = {each.name: each for each in fleet.servers}, {fleet.edition}

    async def tell(server: ServerSettings) -> None:
        ours = getattr(statuses.get(server.name), "release", __version__) == __version__  # 0.5.0 refuses an age
        body = msgspec.json.encode(replace(erasure, age_s=max(time.monotonic() - made_at, 0.0)) if ours else erasure)
        try:
            async with admin.request("POST", server, "/erase", ERASE_WITHIN_S + 2, body) as response:
                answer = msgspec.json.decode(await response.read(), type=Erased)
            if answer.edition not in editions:  # with the store out of reach, this machine's file may be old
                theirs = file.fleet(await admin.get(server, "/settings", Edition))
                if edition_number(theirs.edition) >= edition_number(fleet.edition):
                    servers.update({each.name: each for each in theirs.servers})
                editions.add(answer.edition)
            answers[server.name] = answer
        except AdminError as error:
            failures[server.name] = error

    unrecorded, packed = "it has not been asked", owner(erasure.phone) + bytes.fromhex(erasure.id)
    async with AdminClient(fleet) as admin:
        _check_releases((statuses := await admin.statuses(fleet.servers)).values())
        print(f"erasure {erasure.id}", flush=True)
        made_at = inf  # it counts from when the store has it. Servers would differ over an earlier time.
        while True:
            if unrecorded:
                unrecorded, age_s = await _record(fleet, packed)
                made_at = inf if unrecorded else time.monotonic() - age_s
            await asyncio.gather(*(tell(each) for name, each in servers.items() if unrecorded or name not in answers))
            while added := [each for name, each in servers.items() if name not in answers and name not in failures]:
                await asyncio.gather(*map(tell, added))
            if any(answer.recorded for answer in answers.values()):  # this machine need not reach the store itself
                unrecorded = ""
            left = [failures[name] for name in servers if name not in answers]
            if not (unrecorded or left) or time.monotonic() > deadline:
                break
            await asyncio.sleep(RETRY_S)
    sessions = sum(answer.sessions for answer in answers.values())
    print(f"sessions erased: {sessions}; servers: {len(answers)} of {len(servers)}", flush=True)
    return _verdict(erasure, unrecorded, left)


def _check_releases(statuses: Iterable[ServerStatus | AdminError]) -> None:
    """Those servers would not read the erasure until their upgrade, when it would take all that was asked since."""
    if old := [each.name for each in statuses if isinstance(each, ServerStatus) and each.release == UNNAMED_RELEASE]:
        raise UserError(
            f"nothing was erased, as {old[0]} runs {UNNAMED_RELEASE}: use its own `draftcell erase`, or upgrade first"
        )


async def _record(fleet: Fleet, packed: bytes) -> tuple[str, float]:
    """Why the record store lacks the erasure, if it may, and for how long it has had it, at least."""
    try:
        async with opened(fleet.records) as store, asyncio.timeout(2 * ANSWER_WITHIN_S):
            if not await store.read(LINEAGE):
                return "no server has used it", 0.0
            while write := next(writes([packed[0]], await store.read_erasures([packed[0]]), packed), None):
                if not await store.write_erasures(write):  # another erasure came first
                    await asyncio.sleep(random.uniform(0, RETRY_S / 5))
            await store.start_age(packed)
            with suppress(StoreError):  # it is recorded all the same
                return "", CLOCK_RATE * await store.age_s(packed)
            return "", 0.0
    except (StoreError, UserError, TimeoutError) as error:
        return str(error) or "no answer in time", 0.0


def _verdict(erasure: Erasure, unrecorded: str, left: list[AdminError]) -> int:
    if not (unrecorded or left):
        return 0
    lines = [f"the record store has not taken the erasure: {unrecorded}"] if unrecorded else []
    lines += [f"{error}; its files may still hold the text" for error in left]
    if only_absent := not unrecorded and all(isinstance(error, AbsentError) for error in left):
        lines.append("A server that does not answer erases the text as soon as it is back, on this release.")
    print(*lines, f"To finish this erasure, run the command again with --id {erasure.id}", sep="\n", file=sys.stderr)
    return ONLY_ABSENT if only_absent else 1
