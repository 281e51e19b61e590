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
Once c has agreed, acks may skip it by the usual rule, and a takeover of c's must merge b. c does not agree if a claim of its own may yet land.

I had thought that this needed a fleet of exactly three. It holds for any number, since c no longer takes over alone. On real servers the rider's wait went from the whole outage to under 0.1 s, in one run.

It costs this: after such a record, a recovery supposes that any candidate may have saved a notice, so phones that ask for it wait in a few more doubts.
The model needed no change, as each of its takeovers merges two copies. The simulator's checker now counts the agreed reserve.

A primary's SIGTERM with etcd down still stops the cell, since every handover is a swap. So does the loss of the only standby before another has caught up: it may be alive, with the store, and taking over.

## The tests

`tests/sim/test_lone_standby.py`. One fails if c ignores what it agreed to. The one whose primary is away from its site is expected to fail, and so is that of a claim which timed out, in `tests/sim/test_open_stops.py`.

## What its tester found

- **Two primaries.** A standby forgot what it had agreed if its cell was taken out of the fleet file and put back. It then took over alone, and 54 of 60 acknowledged tokens changed. The agreement now lasts as long as the process, as do the bars on lost claims, which had the same flaw. `test_what_a_process_has_agreed_outlasts_its_cells_absence_from_the_fleet_file` shows it.
- **A stand-in was never withdrawn.** If it died again, and then the primary did, the listed standby waited for one of them. 0.5.0 took over there.
- **Some outages got no stand-in:** if the listed standby had restarted, or the primary had tried a swap since the store went down. A reviewer added any cell with a site disk.

## The second fix

The agreement was made once, for one version of the record. Now every write to the standby names the stand-in, or none (`replication/stand_in.py`, a6c30e26). A standby that has everything goes by the last write that it took.
Acks may skip it only while every write since one that it confirmed has named the same server. So the primary can replace or withdraw a stand-in that fails.

The agreement holds for each record of the epoch that leaves that standby alone, so a swap that may yet land does no harm. A restarted standby can agree once acks may rest on it. A site's home can use a stand-in, since it has every write itself.

The test of the dead stand-in was wrong. It stopped etcd, after which 0.5.0 does not take over either, since [a break needs all but one server](primary-lost-just-after-a-break.md). With etcd only cut off, it passes on 0.5.0, failed before this fix, and passes now.

300 simulated histories each made an agreement and then ten random faults or repairs, in fleets of three to five, some with a site disk. The checker found nothing, and each cell served again. The fix adds no message.

## What is left

Both stop the cell until the store returns, and lose nothing.

- The primary is away from a site, and the only machine of the site that it lists fails after the other has returned. Every write needs a listed machine of the site. A stand-in would have to count in the site's own rules too, which keep it from a second primary. That was not built.
- The standby's own claim timed out earlier in the epoch. That claim names no stand-in and may yet land, so the standby agrees to none. One that the store has turned down no longer counts.

Time ran out before a fix for either was tried.
