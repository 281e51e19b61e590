# A surge collapses stations that are short of CPU, and they do not recover

State: open

Found by: the full storm day, and then a trial that gave every station four times its riders for 20 s

## How it shows

Nothing fails, and the verifiers have room. These runs are of 0.7.0, on real processes.

| Fleet | First asks with a token in 2 s, after the surge | The 2 s |
| --- | --- | --- |
| The full storm day, on 266 cores | 0% to 9%, for the 90 s that were left | Broken 14,578 times, with waits of 25 s. The phones were starved too. |
| A sixth of it, with twice the cores that its servers need when calm | 0% to 9% | Broken 6,027 times, with waits of 29 s |
| The same, with three cores a station | 48% to 77% | Kept |
| Nine stations on two cores, in six runs | 16% to 43% | Broken in five |

Five stations on one core still had it full 130 s after the surge. A shortage of CPU sets it off with no surge too, as [on busy hosts](../figures-0.7.0.md#on-busy-hosts) and in [two runs of the storm day](../storm-on-many-machines.md#the-sixth-run-tipped-over).

## What causes it

Each of these makes the next worse.

1. **A refused rider is dear.** She opens spare links, calls two servers every 4 s, dials again if they are slow, and asks for relays. A station held 900 links, where it has 13 when calm. Those who give up leave theirs for ten minutes.
2. **A late station works harder.** Its ticks go from 6 to as many as 29 a second, its writes double, and it calls starved candidates ten times a second.
3. **Cells and copies move to servers that are just as starved,** and back. The full fleet changed standbys 9,200 times.
4. **First asks go first only at the door.** Every cell lets refused riders in on the same stale figure, and they then take half of the verifier's seats.

## What was tried

Crude patches, on the nine stations. None was tried under a fault, so none was kept.

| Patch | First asks on time | Breaches of the 2 s | Changes of standby |
| --- | --- | --- | --- |
| None | 16% to 30% | 0 to 227 | 30 to 52 |
| A refused rider does nothing until her retry | 55% | 0 | 6 |
| That, and late riders' prompts queue behind first asks | 97% | 0 | 2 |
| No moves among the starved, and fewer ticks and polls | 46% | 0 | 17 |
| All of them | 100% | 0 | 0 |

Fewer ticks alone tripled the changes of standby. Putting first asks ahead cost `line-overloaded` 3% of its goodput, and dropped the seat that a long wait is owed.

## The tests

The first two in `tests/sim/test_open_crowds.py` are expected to fail. They show the first cause and the third.
None shows the whole collapse. The simulator charges no CPU for sockets, and four stations that used 28% to 71% of a shared core when calm kept the 2 s through a surge of 200 riders.
