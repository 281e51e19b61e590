# A hung primary cost each continuing rider 5 to 13 s, long after the failover

State: fixed

Found by: a tester of continued responses

## How it showed

140 riders came out of a tunnel 12 s after their cell's primary had hung.

## What caused it

Each new phone of the gateway dialled the cell's home first, and waited as long as a weak radio would need.

## The fix

New phones begin with the primary that the last one found, and a station's gateway gives a silent server a second. Those riders then went on after 1.9 to 2.4 s. The gateway's own phones had the same wait, so `/health` was 503 meanwhile. They now dial likewise.

## The test

`test_a_new_riders_phone_dials_the_last_known_primary_first` in `tests/gateway/test_links_to_the_cell.py`.

## What it cost

Nothing.
