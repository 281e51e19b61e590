# Two dates that are ahead together can spare an earlier reply

State: open

Found by: the author of [the rule](../saved-dates.md), which caused it

## How it shows

A site is cut off, and both of its machines restart with their dates an hour ahead. A rider gets a reply, and is then erased from outside. The reply seems later, so it stays and is served. `erase --id` exits with 0. A new `erase` takes it.

One machine that runs etcd and every server is the same case, if its date was ahead and has been put back, and no server that holds the reply answers the command. That was found by reading. A SQLite store notes its latest date, and is safe.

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

`tests/sim/test_frozen_clocks.py` has it as an expected failure.
