# An admitted reply with no tokens becomes unknown while its phone is asking

State: partly fixed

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

## What is left

A rider who has moved still gets the error, and the tester's rider was moving. She has lost no token, and the app can ask again.

A request that is repeated at another cell also goes as a `Resume` from position 0 that names the first cell, and its client starts over on `unknown_session`. No field tells the two apart.
Holding both would keep an expired question waiting for as long as a server is dead, where it is promised an answer after `retention_s`. A flag in `Resume` and `Fetch` would do. It changes both clients, and time ran out.

## The tests

In `tests/sim/test_lasting_doubts.py`, `test_an_admitted_reply_with_no_tokens_waits_for_as_long_as_its_phone_asks`. `test_so_does_one_whose_rider_has_moved` is expected to fail.
