# Acks stopped when a cell's only standby was lost while the record store was down

State: fixed

Found by: the second tester of the core, and the checks of the promises

## How it showed

With `standbys = 1`, the record store went down and the standby crashed. Acks stopped until one of them was back, although a third server had every write.

## What caused it

The record let an only standby take over alone, so no ack could skip it. That was a choice, and I had taken it for a need.

## The fix

The record names a reserve beside the only standby too, and the usual rule for skips applies: a write is on the primary and on one of those two, and a takeover merges a second process of the record.

The reserve is named only while it keeps up. Otherwise the standby may take over alone, as before. None is named beside a standby of 0.3.0.

## What the model said

The rule went first to a randomized model of one cell, with crashes, wiped and old disks, and restored stores. It found no position committed twice in 165,000 runs of three to five servers.
It found one within seconds if the standby still took over alone. With one server of 0.3.0 and only crashes, 90,000 runs found none. But a standby of 0.3.0 takes over after merging any disk,
and with wiped disks that lost the skipped tokens at once. So such a standby is never skipped.

## The tests

The last four in `tests/sim/test_skip.py`.

## What it cost

With `standbys = 1`, a cell that loses its primary and its reserve together now waits, where the standby took over if a fourth server confirmed the loss. No rule gives both.
If the primary and the reserve may go on without the standby and the store, then the standby and the store cannot go on without those two, since a split looks the same to each side.

The promise for a primary and a standby that are lost together "if there is a reserve" now says "one of its two standbys". A cell with one standby had no reserve before, and has never ridden that out.

## What no rule can do

A fleet of two has no reserve, and a token must be on two disks. Its acks stop with its standby, whatever the store does.
