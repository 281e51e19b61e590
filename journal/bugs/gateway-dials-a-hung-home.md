# A hung primary cost each continuing rider 5 to 13 s, long after the failover

State: fixed

Found by: a tester of continued responses

## How it showed

140 riders came out of a tunnel 12 s after their cell's primary had hung.

## What caused it

Each new phone of the gateway dialled the cell's home first, and waited as long as a weak radio would need.

## The fix

New phones begin with the primary that the last one found, and a station's gateway gives a silent server a second. Those riders then went on after 1.9 to 2.4 s.

The first `/health` after the hang is still 503, since the gateway's own idle phone takes 4 s to find the new primary, and a check waits for 3. The next is 200. I guessed that this phone was waiting as a radio would, and had it dial as a wired one. Both took 4.0 s, so that was undone.

## The test

`test_a_new_riders_phone_dials_the_last_known_primary_first` in `tests/gateway/test_links_to_the_cell.py`.

## What it cost

Nothing.
