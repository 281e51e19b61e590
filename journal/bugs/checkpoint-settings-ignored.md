# Settings of a checkpoint that change its tokens were ignored

State: fixed

Found by: the review of 0.3.0

## How it showed

With `repetition_penalty` in `generation_config.json`, greedy replies were not those of `generate`. Gemma 2 was listed as tested, but its test turned off the soft cap on
attention, which every real Gemma 2 has. With the cap, the model was refused if the trial happened to notice, and otherwise served without it.

## What caused it

Both places took the keys that they knew and dropped the rest: two keys of the generation settings, and `**_` in our attention function. The trial compares logits on one short
text. It cannot see a rule that acts after the logits, and may miss a small term.

## The fix

Both now list what may pass, and refuse the rest by name at the start.

- `models/real/generation.py` goes through every setting that the library's `GenerationConfig` has, as the library loaded it, which includes those of an older `config.json`. A setting
  passes if it is applied, is the request's to choose, changes no token, or has its idle value. One that a later library adds is refused when set.
- The attention kernel applies the soft cap, with our own `exp`, so it rounds alike in any batch. Any other tensor or number that an architecture hands to attention, such as sinks,
  a position bias or sparse indices, is refused.

## The tests

In `tests/models/test_model_files.py`: `test_a_generation_setting_that_is_not_applied_is_refused_by_name`, `test_the_soft_cap_of_attention_is_applied` and
`test_a_term_of_attention_that_is_not_applied_is_refused_by_name`. Gemma 2 in `test_real.py` now keeps its cap. These use tiny random models; no real Gemma 2 was run.

## What it cost

A model with none of these keeps its fingerprint. A Gemma 2 that was served without its cap gets a new one, so no saved reply is continued by other arithmetic. Its fleet needs
`switch-model`, or a copy of the folder with `attn_logit_softcapping` set to null. A model with a refused setting is served as before, sessions and all, from a copy without it.

## What was left alone

A tokenizer that appends an end token to every text (`add_eos_token`) does not do so to a prompt here. The server cannot tell a plain prompt from a chat, to which the library adds none.
