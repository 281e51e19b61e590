"""Keeping a running server's corpus the same as its file."""

import asyncio
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path

import msgspec
import numpy as np

from draftcell.cell.service import Resources
from draftcell.errors import UserError
from draftcell.guess.index import COLUMNS, Ids
from draftcell.guess.load import corpus_of
from draftcell.guess.samples import samples
from draftcell.protocol.admin import Concern
from draftcell.replication.context import logger
from draftcell.settings import ModelSettings

GLANCE_LINES = 5000


class CorpusLoader:
    """Owns which version of the file is in use. Another process indexes it, and a thread takes the result in."""

    def __init__(self, name: str, resources: Resources) -> None:
        self._name = name
        self._resources = resources
        self._version: object = None
        self._problem = ""
        self._one_at_a_time = asyncio.Lock()

    async def start(self) -> None:
        """A server that restarts must serve at once, so it makes no guesses until this is done."""
        try:
            (await self.prepare(self._resources.fleet.corpus))()
        except UserError as error:
            self._problem = f"the server makes no guesses: {error}"
            logger.error("%s: %s", self._name, self._problem)

    async def prepare(self, file: str | None) -> Callable[[], None]:
        """Returns what puts this file in use. Until that is called, nothing has changed."""
        file = None if self._resources.disk_only else file
        async with self._one_at_a_time:
            resources, version = self._resources, file and _version(Path(file))
            corpus = resources.corpus if file else None
            if file and version != self._version:
                nodes = await _index(file, resources.model)
                corpus = await asyncio.to_thread(corpus_of, nodes, resources.verifier.text)

        def use() -> None:
            if corpus is not None and corpus is not resources.corpus:
                logger.info("%s: guessing from %s, of %s tokens", self._name, file, f"{corpus.tokens:,}")
            resources.corpus, self._version, self._problem = corpus, version, ""

        return use

    def concerns(self) -> Iterator[Concern]:
        if self._problem:
            yield Concern("settings", self._problem)


def glance(file: str) -> None:
    """Raises for a file that is missing or of the wrong kind, in less time than a restart would miss."""
    for _ in islice(samples(Path(file)), GLANCE_LINES):
        pass


def _version(path: Path) -> object:
    try:
        status = path.stat()
    except OSError as error:
        raise UserError(f"{path}: cannot read the file: {error.strerror}") from None
    return path, status.st_size, status.st_mtime_ns, status.st_ctime_ns


async def _index(file: str, model: ModelSettings) -> Ids:
    arguments, pipe = (
        ("-P", "-m", "draftcell.server.indexer", msgspec.json.encode(model), file),
        asyncio.subprocess.PIPE,
    )
    try:
        child = await asyncio.create_subprocess_exec(sys.executable, *arguments, stdout=pipe, stderr=pipe)
    except OSError as error:
        raise UserError(f"{file}: cannot start indexing it: {error.strerror}") from None
    try:
        output, errors = await child.communicate()
    finally:
        with suppress(ProcessLookupError):
            child.kill()
    if child.returncode:
        last = errors.decode(errors="replace").strip().rpartition("\n")[2]
        raise UserError(last if child.returncode == 2 else f"{file}: indexing it failed: {last or child.returncode}")
    return np.frombuffer(output, np.int32).reshape(-1, COLUMNS)
