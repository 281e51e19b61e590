"""Power cuts for real servers. A kill leaves the kernel's cache, so by itself it cannot show a missing sync."""

import ctypes
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

import psutil
from real_fleet import until
from tools import need

AT_FDCWD = -100
SECTOR_BYTES = 512


class Platter:
    """Owns what has been synced in the folders whose paths begin with `prefix`, by processes with its `environment`."""

    def __init__(self, folder, prefix):
        folder.mkdir()
        library = folder / "unsynced.so"
        subprocess.run([need("cc"), "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c")], check=True)
        self.environment = {"LD_PRELOAD": library, "UNSYNCED_PLATTER": folder, "UNSYNCED_PREFIX": prefix}
        self._folder, self._library = folder, ctypes.CDLL(library)

    def cut_power(self, fleet, survives=lambda: False):
        """Kill every server. Each sector, size and name that was not synced is lost, unless it `survives`."""
        servers = [psutil.Process(server.process.pid) for server in fleet.servers.values()]
        processes = [*servers, *(child for server in servers for child in server.children(recursive=True))]
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        until(lambda: all(map(_ended, processes)))
        for name, server in fleet.servers.items():
            server.process.wait()
            root, rebuilt = fleet.folder / name, self._folder / "rebuilt"
            self._rebuild(self._identity(root), rebuilt, self._cached(root), survives)
            shutil.rmtree(root)
            rebuilt.rename(root)
            for identity, content in self._cached(root).items():
                (self._folder / identity).write_bytes(content)

    def _identity(self, path):
        identity = ctypes.create_string_buffer(256)
        assert self._library.identify(AT_FDCWD, bytes(path), identity)
        return identity.value.decode()

    def _cached(self, root):
        """What a sync of each file and folder would leave."""

        def listing(folder):
            return "".join(f"{self._identity(path)} {path.name}\n" for path in folder.iterdir()).encode()

        paths = root, *root.rglob("*")
        return {self._identity(path): listing(path) if path.is_dir() else path.read_bytes() for path in paths}

    def _rebuild(self, identity, path, cached, survives):
        synced = self._folder / identity
        old = synced.read_bytes() if synced.exists() else b""
        new = cached.get(identity, old)
        if identity.startswith("folder"):
            path.mkdir(0o700)
            old, new = (dict(line.split(" ", 1)[::-1] for line in each.decode().splitlines()) for each in (old, new))
            for name in sorted(old | new):
                if child := (new if survives() else old).get(name):
                    self._rebuild(child, path / name, cached, survives)
        else:
            size = len(new if survives() else old)
            old, new = old.ljust(size, b"\0"), new + old[len(new) :]
            sectors = ((new if survives() else old)[at : at + SECTOR_BYTES] for at in range(0, size, SECTOR_BYTES))
            path.touch(0o600)
            path.write_bytes(b"".join(sectors)[:size])


def _ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
    except psutil.NoSuchProcess:
        return True
