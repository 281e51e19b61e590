# The simulator

## The problem

The failover rules had been tried only in small models, with atomic messages and one session. The real code has a catch-up of six
message kinds, a log that folds, expiry, handovers and phones that redial. Real runs take a minute each and never repeat.

## Choices

**Run the real core behind its ports.** The core takes a clock, a network, a disk and a record store, and nothing else. The other
options were a model of the protocol, and asyncio on a virtual-time loop. Neither was built. A model would have missed most of
[the bugs found](simulator-bugs.md), which lay in details such as where a clock starts and which buffer is dropped at a role change.

**Check the disks, and not only the history.** The history shows a lost token only if the one copy that had it is then destroyed too.
The watch decodes every synced entry and every message to a phone, and fails as soon as a listed process lacks something shown.
Three of the bugs were found that way, before any phone could have noticed.

**Small fleets, few kinds of fault in each.** A seed has up to 22 phones and takes about half a second. Each storm picks 2 to 9
kinds, and 40% of strikes wait for the record to change and land just after it. This was chosen by reasoning; a uniform mix was not
measured. Half of the storms shrink the catch-up chunk and the fold limits, since a dozen phones never reach the real ones.

**Keep finds as scripts.** A seed is a path through one random stream, so any change to the code or the faults sends it elsewhere.
The protection comes from `tests/sim/test_found.py`, and `test_replays.py` takes the fixes of 18 early seeds out again to prove it. That showed that the power cut's script had gone stale, and that one bug had none. Those scripts were run against
the replication code of ceb75ad. Two of them passed there at first, and were rewritten until they failed. The case of a lost `Compare` passes there too.
A script can go stale as well. Once there was a reserve, the deposed primary of the damaged-record script heard of its successor through it,
and the script passed with the guard removed. That showed only when each fix was taken out again in turn. It now has a sixth server (e4aa96f).

