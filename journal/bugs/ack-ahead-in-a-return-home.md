# A phone was sent an ack beyond its text as its cell returned home

State: fixed

Found by: `bench`, in one overloaded run of a hub's loss with 2,650 phones, before c840a509

## How it showed

A new reply began as its cell went back to the hub. Its phone had 3 tokens, and was sent position 5. The next message, 20 µs later, had the right tokens from position 0. No wrong token was sent.

## What caused it

A successor goes on with a handed reply under a ticket that follows from the session's id. A phone whose first `Admit` was still on its way from the last primary did not know the id, so it ignored the successor's admission and first acks.
Once the late `Admit` had come, it took the successor's next ack, which left a gap. The phone showed nothing wrong, and resumed. This cause fits the record, and was reproduced in the simulator; the run itself was not repeated.

## The fix

Both clients note a handover's admission that they had to ignore, and ignore that ticket until it is admitted again (`Session.takes`). Taking that admission at once would be simpler. But an app that has restarted uses its old tickets for other requests, and would get an earlier run's reply.

## What it cost

Nothing that was measured. Such a phone has a request unanswered at the successor, so it waits no longer than before.

## The tests

`test_a_phone_whose_admission_comes_after_the_handover_takes_no_ack_beyond_its_text` in `tests/sim/test_handed_riders.py`, and the last script of `tests/vectors/acks.json`, which both clients run.

## Seen beside it

In a later run `bench` found two sessions with a token from no batch. The one that was read got it at a kill, so the batch's own record probably died with the server.
