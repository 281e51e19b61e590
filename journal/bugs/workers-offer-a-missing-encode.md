# A corpus stopped every hub whose plug-in cannot encode

State: fixed

Found by: a tester of hubs, at 8abbf692

## How it showed

With a `corpus` and the example engine, the first question stopped a hub and then its heir, with a `TypeError`.

## What caused it

`encode` is optional, but a worker's view of the tokenizer always had it, and the parent then called `None`.

## The fix

The parent tells a worker, as one value, which optional members the tokenizer has (`Declared` in `server/hub/reader.py`), and the worker's view has just those.

Without `encode`, a corpus needs the piece of every token. Workers now fetch those 256 at a time, for 2 ms at most. My first try fetched the pieces *after* the one that was needed, but the vocabulary is read backwards. The test took 134 s with that, beside two others, and takes 22 s with whole pages.

## What it cost

Nothing else was measured.

## The test

`test_as_without_workers` in `tests/plugin/test_in_hub.py`
