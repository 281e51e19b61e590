# A server that cannot hand over stops just after its 25 s

State: open

Found by: both [checks of the promises](../promise-checks.md)

## How it shows

All three servers get SIGTERM at once, under load. The last one exits after 25.2 to 25.5 s, where the manual promises 25 s. Each exits with 0, and nothing is lost.

## What causes it

Nobody can take the cell, so the drain runs to its deadline. `DRAIN_WITHIN_S` is the whole 25 s, and leaves no time for the exit itself.

No fix was tried, and no test shows it.
