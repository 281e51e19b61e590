"""What tells one plug-in engine from another, so that a trial which it has passed need not be run again."""

import inspect
import os
import platform
import sys
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import msgspec

from draftcell.models.base import Verifier
from draftcell.models.names import PLUGIN
from draftcell.models.plugin.find import find_engine, name_and_argument
from draftcell.settings import ModelSettings

File = tuple[bytes, int, int]  # its path, its size and when it was last written


def files_of(model: str) -> list[File]:
    """A fingerprint is only the plug-in's own word, so it may hide a swap of weights or an upgrade of its kernels.

    These are the records of all installed packages, draftcell among them; the engine's module; and the file that its
    argument names, or those directly in that folder. Call it before the weights load, lest they change in between.
    """
    paths = [path for folder in sys.path for path in Path(folder).glob("*-info/*")]
    if model.startswith(PLUGIN):  # vLLM's fingerprint is the server's own work, and has its release and its weights
        with suppress(TypeError, OSError):  # a class need not have a file
            paths.append(Path(inspect.getfile(type(find_engine(model)))))
        _, argument = name_and_argument(model)
        in_folder = os.path.isdir(argument)  # noqa: PTH112  # a Path reads "" as ".", and raises at a long name
        paths += Path(argument).glob("*") if in_folder else [Path(argument)]
    files = set()
    for path in filter(os.path.isfile, paths):
        with suppress(OSError):
            files.add((os.fsencode(path.absolute()), (stat := path.stat()).st_size, stat.st_mtime_ns))
    return sorted(files)


def identity(settings: ModelSettings, verifier: Verifier, files: list[File]) -> str:
    limits = verifier.max_batch_tokens, verifier.cache_tokens, verifier.cache_sequences
    known = settings, verifier.fingerprint, verifier.tokenizer, limits, files, sys.version, platform.machine()
    return sha256(msgspec.json.encode(known)).hexdigest()
