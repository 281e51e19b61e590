"""Models by name: "hash" for the stand-in, `plugin:NAME`, or a Hugging Face model's folder, `NAME` or `NAME@REVISION`.
After `vllm:`, a Hugging Face model runs in vLLM, and its text is the same as without.

The libraries for real models are optional and slow to import, so they are imported only when one is named.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Event
from typing import TYPE_CHECKING, cast

from draftcell.errors import UserError
from draftcell.extras import optional_imports
from draftcell.models.base import RankedDrafter, RequestReader, Verifier
from draftcell.models.elsewhere import Elsewhere
from draftcell.models.names import PLUGIN as PLUGIN
from draftcell.models.names import VLLM, runs_apart, takes_trees
from draftcell.models.ngrams.drafter import NgramDrafter
from draftcell.models.ngrams.table import NgramTable
from draftcell.models.published import published_files
from draftcell.models.standin.hashed import HashVerifier
from draftcell.models.standin.words import Words
from draftcell.models.text import Text
from draftcell.ports import Clock
from draftcell.settings import ModelSettings

if TYPE_CHECKING:
    from draftcell.models.plugin.verifier import PluginVerifier
    from draftcell.models.real.files import ModelFiles
    from draftcell.models.real.model import CausalModel
    from draftcell.models.vllm.verifier import VllmVerifier

STAND_IN = "hash"
TEXT_FOLDER = "model/"  # among the files for phones
# How long torch's threads spin for each other. At the usual 300,000, two models on the same cores run 18 times slower.
SPIN_COUNT = "10000"


def load_verifier(settings: ModelSettings, clock: Clock, server: str = "") -> Verifier:
    """Call inside the event loop that the verifier is to answer on."""
    if settings.name == STAND_IN:
        return HashVerifier(settings, clock, server)
    if settings.absent:
        return Elsewhere(settings, clock, load_reader(settings))
    if runs_apart(settings.name):
        return load_engine(settings, clock)
    model = load_model(settings.name, settings.threads, exact=True, context_tokens=settings.context_tokens)
    from draftcell.models.real.local import LocalBackend
    from draftcell.models.real.verifier import RealVerifier

    return RealVerifier(LocalBackend(model, settings), clock)


def load_reader(settings: ModelSettings) -> RequestReader:
    """What a model's verifier reads requests with, without its weights. Call inside the event loop."""
    if settings.name.startswith(PLUGIN):
        from draftcell.models.plugin.requests import PluginReader

        return PluginReader(settings.name)
    with _loading(settings.name, weights=False):
        from draftcell.models.real.grammars import Grammars
        from draftcell.models.real.requests import RealReader
        from draftcell.models.real.tokenizer import RealText

        text = RealText(_files(settings.name))
        return RealReader(text, Grammars(text, text.vocabulary), settings.context_tokens)


def load_engine(settings: ModelSettings, clock: Clock, forgiving: bool = True) -> "PluginVerifier | VllmVerifier":
    """The verifier of a model that `runs_apart`. Unless it is `forgiving`, the first failure of a batch is raised."""
    from draftcell.models.plugin.find import loading
    from draftcell.models.plugin.verifier import PluginVerifier

    if settings.name.startswith(PLUGIN):
        return PluginVerifier(settings, clock, forgiving)
    with _loading(settings.name, weights=False):
        from draftcell.models.vllm.backend import VllmBackend
        from draftcell.models.vllm.verifier import VllmVerifier

        with loading(settings.name):
            return VllmVerifier(VllmBackend(_files(settings.name), settings), clock, forgiving)


async def load_tried_verifier(settings: ModelSettings, clock: Clock) -> Verifier:
    """One that may serve. A built-in model has had its trial as it loaded, of every bit of its logits."""
    verifier = load_verifier(settings, clock)
    if runs_apart(settings.name) and settings.exact and not settings.absent:
        await try_engine(verifier, settings.name)
    return verifier


async def try_engine(verifier: Verifier, name: str) -> None:
    from draftcell.models.conformance import NonconformingError, try_briefly
    from draftcell.models.plugin.interfaces import EngineError

    try:
        if name.startswith(VLLM):
            await cast("VllmVerifier", verifier).try_logits()
        await try_briefly(verifier, takes_trees(name))
    except (NonconformingError, EngineError) as error:
        advice = (
            "Weights of under 32 bits are the usual cause, and `draftcell conform` tells more. "
            "To serve it without exact replies, set model.exact = false"
        )
        raise UserError(f"model {name} fails its trial for exact replies: {error}. {advice}") from None


