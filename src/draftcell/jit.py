"""Compiling hot loops with Numba."""

import pickle
import zlib
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar, cast

import numba
from numba.core.serialize import dumps

F = TypeVar("F", bound=Callable[..., Any])


class _CheckedFiles:
    """Stands in front of one function's files in Numba's cache, which has no checksums and is never synced.

    Code that is damaged, or was left from another signature or source, is compiled again. So is code that a full disk
    had no room for.
    """

    def __init__(self, files: Any) -> None:
        self._files = files
        self.flush = files.flush

    def load(self, key: object) -> object:
        with suppress(Exception):  # damaged pickles can raise anything
            checksum, body = self._files.load(key)
            if checksum == zlib.crc32(body) and (saved := pickle.loads(body))[:2] == (key, self._files._source_stamp):
                return saved[2]
        return None

    def save(self, key: object, code: object) -> None:
        body = dumps((key, self._files._source_stamp, code))
        with suppress(OSError):
            try:
                self._files.save(key, (zlib.crc32(body), body))
            except Exception:  # it begins by reading the index
                self._files.flush()
                self._files.save(key, (zlib.crc32(body), body))


def compiled(function: Callable[..., Any], **options: object) -> Any:
    compile_it = partial(numba.njit, function, nogil=True, error_model="numpy", **options)
    try:
        kernel = compile_it(cache=True)
    except RuntimeError:  # no folder is writable, so it is compiled at each start
        return compile_it()
    if not numba.config.DISABLE_JIT:
        kernel._cache._cache_file = _CheckedFiles(kernel._cache._cache_file)
    return kernel


def scalar_kernel(function: F) -> F:
    """For a loop that allocates nothing. Counting references to its arrays would take longer than its work."""
    return cast(F, compiled(function, fastmath=True, _nrt=False))
