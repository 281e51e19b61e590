# A restarted station gives a final error for a prompt that fits a verifier which is down

State: open

Found by: a tester of the fixes to lending, in one run

## How it shows

A pool's large verifiers are down, and a station with no verifier restarts. A prompt that fits only the large ones gets `bad_request`, which tells the app not to retry. Without the restart, it is told to ask again. The simulator shows both.

## What causes it

A primary judges a length by [the verifiers that it has heard from](../reading-requests.md), and a new process has not heard from those. No fix has been tried.

## The test

The second in `tests/sim/test_open_stations.py` is expected to fail with the restart.
