"""The weights that a server's fingerprint names. Each new process of vLLM reads their files again."""

from concurrent.futures import ThreadPoolExecutor
from hashlib import file_digest, sha256
from pathlib import Path

from draftcell.models.plugin.interfaces import EngineError
from draftcell.models.real.files import ModelFiles


class Weights:
    """Owns their digest. That takes seconds for each gigabyte, so it is repeated only if a file has been written to."""

    def __init__(self, files: ModelFiles) -> None:
        files.fetch_weights()
        self._files = files
        self._stamps = self._read_stamps()
        self.digest = self._read_digest()

    def check(self) -> None:
        if self.written_since_check():
            stamps = self._read_stamps()
            if self._read_digest() != self.digest:
                raise EngineError("the model's weights have changed since this server started")
            self._stamps = stamps

    def written_since_check(self) -> bool:
        return self._read_stamps() != self._stamps

    def _read_stamps(self) -> dict[Path, tuple[int, int, int]]:
        stats = {path: path.stat() for path in self._files.weight_files()}
        return {path: (stat.st_ino, stat.st_size, stat.st_ctime_ns) for path, stat in stats.items()}

    def _read_digest(self) -> str:
        with ThreadPoolExecutor() as threads:
            return sha256("".join(threads.map(_digest, self._files.weight_files())).encode()).hexdigest()


def _digest(path: Path) -> str:
    with path.open("rb") as file:
        return file_digest(file, "sha256").hexdigest()
