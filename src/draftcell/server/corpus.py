"""Keeping a running server's corpus the same as its file."""

import asyncio
from collections.abc import Callable, Iterator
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
from draftcell.server.errands import run_errand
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
    output = await run_errand("draftcell.server.indexer", msgspec.json.encode(model), file)
    return np.frombuffer(output, np.int32).reshape(-1, COLUMNS)
