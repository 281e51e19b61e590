# A server whose syncs hung said that it had stopped, and ran on

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

It logged "stopped" at SIGTERM, and was still there a minute later.

## What caused it

Python and asyncio wait at exit for their pools' threads, which were in the hung sync.

## The fix

A second after its work has been closed, the process exits whatever its threads are doing. Making the folder's own threads daemons was the first idea, but the erasures, the stamp and the settings are written on asyncio's pool.

## What it cost

Nothing.

## The test

`test_a_server_stops_although_a_write_never_returns` in `tests/disk/test_sick_folder.py`.
