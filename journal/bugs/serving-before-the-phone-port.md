# A server said that it served before phones could connect

State: fixed

Found by: tests that dialled a server as soon as it said `serving`, and were refused now and then

## How it showed

Just after a start, `/status` said `serving` and `/health` said `ok`, while the phone port refused connections. An upgrade goes on to the next server at that word.

## What caused it

The admin port opened first. The phone port waits up to 3 s for the server to find its role, and then for the process that holds the sockets.

## The fix

The admin port opens last. The tests had been reading the log to work round this, and their fleet no longer does.

## The test

`test_a_server_says_nothing_of_itself_until_phones_can_reach_it` in `tests/ops/test_stopping.py`.

## What it cost

A restarted server whose cells cannot be served answers `status` up to 3 s later. An admin port that is in use is reported as much later.
