# Restored disks expired the replies of the one server that knew a longer retention

State: fixed

Found by: a tester of the known limits, on real processes at 8abbf692

## How it showed

`retention_s` went from 15 to 900. The store and two folders were restored from before that. The sound third server returned 30 s later, and all of its replies expired at once. The manual called that unavoidable.

## What caused it

The two servers closed the old line after 15 s, and every copy obeyed every mark.

## The fix

A mark carries the edition and the retention that it was made under. Each copy saves those of its record as it was last in step. If a mark has a shorter retention and no later edition, the copy first moves
the sessions that its own retention covers to a *twin* of their line, with the same seconds. Marks still only grow, and every copy that knows better draws the same twin.

| Other options, which were not built | Why not |
| --- | --- |
| Expire nothing in doubt | Some servers are always dead, so text would stay for ever |
| Compare the two servers' present editions | The primary may have learnt the edit since it made the mark |
| Begin a line whenever the retention grows | Every such edit would rewrite all sessions, at rush hour too |

## What was guessed wrong

That a copy's retention is that of its record, if the epoch is the one in which it was last in step. A returning standby takes the new record before the marks. After the retention had been cut and raised again,
it brought back a reply that had rightly expired. The value now changes only with a write that is in step.

## The tests

`tests/sim/test_forgotten_retention.py`, and the model's mutant `hasty-binds`.

## What it cost

Two numbers for each line in messages, and two new fields in a log's standing, which old logs lack. The returning server rewrites the sessions that it keeps in one step, which was not tried with a large archive.
A closed line's clock stands still, so those sessions can stay for longer by as much as that server was away.

## What it does not cover

- Until the server returns, the others go by the only retention that they know, and answer `unknown_session` after it.
- Editions are compared by number. If the operator applies more edits on the restored side than it had forgotten, and leaves the short value in them, that counts as the later word.
- A fleet that has never had an `apply` has no editions to compare.
