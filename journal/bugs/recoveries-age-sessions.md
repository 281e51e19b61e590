# Each recovery takes a second from every session's retention

State: open

Found by: `chaos`, seed 3200080 at af5352b

## How it shows

A cell recovered three times in a row, and served for a quarter of a second meanwhile. Its clock went from 6 to 10. With a retention of 15 s, a finished reply then expired after 11.75 s of service.

## What causes it

A recovery starts a new line of the cell's clock one second on (`sessions/lines.py`), whether or not the last line was ever served. So a session expires one second early for each recovery in its life.

No fix was tried. `test_recoveries_take_no_time_from_a_sessions_retention` in `tests/sim/test_early_expiry.py` is expected to fail: the watch sees the cell's clock run ahead of time itself.
