"""Applying a changed fleet file, and changed secrets and certificates, to a running server."""

import asyncio
from pathlib import Path
from typing import Protocol

from msgspec.structs import replace

from draftcell.cell.node import Node
from draftcell.errors import UserError
from draftcell.net.security import Security
from draftcell.protocol.phone import File
from draftcell.records.store import Store
from draftcell.replication.context import logger
from draftcell.server.corpus import CorpusLoader
from draftcell.server.directory import Directory
from draftcell.server.provider import Provider
from draftcell.settings import PORTS, Fleet, check_addresses, load_fleet


class Publisher(Protocol):
    """Whatever has the phones' port."""

    files: dict[str, File]

    async def reload(self, fleet: Fleet) -> None: ...


class Reloader:
    """Owns the rule that a reload applies whole or not at all, and says what it could not apply."""

    def __init__(
        self,
        file: Path,
        node: Node,
        security: Security,
        store: Store,
        phones: Publisher,
        corpus: CorpusLoader,
        provider: Provider,
        listens_on_host: bool,
    ) -> None:
        self._file = file
        self._one_at_a_time = asyncio.Lock()
        self._node = node
        self._security = security
        self._store = store
        self._phones = phones
        self._corpus = corpus
        self._provider = provider
        self._started_with = node.resources.fleet
        (self._me,) = [server for server in self._started_with.servers if server.name == node.me.name]
        self._own_keys = (*PORTS, "verifier", "host") if listens_on_host else (*PORTS, "verifier")

    async def reload(self) -> str:
        """Returns what applies only later, if anything does."""
        async with self._one_at_a_time:
            return await self._reload()

    async def _reload(self) -> str:
        node, before = self._node, self._node.resources.fleet
        try:
            fleet = load_fleet(self._file)
            check_addresses(fleet)
            if key := self._needs_restart(fleet):
                raise UserError(f"{key}: changing this needs a restart")
            newer = self._security.read_again(fleet, (fleet.server(node.me.name) or self._me).host)
            self._check_rotation(newer)
            use_corpus = await self._corpus.prepare(fleet.corpus)
            use_provider = await self._provider.prepare(fleet.riders)
            await self._store.reload(fleet.records)
            await self._phones.reload(fleet)
        except UserError as error:
            raise UserError(f"{error}; nothing was reloaded") from error
        self._security.become(newer)
        node.reload(fleet)
        use_corpus()
        use_provider()
        self.open_directory()
        later = _applies_later(before, fleet, node)
        logger.info("%s: reloaded%s", node.me.name, later and f"; {later}")
        return later

    def open_directory(self) -> None:
        resources = self._node.resources
        tokenizer = resources.verifier.tokenizer
        resources.listener.directory = Directory(resources.fleet, self._me.name, tokenizer, self._phones.files)

    def _needs_restart(self, fleet: Fleet) -> str | None:
        first, name = self._started_with, self._node.me.name
        changed = [key for key, value in _fixed(fleet).items() if value != _fixed(first)[key]]
        if (me := fleet.server(name)) is not None:
            changed += [key for key in self._own_keys if getattr(me, key) != getattr(self._me, key)]
        if most_padding(fleet) > most_padding(first):
            changed.append("bytes_per_draft_token")
        return next(iter(changed), None)

    def _check_rotation(self, newer: Security) -> None:
        """Servers reload one by one, so those that have and those that have not must accept each other's tokens."""
        old, new = self._security.credentials, newer.credentials
        if not old.accepts_tokens_of(new):
            raise UserError("secret_file: list a new secret in other_secret_files first, and reload every server")
        if not new.accepts_tokens_of(old):
            raise UserError("other_secret_files: keep the old secret here until every server signs with the new one")


def _fixed(fleet: Fleet) -> dict[str, object]:
    """The way to etcd may change, but not which records are meant."""
    records = fleet.records
    return {"model": fleet.model, "records": ("etcd", records.prefix) if records.etcd else records}


def most_padding(fleet: Fleet) -> int:
    return max((cell.bytes_per_draft_token for cell in fleet.cells), default=0)


def _applies_later(before: Fleet, after: Fleet, node: Node) -> str:
    old = {cell.id: cell for cell in before.cells}
    waiting = [
        str(cell.id)
        for cell in after.cells
        if cell.id in old and cell.id in node.cells and node.cells[cell.id].service is not None
        if after.control != before.control or replace(cell, home="") != replace(old[cell.id], home="")
    ]
    return f"the policy and uplink of cell {', '.join(waiting)} change when it next changes hands" if waiting else ""
