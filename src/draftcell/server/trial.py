"""A plug-in engine is tried before it first serves. The data folder records the pass, so that a restart is quick."""

import logging
from contextlib import suppress
from pathlib import Path

from draftcell.models.base import Verifier
from draftcell.models.load import PLUGIN, load_verifier, try_engine
from draftcell.models.plugin.identity import files_of, identity
from draftcell.ports import Clock
from draftcell.settings import ModelSettings
from draftcell.storage.files import write_durably

FILE_NAME = "engine-trial"

log = logging.getLogger(__name__)


class TrialRecord:
    """Owns the file, which holds the identity of the last engine to pass. Anything else in it matches no engine."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / FILE_NAME
        self._unsaved = b""

    async def load_verifier(self, settings: ModelSettings, clock: Clock, server: str) -> Verifier:
        """One that may serve."""
        if not settings.name.startswith(PLUGIN):
            return load_verifier(settings, clock, server)
        files = files_of(settings.name)
        verifier = load_verifier(settings, clock, server)
        line, passed = f"{identity(settings, verifier, files)}\n".encode(), False
        with suppress(OSError):
            passed = self._path.read_bytes() == line
        await try_engine(verifier, settings.name, passed)
        log.info("%s: the model passed its trial %s", server, "at an earlier start" if passed else "just now")
        self._unsaved = b"" if passed else line
        return verifier

    def save(self) -> None:
        """Call once the folder is this server's, so that a start which is refused leaves it as it was."""
        try:
            if self._unsaved:
                write_durably(self._path, self._unsaved)
        except OSError as error:
            log.warning("cannot write %s (%s), so the next start tries the engine again", self._path, error.strerror)
