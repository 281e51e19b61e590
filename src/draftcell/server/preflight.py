"""What a server finds out in another process, before it agrees to a new model or to a restart."""

import sys

import msgspec

from draftcell import __version__
from draftcell.errors import UserError
from draftcell.models.load import load_text
from draftcell.models.standin.recording import load_recording
from draftcell.server.errands import run_errand
from draftcell.settings import ModelSettings


async def check_program() -> None:
    """A server of a newer release would shut all the others out of the store."""
    if (said := (await run_errand("draftcell", "--version")).decode().strip()) != __version__:
        raise UserError(f"it runs {__version__}, but what is installed says: {said}. A new release needs `upgrade`")


async def check_model(model: ModelSettings) -> None:
    """Only its tokenizer is loaded, since the weights may not fit beside those in use."""
    await run_errand(__name__, msgspec.json.encode(model))


if __name__ == "__main__":
    settings = msgspec.json.decode(sys.argv[1], type=ModelSettings)
    try:
        load_recording(settings.replies) if settings.replies else load_text(settings.name)
    except UserError as error:
        print(*str(error).split(), file=sys.stderr)
        sys.exit(2)
