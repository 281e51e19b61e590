"""Loading a corpus. Numba is slow to import and optional, so it is imported only here, and only when one is named."""

from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from draftcell.extras import optional_imports
from draftcell.guess.index import START, Ids, build_index
from draftcell.guess.samples import read_samples
from draftcell.guess.tokens import Tokenizer, bulk_encoder, encoder, end_tokens

if TYPE_CHECKING:
    from draftcell.guess.merger import Corpus


def index_of(file: str, text: Tokenizer) -> Ids:
    return build_index(read_samples(Path(file), bulk_encoder(text)))


def compile_kernels() -> None:
    with optional_imports("corpus"):
        from draftcell.guess.merger import Corpus
    Corpus(build_index(np.array([START, 0], np.int32)), lambda text: [], ()).rehearse()


def corpus_of(nodes: Ids, text: Tokenizer) -> "Corpus":
    compile_kernels()
    from draftcell.guess.merger import Corpus

    return Corpus(nodes, encoder(text), end_tokens(text))


def load_corpus(file: str | None, text: Tokenizer) -> "Corpus | None":
    """All in this process, and at once."""
    return corpus_of(index_of(file, text), text) if file else None
