# A cell whose riders stay for only a second or two is slow to move

State: fixed

Found by: a tester of the servers' timing

## How it shows

With 15 to 25 phones that each stayed for 1 to 5 s, six drains of six took 19 to 21 s on real processes. Each was forced when its patience ran out, and two refused newcomers. No wait passed 1.2 s.
A cell that had been given a new home was still away from it after 45 s, since a return home is never forced. That case was not traced, but it looks the same.

## What causes it

A planned move waits until half of the cell's phones have a link to the successor. A phone opens its first spare link a second after it has found the primary, and the next a second later. These riders have left by then.
It was so before phones could [put their spares off](../spare-links.md), which they stop doing when a move is wanted.

## The fix

A primary that has been letting its phones put their spares off sets `spares_ms` to 1 while it wants to move. Both clients then open their spares at the first token, one after another, with no gap and no spread for TLS.
That advice goes to 160 phones at most, whose handshakes take a standby a fifth of a second. A larger crowd of such riders is still slow to move, and so are phones of 0.6.0, which do not read `spares_ms`.

Moving with no wait for spares was not tried. The old primary would relay for those phones, but a drained server stops soon after, and a weak phone's dial may then pass the 2 s.

## The tests

`test_a_cell_whose_riders_leave_before_they_open_spares_is_drained_without_being_forced` in `tests/sim/test_spare_links.py`, and the first script in `tests/vectors/spares.json`, which both clients run.

## What it cost

For as long as a move is wanted, each such rider opens three links in place of one.
