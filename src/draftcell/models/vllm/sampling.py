"""Choosing a whole batch's tokens where its logits are, by the rules and the noise of the server's `Chooser`.

vLLM's own sampler draws differently with a draft than without, so it is never called.
"""

from functools import cache

import numpy as np
import torch

from draftcell.models.noise import sample
from draftcell.models.vllm.messages import Draw

CHUNK_LOGITS = {"cpu": 2**19}  # that are sampled together: what a core's cache holds
DEVICE_CHUNK_LOGITS = 2**22  # on any other device, where each step of the noise then takes 32 MB
FIRST_SORTED = 256
PCG_MULTIPLIER = 0x2360ED051FC65DA44385DF649FCCF645
LOW_HALF = 2**32 - 1


def choose(logits: torch.Tensor, draws: list[tuple[Draw | None, int]]) -> list[int]:
    """A token for each row of logits. With each row's draw comes how far it is beyond that draw's position."""
    tokens = _highest(logits)
    sampled = [(row, draw, ahead) for row, (draw, ahead) in enumerate(draws) if draw and draw.temperature]
    size = max(CHUNK_LOGITS.get(logits.device.type, DEVICE_CHUNK_LOGITS) // logits.shape[1], 1)
    for first in range(0, len(sampled), size):
        chunk = sampled[first : first + size]
        rows = [row for row, _, _ in chunk]
        keys = [(draw.seed, draw.position + ahead) for _, draw, ahead in chunk]
        tokens[rows] = _sample(_wide(logits[rows]), [draw for _, draw, _ in chunk], keys)
    return tokens.tolist()


def _sample(logits: torch.Tensor, draws: list[Draw], keys: list[tuple[int, int]]) -> torch.Tensor:
    temperatures = _column([draw.temperature for draw in draws], torch.float64, logits.device)
    if cut := [row for row, draw in enumerate(draws) if draw.top_k or draw.top_p < 1]:
        some = logits[cut]
        least = _least_kept(some.double(), temperatures[cut], [draws[row] for row in cut])
        logits[cut] = some.masked_fill_(some < least.to(some.dtype), -torch.inf)
    if logits.device.type == "cpu":  # where NumPy's generator is quicker than its formula
        rows = zip(logits.numpy(), draws, keys, strict=True)
        return torch.tensor([sample(row, draw.temperature, *key) for row, draw, key in rows])
    return noise_by_formula(keys, logits.shape[1], logits.device).mul_(temperatures).add_(logits).argmax(dim=1)


def _highest(scores: torch.Tensor) -> torch.Tensor:
    """The place of each row's first highest score. On a CPU, only NumPy's search uses vector instructions."""
    if scores.device.type != "cpu":
        return scores.argmax(dim=1)
    return torch.from_numpy(_wide(scores).numpy().argmax(axis=1))


def _wide(logits: torch.Tensor) -> torch.Tensor:
    """In 32 bits at least, since NumPy has no bfloat16."""
    return logits.to(torch.promote_types(logits.dtype, torch.float32))


def _least_kept(logits: torch.Tensor, temperatures: torch.Tensor, draws: list[Draw]) -> torch.Tensor:
    """For each row, the lowest logit of its `top_k` highest, and then of the fewest with `top_p` of their mass."""
    vocabulary, device = logits.shape[1], logits.device
    top_k = [draw.top_k if draw.top_k < vocabulary else 0 for draw in draws]
    last = _column([count or vocabulary for count in top_k], torch.int64, device) - 1
    top_p = _column([draw.top_p for draw in draws], torch.float64, device)
    highest = logits.amax(dim=1, keepdim=True)
    whole = ((logits - highest) / temperatures).exp_().sum(dim=1, keepdim=True)
    # Sorting a whole vocabulary takes far longer than all the rest, and is seldom needed.
    for width in (min(max(*top_k, FIRST_SORTED), vocabulary), vocabulary):
        falling = logits.topk(width, dim=1).values
        mass = ((falling - highest) / temperatures).exp_().cumsum_(dim=1)
        total = torch.where(last < vocabulary - 1, mass.gather(1, last.clamp(max=width - 1)), whole)
        kept = torch.where(top_p < 1, torch.searchsorted(mass, top_p * total).minimum(last), last)
        if kept.max() < width:
            break
    return falling.gather(1, kept)


def noise_by_formula(keys: list[tuple[int, int]], count: int, device: torch.device) -> torch.Tensor:
    """What `noise` gives for each seed and position, with every id worked out at once.

    After n steps PCG64's state is `first + sums[n] * stride` modulo 2**128, where `sums` adds up the multiplier's
    powers. torch has only signed 64-bit integers, which wrap, so the product's high word is made of 32-bit halves.
    """
    states = [np.random.PCG64([position, seed]).state["state"] for seed, position in keys]
    strides = [state["state"] * (PCG_MULTIPLIER - 1) + state["inc"] for state in states]
    first_high, first_low = (word[:, None] for word in _words([state["state"] for state in states], device))
    stride_high, stride_low = (word[:, None] for word in _words(strides, device))
    sums_high, sums_low = _sums(count, device)

    (sum_1, sum_0), (stride_1, stride_0), (first_1, first_0) = map(_halves, (sums_low, stride_low, first_low))
    carry, _ = _halves(sum_0 * stride_0 + first_0)
    upper, middle = _halves(sum_1 * stride_0 + carry + first_1)
    carry, _ = _halves(sum_0 * stride_1 + middle)
    high = sum_1 * stride_1 + upper + carry + sums_low * stride_high + sums_high * stride_low + first_high
    mixed = high ^ (sums_low * stride_low + first_low)

    turn = (high >> 58) & 63
    wrapped = (mixed << (63 - turn)) << 1  # in two steps, since a shift by 64 is not defined
    bits = ((mixed >> turn) & ~((-1 << (63 - turn)) << 1)) | wrapped
    uniform = (((bits >> 12) & (2**52 - 1)).double() + 0.5) / 2.0**52
    return uniform.log_().neg_().log_().neg_()


@cache
def _sums(count: int, device: torch.device) -> tuple[torch.Tensor, torch.Tensor]:
    sums = [1]
    while len(sums) < count:
        sums.append((sums[-1] * PCG_MULTIPLIER + 1) % 2**128)
    return _words(sums, device)


def _words(numbers: list[int], device: torch.device) -> tuple[torch.Tensor, torch.Tensor]:
    """The high and low 64 bits of each number's lowest 128."""
    words = np.array([divmod(number % 2**128, 2**64) for number in numbers], np.uint64).view(np.int64)
    return torch.tensor(words[:, 0], device=device), torch.tensor(words[:, 1], device=device)


def _halves(words: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
    return (words >> 32) & LOW_HALF, words & LOW_HALF


def _column(values: list[float] | list[int], kind: torch.dtype, device: torch.device) -> torch.Tensor:
    return torch.tensor(values, dtype=kind, device=device)[:, None]
