"""Damage to a data folder, made without knowing what is inside its files."""

import contextlib
import os

SECTOR = 4096


def cut(rng, path):
    os.truncate(path, rng.randint(0, path.stat().st_size))


def delete(rng, path):
    path.unlink()


def zero_a_sector(rng, path):
    size = path.stat().st_size
    with path.open("r+b") as file:
        start = file.seek(rng.randint(0, size) // SECTOR * SECTOR)
        file.write(bytes(min(SECTOR, size - start)))


def flip_a_bit(rng, path):
    with path.open("r+b") as file:
        if content := file.read().rstrip(b"\0"):
            at = file.seek(rng.randrange(len(content)))
            file.write(bytes([content[at] ^ 1 << rng.randrange(8)]))


def mangle(rng, folder):
    """Harm a few of the cells' files in place, and return what was done to which."""
    paths, done = sorted(folder.glob("cell-*/*")), {}
    for path in rng.sample(paths, min(len(paths), rng.choice([1, 2, 6]))):
        with contextlib.suppress(FileNotFoundError):  # a running server had done with it
            (harm := rng.choice([cut, delete, zero_a_sector, flip_a_bit]))(rng, path)
            done[str(path.relative_to(folder))] = harm.__name__
    return done
