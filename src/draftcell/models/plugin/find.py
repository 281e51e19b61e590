"""Finding a plug-in by its name, `plugin:NAME` or `plugin:NAME:ARGUMENT`."""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from importlib.metadata import entry_points

from draftcell.errors import UserError
from draftcell.models.plugin.interfaces import Engine, EngineError

GROUP = "draftcell.engines"


def describe(error: BaseException) -> str:
    said = " ".join(str(error).split())
    return said if isinstance(error, EngineError) else f"{type(error).__name__}: {said}"


@contextmanager
def loading(model: str) -> Iterator[None]:
    try:
        yield
    except UserError:
        raise
    except Exception as error:
        raise UserError(f"model {model} cannot be loaded: {describe(error)}") from error


def name_and_argument(model: str) -> tuple[str, str]:
    name, _, argument = model.partition(":")[2].partition(":")
    return name, argument


@cache
def find_engine(model: str) -> Engine:
    name, argument = name_and_argument(model)
    installed = entry_points(group=GROUP)
    with loading(model):
        if len(found := {point.value: point for point in installed.select(name=name)}) > 1:
            raise EngineError(f"several packages offer it: {', '.join(sorted(found))}")
        if not found:
            names = ", ".join(sorted(installed.names)) or "none"
            raise EngineError(f"no installed package has the entry point {name!r} in {GROUP}; there are: {names}")
        engine = found.popitem()[1].load()(argument)
        if not isinstance(engine, Engine):
            raise EngineError("its entry point must make a draftcell.models.plugin.Engine")
        if not (isinstance(engine.text.tokenizer, int) and 0 < engine.text.tokenizer < 2**49):
            raise EngineError("text.tokenizer must be an integer above 0 and below 2**49")
    return engine
