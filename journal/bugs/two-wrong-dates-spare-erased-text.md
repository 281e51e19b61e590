# Two dates that are ahead together can spare an earlier reply

State: open

Found by: the author of [the rule](../saved-dates.md), which caused it

## How it shows

A site is cut off, and both of its machines restart with their dates an hour ahead. A rider gets a reply, and is then erased from outside. The reply seems later, so it stays and is served. `erase --id` exits with 0. A new `erase` takes it.

One machine that runs etcd and every server is the same case, if its date was ahead and has been put back, and no server that holds the reply answers the command. That was found by reading. A SQLite store notes its latest date, and is safe.

A tester of saved state found a like case on the command's side. `erase` ran on a cut-off server that had restarted an hour behind, and counted that machine twice. Such an erasure now has no date, unless that server has heard another's.
**One case of one wrong date is left:** the command runs on etcd's machine, whose date is behind, and reaches no server. It exits with 1, and `--id` then keeps the early date. A new `erase` takes the text.
Giving no date whenever only the store answers would end it, and lose later replies with right dates each time that the desk reaches no server. Telling whether etcd is on the command's machine was not tried.

## What was tried

The first trial had only the store's date and the server's own, and one wrong date was enough. Asking the site's other machine ended that. For both:

| | The reply is later | The reply is earlier |
| --- | --- | --- |
| The site loses power, cut off | At 11:00 | At 11:00 |
| It starts, with both dates at 12:00 | At 12:00 | At 11:10 |
| The reply begins, at 12:02 by the site | At 12:02 | At 11:12 |
| The erasure is ordered | At 12:01 | At 12:01 |
| The site loses power, and starts with right dates | At 12:10 | At 12:10 |

Every machine then has the same clocks, files and messages in both. So only erasing every reply of a restarted site is safe with any dates. 0.7.0 did that, and [lost later replies with right ones](site-power-cut-takes-later-replies.md).

Without the last row, the site could find its error when it next reads the store. That was not built: its births may be on other disks by then, and each copy would have to be told.

## The test

`tests/sim/test_frozen_clocks.py` has the site as an expected failure, and `tests/ops/test_erase_dates.py` the command.
