# A cell in doubt gives riders a notice that was replaced

State: partly fixed

Found by: a tester of the core, at 8abbf692

## How it showed

"The station is closed" was published while c was down. After a power cut, b was wiped and a was late. Riders were told that all trains were running. After one retention that stayed so, although a returned with a sound disk.

## What caused it

The board took the latest notice in its own copy for the current one, and kept that alive. A reply in doubt is saved by the phone that waits for it, but no phone names a notice that it has not seen.

## The fix

- The record has the rank of the latest notice, and publishing waits for that while the store works (`replication/notice.py`).
- A recovery that lacks one server, and finds another holder's disk empty, supposes a later notice whatever the record says. So does a founding that lacks one.
- While a cell in doubt has no notice of that rank, phones wait for it, and `status` says so. Publishing any notice ends the wait. Phones of 0.5.0 wait too, since the status names a version that is never posted.
- A cell in doubt saves a wait for each copy's latest notice, so the missing server's does not expire.

| Other option, not built | Why not |
| --- | --- |
| Every doubt holds the notice back | After a power cut, one dead server would stop the apps of eight stations, though no disk had lost anything. |
| Publishing needs the store | A station that is cut off could not say that it is closed. |

## What it costs

Each notice costs one swap, whose time was not measured, and each write up to 18 bytes more. A cell that is founded without one server gives no notice, not even an empty one, until that server starts or one is published.
The gateway fetched the notice for any request with a prefix, and now does so only for those that use it.

## What is left

The record missed the notice, since the store was down until the power cut or was restored. Each other disk that had it was rolled back, and not emptied. Riders then get the earlier notice until the last holder returns.
The store and every disk in reach are just as a power cut before the publishing would have left them, so only the first option above could be right in both histories.

A request that already has the missing notice's mark gets `unknown_notice`, where it should wait. A checker of the promises saw that once at 7cdad88e, and the simulator repeats it. `Board.find` does not ask whether the cell is in doubt.

## The test

`tests/sim/test_notices_in_doubt.py`, where what is left is an expected failure, and `tests/gateway/test_held_notice.py`.

## Two cases that the first fix missed

A tester of the fix cut the second disk's log short, in place of emptying it. Riders got no notice, and the missing server's then expired, since only a cell that knew of some notice kept one from expiring.
Every cell in doubt now keeps the missing server's latest notice, as `test_a_first_notice_that_only_the_missing_server_has_comes_back` shows.
Counting a damaged disk as an emptied one was tried and undone, since any torn write then held the notice back with no end. That case is an expected failure.

## A second reading

The two histories stand, but they show that a wait is needed, and not that nothing can be done. The first option is safe, and was turned down for its cost.
A cheaper one is left to try: hold the notice back only if the missing server is one of the record's holders, and not any candidate. That covers a store that was down, but not one that was restored from before the holders changed.
The argument does not cover a damaged disk, which a server can see. Only its cost keeps that case open.
