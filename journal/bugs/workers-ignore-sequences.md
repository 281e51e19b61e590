# Workers ignored an engine's limit on sequences

State: fixed

Found by: a tester of hubs, at 8abbf692

## How it showed

An engine held 12 sequences, and 60 riders asked a hub. It was given up to 23. No reply finished in 25 s, and the longest wait was 13.9 s.

## What caused it

`cache_sequences` was not among the facts that workers were told, and they took it to be unlimited.

## The fix

It is one of those facts, and a test fails if the verifier's interface gains a field that they lack. A worker has the same part of the sequences as of the cache's tokens, and gives room up only once it has dropped the sequences too.
The parent's trial batches use only what is left. The longest wait is now 0.5 s.

## What it cost

Each worker's part is rounded down, and a prefix that several workers share counts for each. So a hub seats a few riders fewer than one process would. That was not measured.

## What lost

Dividing the sequences apart from the tokens would need a second set of demands. Admission already counts a sequence as its equal part of the tokens.

## The test

`test_workers_and_probes_together_keep_within_the_engines_sequences` in `tests/verifier/test_owner.py`, and `tests/plugin/test_in_hub.py`
