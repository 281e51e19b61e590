# Shedding work when CPU is short

## The problem

[The metro of 270 stations](metro.md#all-270-stations) broke the 2 s 2,953 times, on hosts that withheld half of their CPU. The worst server gave 98 tokens/s to 67 riders, with its verifier idle and its process as busy as its host allowed.
It was just as busy once its cell had gone, and then took 22 s to catch up on 0.1 MB. So its own riders were not what held it up.

`benchmarks/starved.py` stops and continues some servers of eight, for spells of random length. Timing each kind of message on one of them showed the rest.
Three cells' writes arrived faster than it could take them, so each turn of its loop read more than the last, until it ticked once a second. Each primary dropped it, caught it up and listed it again, and never stopped sending it every write.

## The rules

A process is **starved** if it keeps stalling, or if its ticks have run over 40 ms late for half a second (`cell/handover/shortage.py`). Once relieved it would always look well again.
So if it had riders then, it stays starved for 60 s, and four times as long after each relapse.

1. **A standby that is dropped keeps its stream.** It used to be caught up afresh, as was the sound one that later gave way to it. Meanwhile the cell had no reserve.
2. **Probation.** One that has fallen behind takes no listed standby's place for 4 s, and up to 20 s after relapses. Each change of the list makes every phone dial.
3. **A starved server is sent no writes.** Its primaries go on to their next candidates, as if it were dead, and feed it only to make up three followers. A cell's home, its site disk and [any server that its record names](bugs/starved-server-is-left-unfed.md) are always fed.
4. **It lends nothing.** To the pool it is leaving, so its guests go as in a drain. Once five of its late steps exceed the reserve, it counts as lost. Since 0.7.0 that holds only for [cells that can do without it](#when-a-cell-has-nowhere-else-to-go).
5. **Then its cell goes,** since 0.6.0 [only if staying would be late](bugs/starved-servers-in-a-metro.md#the-district-on-one-machine), and by a planned move if there is time. The standby must have half its lag, have room, and not have just taken another cell. If the primary's own work is what holds it up, the standby must also have the CPU for four times its turns. A second cell waits 2 s.
6. **While sessions rest, an idle verifier is looked at once a tick,** and not at every message. That took up to 48 ms of the 160 ms that a process had in each second, and now takes 4 to 11.

## What each gained alone

The simulator ran `benchmarks/starved.toml` with half of the riders, on one seed, at f048d4ad with the other rules patched out. Over 5 s, two servers' calls rose to 30 µs, which is fifteen times the usual, and stayed there for 15 s.
The server between them paused for 0.45 s in every 2.5 s.

| Rule | Waits over 2 s | The longest | Tokens/s | Catch-ups | Changes of a list |
| --- | --- | --- | --- | --- | --- |
| None | 474 | 16.18 s | 7,345 | 28 | 41 |
| 1. Keep the stream | 287 | 5.85 s | 7,296 | 3 | 44 |
| 2. Probation | 354 | 8.29 s | 7,345 | 26 | 39 |
| 3. No writes | 26 | 2.80 s | 7,569 | 50 | 52 |
| 4. No lending | 498 | 16.18 s | 7,345 | 28 | 41 |
| 5. The move | 39 | 2.36 s | 11,769 | 26 | 36 |
| 6. Fewer looks | 445 | 15.13 s | 7,313 | 30 | 45 |
| All | 28 | 2.10 s | 11,098 | 20 | 48 |
| All, at 88cc893d | 32 | 2.63 s | 10,626 | 17 | 28 |

Those two servers had no guests. A helper with five, whose calls went from 1 to 200 µs, made them wait 3.46 s before, 2.37 s when it only left, and 1.05 s with all of rule 4 (1bde67ad).

Probation gained little because of a mistake. A standby still counted as listed while an old record bound, and its first term was 1.25 s. In the metro's next run, 170 of 333 returns to a list came within 4 s, and 52 within half a second. Both were changed in ebec4179.

Shedding began at 60 ms at first, as rests do. But new riders are refused from 40 ms, and only six of 270 servers ever shed. With no pausing server, three seeds gave 1.74, 1.73 and 2.26 s at 60 ms, and 1.57, 1.71 and 1.62 s at 40 ms (719f4c2f).

## On real processes

Eight servers and their 1,035 phones had eight cores. Two servers ran for 12% of the time, and five more for 25% to 70%, with stops of 20 ms on average. So the fleet as a whole was short of CPU.
The first two rows took turns. The phones ran 20 to 94 ms late at p99, and the host withheld up to a fifth of the machine.

| | Waits over 2 s | The longest | Tokens/s | Catch-ups, of which 24 are the founding's |
| --- | --- | --- | --- | --- |
| Before | 528; 127; 11 | 3.62; 3.51; 2.31 s | 4,694; 6,698; 7,182 | 78; 73; 65 |
| With a first term of 25 s | 0; 0; 49 | 1.61; 1.67; 2.73 s | 7,667; 7,028; 8,757 | 55; 48; 51 |
| With 60 s, as in f048d4ad | 0; 0; 0 | 1.79; 1.78; 1.90 s | 6,932; 6,552; 6,484 | 46; 47; 38 |
| That, and admission closes at 25 ms (not kept) | 0; 7; 0 | 1.61; 2.38; 1.37 s | 6,673; 7,685; 7,679 | 48; 47; 38 |

A full primary that lost four fifths of its CPU at once still made riders wait 2.84 and 3.21 s, in two runs on six cores. With 65% lost the longest was 1.61 s.

## What lost, and wrong guesses

Those that were committed are in f048d4ad and the three commits before it.

| Option | What happened |
| --- | --- |
| A term of 3 s, whatever the cause | Servers were relieved, looked well and were loaded again. There were 90 catch-ups and eight moves, against 65 and five with no rule. |
| A term of 60 s for any server that gives up a cell (88cc893d) | A stutter of 1.5 s kept the cell from home for a minute, in [ten seeds](bugs/seeds-that-still-fail.md#the-sweep-from-60004784) of 664. Long stalls now get the short term (e9613927). |
| The usual forecast for the planned move | It counted the primary's own stalls against leaving, and so held the cell there. |
| Moving whenever a standby has room | An equally slow standby thought that it had twice the turns. The cell went there and back, and riders waited 6.2 s, where staying kept the 2 s. |
| Four times the primary's turns, and no more | A primary whose ticks take all of its time gives hardly any, so an equal, idle server passed. Three cells moved seven times in 27 s. The ticks now count too, and a starved standby never passes (9a46b029). |
| No standby that leads two cells | It sent a cell past a sound server to one that kept pausing. Such a standby now needs that many times the room. |
| Resuming riders on the successor even in a hurried move | 1.87, 1.73 and 1.65 s, against 1.74, 1.73 and 2.26 s. That was too little to tell. |
| Fewer, larger writes for a slow standby | Not built. Its time followed the sessions in a write more than the number of writes. |

I had expected the catch-ups to be most of the cost. Ending them alone left waits of 5.85 s, and rule 3 makes more of them.

## When a cell has nowhere else to go

Rule 4 was written for cells with verifiers of their own, and the helper applied it by itself. At a station with no verifier it did harm in two ways. If all helpers stalled, each said that it could not help, and [riders waited for 10 s](bugs/starved-servers-in-a-metro.md#a-station-with-no-verifier).
If most had been overloaded, they rested for a minute while the station [refused its newcomers](bugs/guests-get-only-what-is-left.md).

Only a primary knows what else it has. So a helper now reports its `Strain`, and the primary decides (`engine/lending/strained.py`). Nothing changes for a cell whose own verifier has the helper's engine.

These are five real servers, of which one has no verifier, with 1.5 new riders a second at each. Each figure after the change is from one run on a busy machine. Those before it are a tester's.

| For 12 s | At the station with no verifier | Before | After |
| --- | --- | --- | --- |
| All four verifiers lose 65% of their CPU, in stops of 0.15 s | The longest wait | 10.6 s; 7.7 s | 0.95 s |
| All four lose 86%, in stops of 0.12 s | The longest wait | | 2.12 s |
| Three lose 86% | Newcomers who started within 3 s, from 15 to 35 s after it ended | 1 of 29; 10 of 38 | 24 of 24 |

While all of its helpers stall, the station still refuses newcomers, who waited up to 11 s in those runs. A helper that stalls could promise them nothing, and their prompts would slow the replies that are running.

I considered three other rules, and built none of them.

- **A shorter rest for everyone.** The table above has a term of 3 s, which loaded servers again and again.
- **No rest for the helpers of such a station.** Where few stations have verifiers, that is the same as no rest at all.
- **Using resting helpers while the sound ones are crowded.** Relieving the sound ones would end the reason, and the guests would go to and fro. A count of helpers does not depend on where the guests are.

The count has its price. Up to a third of a pool may rest although the others are full.

## A hub on two cores

Its waits came in the rush. A worker reads all that phones have said before each batch, and a newcomer costs it far more than a turn. So one late read made the next longer, and ticks were up to 1.1 s apart.
Meanwhile admission went by a measure from before the rush, and standbys took the worker for lost.

A cell whose review is overdue now lets in eight newcomers, and refuses the rest (dbcb15da). In these runs 8,000 phones joined in 10 s. Two hubs ran side by side on 16 cores each, and the commits took turns. The phones ran 60 to 200 ms late at p99.

| | Waits over 2 s | The longest | Moves |
| --- | --- | --- | --- |
| Before | 0; 1,272; 0; 32; 402; 0 | 3.82 s | 0; 1; 8; 7; 0; 0 |
| After | 0; 0; 0; 0; 14; 0 | 2.08 s | 0; 0; 2; 0; 0; 0 |

These are all the other runs, with the usual 15 s to join, on 24 cores beside the starved fleet. All but the last row were cut to 36 s. Where cells moved, the standbys gave part of the tokens.

| | Tokens/s | Waits over 2 s | The longest | Moves | CPU withheld |
| --- | --- | --- | --- | --- | --- |
| Before any rule | 13,746; 19,079; 24,432 | 382; 0; 0 | 3.24; 1.51; 1.62 s | 0; 2; 0 | 20; 3; 0.2% |
| The six rules, with a first term of 25 s | 25,026; 36,798; 27,515 | 234; 0; 0 | 2.43; 1.70; 1.25 s | 4; 2; 0 | 7; 4; 0.1% |
| With 60 s, and one cell at a time | 17,002; 15,698; 25,617 | 0; 3,506; 0 | 1.45; 3.87; 1.64 s | 0; 0; 1 | 7; 7; 1% |
| That, and admission closes at 25 ms (not kept) | 38,027; 17,341; 17,355 | 6,546; 0; 205 | 11.36; 1.35; 2.40 s | 3; 2; 0 | 6; 7; 1% |
| With the eight newcomers too, at 2317b6a1 | 10,058; 2,506; 2,514 | 5,882; 8,867; 4,723 | 18.3; 23.5; 22.6 s | 14; 7; 10 | 33; 41; 41% |

Six of the first twelve also refused riders who had been admitted, which was [another fault](bugs/running-reply-is-refused.md).

**The last row collapsed.** Its host gave the machine under half of the CPU that it asked for, and the phones ran 0.7 to 1.1 s late at p99. A second checker also found one or two shares under the floor in two of those runs, which was not traced.
The starved fleet beside it had waits of 5.2 to 7.6 s. No older commit ran on that host.

None of those runs reached 30,000 tokens/s without a move. A token cost 72 µs at best there, at which two cores give under 28,000.

An overfull worker also gave up all four of its cells in the same second. It now gives up one, and looks again (4fb574e5). A hub at home is exempt from rule 5, since its workers cannot see each other's moves, and its heirs are usually smaller.

### Whole runs

Had these rules made that hub worse? `benchmarks/hub.py --server-cores 2` ran the whole scenario three times alone on 32 cores. It then ran three times beside 07afceb4, which has none of the rules, on 16 cores each. CPU withheld is steal time, as a share of those cores.

| | Tokens/s | Waits over 2 s | The longest | Moves | Refusals of admitted riders | Phones late at p99 | CPU withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 64dad2a8, alone | 11,437; 35,990; 27,253 | 18,664; 1,551; 254 | 9.58; 3.56; 2.57 s | 4; 4; 0 | None | 7; 4; 2 ms | 11; 7; 1.8% |
| 0b97ffa7, in pairs | 35,169; 21,767; 30,216 | 1,066; 0; 0 | 2.90; 1.88; 1.47 s | 2; 0; 0 | None | 32; 19; 17 ms | 2.9; 0.5; 0.1% |
| 07afceb4, beside it | 30,572; 19,223; 25,156 | 11,923; 179; 0 | 10.48; 2.89; 1.97 s | 12; 0; 0 | 5,312; 1,244; 339 | 130; 18; 11 ms | 2.6; 0.6; 0.2% |

The new code won every pair, though it has other changes too. It kept every promise only in the two runs that lost under 1% of their CPU, and only one of those met the goal of 30,000. I did not trace the late waits.
A second checker found no harmed text, and no share under the floor. In the first pair it also objected that both fleets used more than one verifier's time, since cells had moved.
