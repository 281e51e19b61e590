# A plug-in's slow tokenizer stalled the server

State: fixed

Found by: the tester of the clients

## How it showed

A plug-in's `count` took 0.9 s for a prompt of 60 kB. One such request moved the cell through three more epochs, and other phones waited 1.9 s.

## What caused it

A new request was vetted in a process of its own, and that result was thrown away. The server's loop then waited for the same count, and so did the loop of each server that was sent the text.

## The fix

Vetting keeps the request's parts (`models/plugin/splits.py`). A server that is sent a long text reads it on the vetting thread, and does not hold it until that is done. The primary sends it again.

A server that takes a cell over does the same with each long prompt that it was never sent. The phone's seat is kept, and its resume waits until the count is there, while the others go on.

## What was guessed wrong or missed

It was thought that a session would need a state in which it has a seat and no size. An inherited seat is already that, until its phone resumes.

A request was vetted in the blocks that the server chose, but an engine with no cache was given it as it was saved. So the loop counted it again. Both now share one count.

## The tests

`test_the_loop_does_not_wait_for_a_long_prompt_to_be_counted` and the test after it in `tests/plugin/test_failures.py`, and `tests/sim/test_slow_count.py`.
The last replaces that test's case "at a takeover", which asked the verifier for a size that nothing had yet counted, and so could never pass.

## What it cost

A text of over 4,096 characters may be warmed a poll later, and waits behind the new requests that its server is vetting.
After a takeover such prompts are counted one at a time, so their own phones resume that much later. Shorter prompts are still counted on the loop.
