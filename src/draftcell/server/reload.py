"""Applying a changed fleet file, and changed secrets and certificates, to a running server."""

import asyncio
from typing import Protocol

from msgspec.structs import replace

from draftcell.cell.node import Node
from draftcell.editions.denials import DenyList
from draftcell.errors import UserError
from draftcell.net.security import Security
from draftcell.protocol.phone import File
from draftcell.records.store import Store
from draftcell.replication.context import logger
from draftcell.server.config import Config, most_padding
from draftcell.server.corpus import CorpusLoader
from draftcell.server.directory import Directory
from draftcell.settings import PORTS, Fleet, check_addresses


class ReloadablePort(Protocol):
    """Whatever has the phones' port."""

    files: dict[str, File]

    async def reload(self, fleet: Fleet) -> None: ...


class Reloader:
    """Owns the rule that a reload applies whole or not at all, and says what it could not apply."""

    def __init__(self, config: Config, node: Node, store: Store, phones: ReloadablePort, corpus: CorpusLoader) -> None:
        self._node = node
        self._security, self._provider, self._me = config.security, config.provider, config.server
        self._store = store
        self._phones = phones
        self._corpus = corpus

    async def reload(self, fleet: Fleet) -> str:
        """Returns what applies only later, if anything does."""
        node, before = self._node, self._node.resources.fleet
        await asyncio.to_thread(_prepare, fleet)
        newer = self._security.read_again(fleet, (fleet.server(node.me.name) or self._me).host)
        check_rotation(self._security, newer)
        use_corpus = await self._corpus.prepare(fleet.corpus)
        use_provider = await self._provider.prepare(fleet.riders)
        await self._store.reload(fleet.records)
        await self._phones.reload(fleet)
        self._security.become(newer)
        node.reload(fleet)
        use_corpus()
        use_provider()
        self.open_directory()
        later = _applies_later(before, fleet, node)
        edition = fleet.edition and f" edition {fleet.edition}"
        logger.info("%s: reloaded%s%s", node.me.name, edition, later and f"; {later}")
        return later

    async def deny(self, denials: DenyList) -> None:
        """Put these over the settings in force. The origins are left to whoever owns the phones' port."""
        self._security.credentials.revoke(denials.revoked)
        self._node.reload(denials.over(self._node.resources.fleet))
        await self._provider.insist_on(denials.riders)

    def open_directory(self) -> None:
        resources = self._node.resources
        own = resources.model, resources.verifier.tokenizer, self._phones.files, resources.lender.engine.pilot
        resources.listener.directory = Directory(resources.fleet, self._me.name, *own, resources.lender.engine.wording)


def check_rotation(running: Security, newer: Security) -> None:
    """Servers reload one by one, so those that have and those that have not must accept each other's tokens."""
    old, new = running.credentials, newer.credentials
    if not old.accepts_tokens_of(new):
        raise UserError("secret_file: list a new secret in other_secret_files first, and reload every server")
    if not new.accepts_tokens_of(old):
        raise UserError("other_secret_files: keep the old secret here until every server signs with the new one")


def _prepare(fleet: Fleet) -> None:
    """The work that grows with the fleet, for another thread than the one that runs batches."""
    check_addresses(fleet)
    for cell in fleet.cells:
        fleet.candidates(cell)  # which the fleet keeps


def needs_restart(config: Config, fleet: Fleet) -> str:
    """The first key that a running server cannot change. The way to etcd may, but not which records are meant."""
    first, me = config.fleet, fleet.server(config.server.name) or config.server
    old, new = (("etcd", each.prefix) if each.etcd else each for each in (first.records, fleet.records))
    own = (*PORTS, "verifier", "disk_only", *(() if config.launch.listen else ["host"]))
    changed = {"records": old != new} | {key: getattr(me, key) != getattr(config.server, key) for key in own}
    changed |= {
        "model": fleet.model_of(me.name) != config.model,
        "bytes_per_draft_token": most_padding(fleet) > most_padding(first),
    }
    return next((key for key in changed if changed[key]), "")


def until_restart(config: Config, fleet: Fleet) -> Fleet:
    """All of those settings that can be in force meanwhile."""
    most = most_padding(config.fleet)
    cells = (replace(cell, bytes_per_draft_token=min(cell.bytes_per_draft_token, most)) for cell in fleet.cells)
    return replace(fleet, cells=tuple(cells))


def _applies_later(before: Fleet, after: Fleet, node: Node) -> str:
    old = {cell.id: cell for cell in before.cells}
    waiting = [
        str(cell.id)
        for cell in after.cells
        if cell.id in old and cell.id in node.cells and node.cells[cell.id].service is not None
        if after.control != before.control or replace(cell, home="") != replace(old[cell.id], home="")
    ]
    return f"the policy and uplink of cell {', '.join(waiting)} change when it next changes hands" if waiting else ""
