# A saved response got 404

State: fixed

Found by: a tester of continued responses

## How it showed

A rider went on with a response at a second station for longer than `retention_s`, and a third station then answered 404. And at the gateway where her stream had broken, she got 404 for some seconds although she was reading the response all along.

## What caused it

A response's id names its first cell, whose pointer was stamped only when another cell asked for it. In the second case the gateway's own note of the request had aged, and the error for that was passed on as if the cell had given it.

## The fix

A gateway that reads a moved response renews the pointers that lead to it. A note that is too old counts as none. [The design](../riders-who-travel.md) has the options.

## The test

`test_the_trail_from_the_first_cell_lasts_while_the_reply_is_read_and_no_longer` in `tests/sim/test_proxies.py`, and `test_a_note_that_is_too_old_does_not_hide_a_response_that_the_cell_has` in `tests/gateway/test_fair_shares.py`.

## What it cost

A small write every 3 s in each earlier cell. Those cells keep the start of the reply for as long as the last keeps all of it.
