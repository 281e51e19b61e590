# The live page hid full cells, and gave wrong waits around an outage

State: fixed

Found by: a tester of the pages in a browser, at dbc1ef66

| How it showed | Cause | Fix |
| --- | --- | --- |
| Nothing showed a cell's seats. "Batch fill" read 100% at a cell that still admitted. | No server reported them | [Riders on time, seats left and the limit](../riders-on-time.md) lead the page |
| A red cell showed "No phone." or 0.04 s, while its phones had waited 35 s. A returning tab showed 59 s for 18 s. | Only an open tab timed an outage | [Every server with a copy does](../fleet-page.md#timing-an-outage-in-070) |
| A reload restarted a rider's wait | A saved reply had no date | It has that of its last token. Python has no saved replies to resume from. |
| Riders with no first token were not among the worst served | Only seats were listed | Their waits go in their own rows, and never in the graph or the alert for a late token |
| Graphs drew a slope through an outage | One line joined all of an epoch's samples | A line breaks at a gap, and an outage is shaded |
| Paused, the page kept "4 of 4 cells served" | That line was in the paused part | It is in the header, and the paused part is dimmed |
| A return home flashed "not served" | A survey caught the handover, and was shown for seconds | A cell that is newly unserved is asked again after 1 s |
| A recovery was not among the failovers | They were read from the log, and a restarted server can recover a cell before its admin port listens to that | They are read from the primary. An outage that ends with no takeover is listed too. |
| One dead server of twelve made every row amber, and hid a cell that was refusing | All its neighbours miss it, and that outranked a full cell | A cell with all its standbys does not mention it. Late and refusing cells rank first. |
| The list stopped at eight rows, and did not say so | | It says how many more are in trouble, and can show all |
| With its cell's three servers dead, it said that no server answered, with nine up | It knew only the servers in the cell's record | It asks its server's other neighbours |
| After a reload with every server dead, the example had no Stop. It sent a question of only spaces. | Stop needed a client | Stop ends the saved reply, and then goes back to the form |

## What it cost

A real outage of another cell shows 1 s later. A primary that leads for under a second may be missing from the failovers, though the log below them has it.

## The tests

`tests/ops/test_live_figures.py` and `test_survey.py` need no browser. In Chromium there are `test_live_page.py`, `test_fleet_page.py` and `tests/js/test_trip_help.py`.
