"""`draftcell ngrams`"""

from pathlib import Path
from typing import Annotated

from draftcell.cli.options import within
from draftcell.errors import UserError
from draftcell.guess.index import START
from draftcell.guess.samples import read_samples
from draftcell.guess.tokens import bulk_encoder
from draftcell.models.load import load_text
from draftcell.models.ngrams.build import build_table
from draftcell.models.ngrams.table import MAGIC

SIGNATURE = MAGIC.to_bytes(4, "little")


def ngrams(
    samples: Path,
    out: Path,
    /,
    *,
    model: str,
    megabytes: Annotated[float, within(0.001, 64)] = 1.0,
) -> None:
    """Build the table from which phones draft with no model, out of sample replies.

    Every phone gets the table, and could read the samples back out of it. So never use riders' own text.

    Example: `draftcell ngrams corpus.jsonl trip.ngrams --model HuggingFaceTB/SmolLM2-360M-Instruct`

    Parameters
    ----------
    samples
        The replies, as `draftcell samples` writes them.
    out
        The table's file, for `--drafter`. Only an earlier table is replaced.
    model
        The cell's model. Only its tokenizer is loaded.
    megabytes
        The table's largest size. The rarest contexts are left out.
    """
    if out.exists() and out.samefile(samples):
        raise UserError(f"{out}: the table would replace its own samples")
    if out.is_file() and not SIGNATURE.startswith(out.read_bytes()[: len(SIGNATURE)]):
        raise UserError(f"{out}: this is no table of n-grams, so it is left as it is; name another file")
    text = load_text(model)
    tokens = read_samples(samples, bulk_encoder(text))
    size, replies = out.write_bytes(build_table(tokens, text.tokenizer, int(megabytes * 1e6))), (tokens == START).sum()
    print(f"Wrote {out}: {size / 1e6:.2f} MB, from {replies:,} replies of {len(tokens) - replies:,} tokens in all.")
