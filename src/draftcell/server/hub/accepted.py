"""The secrets, certificates and password that a server has accepted. Their files may since have been written over."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from tempfile import TemporaryFile

from msgspec.structs import asdict, replace

from draftcell.errors import UserError
from draftcell.settings import Fleet, TlsSettings
from draftcell.textfile import MOST_CHARS

SHARED_MEMORY = "/dev/shm"  # so that no key reaches a disk. Some builds of Python lack `os.memfd_create`.


@dataclass(frozen=True)
class AcceptedFiles:
    contents: dict[str, bytes] = field(repr=False)  # by name

    @classmethod
    def read(cls, fleet: Fleet) -> "AcceptedFiles":
        contents = {}

        def keep(name: str) -> str:
            with suppress(OSError), Path(name).open("rb") as file:  # whatever needs it says what is wrong
                contents[name] = file.read(MOST_CHARS + 1)
            return name

        _renamed(fleet, keep)
        return cls(contents)

    @contextmanager
    def named_by(self, fleet: Fleet) -> Iterator[Fleet]:
        """Those settings, with copies in memory for their files. OpenSSL takes a key only by a file's name."""
        with ExitStack() as stack:
            copies = {}
            for name, content in self.contents.items():
                copy = stack.enter_context(TemporaryFile(dir=SHARED_MEMORY))
                copies[name] = f"/proc/self/fd/{copy.fileno()}"
                Path(copies[name]).write_bytes(content)
            try:
                yield _renamed(fleet, lambda name: copies.get(name, name))
            except UserError as error:
                text = str(error)
                for name in sorted(copies, key=lambda name: -len(copies[name])):
                    text = text.replace(copies[name], name)
                raise UserError(text) from None


def _renamed(fleet: Fleet, new: Callable[[str], str]) -> Fleet:
    def tls(old: TlsSettings | None) -> TlsSettings | None:
        return old and TlsSettings(**{key: name and new(name) for key, name in asdict(old).items()})

    records, password = fleet.records, fleet.records.password_file
    return replace(
        fleet,
        secret_file=fleet.secret_file and new(fleet.secret_file),
        other_secret_files=tuple(map(new, fleet.other_secret_files)),
        tls=tls(fleet.tls),
        records=replace(records, tls=tls(records.tls), password_file=password and new(password)),
    )
