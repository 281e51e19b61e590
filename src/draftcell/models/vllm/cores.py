"""The cores of vLLM's threads on a CPU.

Its threads wait for each other hundreds of times in a pass, so all stop whenever another process takes one's core.
A server works on the last batch's tokens just then. See journal/vllm-speed.md.
"""

import os
from collections.abc import Callable, Sequence
from functools import partial

AFFINITY = "GOMP_CPU_AFFINITY"
LONG_SPIN = "300000"  # OpenMP's own default, which outlasts the gap between two passes


def thread_variables(threads: int, cores: Sequence[int]) -> dict[str, str]:
    """With a thread for every core but one, each keeps its core, as in `vllm serve`. The server has the last.

    With fewer, other processes find idle cores by themselves. More is what the default gives on a laptop, whose
    servers share all cores, and there threads that kept their cores would shut each other out.
    """
    variables = {"OMP_NUM_THREADS": str(min(threads, len(cores)))}
    if threads == len(cores) - 1:
        variables[AFFINITY] = " ".join(map(str, cores[:threads]))
        variables["GOMP_SPINCOUNT"] = LONG_SPIN  # the core of a thread that sleeps is given to others
    return variables


def unbind(cores: set[int]) -> Callable[[], None]:
    """Gives this thread those cores again, and returns what binds it as before. Call it once torch is imported.

    OpenMP binds the thread that imports it. The threads and workers that vLLM starts would then share that one core.
    """
    os.environ.pop(AFFINITY, None)
    bind = partial(os.sched_setaffinity, 0, os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores)
    return bind
