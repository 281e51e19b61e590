# One long prompt at a station with no verifier crashed every verifier

State: fixed

Found by: a tester of the pool, and a tester who ran a pilot

## How it showed

A rider at a station with no verifier pasted a timetable of 671 characters, which is 654 tokens, where the model's context was 512. Both verifiers stopped with an `IndexError`, one after the other.
At such a station these went wrong too:

- A prompt that fitted was refused as too long.
- A grammar with a mistake gave an empty reply. So did every request under a notice whose tool could not be enforced.
- A reply that was longer than any verifier's cache stopped at 1,400 tokens of 2,000, with no error.
- A prompt on which a plug-in's tokenizer hangs held up other stations' riders for 6.6 s.
- With `[rules]`, a prompt on which a plug-in's `count` raises stopped three primaries in turn.

A tester of the clients and connectors found the same crash with no such station. A pilot's primary counted a prompt as 451 of its own tokens, and sent it to the usual model, for which it was 1,189 in a context of 1,024.

## What caused it

The station used the stand-in's reader, which takes four bytes for a token and objects to nothing. A helper trusted whatever a primary sent it, and the model trusted the helper.
The rules knew that the count was only a guess, so they called the real tokenizer from the server's loop, where any exception is fatal.

## The fix

[The design](../reading-requests.md) has three layers.

1. A station with no verifier vets and counts each request with the model's own reader. It judges a request's room by the context and the caches of the engine that will answer.
2. A helper looks at each request before it caches any of it, and its objection reaches the rider as an error.
3. A real model's verifier leaves a job that it cannot take out of the batch.

## What it cost

The `text` extra now brings llguidance. A station with no verifier has one more process: that which forks for grammars, or a third reader for a plug-in.
It tokenises each prompt, as any other station does. `Stock` and `Excerpt`, which pass between servers, have new fields.

## The tests

`tests/models/test_no_verifier.py`, `tests/plugin/test_no_verifier.py` and `tests/sim/test_guests_vetted.py`.
