# Workers never read a standby's prompts ahead

State: fixed

Found by: a tester of hubs, at 8abbf692

## How it showed

With a slow tokenizer and workers on the standbys, 29 of 90 riders waited over 5 s after a crash, and the longest 7.2 s.

## What caused it

A worker's reader lacked `read_ahead`, and the default does nothing.

## The fix

A worker tells its parent which running replies have come and gone, and the parent has the engine read them, for all workers together. The longest wait is now 0.4 s.
A test fails if a reader gains a method that the worker's lacks.

## What it cost

With a plug-in, the parent holds a copy of each such request while its reply runs. That was not measured.

## What lost

Passing each worker's call on as it is would send every prompt ten times a second, and each call would make the reader forget the other workers' sessions.

## The test

`test_a_standby_with_workers_reads_running_prompts_ahead` in `tests/plugin/test_in_hub.py`
