"""What a checkpoint's generation settings ask of the library's `generate`."""

from typing import Any

from transformers import GenerationConfig

from draftcell.errors import UserError

# Settings are listed if they may pass, so one that a later release of the library adds is refused until it is known.
_APPLIED = {"eos_token_id", "stop_strings"}
_THE_REQUESTS_OWN = {
    "max_length", "max_new_tokens", "max_time", "num_return_sequences", "do_sample", "temperature", "top_k", "top_p",
    "min_p", "top_h", "typical_p", "epsilon_cutoff", "eta_cutoff",
}  # fmt: skip
_CHANGING_NO_TOKEN = {
    "bos_token_id", "pad_token_id", "decoder_start_token_id", "renormalize_logits", "remove_invalid_values",
    "use_cache", "cache_implementation", "cache_config", "max_cache_len", "prefill_chunk_size", "low_memory",
    "compile_config", "disable_compile", "continuous_batching_config", "transformers_version", "_from_model_config",
    "output_attentions", "output_hidden_states", "output_scores", "output_logits", "return_dict_in_generate",
    # With one beam:
    "early_stopping", "length_penalty", "num_beam_groups", "diversity_penalty",
    # The library's own speculation:
    "use_mtp", "is_assistant", "num_assistant_tokens", "num_assistant_tokens_schedule", "assistant_early_exit",
    "assistant_confidence_threshold", "assistant_lookbehind", "target_lookbehind", "prompt_lookup_num_tokens",
    "max_matching_ngram_size", "speculation_type",
}  # fmt: skip
_IDLE_AT = {
    "num_beams": 1, "repetition_penalty": 1, "encoder_repetition_penalty": 1, "guidance_scale": 1, "min_length": 0,
    "min_new_tokens": 0, "no_repeat_ngram_size": 0, "encoder_no_repeat_ngram_size": 0, "penalty_alpha": 0,
    "token_healing": False,
}  # fmt: skip


def check_generation(name: str, settings: Any) -> None:
    """Refuses a model whose settings, a `GenerationConfig`, would make `generate` choose other tokens than we do."""
    unknown = vars(GenerationConfig()).keys() - _APPLIED - _THE_REQUESTS_OWN - _CHANGING_NO_TOKEN
    if active := sorted(key for key in unknown if getattr(settings, key) not in (None, [], _IDLE_AT.get(key))):
        raise UserError(
            f"model {name}: its generation settings have {', '.join(active)}, which draftcell does not apply. "
            "To serve it without, remove that from generation_config.json or config.json in a copy of its folder"
        )
