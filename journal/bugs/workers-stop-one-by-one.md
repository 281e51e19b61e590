# A hub's workers stopped one by one

State: fixed

Found by: a tester of hubs, at 8abbf692

## How it showed

During `switch-model`, the last hubs of the old model waited for one reply. Its rider moved to another cell, and got no token for 40 s and then a refusal. While a hub waited, `erase` and `apply` failed there.
A worker that died during the stop was not replaced.

## What caused it

Each worker had its own deadline, and exited once it was idle. But only a cell's own worker lends to that cell, and a command needs every worker.

## The fix

The parent runs a plain server's stop, on all of its workers as one (`server/hub/crew.py`). It is drained when all are, and waits while any has replies running out. Until then every worker runs, and is replaced if it ends.
The rider's longest wait is now 0.3 s.

## What it cost

Idle workers keep their memory until the hub stops. The parent asks them ten times a second, so a stop may take about 0.2 s more. That was not measured.

## What lost

Each worker could keep its own deadline and only wait for the others. But an idle one's would have passed by the time that a rider moved to it.

## A suspicion that was not borne out

A tester saw a parent grow by 6 MB over 9,400 sessions. On the stand-in with two workers, a parent stayed at 88 MB from session 500 to session 155,000. A plug-in's parent was not measured.

## The test

`test_a_hub_that_waits_for_a_reply_before_it_stops_keeps_every_worker_and_takes_commands` in `tests/ops/test_new_workers.py`
