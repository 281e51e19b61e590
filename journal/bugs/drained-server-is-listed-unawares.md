# A draining server can call itself drained while the record lists it

State: partly fixed

Found by: `chaos`, seed 41000219 of the fleet `first`, at 17f574d3

## How it showed

Three servers had one standby. One was draining when the other standby died, so the primary listed it again, and died before telling it. `drain --erase` asked 7 ms later, and the server deleted its copy.
The storm had rolled back both other disks, so 8 shown tokens were lost. With sound disks the text would have been left on fewer of them than the record says.

## What causes it

Once its primary is lost, `Replica.spare` goes by the newest record that the server has seen. Its election has not yet read the store, which takes about 20 ms in the simulator, and longer if the store is down.

## The fix, and what is left

A server that was in step now counts as needed until that read. It still misses a swap that lands after the read, as one can through a slow store.

## The test

`tests/sim/test_listed_unawares.py` shows the fix, and has an expected failure for the late swap.
