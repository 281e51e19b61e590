# A cell whose riders stay for only a second or two is slow to move

State: open

Found by: a tester of the servers' timing

## How it shows

With 15 to 25 phones that each stayed for 1 to 5 s, six drains of six took 19 to 21 s on real processes. Each was forced when its patience ran out, and two refused newcomers. No wait passed 1.2 s.
A cell that had been given a new home was still away from it after 45 s, since a return home is never forced. That case was not traced, but it looks the same.

## What causes it

A planned move waits until half of the cell's phones have a link to the successor. A phone opens its first spare link a second after it has found the primary, and the next a second later. These riders have left by then.
It was so before phones could [put their spares off](../spare-links.md), which they stop doing when a move is wanted.

## The test

`test_a_cell_whose_riders_leave_before_they_open_spares_is_drained_without_being_forced` in `tests/sim/test_spare_links.py` is expected to fail.

## What could mend it

A primary that wants to move a small crowd could tell its phones to open their spares at once. That needs a new meaning for `spares_ms` in both clients, and time ran out before it was tried.
