# A reply that was made anew for a key was spliced with its first copy

State: fixed

Found by: a tester of the fixes to the riders' gateway

## How it showed

With `exact = false`, a rider asked with a key at one station, and kept repeating it at a second until the first had forgotten it. Back at the first, the key was made anew. She continued that response at the second, and got the old reply's text with 200.

## What caused it

Both replies had the same session id, and a copy that has moved outranks one that has not.

## The fix

A key's last four bytes are random, and the cell matches a key without them. The session's id covers them. Renewing the first cell at each repeat would have been the other way, but a repeat does not name that cell.

The same tester found three smaller faults in the new code:

| What | Fix |
| --- | --- |
| A gateway vouched for a new response by its note of an expired one with the same session id, and gave 502 | Notes go by the response's id, which has its date |
| A stream that moved with `PUT /station` never renewed its first cell | Every stream does |
| Her request at another gateway took the seat between two choices, and the stream failed after 15 s | The later choice waits for as long as that takes |

## The test

Four tests near the end of `tests/gateway/test_going_on.py`, from `test_a_reply_that_is_made_anew_for_a_key_has_an_id_of_its_own` on.

## What it cost

Two keys of over 28 bytes that begin alike now count as one. A stream of several choices can pause for the whole of her other reply.
