# Servers never got through again to an etcd that was 100 ms away

State: fixed

Found by: the third tester of the core

## How it showed

Eight servers, each a candidate of eight cells, were killed and started. With a healthy etcd 120 ms away, two cells of eight were served after 25 s, and at 200 ms none. Release 0.3.0 did not have this.

## What caused it

Each call dials another member every 0.15 s until it is answered. Each new connection put its own question to every anchor, and an anchor answers one in each round trip. Once that queue was 1.2 s long, the silence counted as a break,
which dropped every connection, and all began again. A dial also ended with the try that made it, after 1.8 s, so its work was lost.

## The fix

All who ask before a question is sent share it, so an anchor's queue holds two at most. Dials go on for 8 s, and their connections are kept for the next try.

## What failed

At first every dial lasted that long. While etcd stalled, each server piled up about 400, and their TLS handshakes at its return held up running replies for 2 to 5 s, as the tester of this fix found with eight servers on four cores.
Letting only four outlast their tries [was not enough for etcd](abandoned-dials-slow-etcd.md), so calls now share their dials.

## The test

`test_a_distant_etcd_is_reached_by_many_cells_at_once` in `tests/storage/test_reaching_etcd.py`. The tester's fleet is now served at every distance that was tried, though [not always within 5 s](failover-among-far-stations.md).

## What it cost

A member that is silent has up to 20 dials pending from each server.
