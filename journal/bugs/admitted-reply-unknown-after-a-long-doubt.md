# An admitted reply with no tokens becomes unknown while its phone is asking

State: fixed

Found by: a tester of moves, once, at 0d95844d

## How it showed

One disk was wiped, and another server was away for longer than `retention_s`. A reply that had been admitted, and had no tokens yet, ended with `unknown_session`, though its phone had gone on asking.
The simulator repeats it when only the missing server has the admission. The tester's own run was not traced.

## What caused it

After the retention, a cell in doubt answers every request that names no text. That is right for an `Ask`, which can begin the reply again. A `Resume` from position 0 has no prompt, so it got an error.

## The fix

Such a `Resume` goes on waiting if the cell has no copy, its wait is saved, and it names no other cell. A client sends that only for a reply that was admitted, since it repeats a request at the same cell as an `Ask`.
An `Ask` for the same session is still served after the retention.

The cost is that an expired reply with no tokens, whose phone began to ask during the retention, waits for its error until the doubt ends. One with tokens already did.

## A rider who has moved

The first fix missed her, and the tester's rider was moving. A request that is repeated at another cell also goes as a `Resume` from position 0 that names the first cell, and is promised an answer after `retention_s`. No field told the two apart.

Both clients now set `admitted` in such a resume, and the `Fetch` passes that on (db08a784). It adds a few bytes, only to the resume of a rider who moves before her first token.
A phone of 0.5.0 sends the same bytes in both cases, so it still gets the error. It has lost no token, and its app can ask again.

## The tests

In `tests/sim/test_lasting_doubts.py`, `test_an_admitted_reply_with_no_tokens_waits_for_as_long_as_its_phone_asks` and `test_so_does_one_whose_rider_has_moved`. `tests/vectors/vouching.json` holds both clients to the flag.
The model got the rule after the code, and catches its mutant `admission-lapses`.
