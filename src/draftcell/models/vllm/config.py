"""What the server needs of the config that vLLM has built. Several flags may lead to each of its settings."""

import json
from hashlib import sha256
from typing import Any

from draftcell.models.plugin.interfaces import EngineError

BY_TENSORS = "use --tensor-parallel-size"
OWN_CACHE = "the server owns the cache"
# These say where the config came from, and nothing of the model.
ORIGIN_KEYS = "_name_or_path", "_commit_hash", "transformers_version"


def check_config(config: Any) -> None:
    parallel, cache = config.parallel_config, config.cache_config
    features = [
        (config.speculative_config, "speculative decoding", "drafts come from phones and from the server's guesses"),
        (config.lora_config, "LoRA", "merge the adapter into the model's weights"),
        (parallel.pipeline_parallel_size > 1, "pipeline parallelism", BY_TENSORS),
        # Either would spread a block's tokens over the workers, so the server's blocks would not be vLLM's.
        (parallel.decode_context_parallel_size > 1, "context parallelism", BY_TENSORS),
        (parallel.prefill_context_parallel_size > 1, "context parallelism", BY_TENSORS),
        (parallel.data_parallel_size > 1, "data parallelism", "run a server for each replica"),
        (cache.kv_offloading_size, "KV offloading", OWN_CACHE),
        (config.kv_transfer_config, "KV transfer", OWN_CACHE),
        (cache.kv_sharing_fast_prefill, "fast prefill", "drafts need the logits of a prompt's tokens"),
    ]
    for used, name, advice in features:
        if used:
            raise EngineError(f"model.vllm_args may not turn on {name}: {advice}")


def config_digest(config: Any) -> str:
    """A window or a rope's base changes replies as weights do, and short trial replies may not show it."""
    model = config.model_config
    built = json.loads(model.hf_config.to_json_string(use_diff=False), object_hook=_without_origin)
    described = built, model.get_sliding_window(), model.model_impl, config.load_config.load_format
    return sha256(json.dumps(described, sort_keys=True).encode()).hexdigest()


def _without_origin(table: dict[str, Any]) -> dict[str, Any]:
    return {key: value for key, value in table.items() if key not in ORIGIN_KEYS}