def load_text(name: str) -> Text:
    if name == STAND_IN:
        return Words()
    if name.startswith(PLUGIN):
        from draftcell.models.plugin.find import find_engine
        from draftcell.models.plugin.template import Summed

        return cast("Text", Summed(find_engine(name).text))
    with _loading(name, weights=False):
        from draftcell.models.real.tokenizer import RealText

        return RealText(_files(name))


def check_weights(name: str) -> None:
    """Raises `UserError` if a model's folder lacks its weights, or they are cut short. None is loaded."""
    if name != STAND_IN and Path(name.removeprefix(VLLM)).is_dir():
        with _loading(name, weights=False):
            _files(name).check_weights()


def files_for_phones(name: str, text: Text) -> dict[str, bytes]:
    """What a client in any language needs in order to have this text. No weights are among them."""
    files = published_files(text)
    if name == STAND_IN or name.startswith(PLUGIN):
        return files
    with _loading(name, weights=False):
        return files | {TEXT_FOLDER + path.name: path.read_bytes() for path in _files(name).text_files}


def text_of_files(name: str, files: dict[str, bytes]) -> Text:
    with _loading(name, weights=False), TemporaryDirectory() as folder:
        from draftcell.models.real.files import ModelFiles
        from draftcell.models.real.tokenizer import RealText

        for path, data in files.items():
            Path(folder, Path(path).name).write_bytes(data)
        written = ModelFiles(folder)
        written.name = name
        return RealText(written)


def for_many_users(name: str, text: Text | None) -> Text:
    """A plug-in's runs in other processes, so that one user's text cannot end this one, or hang it for good."""
    if not name.startswith(PLUGIN):
        return text or load_text(name)
    from draftcell.models.plugin.find import loading
    from draftcell.models.plugin.reader import Reader, ShownText

    with loading(name):
        return ShownText(Reader(name, Event()), Reader(name, Event()))


def load_drafter(name: str, threads: int = 1, *, text: Text | None = None) -> RankedDrafter:
    """A small model's drafter, or that of a file of n-grams, which also copies from the prompt if it is given `text`.

    Call inside the event loop that it is to emit on. Drafters share the weights or the table.
    The stand-in's drafter is not made here, since it needs a simulated phone's speed and agreement.
    """
    if is_table(name):
        return NgramDrafter(_load_table(name), text)
    if name.startswith(PLUGIN):
        from draftcell.models.plugin.drafter import PluginDrafter

        return PluginDrafter(name, threads)
    model = load_model(name, threads, exact=False)
    from draftcell.models.real.drafter import RealDrafter

    return RealDrafter(model)


def is_table(name: str) -> bool:
    """A model is a folder, or is not on this machine."""
    return name.endswith(".ngrams") or Path(name).is_file()


@cache
def _load_table(name: str) -> NgramTable:
    return NgramTable(Path(name).read_bytes(), name)


@cache
def load_model(name: str, threads: int, *, exact: bool, context_tokens: int = 32_768) -> "CausalModel":
    with _loading(name, weights=True):
        from draftcell.models.real.model import CausalModel

        return CausalModel(name.removeprefix(VLLM), threads, exact, context_tokens)


def export_model(name: str) -> bytes:
    with _loading(name, weights=True):
        from draftcell.models.real.export import exported

        return exported(name.removeprefix(VLLM))


def _files(name: str) -> "ModelFiles":
    from draftcell.models.real.files import ModelFiles

    return ModelFiles(name.removeprefix(VLLM))


@contextmanager
def _loading(name: str, *, weights: bool) -> Iterator[None]:
    if "OMP_WAIT_POLICY" not in os.environ:
        os.environ.setdefault("GOMP_SPINCOUNT", SPIN_COUNT)  # read once, as torch is imported
    os.environ.setdefault("TRANSFORMERS_NO_ADVISORY_WARNINGS", "1")  # or it says that torch is missing
    with optional_imports(f"model {name}"):
        if weights:
            import torch  # noqa: F401  # first, since its extra brings all the rest
        from transformers.utils import logging

        logging.disable_progress_bar()
        logging.set_verbosity_error()
        try:
            yield
        except (UserError, ImportError):
            raise
        except Exception as error:  # the libraries meet a file that they do not expect with any error at all
            reason = str(error).strip().partition("\n")[0]
            reason = reason if isinstance(error, OSError | ValueError) else f"{type(error).__name__}: {reason}"
            raise UserError(f"model {name} cannot be loaded: {reason}") from error
