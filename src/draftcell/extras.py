"""The optional parts of an install."""

from collections.abc import Iterator
from contextlib import contextmanager

from draftcell.errors import UserError

EXTRA_OF = {
    "numba": "guess",
    "scipy": "lab",
    "trustme": "lab",
    "matplotlib": "study",
    "opentelemetry": "otel",
    "huggingface_hub": "text",
    "jinja2": "text",
    "tokenizers": "text",
    "transformers": "text",
    "llguidance": "text",
    "onnx": "models",
    "torch": "models",
}


@contextmanager
def optional_imports(user: str) -> Iterator[None]:
    """If the block fails to import an optional package, say that `user` needs it and how to install it."""
    try:
        yield
    except ImportError as error:
        cause = error.__cause__ if isinstance(error.__cause__, ImportError) else error
        package = (cause.name or "").partition(".")[0]
        if package not in EXTRA_OF:
            raise
        raise UserError(f"{user} needs {package}: pip install 'draftcell[{EXTRA_OF[package]}]'") from error
