# In a mixed fleet, one crash stopped a cell

State: fixed

Found by: the tester of the operator's tools

## How it showed

Three of four servers had been upgraded, and the last old one was killed. Its cell waited, saying that the record store may have been restored. With a dead spare and no new fault, cells never went home.

## What caused it

[The fix for restored stores](two-primaries-after-a-restore.md) did. A standby that has met a break stays unsure until the record changes, and only a new primary writes it again for that
purpose. With SQLite every write by an old server is a break too, since it leaves no note.

## The fix

A record that a server of 0.3.0 wrote, which has no count of puts, is believed as it was in that release. Such a primary ignores breaks, so doubt on its standbys protected little. The rule
holds for a cell from the moment that an upgraded server leads it. An old snapshot does not undo it: a process takes over only on the newest record that anyone who answers has seen.

## The tests

The last two rows of `tests/replication/test_stored_record.py`. On real servers of both releases, the crash now fails over with SQLite and after a restart of etcd, and cells go home.

## What it cost

A standby that has been cut off since its primary was of 0.3.0 could still take over on a restored store. Do not restore the store during an upgrade.

## What was guessed wrong

I had thought that a new standby would always see one change, its own listing, and so be sure. That is true only until the next break.
