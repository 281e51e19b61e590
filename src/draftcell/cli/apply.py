"""`draftcell apply`"""

import asyncio
import sys
from collections import defaultdict
from collections.abc import Collection, Mapping
from pathlib import Path

import msgspec

from draftcell import __version__
from draftcell.admin.causes import some
from draftcell.admin.client import AbsentError, AdminClient, AdminError, AdminRefusedError, alive, answering
from draftcell.cli.options import LOCAL_FLEET, ONLY_ABSENT, FleetPath, Several
from draftcell.cli.reload import RELOAD_WITHIN_S, reload_all
from draftcell.editions import edits
from draftcell.editions.coverage import uncovered
from draftcell.editions.edition import Edition, FleetFile, carried_over, latest, next_edition
from draftcell.editions.shelf import Sealed, Shelf, Shelved, sealed_body
from draftcell.errors import UserError
from draftcell.protocol.admin import ServerStatus
from draftcell.protocol.peer import Record
from draftcell.records.client import opened_for_command
from draftcell.records.lineage import Lineage, decoded
from draftcell.records.store import LINEAGE, Store, StoreError
from draftcell.settings import Fleet, ServerSettings, check_ports, check_verifiers

UNKNOWN = "unknown"  # stands for the settings of a fleet that has run, if nothing that answers has them
NO_NAMES = {"revoked": ()}
START_WITHIN_S = 15.0  # for the next new server to answer. Each looks in the record store every 3 s at most.
ASK_EVERY_S = 0.5

Answers = Mapping[str, ServerStatus | AdminError]


def apply(
    *,
    fleet: FleetPath = LOCAL_FLEET,
    check: bool = False,
    deleting: Several | None = None,
    over: Several | None = None,
) -> None:
    """Show what an edit of the fleet file changes, have every server check it, and then give it to them all.

    A refused edit changes nothing. Exits with 3 if only servers that do not answer are left, each of which takes the
    settings when it returns, and with 1 if another server has not taken them. It is safe to run again.
    New servers are given 15 s to start, and again each time that one does.
    The file gets a line `edition = ...`, by which the next run knows what it is an edit of.
    While the record store is down, only `revoked` can be changed.

    Examples: `draftcell apply --fleet fleet.toml --check`, `draftcell apply --fleet fleet.toml --deleting 7`

    Parameters
    ----------
    check
        Stop before anything is changed.
    deleting
        The cells to remove, or `retention_s` to shorten that. Either deletes saved sessions, and so must be named.
        So must a silent home or disk of a site that is removed or given another address, once its folder is gone.
    over
        Editions to replace, although the file is not an edit of them.
    """
    sys.exit(asyncio.run(apply_file(fleet, check, deleting or (), over or ())))


async def apply_file(
    path: Path,
    check: bool = False,
    deleting: Collection[str] = (),
    over: Collection[str] = (),
    without: Collection[str] = (),
) -> int:
    """The servers in `without` need not take the edition."""
    file = FleetFile(path)
    check_ports(fleet := file.fleet(Edition(file.shared)))
    async with opened_for_command(file.own.records) as store, AdminClient(fleet) as admin:
        shelf, down = Shelf(store, file.own), None
        try:
            found, lineage = await shelf.read(), await store.read(LINEAGE)
        except StoreError as error:
            found, lineage, down = Shelved(None, Sealed(), None), None, error
        servers = _servers(fleet, *[file.fleet(found.edition)] if found.edition else [])
        answers: Answers = await admin.statuses(servers.values())
        _check_release(answers, decoded(lineage, Lineage))
        answers, known = await _survey(admin, file, servers, found, answers)
        only_names = bool(known) and all(each.settings | NO_NAMES == file.shared | NO_NAMES for each in known)
        if down and not only_names:
            raise StoreError(f"{down}. Without it, only `revoked` can be changed, on servers that answer")
        edition = _edit(file, known, answers, deleting, over)
        await _check_sites(store, fleet, [file.fleet(each) for each in known if each.settings], answers, deleting)
        sealed_body(edition)  # so that the store can take it, now or when it is back
        # A server obeys a revocation whatever else it lacks, so none may keep the others from it.
        if not (only_names and edition not in known and answering(answers)):
            await _try_out(admin, [servers[name] for name in answering(answers)], edition, answers)
        if UNKNOWN not in over and (why := _unseen(file, known, answers, has_run=bool(lineage))):
            advice = f"Start a server that has them, or add --over {UNKNOWN}"
            raise UserError(f"nothing was applied: {why}, so nothing shows what this would delete. {advice}")
        if check:
            return 0
        try:
            if not (down or shelf.holds(found, edition) or await shelf.write(found, edition)):
                raise UserError("the record store's settings changed meanwhile, so nothing was applied. Run this again")
        except StoreError as error:  # one that is over its quota still answers reads
            if not (only_names and answering(answers)):
                raise
            down = error
    told = [server for name, server in servers.items() if name in answering(answers) or fleet.server(name)]
    if down:
        print("the record store does not answer, and gets the edition once it does")
    # Servers take nothing from a new store until it is adopted.
    if direct := bool(down or (only_names and answering(answers) and not lineage)):
        answers = await _give(fleet, told, edition)
    # A file that named an edition which nothing has could not be applied again.
    kept = not down or any(status.edition == edition.id for status in answering(answers).values())
    if kept and (trouble := file.note_base(edition.id)):
        print(trouble, file=sys.stderr)
    if not direct:
        answers = await reload_all(fleet, told)
        taken = {name for name, status in answering(answers).items() if status.edition == edition.id}
        if only_names and (behind := [servers[name] for name in alive(answers) if name not in taken]):
            answers = {**answers, **await _give(fleet, behind, edition)}  # they may not reach the store
        listed = _servers(*(file.fleet(each) for each in known if each.settings))
        joining = [each for each in fleet.servers if each.name not in listed and each.name not in without]
        answers = await _await_starts(fleet, joining, answers)
    return _report(fleet, edition, answers, without)


