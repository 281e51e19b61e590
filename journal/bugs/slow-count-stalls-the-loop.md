# A plug-in's slow tokenizer stalled the server

State: partly fixed

Found by: the tester of the clients

## How it showed

A plug-in's `count` took 0.9 s for a prompt of 60 kB. One such request moved the cell through three more epochs, and other phones waited 1.9 s.

## What caused it

A new request was vetted in a process of its own, and that result was thrown away. The server's loop then waited for the same count, and so did the loop of each server that was sent the text.

## The fix

Vetting keeps the request's parts (`models/plugin/splits.py`). A server that is sent a long text reads it on the vetting thread, and does not hold it until that is done. The primary sends it again.

## What is left

A server that takes a cell over still counts, on its loop, each prompt that it was never sent to warm. With an engine that has no cache, that is every prompt. It happens once on each server.
To mend it, a session would need a state in which it has a seat and no size yet, which placement, the cache's budget and admission all lack. To refuse slow prompts would end requests that are served today.

## The tests

`test_the_loop_does_not_wait_for_a_long_prompt_to_be_counted` in `tests/plugin/test_failures.py`. Its case "at a takeover" is expected to fail.

## What it cost

A text of over 4,096 characters may be warmed a poll later, and waits behind the new requests that its server is vetting.
