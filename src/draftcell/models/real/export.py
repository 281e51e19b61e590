"""A small model as an ONNX graph with 8-bit weights, for the JavaScript client's drafter.

It takes `ids`, how many tokens are `held` before them, and each layer's keys and values, which may have spare rows.
It gives the last token's `logits`, only the new rows, and `about`: the tokenizer's fingerprint and the longest text.
"""

from typing import Any

import numpy as np
import torch
from numpy.typing import ArrayLike
from onnx import TensorProto, helper, numpy_helper
from transformers import AutoModelForCausalLM

from draftcell.errors import UserError
from draftcell.models.real.files import ModelFiles
from draftcell.models.real.tokenizer import RealText

FAMILIES = ("llama", "mistral", "qwen2")
CONTEXT_TOKENS = 4096
RUNTIME = "com.microsoft"  # the domain of onnxruntime's own operators

_value = helper.make_tensor_value_info


class _Graph:
    def __init__(self) -> None:
        self.nodes: list[Any] = []
        self.constants: list[Any] = []
        self.inputs = [_value("ids", TensorProto.INT32, [1, "new"]), _value("held", TensorProto.INT32, [1])]
        self.outputs = [_value("logits", TensorProto.FLOAT, None), _value("about", TensorProto.DOUBLE, [2])]
        self._quantised: dict[int, tuple[str, str]] = {}

    def constant(self, values: ArrayLike) -> str:
        name = f"constant{len(self.constants)}"
        self.constants.append(numpy_helper.from_array(np.asarray(values), name))
        return name

    def op(self, kind: str, *inputs: str, outputs: tuple[str, ...] = (), **attributes: Any) -> str:
        outputs = outputs or (f"node{len(self.nodes)}",)
        self.nodes.append(helper.make_node(kind, inputs, outputs, **attributes))
        return outputs[0]

    def quantised(self, weight: Any) -> tuple[str, str]:
        """Codes with a column for each of its rows, and each column's scale. Tied weights are stored once."""
        if id(weight) not in self._quantised:
            scales = weight.abs().amax(1).clamp(min=1e-20) / 127
            codes = (weight.T / scales).round().to(torch.int8)
            self._quantised[id(weight)] = self.constant(codes), self.constant(scales)
        return self._quantised[id(weight)]

    def embedded(self, module: Any) -> str:
        codes, scales = self.quantised(module.weight)
        # A target with a larger output layer may use ids that this model lacks.
        ids = self.op("Min", "ids", self.constant(np.int32(module.num_embeddings - 1)))
        rows = self.op("Transpose", self.op("Gather", codes, ids, axis=1), perm=[1, 2, 0])
        scale = self.op("Unsqueeze", self.op("Gather", scales, ids), self.constant([2]))
        return self.op("Mul", self.op("Cast", rows, to=TensorProto.FLOAT), scale)

    def linear(self, x: str, module: Any) -> str:
        bias = [] if module.bias is None else ["", self.constant(module.bias)]
        return self.op("DynamicQuantizeMatMul", x, *self.quantised(module.weight), *bias, domain=RUNTIME)

    def norm(self, x: str, module: Any) -> str:
        return self.op("SimplifiedLayerNormalization", x, self.constant(module.weight), epsilon=module.variance_epsilon)

    def mlp(self, x: str, module: Any) -> str:
        gate = self.linear(x, module.gate_proj)
        gate = self.op("Mul", gate, self.op("Sigmoid", gate))
        return self.linear(self.op("Mul", gate, self.linear(x, module.up_proj)), module.down_proj)

    def attention(self, x: str, module: Any, positions: list[str]) -> str:
        heads = {"num_heads": module.config.num_attention_heads, "kv_num_heads": module.config.num_key_value_heads}
        past = [f"{kind}{module.layer_idx}" for kind in ("keys", "values")]
        projected = [self.linear(x, each) for each in (module.q_proj, module.k_proj, module.v_proj)]
        outputs = f"mixed{module.layer_idx}", *(f"all.{name}" for name in past)
        given = *projected, *past, *positions
        mixed = self.op("GroupQueryAttention", *given, outputs=outputs, domain=RUNTIME, do_rotary=1, **heads)
        for name in past:
            self.op("Slice", f"all.{name}", "held", "end", self.constant(np.array([2], "i4")), outputs=(f"new.{name}",))
            self.inputs.append(_value(name, TensorProto.FLOAT, [1, heads["kv_num_heads"], "room", module.head_dim]))
            self.outputs.append(_value(f"new.{name}", TensorProto.FLOAT, None))
        return self.linear(mixed, module.o_proj)


def exported(name: str) -> bytes:
    files = ModelFiles(name)
    network = files.load_weights(AutoModelForCausalLM, dtype=torch.float32).requires_grad_(False)
    if network.config.model_type not in FAMILIES:
        raise UserError(f"model {name} is a {network.config.model_type}; only {', '.join(FAMILIES)} can be exported")
    if network.num_parameters() > 10**9:
        raise UserError(f"model {name} has over a billion weights, which is too many for a browser")
    model, graph = network.model, _Graph()
    op, constant = graph.op, graph.constant
    op("Identity", constant(np.array([RealText(files).tokenizer, CONTEXT_TOKENS], float)), outputs=("about",))
    op("Add", "held", op("Cast", op("Shape", "ids", start=1), to=TensorProto.INT32), outputs=("end",))
    turns = model.rotary_emb(torch.zeros(1), torch.arange(CONTEXT_TOKENS)[None])
    positions = [op("Sub", "end", constant(np.int32(1))), op("Squeeze", "end")]
    positions += [constant(table[0].chunk(2, dim=1)[0]) for table in turns]

    x = graph.embedded(model.embed_tokens)
    for layer in model.layers:
        x = op("Add", x, graph.attention(graph.norm(x, layer.input_layernorm), layer.self_attn, positions))
        x = op("Add", x, graph.mlp(graph.norm(x, layer.post_attention_layernorm), layer.mlp))
    last = graph.norm(op("Gather", x, constant([-1]), axis=1), model.norm)
    op("Identity", graph.linear(last, network.lm_head), outputs=("logits",))

    whole = helper.make_graph(graph.nodes, "drafter", graph.inputs, graph.outputs, graph.constants)
    operators = [helper.make_opsetid("", 21), helper.make_opsetid(RUNTIME, 1)]
    return bytes(helper.make_model(whole, ir_version=10, opset_imports=operators).SerializeToString())