def _unseen(file: FleetFile, known: list[Edition], answers: Answers, has_run: bool) -> str:
    """Why silent servers may have settings that this edit would replace without having been compared with them."""
    if has_run and not known:
        return "no server answers and the record store has no settings"
    seen = any(file.base in (each.id, *each.past) for each in known)
    if file.base and not seen and len(answering(answers)) < len(answers):
        return f"neither the record store nor a server that answers has the settings of edition {file.base}"
    return ""


async def _await_starts(fleet: Fleet, joining: list[ServerSettings], answers: Answers) -> Answers:
    """A server opens no port until an edition lists it, so a new one that was silent is given time to start."""
    loop, latest_answers = asyncio.get_running_loop(), dict(answers)
    give_up_at = loop.time() + START_WITHIN_S
    silent = [each for each in joining if isinstance(answers[each.name], AbsentError)]
    if silent:
        print(f"waiting for {some([each.name for each in silent])} to start", flush=True)
    async with AdminClient(fleet) as admin:
        while silent and loop.time() < give_up_at:
            await asyncio.sleep(ASK_EVERY_S)
            latest_answers |= await admin.statuses(silent)
            if started := answering({each.name: latest_answers[each.name] for each in silent}):
                silent = [each for each in silent if each.name not in started]
                give_up_at = loop.time() + START_WITHIN_S
    return latest_answers


async def _give(fleet: Fleet, servers: list[ServerSettings], edition: Edition) -> Answers:
    """With no store to bring it back, a server has the edition only once that is on its disk."""
    answers = await reload_all(fleet, servers, msgspec.json.encode(edition))
    concerns = ((name, each) for name, status in answering(answers).items() for each in status.concerns)
    return answers | {name: AdminError(each.text) for name, each in concerns if each.unsaved}


def _servers(*fleets: Fleet) -> dict[str, ServerSettings]:
    """Each at its address in the last fleet that has it."""
    return {server.name: server for fleet in fleets for server in fleet.servers}


def _check_release(answers: Answers, lineage: Lineage | None) -> None:
    """Another release may be unable to read what this one stores. The servers know better than a restored store."""
    releases = {status.release for status in answering(answers).values()} or ({lineage.release} if lineage else set())
    if releases and __version__ not in releases:
        advice = "Use the `draftcell` of its own release, or finish the upgrade first"
        raise UserError(f"nothing was applied, as the fleet does not run {__version__}. {advice}")


async def _survey(
    admin: AdminClient, file: FleetFile, servers: dict[str, ServerSettings], found: Shelved, answers: Answers
) -> tuple[Answers, list[Edition]]:
    """The servers know of editions that a restored store does not, and those may add to `servers`."""
    known = {found.sealed.id: found.edition or Edition({}, found.sealed.id)} if found.sealed.id else {}
    unapplied = []  # any two of which may differ
    for name, status in answering(answers).items():
        if not status.edition:
            unapplied.append(servers[name])
        elif status.edition not in known or not known[status.edition].settings:
            known[status.edition] = await admin.get(servers[name], "/settings", Edition)
    own_files = await asyncio.gather(*(admin.get(server, "/settings", Edition) for server in unapplied))
    last = latest([*known.values(), *{msgspec.json.encode(each): each for each in own_files}.values()])
    theirs = _servers(*(file.fleet(each) for each in last if each.settings))
    more = [server for name, server in theirs.items() if servers.get(name) != server and name not in answering(answers)]
    servers.update({server.name: server for server in more})
    return {**answers, **await admin.statuses(more)}, last


