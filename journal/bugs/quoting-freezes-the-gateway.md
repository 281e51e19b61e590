# Looking for quotations in one long chat froze the gateway

State: fixed

Found by: the tester of the clients

## How it showed

After its phones had served replies of 3,000 tokens, a new chat of 200 short exchanges stopped the gateway's loop, and every other caller's stream, for 6.2 s.

## What caused it

For each block that it could not quote, a phone decoded all eight of its earlier replies again. The JavaScript phone did the same.
The Python phone also measured every run of earlier blocks that began alike, however short. With 254 blocks of one letter, that took 0.9 s.

## The fix

Both phones decode each earlier reply once for an ask. The Python phone measures only the runs that are long enough to quote, which takes the second case to 0.1 s.

## The tests

`tests/client/test_quoting.py` and "an ask decodes each earlier reply once" in `clients/js/test/phone.test.js` count the decoding. The search for runs was timed by hand, and has no test of its cost.

## What it cost

An ask with a prefix decodes all eight replies, even if the first would have matched. The messages are the same.
