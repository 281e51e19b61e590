# Past epochs stayed in a server's memory

State: fixed

Found by: an hour's soak near 1,000 seats

## How it showed

With 28 changes of primary in an hour, the home's main process grew from 190 MB at 12 minutes to 327 MB at 54. Sessions expire after 15 minutes, so it should have been level.

## What caused it

Each epoch's service is a cycle of objects, with its seats, links and sessions. Only a full collection frees one that has lived long, and the server's thresholds allowed one for every hundred million objects of net growth.
In the simulator, with the collector off, four failovers left 314 sessions and 4,800 drafts unreachable. Expired and erased text lingered with them.

The first guess was the links of vanished phones. Those are closed after ten minutes at most.

## The fix

A server collects every five minutes.

## The test

`tests/ops/test_memory.py`. [The soak](../soak.md) was repeated with the fix.

## What it cost

A pause of up to 0.21 s on a full primary, and up to 0.13 s on the other servers. Breaking every cycle by hand would need no pause, but one missed reference would bring the leak back unseen.
