# New weights written over the old file changed a running model

State: fixed

Found by: the review of 0.3.0

## How it showed

An operator copied a new fp32 checkpoint over the old one, to use it after the next `switch-model`. The next reply was neither model's, and it was acknowledged.
With `cp`, which empties the file first, the primary died of SIGBUS.

## What caused it

The library maps a checkpoint into memory, and copies only the tensors whose type it has to convert. We pack the linear layers into arrays of our own, but embeddings,
norms and biases stayed mapped. The digest was taken once at the start, so nothing noticed. A bf16 checkpoint, like SmolLM2's, is converted whole, which hid it.

## The fix

`ModelFiles.load_weights` copies every parameter and buffer, one at a time, before the digest is taken. Drafters load the same way. The tokenizer, the template and the
settings were already read once, at the start.

## The test

`test_new_weights_written_over_the_file_do_not_change_a_loaded_model` in `tests/models/test_model_files.py` writes over the file and then empties it, for both kinds of pass
and for a `.bin` checkpoint. All three cases gave wrong tokens without the fix.

## What it cost

One load of each, read from `/proc/self/status`. Fingerprints are unchanged, and the load took no longer.

| Model | Private memory | Mapped files | Peak |
| --- | --- | --- | --- |
| distilgpt2 (fp32) | 814 to 1,003 MiB | 521 to 194 MiB | 1,375 to 1,276 MiB |
| SmolLM2-135M (bf16) | 1,267 to 1,368 MiB | 201 MiB, as before | 1,503 to 1,642 MiB |

SmolLM2 keeps no more tensors than it did, so its growth is probably freed memory that the allocator holds. That was not traced.

## What was guessed wrong

The library's `disable_mmap` looked like the whole fix. In transformers 5.27 it applies only to safetensors: `load_state_dict` maps a `.bin` file regardless.

A file that is emptied during the seconds of the load itself can still end that start. A mixture read then has its own digest, so the fleet and the data folder refuse it.
