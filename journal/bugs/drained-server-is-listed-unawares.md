# A draining server can call itself drained while the record lists it

State: fixed

Found by: `chaos`, seed 41000219 of the fleet `first`, at 17f574d3

## How it showed

Three servers had one standby. One was draining when the other standby died, so the primary listed it again, and died before telling it. `drain --erase` asked 7 ms later, and the server deleted its copy.
The storm had rolled back both other disks, so 8 shown tokens were lost. With sound disks the text would have been left on fewer of them than the record says.

## What causes it

Once its primary is lost, `Replica.spare` goes by the newest record that the server has seen. Its election has not yet read the store, which takes about 20 ms in the simulator, and longer if the store is down.

## The fix

No reading of the store can rule out a swap that is still on its way. Only the primary knows what it has sent. So a server deletes its copy only once the primary of the newest epoch that it knows has dismissed it.
A primary does that when no record that it has written or tried to write names the server, and it is neither feeding nor merging it. Taking another write voids the dismissal, since only a server that confirms writes can be listed. A restart voids it too.

`drain --erase` waits up to 10 s for that word. While a cell has no primary to give it, the command fails and the copy stays.

## What was tried

- Counting as needed until the election's first read. That closed the 20 ms of the seed, but not a slow store. It stays, so that "safe to stop" is not said in that moment.
- Making every drain wait for the dismissal was not built. A stop deletes nothing, and with the store down it would then take the whole 25 s.

The model in `tests/model` has neither drains nor swaps in flight, so it did not change.

## The test

`tests/sim/test_listed_unawares.py` holds a swap back until after the primary's death, with and without a restart of the draining server.
