"""The pass of any other architecture: the library's own modules, less those whose rounding depends on the batch."""

from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from transformers import AttentionInterface
from transformers.activations import ACT2CLS
from transformers.pytorch_utils import Conv1D

from draftcell.errors import UserError
from draftcell.models.real.cache import Floats
from draftcell.models.real.kernels.matmul import Linear
from draftcell.models.real.passes import Pass

_ACTIVATIONS: Any = tuple(kind[0] if isinstance(kind, tuple) else kind for kind in ACT2CLS.values())
_UNROLLED_FLOATS = 256  # a multiple of what torch's loops take at a time
_NOT_TERMS = {"dropout", "position_ids", "cache_position", "logits_to_keep"}


class LibraryNetwork:
    """Owns the library's model. Torch must run it on one thread. `moved` is called after each layer."""

    def __init__(self, network: Any, moved: Callable[[], object]) -> None:
        self._network = network
        network.set_attn_implementation("draftcell")
        _replace_modules(network)
        for layer in (layer for stack in network.modules() if isinstance(stack, nn.ModuleList) for layer in stack):
            layer.register_forward_hook(lambda *_: moved())

    @torch.inference_mode()
    def __call__(self, work: Pass) -> Floats:
        """The logits after each scored row."""
        logits: Floats = self._network(
            input_ids=torch.from_numpy(work.tokens).long()[None],
            position_ids=torch.from_numpy(work.rows.positions).long()[None],
            logits_to_keep=torch.from_numpy(work.scored),
            use_cache=False,
            work=work,
        ).logits.numpy()[0]
        return logits


def _attend(
    module: Any,
    query: Tensor,
    key: Tensor,
    value: Tensor,
    attention_mask: Tensor | None,
    *,
    work: Pass,
    scaling: float | None = None,
    sliding_window: int | None = None,
    softcap: float | None = None,
    **others: object,
) -> tuple[Tensor, None]:
    """Has the signature of the library's attention functions; `work` comes from the call to the model."""
    # The trial may miss a term that is small, or that counts only in a long text.
    for name in others.keys() - _NOT_TERMS:
        if isinstance(others[name], Tensor | float):
            raise UserError(f"the model's attention ({type(module).__name__}) takes {name}, which is not supported")
    keys, values = work.cache.layer(module.layer_idx, key.shape[1], key.shape[3], value.shape[3])
    keys[:, work.rows.slots], values[:, work.rows.slots] = key[0].numpy(), value[0].numpy()
    queries = query[0].transpose(0, 1).contiguous().numpy()
    mixed = work.attend(queries, keys, values, scaling or key.shape[3] ** -0.5, sliding_window, softcap)
    return torch.from_numpy(mixed)[None], None


AttentionInterface.register("draftcell", _attend)


def _replace_modules(parent: nn.Module) -> None:
    for name, module in parent.named_children():
        if type(module) in (nn.Linear, Conv1D):
            setattr(parent, name, _Linear(module))
        elif isinstance(module, _ACTIVATIONS):
            setattr(parent, name, _WholeVectors(module))
        elif hasattr(module, "experts") or type(module).__name__.endswith("RotaryEmbedding"):
            setattr(parent, name, _RowByRow(module))
        else:
            _replace_modules(module)


class _Linear(nn.Module):
    def __init__(self, module: Any) -> None:
        super().__init__()
        weights = (module.weight.T if isinstance(module, Conv1D) else module.weight).detach().contiguous().numpy()
        self._linear = Linear(weights, None if module.bias is None else module.bias.detach().numpy())

    def forward(self, rows: Tensor) -> Tensor:
        outputs = self._linear(np.ascontiguousarray(rows.flatten(0, -2).numpy()))
        return torch.from_numpy(outputs.reshape(*rows.shape[:-1], self._linear.outputs))


class _WholeVectors(nn.Module):
    """Torch computes the last few elements of an activation by other code, so the input is padded to leave none."""

    def __init__(self, module: nn.Module) -> None:
        super().__init__()
        self._module = module

    def forward(self, rows: Tensor) -> Any:
        padded = nn.functional.pad(rows.flatten(), (0, -rows.numel() % _UNROLLED_FLOATS))
        return self._module(padded)[: rows.numel()].view(rows.shape)


class _RowByRow(nn.Module):
    """Gives a module one token at a time, so that it always works on the same shapes."""

    def __init__(self, module: nn.Module) -> None:
        super().__init__()
        self._module = module

    def forward(self, rows: Tensor, *more: Any, **named: Any) -> Any:
        def cut(value: Any, row: int) -> Any:
            return value[:, row : row + 1].clone() if isinstance(value, Tensor) else value

        results = [
            self._module(*(cut(value, row) for value in (rows, *more)), **{k: cut(v, row) for k, v in named.items()})
            for row in range(rows.shape[1])
        ]
        if isinstance(results[0], Tensor):
            return torch.cat(results, 1)
        return tuple(torch.cat(parts, max(parts[0].dim() - 2, 0)) for parts in zip(*results, strict=True))
