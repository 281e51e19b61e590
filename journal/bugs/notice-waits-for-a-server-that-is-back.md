# The notice went on waiting for a server that was back

State: fixed

Found by: a trial of [another wait for the notice](replaced-notice-in-doubt.md#a-wait-for-the-whole-fleet), which failed with every server up

## How it showed

A fleet of nine was first started without one server, which was no candidate of the cell. Nobody published a notice. That server started after more than `retention_s`, and phones that asked for the notice went on waiting, with no end.

## What caused it

Once a doubt has done without a server, the primary is meant to ask it every 2 s whether it has a copy. Nothing called that code. The tests had servers that returned as candidates, or with a copy to offer, and those are merged by other means.

## The fix

The primary's review calls it (`Outsiders.tick`).

## What it cost

One dial every 2 s, for each cell whose notice waits for such a server.

## The test

`test_the_notice_stops_waiting_for_that_server_once_it_starts` in `tests/sim/test_lasting_doubts.py`.
