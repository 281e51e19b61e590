# One prompt that hangs a pilot's tokenizer holds up another station's newcomers

State: open

Found by: a tester of the fixes to lending

## How it shows

A pilot runs a plug-in. At a pilot's station whose primary does not run it, one prompt hangs that plug-in's tokenizer. Newcomers at another station, which shares the pilot's verifiers, waited 11 s for a first token. With a harmless prompt they waited 0.1 s.

## What causes it

The primary lacks that model's reader, so the helpers vet the request, in the queue of their own newcomers (`engine/lending/screening.py`). A helper also forgets a finding once it has been read, so one hung on the prompt four times. That comes from reading, and no fix has been tried.

## The test

`test_a_helper_does_not_read_again_a_prompt_on_which_its_tokenizer_has_just_hung` in `tests/sim/test_open_vetting.py` is expected to fail. No test shows the shared queue.
