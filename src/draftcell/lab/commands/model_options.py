"""How `measure` and `plan` are told which engine to time."""

from pathlib import Path
from typing import Annotated

from cyclopts import Parameter
from msgspec.structs import replace

from draftcell.settings import ModelSettings, load_fleet

ModelName = Annotated[
    str | None, Parameter(help="A model's name, vllm:MODEL or plugin:NAME. The default is the fleet file's.")
]
ModelFleet = Annotated[Path | None, Parameter(help="Take the settings under `[model]` from this fleet file.")]


def chosen_model(name: str | None, fleet: Path | None) -> ModelSettings:
    settings = load_fleet(fleet).model if fleet else ModelSettings()
    return replace(settings, name=name or settings.name)