**Computing takes no time.** Charging CPU time would tie the results to the host. The price is that the simulator flatters a cell
whose primary is short of CPU, as on `fast-verifier`. Some random fleets now [count calls](simulator-pressures.md#a-cost-for-computing).

## What went wrong in the simulator itself

The first 500 seeds had 32 failures. Most came from the network model: a dial or a message to a host without power vanished, where TCP
would try again and be reset. With retries that back off, and the drain fixes, 3 seeds in 1,000 failed. The same change made cuts
harsher, since a healed path used to deliver within 0.2 s however long it had been down.

Four other false alarms were corrected:

- A phone that a storm kept away for the whole retention time is rightly told that its session has expired. That error is now allowed
  after an absence of the retention time less 3 s, and its wait is still judged.
- When every rider moved out of a cell, the checker complained that the cell had served nobody. Each cell's first rider now stays.
- A drain that no two other servers could take over ran to its deadline, and then acted as a crash long after the storm. The operator now
  undoes such a drain.
- A jump of the primary's clock ends the cell's current second early. The check on the cell's clock allows 1.1 s for each jump.

## What the reserve costs

Streaming to one reserve (4ccba17) took each server from 148 to 223 messages a second and from 9 to 13 links, at 40 and at 400 cells.
The loss of one server now takes 8 record writes, where it took 10.

## Planted bugs that stayed hidden

The expectation was that a standby with no epoch check would be caught at once. It never was. A deposed primary awaits its own successor,
which declines it, so the standbys' fence is a second line of defence. The same went for a recovery that does not wait for every
disk (0 of 60 seeds), since it must still catch one standby up, and that merge works both ways. Looking for faults that would expose these
added two to the storms: a split of the fleet in two, and a power cut together with a loss of state.

## Waits in most seeds, and crowds in some

Only the 15% of seeds with orderly faults held waits to the promises during a fault, and no seed had over 22 phones. Raising that 15% would have taken storms away, and
moved every known seed. So each seed keeps its run, and 58% add a second fleet from a random stream of its own (d82e445).

The first 2,000 seeds had four failures, all with 400 or 800 phones. In two, a full cell never went home, because refused phones opened their spare links one by one as
they were admitted. In two, `cohorts` let a wait pass 2 s by leaving slots empty. A later seed showed that a jump of the clock erased the order of the queue: every phone
resumed, and each wait was cut to the 5 s that a phone may claim.

## The mix of seeds

85% of seeds are storms: up to 20 s of overlapping faults, often timed to hit a catch-up. State is lost only while every cell has
all its standbys, since [the promises](../docs/promises.md) cover one such loss at a time. The other seeds have two faults, one after the other.

58% of seeds then run a second fleet, nearly always with two faults in turn. One in seven of those has 250 to 800 phones in one cell. A quarter of
seeds run a third fleet, whose verifiers have [a cache](../docs/fleet.md#warm-text). So about 67% of seeds judge every wait during faults, and 8% seat
200 phones or more. `draftcell chaos` prints both shares.

## Planted bugs, counted

`python tests/planted.py 200` edits the real core in memory, and counts the seeds in which one of [the checks](../docs/bench.md#the-simulator) fails. A crash does not count.

| Bug | Caught, of 200 seeds | Seeds until the first |
| --- | --- | --- |
| An ack before the standbys have it | 200 | 1 |
| An ack before the primary has synced | 144 | 3 |
| A confirmation before the standby has synced | 181 | 1 |
| A primary that ignores a later epoch in the record | 9 | 8 |
| A standby that follows any epoch | 0 |  |
| No epoch check at all | 173 | 1 |
| A takeover that keeps the epoch | 193 | 1 |
| A takeover by a standby that was unlisted | 51 | 4 |
| A takeover by a standby that has restarted | 17 | 9 |
| A catch-up that takes nothing from the standby | 15 | 2 |
| A catch-up that ends after one page | 3 | 19 |
| A skip without the reserve | 33 | 1 |
| A skip of every late standby | 31 | 1 |
| A skip that the record does not allow | 100 | 1 |
| A takeover that trusts a restarted disk | 0 |  |
| A takeover that drops the silent from the list | 0 |  |
| A restarted server that counts at once | 0 |  |
| A new log that leaves out running sessions | 180 | 1 |

These counts are from about 2f30a7a. Three bugs were not counted again. Earlier, 15 seeds of 200 caught a standby that is listed before it is
awaited. None caught a swap that is taken not to land, or a takeover that merges nothing.

A script in `tests/sim/test_chaos.py` catches the swap that lands late. A standby that follows any epoch does no harm alone, since a
deposed primary also awaits its own successor. [Another page](skipping-a-standby.md#results) names the scripts that catch the last three zeros.

## Error against real runs

From a 32-core Intel Xeon virtual machine. `python benchmarks/simulator_error.py rush-hour:flow token-cost:flow ...` makes one real run of each on 5 cores, and one simulated run.
Each pair is real / simulated, and rates are in tokens a second.

| Scenario | Policy | Goodput | Error | Slowest 5% | Longest wait | Simulating took |
| --- | --- | --- | --- | --- | --- | --- |
| `rush-hour` | `flow` | 6,221 / 6,363 | +2.3% | 2.27 / 2.07 | 1.32 / 1.27 s | 34 s |
| `token-cost` | `flow` | 4,052 / 4,074 | +0.6% | 1.98 / 1.98 | 1.47 / 1.30 s | 27 s |
| `heavy-drafts` | `flow` | 2,603 / 2,611 | +0.3% | 1.91 / 1.91 | 1.33 / 1.26 s | 17 s |
| `fast-verifier` | `flow` | 17,683 / 21,812 | +23.3% | 10.53 / 11.30 | 1.35 / 1.29 s | 95 s |
| `rush-hour` | `loose` | 2,901 / 3,110 | +7.2% | 2.80 / 2.98 | 0.61 / 0.57 s | 20 s |

The simulator is always the optimist, since its computing takes no time. On `fast-verifier` the real processes are short of CPU, so
take such a figure as what the policy allows, and measure the rest with `bench`.

## What it models

| Part | Model |
| --- | --- |
| Processes | Each has its own clock, which may drift and jump. It can be killed or paused, and wakes to its timers and sockets in random order. |
| Links | Ordered and whole, as TCP's are. A cut path holds messages and retries with doubling waits. A kill closes links; a power loss closes none. |
| Uplink | The shaper's own model and share table |
| Disks | A crash loses what was not synced. A folder can also be stuck, slow, wiped or rolled back. |
| Record store | Linearizable, but it can be down or time out, and a swap that timed out can land up to 8 s later |
| Verifier | The hash stand-in, with the scenario's costs. It can hang. |

## Faults and checks in full

A seed draws a fleet of 2 to 6 servers and 1 to 3 cells, its settings, the speed of its network and disks, and these faults:

| Kind | Faults |
| --- | --- |
| Crashes | Kill, power loss, both for every server at once, the record store's leader with a server, drain |
| Silence | Pause, partition, a split of the fleet, one-way cuts, reset links |
| Late messages | A pulled cable, a cut from the phones, or old links that stall beside new ones. TCP's back-off then delivers long after the repair. |
| Ailments | Full or slow disk, hung verifier, a process that keeps stalling, clock jump, dropped phones, restarted or paused shaper |
| Records | Store down, down for one server, or timing out at random; down while a standby fails |
| Lost state | A wiped, corrupt or rolled-back folder, or a lost or rolled-back record; often with a power cut |
| Old copies | The whole record store is restored; or a power cut rolls back every disk but one, which is late |
| Changes | A rider moves, often during a split; the fleet file is edited, and reaches one server before the others |

Each seed runs up to three fleets, with a storm of overlapping faults or with two faults in turn. About two thirds of seeds judge every wait, a quarter
have [a cache](../docs/fleet.md#warm-text), and 8% seat 200 phones or more. State is lost only while every cell has all its standbys, since
[the promises](../docs/promises.md) cover one such loss at a time.

**Checked at every step,** from what servers send, what disks hold and what the store records:

- Every token that a phone is shown is on two disks.
- It is also on every running server that the record lists, apart from one skipped standby, even as the record changes. This check stops after
  an old-copy fault, which can rightly put a short copy in charge.
- One process at most serves each epoch, and the record's epoch never falls.
- The clock by which sessions expire does not run ahead, and the core raises no exception.

**Checked afterwards:** every cell is whole and back home within 30 s, no phone met an error unless it was cut off for about the
whole retention time, and `bench`'s checker passes the history. With two faults, every wait is judged as in `bench`. After a storm,
every phone must be advancing within 7 s of the last repair, and keep the 2 s from then on.

A thousand seeds hold about 17,000 faults, and take about 40 minutes of one core.

`python tests/planted.py 200` tests those checks, by [planting bugs](#planted-bugs-counted) in the real core.
