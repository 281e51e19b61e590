# An app that had waited out a doubt got another text

State: fixed

Found by: the author of [the phones' memory of replies](../remembered-replies.md), by reading; shown in the simulator

## How it showed

An engine that is not deterministic made two texts for one request, on the two sides of a restore, and wrong dates favoured the one that the rider had not seen. Her app restarted and asked again while the cell was in doubt. Once the missing server was back, she was shown the other text, with no error. It differed from the fourth token on.

## What caused it

A phone first resumes by the hash of what it showed, so the cell can choose her text. A cell in doubt may be unable to answer that. The phone then sends a plain ask, since only that keeps the reply from expiring, and took whatever that ask was given.

## The fix

Both clients take the admission of such an ask only as a sign that the wait is over. They ignore its acks, and resume by the hash again under a new ticket. The cell has kept the text that lost, and the two change places.

Putting the hash into the ask would save a round trip, but it changes the protocol for phones. Repeating the proof at each retry would not do, since the plain ask may still be the one that is answered.

## What it cost

One more round trip, at the end of a wait for a missing server. Phones of 0.7.0 behave as they did.

## The tests

`tests/sim/test_proof_after_a_doubt.py`, and "an ask that has waited out a doubt proves its text before it takes any" in `tests/vectors/again.json`.
