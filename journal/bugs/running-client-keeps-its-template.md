# A client keeps its chat template when its cell gives another model

State: open

Found by: a reading of [the fix for pilots](pilot-got-the-usual-template.md), and then by its tester, at 893e1479

## How it showed

A gateway that runs through `switch-model`, or the start of a pilot, goes on writing chats in the old template and naming the old model. If the tokenizer is the same, there is no error.
With one of a pilot's two servers down, the station gives the usual model. A gateway that starts then still takes the pilot's template. With `--fleet` that is new since 0.5.0, which took the usual template at all times.

## What caused it

A client reads the template once for each station, and nothing tells it which model admitted a request.

## What is left to try

A request could name its template, and each engine declare its own, so that the cell refuses a mismatch and the client looks its station up again. That changes both clients and the servers' messages, and was not built. Looking again on a timer would only shorten the fault.

## The test

The last test of `tests/gateway/test_as_asked.py` is expected to fail.
