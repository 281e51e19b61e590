# A slow token function kept a reply from resuming

State: fixed

Found by: the tester of the clients' fixes

## How it showed

An app's async token function took 2 or 2.5 s, and served one call at a time. All three servers were restarted during a reply. The Python client had not resumed 50 s later, in 4 of 4 runs,
and had made about 73 calls. No token of the reply was lost. The JavaScript client had the same rule.

## What caused it

Each dial made its own call, and a token went only to the link that had asked. Dials to servers that were down filled the function's queue, so every token came after its link was gone.
[Calling a hung function again](token-function-hangs.md) tripled the calls, but did not cause the bug: before that, 3 of 4 runs did not resume either.

## The fix

A token that comes goes to every link that waits for one, also after a move, since a token names no cell. One that no link waits for is dropped. The same case now resumes in 1.9 to 2.4 s (3 runs).

## The tests

"A token for a link that is gone goes to every link that waits", in `tests/client/test_token_failures.py` and `clients/js/test/phone.test.js`.

## What it cost

Links that wait together send their hellos together, and share the uplink for them. A call that answers so late that its token has expired can get newer links denied. A reply that has begun
then dials again, and one that has not fails if every server denied it. The calls are no fewer, so such a function still works off its queue after the reply has resumed.
