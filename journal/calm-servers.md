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

## What went wrong on the way

- **Slow ticks hid a slow server.** I let any process whose ticks were slow have fewer. An idle home that was a hundred times too slow then answered quickly, won its cell's recovery, and could not serve it. Only a server with many riders now thins its ticks.
- **Rare echoes kept a cell from going home.** A planned move is timed by the longest of 24 round trips, and one from a pause took 19 s to be displaced, where it had taken 7. Echoes are quick again after a stall and before a move.
- **Rare polls let cells take each other's room.** In a cache of 4,000 tokens, a claim for a long reply came too late. A plan is no longer steady while room is scarce, and only a cell among large caches may idle. The race is still there, at about the rate that it had before: one start in six.
- **Runs everywhere changed who was served.** A turn that runs on makes no bid, so with scarce slots other phones were passed over, and noticed a change of address 0.2 s later. Runs now need spare slots, or a process that is short of time.
- **A gathered ack hid the moment for a move,** which looks for short waits. Nothing is gathered for long while a cell is leaving.
- **A standby's news of itself, kept for 0.3 s,** made a cell go to a verifier that had just hung. It is kept for 0.1 s again.

## What gained nothing

- **Huge pages** looked like a gain of 24% until the two runs swapped cores. On shared cores it was 3%. This machine's cores differ by a quarter from minute to minute.
- **Queueing a recovery's next batch early** on a late process (7db3409d). The heirs' verifiers were 93% busy with it or without.
- **Letting a helper decline a newcomer who would take claimed room** made two cells admit a long reply each. It was not committed.

## A trade that was not taken

**Spacing the writes of a cell whose phones draft** (5b84bb39). With at least 80 ms between them, simulated `uneven-line` made 183 writes a second where it had made 296, and gave 10,088 tokens/s where it had given 10,248.
Writes are about a third of its CPU, so that should save an eighth of it, for 1.6% of the goodput. The goodput was not to fall, so it was left out.

## What is left

A helper's answer for each loan is still handled by itself, with several NumPy calls. The shaper gets over four messages for each ask. A phone that drafts needs each ack at once, so `uneven-line` still writes after every batch. No native code has been tried.
