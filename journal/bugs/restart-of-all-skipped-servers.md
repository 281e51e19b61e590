# A restart of every server restarted one, and exited with 0

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

`restart a` was refused. A later plain `restart`, which is the last step after a stolen secret, restarted only a.

## What caused it

A plain run went on with whatever unfinished run the store held.

## The fix

It goes on only with another plain run, and adds the servers that have answered since. A paused server was also passed over as dead, and kept its links. A run that passes over a server after a timeout now exits with 3.

## What it cost

A script that restarts a fleet with an unplugged machine gets 3, unless it names that in `--without`.

## The test

The two tests of `restart` in `tests/ops/test_true_reports.py`.
