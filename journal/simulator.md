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

85% of seeds are storms: up to 20 s of overlapping faults, often timed to hit a catch-up. State is lost at any moment, and only the last copy of an acknowledged token is spared.
Some verifiers have jitter, a slot or two, or batches that are smaller than a prompt. In half the storms one server's fault outlasts the rest.
[The earlier storms were gentler](bugs/chaos-excused-the-worst-states.md).

**Checked at every step,** from what servers send, what disks hold and what the store records:

- Every token that a phone is shown is on two disks.
- It is also on every running server that the record lists, apart from one skipped standby, even as the record changes.
- Twice a second, whoever serves a cell has every acknowledged token that cannot have expired, and no session that has expired or been erased.
- One process at most serves each epoch, and the record's epoch never falls.
- The clock by which sessions expire does not run ahead, and the core raises no exception.

**Checked afterwards:** every cell is whole and back home within 30 s, no phone met an error unless its session was erased, or unused while the cell was served for about the
whole retention time, and `bench`'s checker passes the history. With two faults, every wait is judged as in `bench`. After a storm,
every phone must be advancing within 7 s of the last repair, and keep the 2 s from then on.

`python tests/planted.py 200` tests those checks, by [planting bugs](#planted-bugs-that-stayed-hidden) in the real core.

## Faults and checks in full

A `chaos` seed draws a fleet of 2 to 6 servers and a storm of faults, which spares only the last copy of an acknowledged token. A fifth of seeds add a fleet under pressure, and a quarter add one
whose engines are not deterministic. Each also has a fleet named `restores`, which spares nothing: it goes back to old or blank disks and stores, under wrong dates.

Three seeds in ten have a fleet named `zones`: three or four zones of two or three servers, with `losses` of 1 or 2, and often with stations that have no verifier. Whole zones lose power, pause or are cut off, and in a fleet of four a second may go while the first is away.
Its first 40 fleets, from seed 500000, kept every promise. In the other fleets, storms and pressures whose losses overlap keep room for two, and faults that come one at a time for one.

- **At every step,** each token shown is on its primary's disk and another, and one process at most serves each epoch.
- **Whoever serves a cell** has all its acknowledged tokens, and no expired or erased session. [The judge](judging-text-from-outside.md) counts true seconds of service, and reads no server's clock.
- **While one server stays faulty,** every cell serves, or names that server as the one that it awaits and serves within 5 s of its repair.
- **Afterwards,** every cell is whole and back home within 30 s, the checker passes, and expired text leaves every disk.

A failure is `late`, `unsafe`, a `crash`, or one of `TEXT`: `lost`, `early`, `overdue`, `revived`, `erased` or `wrong`. The last lines count those, and the sessions that were excused because no design could have done better.
A seed takes about 30 s. About a third of seeds overlap their faults, and judge waits only from 7 s after the last repair, or from 12 s if one fault lasts.

`python benchmarks/random_fleets.py 0 100 out` looks for late tokens instead. Its fleets are small and near their verifiers' limits, with batches of 10 to 300 ms and one fault or none.
It keeps the scenario and the history of each one that breaks a promise.

Any edit changes a seed's run, so turn a failing seed into a script with `tests/simulated.py`.
