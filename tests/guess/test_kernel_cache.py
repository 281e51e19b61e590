"""Whatever a power cut or a full disk leaves of Numba's cache, kernels still compile and give the right answers."""

import os
import subprocess
import sys

import pytest

pytest.importorskip("numba")

PROGRAM = """
import resource, signal, sys
from draftcell.jit import scalar_kernel

@scalar_kernel
def scaled(number):
    return number * 0x1234567

if sys.argv[1:]:
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (10, 10))
print(scaled(2), scaled(0.5), sum(scaled.stats.cache_hits.values()))
"""
ANSWERS = f"{2 * 0x1234567} {0.5 * 0x1234567}"


def run(folder, *arguments):
    """The answers, and how many of the two kernels came from the cache."""
    if not (program := folder / "kernels.py").exists():
        program.write_text(PROGRAM)
    env = {**os.environ, "NUMBA_CACHE_DIR": str(folder / "cache")}
    done = subprocess.run([sys.executable, program, *arguments], env=env, capture_output=True, text=True, timeout=300)
    assert done.returncode == 0, done.stderr
    return done.stdout.strip()


def empty(indexes, codes):
    for file in indexes + codes:
        file.write_bytes(b"")


def cut_the_code(indexes, codes):
    for file in codes:
        os.truncate(file, file.stat().st_size // 2)


def change_a_constant(indexes, codes):
    for file in codes:
        file.write_bytes(file.read_bytes().replace((0x1234567).to_bytes(4, "little"), bytes(4)))


def swap_the_codes(indexes, codes):
    for file, content in zip(codes, [file.read_bytes() for file in reversed(codes)], strict=True):
        file.write_bytes(content)


@pytest.mark.parametrize("damage", [empty, cut_the_code, change_a_constant, swap_the_codes])
def test_a_damaged_cache_is_made_again(tmp_path, damage):
    assert run(tmp_path) == f"{ANSWERS} 0"
    damage(sorted(tmp_path.rglob("*.nbi")), sorted(tmp_path.rglob("*.nbc")))
    assert run(tmp_path) in (f"{ANSWERS} 0", f"{ANSWERS} 1")
    assert run(tmp_path) == f"{ANSWERS} 2"


def test_a_full_disk_only_leaves_the_cache_empty(tmp_path):
    assert run(tmp_path, "with a full disk") == f"{ANSWERS} 0"
