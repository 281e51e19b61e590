"""`python -m draftcell.server.indexer MODEL FILE`: indexes a corpus, so that a server neither stalls nor grows.

The index goes to standard output. A bad file gives one line on standard error, and status 2.
"""

import os
import sys

import msgspec

from draftcell.errors import UserError
from draftcell.guess.load import compile_kernels, index_of
from draftcell.models.load import load_text
from draftcell.models.standin.recording import Ids
from draftcell.settings import ModelSettings

if __name__ == "__main__":
    os.nice(10)
    os.environ["RAYON_NUM_THREADS"] = "4"  # for the tokenizer
    model = msgspec.json.decode(sys.argv[1], type=ModelSettings)
    try:
        compile_kernels()  # into Numba's cache, from which the server reads them
        nodes = index_of(sys.argv[2], Ids() if model.replies else load_text(model.name))
    except UserError as error:
        print(error, file=sys.stderr)
        sys.exit(2)
    sys.stdout.buffer.write(nodes.data)
