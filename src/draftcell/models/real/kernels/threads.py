"""Gives each of a pass's threads a core of its own.

The system may otherwise wake two of them on one core and leave them there. One then spins at each step of a pass
while the other cannot run, which adds about 160 ms to every pass.
"""

import os

import numba
import numpy as np
from numba import prange, types
from numpy.typing import NDArray

from draftcell.models.real.kernels.vectors import kernel

_set_affinity = types.ExternalFunction("sched_setaffinity", types.int32(types.int32, types.uintp, types.uintp))


def pin_threads() -> None:
    """Call on the thread that runs the passes. With many spare cores, other models may want some, so none is taken."""
    cores = sorted(os.sched_getaffinity(0)) if hasattr(os, "sched_setaffinity") else []  # a drafter may be off Linux
    threads = numba.get_num_threads()
    if 1 < threads <= len(cores) < 2 * threads:
        chosen = np.arange(cores[-1] // 64 * 64 + 64) == np.array(cores[-threads:])[:, None]
        _pin(np.packbits(chosen, axis=1, bitorder="little"))


@kernel
def _pin(masks: NDArray[np.uint8]) -> None:
    for thread in prange(len(masks)):
        _set_affinity(0, masks.shape[1], masks[thread].ctypes.data)
