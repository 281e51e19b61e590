"""A server's heap in huge pages. It wakes with a cold TLB, and in a virtual machine each miss walks two page tables.

See journal/flat-profiles.md.
"""

import ctypes
import mmap
import os
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

SETTING = Path("/sys/kernel/mm/transparent_hugepage/enabled")
MADV_COLLAPSE = 25  # since Linux 6.1. An older kernel refuses it, which does no harm.
PAGE_BYTES, HUGE_BYTES = 4096, 2 << 20
PAGES = HUGE_BYTES // PAGE_BYTES
LEAST_RESIDENT = 0.9  # of a huge page, since the kernel fills the rest with zeros
LARGEST_REGION_BYTES = 256 << 20  # a larger one is a model's
FIRST_AFTER_S, EVERY_S = 5.0, 60.0  # phones resume first, and the heap then grows with the riders
ENTRY_BYTES, ABSENT = 8, bytes(range(128))  # in the page map, the top bit of an entry's last byte marks a resident page


def keep_heap_in_huge_pages() -> None:
    """On a thread, since the kernel may have to compact memory first. The loop waits for one page's copy at most."""
    if mmap.PAGESIZE == PAGE_BYTES:
        threading.Thread(target=_keep, name="huge pages", daemon=True).start()


def _keep() -> None:
    madvise = ctypes.CDLL(None).madvise
    madvise.argtypes = ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int
    time.sleep(FIRST_AFTER_S)
    while True:
        with suppress(OSError):
            if "[never]" not in SETTING.read_text():  # the call itself would overrule the host's operator
                for address in well_filled(Path("/proc/self/maps").read_bytes(), Path("/proc/self/pagemap")):
                    madvise(address, HUGE_BYTES, MADV_COLLAPSE)
        time.sleep(EVERY_S)


def well_filled(maps: bytes, page_map: Path) -> list[int]:
    """The addresses at which a huge page would take hardly more memory than the small ones do."""
    addresses = []
    with page_map.open("rb", buffering=0) as file:
        for address in _places(maps):
            entries = os.pread(file.fileno(), PAGES * ENTRY_BYTES, address // PAGE_BYTES * ENTRY_BYTES)
            resident = entries[ENTRY_BYTES - 1 :: ENTRY_BYTES].translate(None, ABSENT)
            if len(resident) >= LEAST_RESIDENT * PAGES:
                addresses.append(address)
    return addresses


def _places(maps: bytes) -> Iterator[int]:
    """Where a huge page fits in private memory that no file backs."""
    for line in maps.splitlines():
        span, access, _, _, inode, *_ = line.split()
        if access == b"rw-p" and inode == b"0":
            start, end = (int(address, 16) for address in span.split(b"-"))
            if end - start <= LARGEST_REGION_BYTES:
                yield from range(start + -start % HUGE_BYTES, end - HUGE_BYTES + 1, HUGE_BYTES)
