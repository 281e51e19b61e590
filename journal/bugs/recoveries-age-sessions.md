# Each recovery took a second from every session's retention

State: fixed

Found by: `chaos`, seed 3200080 at af5352b

## How it showed

A cell recovered three times in a row, and served for a quarter of a second meanwhile. Its clock went from 6 to 10. With a retention of 15 s, a finished reply then expired after 11.75 s of service.

## What caused it

A recovery starts a new line of the cell's clock one second on, and the next second lasts longer to pay that back (`lines.second_s`). But a second's length was measured from its start, whether or not the cell was served.
The last primary had waited 4 s for a server, so the whole debt was paid before anyone was served.

## The fix

Time in which a primary does not serve counts for no second.

## The tests

Both in `tests/sim/test_early_expiry.py`.

## What it cost

Text is kept up to a second longer for each outage. The replay of seed 161 needed a new script, in which the cell is served: the old one now passes even without the reset that it guarded.
