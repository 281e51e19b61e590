# The gateway gave a pilot's model the usual model's chat template

State: fixed

Found by: a tester of the clients, at 8abbf692

## How it showed

A gateway that moved to a pilot's station, or started there from the fleet file, gave other replies than one that found the station by URL. It also named the wrong model.

## What caused it

The gateway had one model: the first station's, or the file's `[model]`.

## The fix

Each cell has its own name, template and context, for `chat` and `samples` too. A move to a model with another tokenizer, or one that is not on the machine, is refused. A request that was written for one model and admitted after a move to another gets a 503.
[A model that changes under a running gateway](running-client-keeps-its-template.md) was another bug.

## What it cost

A gateway or `chat` that starts from a fleet file with a pilot loads a second tokenizer. That was not timed.

## The test

`tests/gateway/test_as_asked.py`.
