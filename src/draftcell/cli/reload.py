"""`draftcell reload`"""

import asyncio
import sys
from pathlib import Path

from draftcell.admin.client import AbsentError, AdminClient, AdminError, ExpiredError, answering
from draftcell.cli.options import LOCAL_FLEET, ONLY_ABSENT, FleetPath, named_server
from draftcell.editions.current import current_fleet, running_edition
from draftcell.editions.edition import FleetFile
from draftcell.errors import UserError
from draftcell.protocol.admin import ServerStatus
from draftcell.settings import Fleet, ServerSettings, edition_number

RELOAD_WITHIN_S = 300.0  # a large corpus is indexed first
AT_ONCE = 8  # with a new password, each logs in to every member of etcd, which hashes slowly


def reload(*servers: str, fleet: FleetPath = LOCAL_FLEET) -> None:
    """Make servers read their own files again: the fleet file, secrets, certificates, corpus and files for phones.

    Exits with 3 if only servers that do not answer are left. Exits with 1 if any refused, and so keeps its old files,
    or could not finish, as when the identity provider is down. Each server reads the copies on its own machine, so put
    the new files there first. For an edit of the settings, use `draftcell apply`.

    Examples: `draftcell reload --fleet fleet.toml`, `draftcell reload north south --fleet fleet.toml`

    Parameters
    ----------
    servers
        Their names. The default is every server.
    """
    settings = current_fleet(fleet)
    chosen = [named_server(settings, name) for name in dict.fromkeys(servers)] or list(settings.servers)
    answers = asyncio.run(reload_all(settings, chosen))
    if not servers:
        answers |= asyncio.run(_reload_unlisted(fleet, settings, answering(answers)))
    for name, answer in answers.items():
        if isinstance(answer, AdminError):
            print(answer, file=sys.stderr)
        elif answer.postponed:
            print(f"{name}: {answer.postponed}")
    done, absent = answering(answers), sum(isinstance(answer, AbsentError) for answer in answers.values())
    undone = [(name, each.text) for name, status in done.items() for each in status.concerns if each.undone]
    for name, text in undone:
        print(f"{name}: only in part: {text}", file=sys.stderr)
    print(f"{len(done)} of {len(answers)} servers reloaded")
    sys.exit(1 if undone or len(done) + absent < len(answers) else ONLY_ABSENT if absent else 0)


async def _reload_unlisted(
    path: Path, fleet: Fleet, up: dict[str, ServerStatus]
) -> dict[str, ServerStatus | AdminError]:
    """While the record store is down, the servers may know of a later edition, which may have more of them."""
    if all(edition_number(status.edition) <= edition_number(fleet.edition) for status in up.values()):
        return {}
    if (edition := await running_edition(fleet)) is None:
        raise UserError(f"the servers have later settings than {path}, which may list others, so run this again")
    later = FleetFile(path).fleet(edition)
    return await reload_all(later, [server for server in later.servers if server.name not in up])


async def reload_all(
    fleet: Fleet, servers: list[ServerSettings], edition: bytes = b""
) -> dict[str, ServerStatus | AdminError]:
    async def ask(server: ServerSettings) -> ServerStatus | AdminError:
        try:
            client = admin
            try:
                await admin.status(server)  # so that a silent server is not waited for as a busy one is
            except ExpiredError:  # which only a reload can mend
                client = lenient
            async with turns:
                return await client.call(
                    "POST", server, "/settings" if edition else "/reload", RELOAD_WITHIN_S, edition
                )
        except AdminError as error:
            return error

    turns = asyncio.Semaphore(AT_ONCE)
    async with AdminClient(fleet) as admin, AdminClient(fleet, expired=True) as lenient:
        return dict(zip((each.name for each in servers), await asyncio.gather(*map(ask, servers)), strict=True))
