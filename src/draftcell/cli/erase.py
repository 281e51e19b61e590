"""`draftcell erase`"""

import asyncio
import random
import re
import secrets
import sys
import time
from collections.abc import Iterable

import msgspec

from draftcell.admin.client import AbsentError, AdminClient, AdminError
from draftcell.admin.dating import Dating
from draftcell.cli.options import LOCAL_FLEET, ONLY_ABSENT, FleetPath, Seconds
from draftcell.editions.current import current_fleet
from draftcell.editions.edition import Edition, FleetFile
from draftcell.errors import UserError
from draftcell.protocol.admin import ERASE_WITHIN_S, ERASURE_ID, Erased, Erasure, ServerStatus
from draftcell.protocol.greeting import UNNAMED_RELEASE
from draftcell.records.client import opened
from draftcell.records.store import ANSWER_WITHIN_S, LINEAGE, StoreError
from draftcell.sessions.births import new_id
from draftcell.sessions.erasures import owner, writes
from draftcell.settings import Fleet, ServerSettings, edition_number

RETRY_S = 0.5


def erase(phone: str, /, *, id: str | None = None, fleet: FleetPath = LOCAL_FLEET, timeout_s: Seconds = 15.0) -> None:
    """Erase one rider's sessions from every copy, in every cell.

    Exits with 0 once no server's files hold them. Exits with 3 if some have erased them and the rest do not answer,
    each of which erases them once it is back on this release. Exits with 1 if it is unfinished for any other reason.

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
    dating = None if id else Dating(phone)  # before anything that may be slow
    sys.exit(asyncio.run(_run(FleetFile(fleet), current_fleet(fleet), Erasure(phone, id or ""), dating, timeout_s)))


async def _run(file: FleetFile, fleet: Fleet, erasure: Erasure, dating: Dating | None, timeout_s: float) -> int:
    """A new erasure gets its id once another machine has given the date, and nothing is erased before then."""
    deadline = time.monotonic() + timeout_s
    async with AdminClient(fleet) as admin:
        if dating is None:
            _check_releases((await admin.statuses(fleet.servers)).values())
            return await _erase(admin, file, fleet, erasure, deadline, store_failure="")
        while True:
            _check_releases(await dating.ask(admin, fleet))
            if dating.answered:
                break
            if time.monotonic() > deadline:
                why = [f"the record store has not taken the erasure: {dating.store_failure}", *dating.failures]
                print(*why, "Nothing was erased, so run the command again", sep="\n", file=sys.stderr)
                return 1
            await asyncio.sleep(RETRY_S)
        erasure = Erasure(erasure.phone, new_id(dating.date, secrets.randbits(63)).hex())
        return await _erase(admin, file, fleet, erasure, deadline, dating.store_failure)


async def _erase(
    admin: AdminClient, file: FleetFile, fleet: Fleet, erasure: Erasure, deadline: float, store_failure: str
) -> int:
    """If the store has just failed, the servers are told before it is tried again."""
    answers: dict[str, Erased] = {}
    failures: dict[str, AdminError] = {}
    servers, editions = {each.name: each for each in fleet.servers}, {fleet.edition}
    body = msgspec.json.encode(erasure)

    async def tell(server: ServerSettings) -> None:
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

    packed = owner(erasure.phone) + bytes.fromhex(erasure.id)
    print(f"erasure {erasure.id}", flush=True)
    unrecorded = store_failure or await _record(fleet, packed)
    while True:
        await asyncio.gather(*(tell(each) for name, each in servers.items() if unrecorded or name not in answers))
        while added := [each for name, each in servers.items() if name not in answers and name not in failures]:
            await asyncio.gather(*map(tell, added))
        if any(answer.recorded for answer in answers.values()):  # this machine need not reach the store itself
            unrecorded = ""
        left = [failures[name] for name in servers if name not in answers]
        if not (unrecorded or left) or time.monotonic() > deadline:
            break
        await asyncio.sleep(RETRY_S)
        if unrecorded:
            unrecorded = await _record(fleet, packed)
    sessions = sum(answer.sessions for answer in answers.values())
    print(f"sessions erased: {sessions}; servers: {len(answers)} of {len(servers)}", flush=True)
    return _verdict(erasure, unrecorded, left, taken=bool(answers))


def _check_releases(statuses: Iterable[ServerStatus | AdminError]) -> None:
    """Those servers would not read the erasure until their upgrade, when it would take all that was asked since."""
    if old := [each.name for each in statuses if isinstance(each, ServerStatus) and each.release == UNNAMED_RELEASE]:
        raise UserError(
            f"nothing was erased, as {old[0]} runs {UNNAMED_RELEASE}: use its own `draftcell erase`, or upgrade first"
        )


async def _record(fleet: Fleet, packed: bytes) -> str:
    """Why the record store lacks the erasure, if it may."""
    try:
        async with opened(fleet.records) as store, asyncio.timeout(2 * ANSWER_WITHIN_S):
            if not await store.read(LINEAGE):
                return "no server has used it"
            while write := next(writes([packed[0]], await store.read_erasures([packed[0]]), packed), None):
                if not await store.write_erasures(write):  # another erasure came first
                    await asyncio.sleep(random.uniform(0, RETRY_S / 5))
            return ""
    except (StoreError, UserError, TimeoutError) as error:
        return str(error) or "no answer in time"


def _verdict(erasure: Erasure, unrecorded: str, left: list[AdminError], taken: bool) -> int:
    """Until a server has `taken` it, only the record store has it, and that needs no backup."""
    if not (unrecorded or left):
        return 0
    lines = [f"the record store has not taken the erasure: {unrecorded}"] if unrecorded else []
    lines += [f"{error}; its files may still hold the text" for error in left]
    if not (taken or unrecorded):
        lines.append("No server has saved the erasure, so it would be lost with the record store.")
    if only_absent := taken and not unrecorded and all(isinstance(error, AbsentError) for error in left):
        lines.append("A server that does not answer erases the text as soon as it is back, on this release.")
    print(*lines, f"To finish this erasure, run the command again with --id {erasure.id}", sep="\n", file=sys.stderr)
    return ONLY_ABSENT if only_absent else 1
