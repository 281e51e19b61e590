# Fewer lines and timing constants in replication, cells and seats

## The problem

`engine`, `cell`, `control` and `replication` had 12,627 lines at 5d0f4b5, against a goal of under 11,500. Of those, 4,024 were in `replication` and in `cell`
outside `handover`, and the aim was to take 380 from there. This code keeps tokens safe, so no rule could be weakened for the count.

## The check

Each step ran chaos seeds beside its parent, with a hash of every message sent on any link, every log entry and compaction, every call to the record store and
every line logged, each with its time. That is stricter than the history, which shows only what phones see. Each step landed with equal hashes, on 18 to 122 seeds.

c798332 then had 300 fresh storms, and 32 of fleets whose engines differ. None failed, but three had other hashes. Each followed a jump of a clock: a probe of the record
store no longer waits for the last one's answer, so two reads overlapped. With that wait put back, all three were equal. So 122 seeds had been too few to show a rare difference.

## What went

| Commit | What | `replication`, `cell` | `engine` |
| --- | --- | --- | --- |
| bf0df93 | The promised 5 s is stated once | +5 | -2 |
| c798332 | Three protocols and two layers that only forwarded a primary's calls. The rule for acks became two functions. A catch-up's page, the copies to merge and round trips were each kept twice. | -179 | +1 |
| 70aa459 | Slots written out beside constructors; a save that was timed twice; two places that answered a bad request | | -49 |
| f6ecc7a | A second copy of the retention time; guards on each of a record's callbacks | -11 | +1 |
| e203dbd | A table of peers' settings that had to follow their links | -9 | -1 |
| 565b815 | Arguments that other arguments already held; `Progress`, which joined `Starts` | -11 | -37 |
| 536932f | The slots of a cached text | | -14 |
| 0cafefe | A flag set from outside; a case for 0.1.0 | -2 | +1 |
| | **In all** | **-207** | **-100** |

So the aim of 380 was missed. What is left is nearly all rules, each with a fault behind it.

Five small changes of behaviour came with these:

- A restarted server's right to stand in ends with its follower. That can only hold an ack longer.
- A shaper's probe is closed when its server stops standing by, and probes of the store may overlap.
- A long catch-up logs its progress every 5 s, and not every 10.
- The goodput in `status` is over the last 5 s, and not the last 5 to 6.
- The controller's time for a save runs from the commit, as the meter's does.

## What was looked at and kept

- **Dead code.** There was next to none. `vulture` found nothing in these packages. 150 small storms alone ran 96% of `replication`'s statements, and most of the rest are
  for erasure, differing copies, damaged disks and restored stores, which have tests of their own. My guess that newer rules had left dead cases behind was wrong.
- **Cases that read as special:** `absent_at` and `_unsteady` in `InSyncSet`, the poke and the second echo in `Peers`, `Election.newest`, `Membership._numbered`
  and `ServiceTime`. Each guards against a fault that no other rule covers. They were judged by reading, and not removed on trial.
- **Dropping `__slots__` altogether** would have been shortest. Over 3,000 objects of 18 fields, a small method took 95 ns against 79, so they became slotted dataclasses.
- **One class for `Primary` and `Streams`, or for `Survey` and `Inheritance`,** would save 20 to 45 lines of headers each, and put two rules in one file.
- **One reader of the record for `Election` and `Membership`** would be as long as the two pieces that it replaced.
- **A challenge kept on its connection** would make `Contests` one function. It would then outlive its epoch, and an old answer could win a seat.
- **`Deadlines.leaving`** is the one flag that `Service` still sets on another object. A callback in its place was no plainer.
- **Calm ticks, the cached status and the test for any relayed link** save a busy primary's CPU, which is scarcer than their 30 lines.

## Counting timing constants

`benchmarks/timing_constants.py` counts named durations and those written inline, as a default or as a multiple of another. It tells a duration by the unit that ends
its name. So it misses a number passed by position, and counts some that are not timers, such as the price of a byte or a guard against dividing by zero. It does both in each commit alike.

| | Named | Inline | Those two | Derived from others alone | All |
| --- | --- | --- | --- | --- | --- |
| 7c6e92c | 264 | 46 | 310 | 0 | 310 |
| 5d0f4b5 | 133 | 67 | 200 | 11 | 211 |
| 0cafefe | 99 | 50 | 149 | 18 | 167 |

Half of 310 is 155. That is met by the numbers that must be chosen, and missed by 12 if derived names count too. `control` has 66 of the 167, and had 79.

A constant was derived from another only where they mean the same thing. Others that merely have equal values, such as `MEMORY_S` and `IDLE_S`, were left apart.
