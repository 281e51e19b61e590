# The live page hides an outage, and misleads about other cells

State: fixed

Found by: testers of the operator's tools, at 8abbf692

| How it showed | Cause | Fix |
| --- | --- | --- |
| With two of three servers paused, it said "3 of 3 cells served" for 10 s, and then hid the list | One survey ran at a time, and a paused server held it for 25 s | One runs for each server, so the next that answers is asked at once |
| After a reload, a phone that had waited 34 s showed 0.37 s | Only the open tab timed an outage, and only in its own cell | A new primary lists the waits that phones give in their resumes, in its first 10 s |
| A degraded cell was plain, and last | Cells were ranked only by being served, and by speed | Doubt, missing standbys and any other note rank next, in amber |
| A dead cell's link did nothing | It led only to the primary or the home | The survey names a server that answers and holds the cell. With none, the name is plain text. |
| A sound cell that this server does not hold was red | The page saw no primary, since it may not call a far server | The survey says who serves it. A near one is then called. |
| One server with an old secret made the page refuse a good token | Any 401 counted for all | The page shows if any server takes the token. It also offers the form if any refuses: without that, my first fix kept an old token for the sake of the old server. |

## Whose word a wait is

Servers could time an outage themselves, but after a power cut none was running, and none knows which phones were waiting. A phone knows, and already says so in `waited_ms`.
It may lie, so its word goes only in its own row, and never in the graph, the metrics or an alert. That figure ends at the resume, and so leaves out the first turn.

The cost is one comparison for each message to a primary, and a name for each cell in a survey. Neither was measured.

## The tests

In Chromium: the last two of `tests/ops/test_fleet_page.py`, and the last two of `test_live_page.py`.
