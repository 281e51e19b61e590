# A successor expired sessions before it had heard of a longer retention

State: fixed

Found by: [a second attack on the newest rules](../independent-check.md#a-second-attack-on-the-newest-rules)

## How it showed

One standby had a `retention_s` of 15 s, and the other servers 900 s. Some 20 s after a power cut the primary died, and that standby took over. A reply from before the power cut was gone, though the other standby was up throughout.

## The cause

A new primary decides at its start to close the earlier lines, and does so once a write is confirmed. It learns its standbys' retention between the two, and did not look again.
`Record.retention` covers that only once an edition has been applied and written to the record.

## The fix

A closing is called off if the retention has grown meanwhile (38451a5f). `tests/sim/test_early_expiry.py` has the history, which fails without it.

The same gap was in removed cells. Only servers with a copy told their retention, so the holders dropped theirs early beside a server that had a longer one and no copy.
That one now answers their probes (dcbb28e5), as `tests/sim/test_removed_cells.py` shows.

## The cost

One server with a longer retention keeps a removed cell's text for that long.
