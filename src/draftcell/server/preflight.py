"""What a server finds out in another process, before it agrees to a new model or to a restart."""

import asyncio
import sys
from subprocess import PIPE, STDOUT

import msgspec

from draftcell import __version__
from draftcell.errors import UserError
from draftcell.models.load import load_text
from draftcell.models.standin.recording import load_recording
from draftcell.settings import ModelSettings


async def check_program() -> None:
    """A server of a newer release would shut all the others out of the store."""
    if (said := (await _run("draftcell", "--version"))[1]) != __version__:
        raise UserError(f"it runs {__version__}, but what is installed says: {said}. A new release needs `upgrade`")


async def check_model(model: ModelSettings) -> None:
    """Only its tokenizer is loaded, since the weights may not fit beside those in use."""
    code, said = await _run(__name__, msgspec.json.encode(model).decode())
    if code:
        raise UserError(said)


async def _run(*module: str) -> tuple[int | None, str]:
    """Its exit code and its last line."""
    try:
        child = await asyncio.create_subprocess_exec(sys.executable, "-P", "-m", *module, stdout=PIPE, stderr=STDOUT)
    except OSError as error:
        return 1, str(error)
    output, _ = await child.communicate()
    return child.returncode, output.decode(errors="replace").strip().rpartition("\n")[2]


if __name__ == "__main__":
    settings = msgspec.json.decode(sys.argv[1], type=ModelSettings)
    try:
        load_recording(settings.replies) if settings.replies else load_text(settings.name)
    except UserError as error:
        sys.exit(" ".join(str(error).split()))
