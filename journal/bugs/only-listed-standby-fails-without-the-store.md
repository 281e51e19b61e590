# A cell stops if its only listed standby fails while the store is down

State: partly fixed

Found by: a tester of the network, at 8abbf692

## How it shows

In a fleet of three, standby b dies, and is unlisted. etcd stops. b returns and catches up, and c crashes. The primary and b acknowledge nothing until etcd returns. Nothing is lost.

## What causes it

The record lists only c, and says that no ack skips it. So c may take over with no other copy.

## What was tried

In a fleet of three, the record went on naming b's dead process as its reserve, and allowed skips. That is three lines, and the cell then rode out this fault in the simulator.

But c can then no longer vouch for the cell alone. If the primary died while b was away, b's return gave a cell in doubt, where it now gives a sound one. Some riders would then wait until the dead primary returned, with etcd up.
That seemed the likelier fault and the longer wait, so the change was not kept.

## The fix

Only c's process and the primary's can take over on that record. So when the store is down and b has caught up, the primary asks c to read the record as if b were its reserve (`replication/cover.py`).
Once c has agreed, acks may skip it by the usual rule, and a takeover of c's must merge b. c does not agree if a claim of its own may yet land. The next swap ends the agreement.

I had thought that this needed a fleet of exactly three. It holds for any number, since c no longer takes over alone. On real servers the rider's wait went from the whole outage to under 0.1 s, in one run.

It costs this: after such a record, a recovery supposes that any candidate may have saved a notice, so phones that ask for it wait in a few more doubts.
The model needed no change, as each of its takeovers merges two copies. The simulator's checker now counts the agreed reserve.

A primary's SIGTERM with etcd down still stops the cell, since every handover is a swap. So does the loss of the only standby before another has caught up: it may be alive, with the store, and taking over.

A cell with a site disk makes no such agreement, so it still stops. A reviewer showed that, and no fix was tried.

## The tests

`tests/sim/test_lone_standby.py`. One fails if c ignores what it agreed to. The one with a site disk is expected to fail.

## What its tester found

- **Two primaries.** A standby forgot what it had agreed if its cell was taken out of the fleet file and put back. It then took over alone, and 54 of 60 acknowledged tokens changed. The agreement now lasts as long as the process, as do the bars on lost claims, which had the same flaw. `test_what_a_process_has_agreed_outlasts_its_cells_absence_from_the_fleet_file` shows it.
- **A stand-in is never withdrawn.** If it dies again, and then the primary does, the listed standby waits for one of them even once the store is back. 0.5.0 took over there. That is an expected failure. The fix was kept, since this takes two more crashes than the bug that it ends. Left to try: the primary withdraws the stand-in once the standby has confirmed every write.
- **Some outages get no stand-in,** and stop the cell as before: if the listed standby has restarted, or the primary has tried a swap since the store went down, as for a notice. The first is an expected failure.
