# An error of the system left a server running with half-changed state

State: fixed

Found by: the review of 0.3.0

## How it showed

A grammar's trial could not start its process, and the ask was never answered. Nothing was logged.

## What caused it

The loop's handler stops the server on any exception from the core. It let every `OSError` pass as a library's fault on one connection, wherever it had come from.

## The fix

An `OSError` passes only if a transport reports it, or if no frame of its traceback is ours (`net/process.py`). The corpus's indexer relied on the old rule when it could not start; that is now a refused reload, or a concern at the start.

## The test

`test_an_error_of_the_system_stops_a_server_if_it_cut_our_code_short` in `tests/ops/test_standard_streams.py`.

## What it cost

A server whose `--history` file cannot be written now stops.

## What was guessed wrong

Stopping on every `OSError` with no transport looked simpler. But the socket library also reports a failed accept, and a connection that fails while its transport is made, in that way, and any caller can cause those.
