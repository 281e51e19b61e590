# A grammar's process that was stopped was awaited for ever

State: fixed

Found by: the tester of the clients

## How it showed

One reply's grammar process got SIGSTOP. That reply stood still, and the other riders fell from 320 to 8 tokens a second, with a green `status`. With the forking process stopped, no new grammar was answered.

## What caused it

The processes, which were new since 0.3.0, were bounded only in CPU time, and a stopped one uses none.

## The fix

After each second without an answer, the server sends their group SIGCONT. That does nothing to a process that is only slow, where replacing it would throw its work away on a busy machine.

## The test

`test_processes_that_are_stopped_for_good_are_woken` in `tests/models/test_grammar_bounds.py`.

## What it cost

Nothing without a fault. With one, the reply waits about a second.