def _edit(
    file: FleetFile, last: list[Edition], answers: Answers, deleting: Collection[str], over: Collection[str]
) -> Edition:
    """Prints what changes, and returns the edition to apply."""
    new, refusals = file.fleet(carried_over(file.shared, last)), list[str]()
    check_verifiers(new)
    if len(last) == 1 and last[0].id and last[0].settings == file.shared:
        print(f"no change from edition {last[0].id}")
        return last[0]
    working = {name for name, answer in answers.items() if not isinstance(answer, AbsentError)}
    working -= {name for name, status in answering(answers).items() if status.drained}
    running = {name for name, status in answering(answers).items() if status.engine and not status.draining}
    if not any(before.settings for before in last):
        refusals += uncovered(None, new, running)
    for before in last:
        edited = before.id in ("", file.base, *over) or file.base in before.same_as
        if not edited and before.settings != file.shared:
            what = f"edition {before.id}, applied {before.made}" if before.made else f"edition {before.id}"
            advice = "Take in what `draftcell settings` prints" if before.made else "Use the secret that opens it"
            refusals.append(f"this is not an edit of {what}. {advice}, or replace it with --over {before.id}")
        if before.settings:
            print(f"from edition {before.id}:" if before.id else "from the servers' own fleet files:")
            print(*(list(edits.changes(before.settings, file.shared)) or ["no change"]), sep="\n")
            refusals += edits.objections(old := file.fleet(before), new, working)
            refusals += uncovered(old, new, running)
            if not {*deleting}.issuperset(lost := edits.losses(old, new)):
                refusals.append(f"this deletes saved sessions. If you mean that, add --deleting {' '.join(lost)}")
    if refusals:
        raise UserError(f"{file.path}: nothing was applied: {'; '.join(dict.fromkeys(refusals))}")
    if not last:
        print(f"a new fleet of {len(new.servers)} servers and {len(new.cells)} cells")
    edition = next_edition(file.shared, [Edition({}, file.base), *last])
    for cell, station in edition.stations.items():
        if not any(before.stations.get(cell) == station for before in last):
            print(f"cell {cell} keeps the name of its station, {station}. To rename it, give it a `station`")
    return edition


async def _check_sites(store: Store, new: Fleet, old: list[Fleet], answers: Answers, emptied: Collection[str]) -> None:
    """A cell stops waiting for a site's machine that is removed or replaced. One that is never told could serve on."""
    staying = {(each.name, edits.address(each)) for each in new.servers}
    leaving = {each.name for fleet in old for each in fleet.servers if (each.name, edits.address(each)) not in staying}
    if not (untold := leaving.difference(answering(answers), emptied)):
        return
    cells = [cell for fleet in old for cell in fleet.cells]
    records = filter(None, (decoded(each.value, Record) for each in await store.look_at([cell.id for cell in cells])))
    sites = [*(cell.site for cell in cells), *(record.site for record in records)]
    if names := " ".join(sorted(name for name in untold if any(name in site for site in sites))):
        why = f"{names} cannot be told to leave its site, and could later serve beside the other servers"
        raise UserError(f"nothing was applied: {why}. Once its data folder is gone from there, add --deleting {names}")


async def _try_out(admin: AdminClient, servers: list[ServerSettings], edition: Edition, answers: Answers) -> None:
    body, refusals, waiting = msgspec.json.encode(edition), dict[str, AdminError](), defaultdict[str, list[str]](list)

    async def ask(server: ServerSettings) -> None:
        try:
            if key := (await admin.call("POST", server, "/settings/check", RELOAD_WITHIN_S, body)).postponed:
                waiting[key].append(server.name)
        except AdminRefusedError as error:
            refusals[server.name] = error
        except AdminError:
            pass  # it checks the edition again as it takes it

    await asyncio.gather(*map(ask, servers))
    if not servers:  # then this machine's secret or authority is not the fleet's
        refusals = {n: e for n, e in answers.items() if isinstance(e, AdminError) and not isinstance(e, AbsentError)}
    if refusals:
        raise UserError(f"nothing was applied: {'; '.join(_by_cause({n: str(e) for n, e in refusals.items()}))}")
    for key, names in waiting.items():
        print(f"{key} changes at the next `draftcell restart` of {some(sorted(names))}")


def _report(fleet: Fleet, edition: Edition, answers: Answers, without: Collection[str]) -> int:
    up, absent = answering(answers), [name for name, answer in answers.items() if isinstance(answer, AbsentError)]
    behind = {name: str(answer) for name, answer in answers.items() if name not in (*up, *absent)}
    for name, status in up.items():
        if status.edition != edition.id:
            reasons = (each.text for each in status.concerns if each.cause in ("settings", "records"))
            behind[name] = "; ".join(reasons) or "it has yet to read the record store"
    if waiting := [name for name, status in up.items() if status.postponed]:
        print(f"on {some(waiting)}, a cell's policy and uplink change when it next changes hands")
    taken = [server for server in fleet.servers if server.name in up and server.name not in behind]
    print(f"{len(taken)} of {len(fleet.servers)} servers have edition {edition.id}")
    lines = [f"no answer from {some(absent)}; each takes it when it starts or returns"] * bool(absent)
    undone = {name: each.text for name in up.keys() - behind for each in up[name].concerns if each.undone}
    for line in (*lines, *_by_cause(behind), *(f"reloaded only in part {each}" for each in _by_cause(undone))):
        print(line, file=sys.stderr)
    return 1 if behind.keys() - without else ONLY_ABSENT if absent else 0


def _by_cause(causes: dict[str, str]) -> list[str]:
    names = defaultdict[str, list[str]](list)
    for name, cause in sorted(causes.items()):
        names[cause.removeprefix(f"{name}: ")].append(name)
    return [f"on {some(each)}: {cause}" for cause, each in names.items()]
