"""Work that a server hands to a short-lived process, so that it neither stalls nor grows."""

import asyncio
import sys
from contextlib import suppress
from subprocess import PIPE

from draftcell.errors import UserError


async def run_errand(module: str, *arguments: str | bytes) -> bytes:
    """The module's output. As with a command, status 2 means that its last line is for the user as it stands."""
    command = sys.executable, "-P", "-m", module, *arguments
    try:
        child = await asyncio.create_subprocess_exec(*command, stdout=PIPE, stderr=PIPE)
    except OSError as error:
        raise UserError(f"cannot start {module}: {error.strerror}") from None
    try:
        output, errors = await child.communicate()
    finally:
        with suppress(ProcessLookupError):
            child.kill()
    if child.returncode:
        last = errors.decode(errors="replace").strip().rpartition("\n")[2]
        raise UserError(last if child.returncode == 2 else f"{module} failed: {last or child.returncode}")
    return output
