"""What a server and vLLM's process tell each other. vLLM is given only token ids, and keeps none between passes."""

from msgspec import Struct

TOKEN_TYPE = "<i4"
LOGIT_TYPE = "<f4"


class StartVllm(Struct, frozen=True):
    """The first message."""

    folder: str  # of the model's files
    arguments: tuple[str, ...]  # the operator's, as `vllm serve` takes them
    exact: bool
    context_tokens: int
    max_batch: int
    pass_tokens: int  # the most that one pass computes
    cache_mb: int  # on a CPU. On a GPU, vLLM takes the memory that its own arguments say.
    blocks: int | None = None  # at a restart, as many as the server already counts on


class Loaded(Struct, frozen=True):
    """The answer to it, unless that is a string which says why there is none."""

    arithmetic: str  # the release, number types and settings by which it computes
    device: str
    config: str  # a digest of the model's config, as vLLM has built it from the files and the arguments
    vocabulary: int
    context_tokens: int
    blocks: int  # of the KV cache. vLLM keeps block 0 for padding.
    block_tokens: int


class Draw(Struct, array_like=True, frozen=True, gc=False):
    """How to choose the tokens of a row."""

    seed: int
    position: int  # in the reply, of the first token that is chosen
    temperature: float
    top_k: int = 0
    top_p: float = 1.0


class PassRow(Struct, array_like=True, gc=False):
    """One sequence of a pass, which computes the keys and values of `text` from `computed` on."""

    text: bytes  # from the prompt's first token, as `TOKEN_TYPE`
    computed: int
    blocks: list[int]  # that hold the text, in order
    scored: int = 0  # the last tokens of the text, after each of which a token is to be chosen
    draw: Draw | None = None  # without one, the server chooses from the logits


Scores = list[int] | bytes  # of a row: its chosen tokens, or else its logits as `LOGIT_TYPE`
