# A server that found damage after SIGTERM started again

State: fixed

Found by: the tester of the fixes to the store and the folder

## How it showed

A draining primary had a file cut. It set its files aside, restarted by itself, and took its cell back. It was still running 35 s after the signal.

## What caused it

The restart replaces the process, and so forgets the signal.

## The fix

After SIGTERM it exits instead. The next start takes the sessions back.

## The test

`test_a_server_that_finds_damage_after_sigterm_stops` in `tests/disk/test_damaged_server.py`.

## What it cost

Nothing.
