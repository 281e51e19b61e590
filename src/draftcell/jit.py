"""Compiling hot loops with Numba."""

from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar, cast

import numba

F = TypeVar("F", bound=Callable[..., Any])


def compiled(function: Callable[..., Any], **options: object) -> Any:
    compile_it = partial(numba.njit, function, nogil=True, error_model="numpy", **options)
    try:
        return compile_it(cache=True)
    except RuntimeError:  # no folder is writable, so it is compiled at each start
        return compile_it()


def scalar_kernel(function: F) -> F:
    """For a loop that allocates nothing. Counting references to its arrays would take longer than its work."""
    return cast(F, compiled(function, fastmath=True, _nrt=False))
