"""Writes a Llama-style model with a byte-level vocabulary, such as SmolLM2, as an fp32 file for llama.cpp.

python benchmarks/model_gguf.py HuggingFaceTB/SmolLM2-360M-Instruct smol.gguf      # needs: pip install gguf
"""

import json
from pathlib import Path

import cyclopts
import gguf
from transformers import AutoModelForCausalLM

from draftcell.models.real.files import ModelFiles


def write_gguf(name: str, out: Path) -> None:
    files = ModelFiles(name)
    network = files.load_weights(AutoModelForCausalLM, dtype="float32")
    config, writer = network.config, gguf.GGUFWriter(out, "llama")
    writer.add_file_type(gguf.LlamaFileType.ALL_F32)
    writer.add_context_length(config.max_position_embeddings)
    writer.add_embedding_length(config.hidden_size)
    writer.add_feed_forward_length(config.intermediate_size)
    writer.add_block_count(config.num_hidden_layers)
    writer.add_head_count(config.num_attention_heads)
    writer.add_head_count_kv(config.num_key_value_heads)
    writer.add_layer_norm_rms_eps(config.rms_norm_eps)
    writer.add_rope_freq_base(config.rope_parameters["rope_theta"])

    tokenizer = json.loads((files.folder / "tokenizer.json").read_bytes())
    vocabulary, controls = tokenizer["model"]["vocab"], {token["content"] for token in tokenizer["added_tokens"]}
    tokens = sorted(vocabulary, key=vocabulary.get)
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre("smollm")
    writer.add_token_list(tokens)
    writer.add_token_types([gguf.TokenType.CONTROL if word in controls else gguf.TokenType.NORMAL for word in tokens])
    writer.add_token_merges([m if isinstance(m, str) else " ".join(m) for m in tokenizer["model"]["merges"]])
    writer.add_bos_token_id(config.bos_token_id)
    writer.add_eos_token_id(config.eos_token_id)
    writer.add_add_bos_token(False)

    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config.num_hidden_layers)
    for key, parameter in network.named_parameters():
        weights = parameter.detach().numpy()
        if "q_proj" in key or "k_proj" in key:  # llama.cpp rotates neighbouring pairs, and the library two halves
            weights = weights.reshape(-1, 2, config.head_dim // 2, config.hidden_size).swapaxes(1, 2)
            weights = weights.reshape(parameter.shape)
        writer.add_tensor(names.get_name(key, try_suffixes=[".weight"]), weights)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


if __name__ == "__main__":
    cyclopts.run(write_gguf)
