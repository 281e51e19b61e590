"""The events that one process saw, as JSON lines, for the checker to merge."""

from pathlib import Path

import msgspec


class History:
    """Appends, so a restarted process carries on in the same file. `t` is the process's `Clock` time."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("ab")

    @property
    def closed(self) -> bool:
        return self._file.closed

    def add(self, t: float, event: str, **keys: object) -> None:
        self._file.write(msgspec.json.encode({"t": t, "event": event, **keys}) + b"\n")

    def flush(self) -> None:
        self._file.flush()

    def close(self) -> None:
        self._file.close()
