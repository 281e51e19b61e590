# The live page understates outages, and shows one that there is not

State: open

Found by: testers of the live page and of a pilot's operation

## How it shows

| When | The page |
| --- | --- |
| Every server is dead | Says "3 of 3 cells served" for 10 s, and for good once its token has expired |
| The power has come back | Lacks that cut among the outages |
| An outage of 24 s has just ended | Has 100% of riders on time, since [their waits are lost](first-wait-is-lost-in-an-outage.md) |
| No cell is served | Says that no cell is refusing riders |
| It is opened at a verifier that holds no cell | Says in red that no primary is in sight, though every cell is served |

It also shows some raw errors, and can overflow a small screen.

## What causes it

`fleet.js` trusts a survey for 10 s, whatever has failed since. `page.js` stops drawing once its token is refused, and takes a server with no cell for one whose cell has no primary. No fix has been tried.

## The tests

`tests/ops/test_open_page.py` has the first row's 10 s and the last two rows, as expected failures. The rest have none.
