# Calm servers: wake-ups that follow the work

## The problem

With five GPUs, the storm day collapsed for lack of CPU, and most of that went to stations that had next to no riders. A station with 48 tokens a second took 17% of a core in its main process, and one with 1,900 took 33%.

The profile was flat, and no function looked slow. The simulator showed why: it runs the same code for a whole fleet in one process, and needs about a quarter of the CPU. A real server sleeps between events and wakes with cold caches.
On this virtual machine a wake-up that does nothing costs about 0.2 ms. A tick cost 1.7 ms, and a review of the pool 6 ms, which is several times what the simulator needs. So the thing to cut was the number of wake-ups, and not the work in each.

## The roofline

A station must send ten heartbeats a second, hear those of three other cells, and make one write for each first token and five a second for the rest. With its followers' parts, that is about 100 wake-ups a second at 4 asks a second, or 2% of a core at 0.2 ms each.
It had about 420, and now has about 240. An idle server needs 20, if its neighbours' heartbeats arrive together.

## What changed

- **Ticks and dispatches** (`engine/pulse.py`). A calm server ticks ten times a second, or five if it has few riders. A request or a turn no longer waits for a tick: a dispatch comes when something is waiting. Any unusual message, a closed link, a late follower, a slow disk or a silent primary brings fifty ticks back.
- **Heartbeats that nobody answers.** Between two writes a calm primary sends a `Beat`, which only resets a standby's silence. An idle cell writes every 0.4 s.
- **One regular write.** Acks with no order are gathered for the next of five writes a second, and helpers end all of a cell's legs in time for it. An admission that brings no text shares the first token's write.
- **A helper says when a prompt is cached,** where the primary used to ask every 50 ms. A steady cell polls each helper once a second, and an idle one every 4 s.
- **Fewer echoes,** every 0.8 s once a link's round trip is known.
- **Three timers that woke a server for nothing,** twenty times a second for two of them: the front's sign of life, the wait for a signal, and the reading of the processes' CPU.
- **The date's tenths of a second.** Heartbeats and the front's signs of life keep to them, so that they share a wake-up.

These counts are for a whole fleet in each second, in the simulator. The small storm has ten stations with the storm's load, and five GPUs that are 4.5 times slower. The timers outside the core are not counted.

| | Small storm: before | After | Twelve idle servers: before | After |
| --- | --- | --- | --- | --- |
| Ticks that look at every timer | 672 | 82 | 300 | 67 |
| Other wake-ups by a timer | 0 | 285 | 0 | 60 |
| Writes sent, and as many confirmed | 644 | 314 | 300 | 91 |
| Beats | 0 | 134 | 0 | 270 |
| Syncs of a disk | 796 | 424 | 49 | 48 |
| Polls, and as many answers | 202 | 121 | 95 | About 33 |
| Echoes and pokes | 404 | 166 | 279 | Not counted again |

## On real processes

These are three runs of cab79d07, each just after one of dbc1ef66, on a quiet machine of 32 cores. `hub` had it to itself, and the other four shared it. Phones ran 1 to 17 ms late at p99. The lines were cut to 60 s, before their faults.

| µs a token | 0.6.0 | Now | Each pair's ratio | Goal |
| --- | --- | --- | --- | --- |
| `line`, all servers | 1,208; 1,084; 1,034 | 415; 387; 356 | 0.34; 0.36; 0.34 | 0.5 |
| `uneven-line`, all servers | 447; 396; 381 | 409; 380; 346 | 0.91; 0.96; 0.91 | **0.6** |
| `hub`, its own server | 70.2; 75.6; 71.6 | 75.0; 73.8; 75.6 | 1.07; 0.98; 1.06 | **0.75** |
| `rush-hour`, its primary | 74.3; 65.3; 62.3 | 71.6; 65.9; 59.6 | 0.96; 1.01; 0.96 | **0.8** |
| An idle server, in percent of a core | 8.5; 7.9; 7.7 | 4.4; 4.2; 3.9 | | **3** |

Goals in bold were missed. The machine grew quicker from run to run, which flatters each ratio by a few percent. Most of the gain on `line` is also that of the runs on helpers and the new admission.
Goodput was within 2.5% everywhere. `hub` gave 69,555 to 69,824 against 69,695 to 70,223, and its slowest 5% had 4.34 to 4.40 tokens/s against 4.37 to 4.49.

The three that missed are busy servers whose phones draft. Their cost is a turn's: a draft, a verdict, a write and an ack for every two tokens or so. Fewer wake-ups do nothing for that.

### What each change is worth alone

The small storm ran once with each change switched off, four at a time. With all of them it took 353 and 356 µs a token.

| Without | µs a token |
| --- | --- |
| Calm ticks, and so beats too | 488 |
| Gathered acks | 402 |
| Rarer polls | 361 |
| Beats | 358 |
| Rarer echoes | 354 |
| Heartbeats that keep to the date | 354 |

So only the first two matter under load. The other four were aimed at idle servers, and were not measured alone there.

### The gap between batches

In `line-overloaded` a real verifier is 91% busy, and a simulated one 100%. The next batch needs the last one's tokens, so it cannot be queued, and the verifier waits about 4 ms while its server commits and plans.
In the simulator that work takes 2.3 ms for 89 jobs. Planning is three fifths of it, and no function has over a tenth. That gap is the likely reason why real runs have 48% on time where simulated ones have 59%.
I thought that only an engine which feeds its own tokens into its next batch could remove it. [Running ahead](running-ahead.md) removes two thirds, with no change to any engine.

## What went wrong on the way

- **Slow ticks hid a slow server.** I let any process whose ticks were slow have fewer. An idle home that was a hundred times too slow then answered quickly, won its cell's recovery, and could not serve it. Only a server with many riders now thins its ticks.
- **Rare echoes kept a cell from going home.** A planned move is timed by the longest of 24 round trips, and one from a pause took 19 s to be displaced, where it had taken 7. Echoes are quick again after a stall and before a move.
- **Rare polls let cells take each other's room.** In a cache of 4,000 tokens, a claim for a long reply came too late. A plan is no longer steady while room is scarce, and only a cell among large caches may idle. The race is still there, at about the rate that it had before: one start in six.
- **Runs everywhere changed who was served.** A turn that runs on makes no bid, so with scarce slots other phones were passed over, and noticed a change of address 0.2 s later. Runs now need spare slots, or a process that is short of time.
- **A gathered ack hid the moment for a move,** which looks for short waits. Nothing is gathered for long while a cell is leaving.
- **A standby's news of itself, kept for 0.3 s,** made a cell go to a verifier that had just hung. It is kept for 0.1 s again.

## What gained nothing

- **Huge pages** looked like a gain of 24% until the two runs swapped cores. On shared cores it was 3%. This machine's cores differ by a quarter from minute to minute.
- **Queueing a recovery's next batch early** on a late process. The heirs' verifiers were 93% busy with it or without.
- **Letting a helper decline a newcomer who would take claimed room** made two cells admit a long reply each. It was not committed.

## A trade that was not taken

**Spacing the writes of a cell whose phones draft**. With at least 80 ms between them, simulated `uneven-line` made 183 writes a second where it had made 296, and gave 10,088 tokens/s where it had given 10,248.
Writes are about a third of its CPU, so that should save an eighth of it, for 1.6% of the goodput. The goodput was not to fall, so it was left out.

## What is left

A helper's answer for each loan is still handled by itself, with several NumPy calls. The shaper gets over four messages for each ask. A phone that drafts needs each ack at once, so `uneven-line` still writes after every batch. [A later search](flat-profiles.md) found little more.
