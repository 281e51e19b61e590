# Servers that lose much of their CPU make their cells late

State: partly fixed

Found by: [the metro of 270 stations](../metro.md#all-270-stations)

## How it showed

Waits passed 2 s 2,953 times in 240 s, and the longest took 10.3 s. No cell was late whose home kept four fifths of its CPU. Eight of the ten whose home lost over 60% were.

[Large fleets](large-fleets-on-few-cores.md), [full heirs](late-waits-among-full-heirs.md) and [one power cut](late-resumes-seen-once.md) had been late in the same way on shared machines, and are counted here.

## What caused it

A host can take CPU away from riders who are already admitted. The server then went on taking three other cells' writes and checking their sessions, and kept its own cell.

## The first fix

Such a server now [sheds that work, and then its cell](../shedding.md). The next run of the metro had 72 late waits, of up to 2.10 s, though on other hosts. [The one after](../metro.md#a-third-time) had 2,235, of up to 4.7 s, and most of its late cells were in one district of many starved servers.

A primary that loses about four fifths of its CPU at once still makes riders wait up to 3.2 s. It takes two late ticks to tell that from one pause, and the move then adds about a second.
A fleet in which every server is short has nowhere to shed to.

## The district on one machine

`benchmarks/starved_district.toml` has twelve servers and 995 phones. One server is dead, a hub crashes, and seven lose from a fifth to two thirds of their CPU. `benchmarks/late_tokens.py` gives the primaries and verifiers of each late wait.

I had expected starved helpers to be the cause, and a larger reserve to be the cure. But nearly every late wait spanned **a move for want of CPU**. A standby looks quick while it is idle, even if its host withholds half of its time.
It then had to take a cell on top of its backlog, and merge it from servers that were as slow. Twenty riders waited 4.5 s for that. A real server with 200 riders and a seventh of a core kept its cell, and two of their waits were late.
With such moves switched off, four simulated runs had 2 late waits in all.

## The second fix

- A cell leaves for want of CPU only if staying would be late, or the host takes two thirds of the time (`rides_out` in `cell/handover/rule.py`). Short stalls no longer add up to a reason by themselves.
- Its successor's own host must have withheld under 0.3 s of the last 2 s.
- Two very late ticks in a row are enough, if a rider has waited 1.3 s.
- Rests are shorter by the longest recent stall.

**A server rides out the loss of two thirds of its CPU,** in stops of up to 0.16 s. Admission already kept that much, since a round may take only 0.585 s at full speed. So no reserve was added.

## What it gained and cost

These are 31 s of that district in the simulator, at 6 µs a call, before and after. The second figure includes [the limit on a hub's seats](late-waits-after-a-hubs-crash.md), which made nearly all of the new refusals.
An earlier form of the first and third rules, without that limit, had 167, 52, 41 and 71 refusals, and 8,813, 9,524, 9,278 and 8,296 tokens/s.

| How the CPU is lost | Late waits | Longest outside the crash, s | Moves | Tokens/s | Refusals |
| --- | --- | --- | --- | --- | --- |
| Evenly | 9; 0 | 2.87; 1.94 | 5; 3 | 9,115; 8,373 | 204; 2,407 |
| In stops of 20 ms on average | 83; 0 | 4.78; 1.71 | 6; 2 | 9,546; 8,702 | 56; 553 |
| The same, another seed | 158; 0 | 5.12; 1.50 | 7; 0 | 9,350; 9,008 | 55; 134 |
| In stops of 50 ms, and up to 0.3 s | 140; **3** | 3.24; **2.53** | 8; 2 | 9,533; 8,445 | 70; 581 |

These are all of its runs on real processes, on nine cores. The host withheld more on top of the district's losses, so rows with different figures there cannot be compared. On a quiet host the old code passed too.

| Code | Host withheld | Phones late at p99 | Late waits | Moves | Tokens/s | Refusals |
| --- | --- | --- | --- | --- | --- | --- |
| Before, with SQLite | 39% | 228 ms | 140 | 11 | 6,637 | 245 |
| Before | 28% | 286 ms | 723 | 11 | 9,371 | 268 |
| Before | 2% | 55 ms | 0 | 7 | 17,157 | 1 |
| Most of the fix | 41% | 306 ms | 240 | 8 | 5,453 | 710 |
| Most of the fix | 6% | 144 ms | 0 | 2 | 17,593 | 46 |
| All | 1% | 46 ms | 0 | 2 | 16,688 | 0 |
| All, starved from the start | 0% | 34 ms | 0 | 2 | 18,317 | 0 |
| All | 30% | 186 ms | **120** | 6 | 7,316 | 745 |

## What is left

A loss far beyond two thirds is still late if it is sudden, since the process must run two ticks to see it. So is one that every standby shares, and now and then one with stops of 0.3 s. The three late waits above were guests of a starved helper.

With servers and phones on the same nine cores, of which the host withheld 42 to 48%, `full-heirs`, `cut-off-station` and `district-power-cut` were late, by up to 2.5 s. Their phones ran 0.12 to 0.48 s late at p99.
In `cut-off-station` the first late waits came at a move for want of CPU, after one bad second on its host. The new rule of two late ticks probably made that move, so it may be too eager.
`uneven-line` had waits of up to 12.8 s with 36% withheld, and a second `district-power-cut` passed. The rest were not traced, so the two thirds are shown only for the simulator and the district on a quiet host. The metro was not run again.

## One full cell on real processes

`rush-hour` with 1,000 phones had six cores, of which the host withheld 6%. All three servers then ran for a third of the time, in stops of 25 ms on average. The longest wait was 1.43 s, nobody was refused, and the cell did not move. The phones ran 4 ms late at p99. That is one run.

The rule of two late ticks [was too eager, and is narrower now](hub-on-two-cores.md#moves-that-were-worse-than-staying).

## Why no fix is possible

This holds only for a loss with no bound. Each of n riders needs a token every 2 s, which costs some c seconds of CPU. If every server is left under nc/2 of a core, some token is late, even for n = 1.
A history in which that loss comes just after an admission is the same, until then, as one in which it never comes. So only a cell that refuses everybody is safe, and a wait is itself the broken promise.

It does not cover a primary that is slowed beside sound standbys. They could notice that for it, but time ran out before that was tried.

## The tests

`tests/sim/test_shedding.py` has the first fix. In `tests/sim/test_starved_servers.py`, `test_a_server_that_has_seated_all_it_would_rides_out_the_loss_of_two_thirds_of_its_cpu` had a wait of 3.8 s without the second.
In `test_they_do_so_when_it_loses_still_more_at_once` the primary becomes 150 to 225 times slower. That used to fail. It passes since one very late tick is now enough for a handover, if the primary's own work caused it, riders are waiting and a standby is far quicker.
They need to have waited [only 0.7 s](../flat-profiles.md#wrong-guesses), since the next tick will be late too.

`test_they_do_so_when_every_server_loses_still_more` is expected to fail too. Every server becomes 33 to 42 times slower. At 33 times, in 0.6.0's design its longest wait was 1.91 to 2.12 s over eight seeds, and the test's seed passed.
A turn now costs about 2% more calls, and the waits are 1.93 to 2.24 s. With 14% more CPU, all eight pass.

## A station with no verifier

A tester of admission took 65% of the CPU from every verifier's server, in stops of 0.15 s. Their own riders waited under 1 s, but those of a station with no verifier waited 7.7 s and 10.6 s, on real processes. 0.6.0 gave 10.5 s. With stops of 0.1 s the wait was 0.46 s.
A stalling server said that it could not help, even if its guests had nowhere else to go. It now says how short it is, and [their primary chooses](../shedding.md#when-a-cell-has-nowhere-else-to-go). The longest wait in one more such run was 0.95 s.
`test_a_station_keeps_its_helpers_while_all_of_them_are_short_of_cpu` in `tests/sim/test_shared_verifiers.py` failed without that.
