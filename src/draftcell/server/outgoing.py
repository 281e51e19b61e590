"""The model that a server still runs, while its settings name another.

Running replies may have no other verifier of it. So a server gives it up only by stopping on purpose, and after a crash
or a power cut it starts with that model again.
"""

from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from draftcell.disk import checked_json
from draftcell.disk.files import write_durably
from draftcell.settings import ModelSettings

FILE_NAME = "outgoing-model"
MOST_STARTS = 3  # that never got as far as serving, after which the model itself may be the cause


class Outgoing(msgspec.Struct, frozen=True):
    model: ModelSettings
    pilot: bool = False
    starts: int = 0
    edition: int = 0  # the number of the last that named it


class OutgoingFile:
    """Owns that file of the data folder."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / FILE_NAME

    def for_start(self) -> Outgoing | None:
        if (found := self._read()) is None or found.starts >= MOST_STARTS:
            return None
        with suppress(OSError):  # a full disk must not stop the start
            self.keep(replace(found, starts=found.starts + 1))
        return found

    def keep(self, outgoing: Outgoing) -> None:
        if outgoing != self._read():
            write_durably(self._path, checked_json.encode(outgoing))

    def drop(self) -> None:
        with suppress(OSError):  # if it stays, `status` goes on asking for a restart
            self._path.unlink()

    def _read(self) -> Outgoing | None:
        with suppress(OSError, ValueError):
            return checked_json.decode(self._path.read_bytes(), Outgoing)
        return None
