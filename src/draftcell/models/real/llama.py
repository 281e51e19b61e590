"""The pass of Llama and its close relatives, with none of the library's code in it. That halves a small pass."""

from collections.abc import Callable
from typing import Any

import numpy as np

from draftcell.models.real.cache import Floats
from draftcell.models.real.kernels.matmul import Linear
from draftcell.models.real.kernels.rowwise import add_and_normalise, gate, rotate_and_store
from draftcell.models.real.passes import Pass

FAMILIES = {"llama", "mistral", "qwen2", "qwen3"}


def is_llama(config: Any) -> bool:
    return config.model_type in FAMILIES and config.hidden_act == "silu"


class Llama:
    """Owns the weights. `moved` is called after each layer."""

    def __init__(self, network: Any, context_tokens: int, moved: Callable[[], object]) -> None:
        body, rotary = network.model, network.model.rotary_emb
        self._embeddings = _array(body.embed_tokens.weight)
        self._layers = [_Layer(layer, network.config) for layer in body.layers]
        self._norm, self._epsilon = _array(body.norm.weight), float(network.config.rms_norm_eps)
        self._head = _joined(network.lm_head)
        angles = np.outer(np.arange(context_tokens, dtype=np.float32), _array(rotary.inv_freq)).astype(np.float64)
        self._turns = (np.hstack((np.cos(angles), np.sin(angles))) * rotary.attention_scaling).astype(np.float32)
        self._moved = moved

    def __call__(self, work: Pass) -> Floats:
        """The logits after each scored row."""
        residual, turns = self._embeddings[work.tokens], self._turns[work.rows.positions]
        update = np.zeros_like(residual)
        for layer in self._layers:
            update = layer(work, residual, update, turns)
            self._moved()
        return self._head(add_and_normalise(residual[work.scored], update[work.scored], self._norm, self._epsilon))


class _Layer:
    def __init__(self, layer: Any, config: Any) -> None:
        attention, mlp = layer.self_attn, layer.mlp
        self._number, self._scale, self._epsilon = attention.layer_idx, attention.scaling, float(config.rms_norm_eps)
        self._key_heads, self._width = config.num_key_value_heads, attention.head_dim
        self._window = getattr(config if config.model_type == "mistral" else attention, "sliding_window", None)
        self._attention_norm = _array(layer.input_layernorm.weight)
        self._heads = _joined(attention.q_proj, attention.k_proj, attention.v_proj)
        norms = (attention.q_norm, attention.k_norm) if hasattr(attention, "q_norm") else ()
        self._head_norms = np.array([_array(norm.weight) for norm in norms], np.float32).reshape(-1, self._width)
        self._out = _joined(attention.o_proj)
        self._mlp_norm = _array(layer.post_attention_layernorm.weight)
        self._up, self._down = _joined(mlp.gate_proj, mlp.up_proj), _joined(mlp.down_proj)

    def __call__(self, work: Pass, residual: Floats, update: Floats, turns: Floats) -> Floats:
        """Adds the last layer's update to the residual, and returns its own."""
        rows = add_and_normalise(residual, update, self._attention_norm, self._epsilon)
        heads = self._heads(rows).reshape(len(rows), -1, self._width)
        keys, values = work.cache.layer(self._number, self._key_heads, self._width, self._width)
        queries = rotate_and_store(heads, self._head_norms, self._epsilon, turns, work.rows.slots, keys, values)
        mixed = work.attend(queries, keys, values, self._scale, self._window).reshape(len(rows), -1)
        rows = add_and_normalise(residual, self._out(mixed), self._mlp_norm, self._epsilon)
        return self._down(gate(self._up(rows)))


def _array(tensor: Any) -> Floats:
    return np.asarray(tensor.detach().numpy())


def _joined(*linears: Any) -> Linear:
    """Layers with the same input, as one. Their own weights are let go, so that loading needs no second copy."""
    weights = np.concatenate([_array(linear.weight) for linear in linears])
    bias = None if linears[0].bias is None else np.concatenate([_array(linear.bias) for linear in linears])
    for linear in linears:
        del linear.weight
    return Linear(weights, bias)
