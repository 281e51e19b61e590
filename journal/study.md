# The study: what to sweep, and how not to fool ourselves

The published figures are from the servers and policies of 941bc56: about 1,040 runs and linear programs, in 2.7 core-hours, which took 9 minutes on 20 cores.

## The problem

Five questions need about 300 pairs of cell and policy. A real run takes a minute and five cores. A simulated one of 35 s takes 3 to
21 core-seconds for 600 phones, and drives the same policies, so the sweeps use the simulator. `fast-verifier` is left out: it is about
CPU time, which the simulator does not charge, and there the simulator was 23% too high.

## Choices made by reasoning, not measured against others

- **One change at a time from `rush-hour`,** and no grid. Eight axes of three to six steps would be tens of thousands of cells. The price is that
  interactions are seen only where a second axis was added by guess: phones and uplink are swept with both ids and 4 kB tokens.
- **Three seeds of 35 s.** On `rush-hour` and `heavy-drafts`, `flow`'s 5 s windows were within 3% of their final level from 10 s on. Seeds also change the crowd,
  and every policy gets the same three.
- **`fifo`'s length is found by climbing,** on the first seed. That assumes one peak. A fixed length would have flattered `flow`: on
  `rush-hour`, 4 gives 5,694 tokens/s and the best, 6, gives 6,252, against `flow`'s 6,430. A lead of 13% is really one of 3%.
- **Runs are kept by a hash of the source.** The policies were changing while the study was built, and a cache by arguments alone would
  have mixed their versions in one plot. The price is that any edit outside the study's own plots and questions starts it afresh.
- **The slow crowd is made up.** In `rush-hour` the p99 uplink is ten times slower than the median, but that hardly matters for token ids: shares alone
  took `naive` from 1,371 to 1,394. What holds its rounds up is the slowest drafter. So there are two crowds, each alike but for one tail.

## Wrong guesses

**An ablation that measured something else, twice.** "Lengths with no deadline" is `loose` made to wait for every draft. It gave 1,930
tokens/s on `rush-hour`, which looked like a finding: lengths need a deadline. But it had drafted 0.0 tokens a turn. First, its own
long rounds seemed to be taken for a failover, after which a round is cut short. With that removed it gave 1,940 in the first full
run. A trace showed that phones joining in one long round made the verifier look nine times slower than it was; the window fell to
0.01 s, and `loose` searches afresh only every 128 rounds. Planning with the plain cost gives 2,876 (b102c3e; the loser is its
parent). The conclusion went from "lengths bring back 64% of the loss to slow drafters" to "all of it". `loose` itself has the same
lock-in, though no run of it was seen to fall in that way.

**The paper's findings cannot be tested in the paper's cell on this verifier.** The first choice was 20 and 600 phones with 4 kB tokens.
With 600, `loose` drafts nothing and its shares are equal. With 20, a 30 ms verifier outruns the phones, so drafting gains nothing. The small cell now has a 200 ms
verifier, a cell with 250 B tokens was added, and the empty case is still shown.

**That the study would only measure.** It first exited with 0 on any unfair run, since baselines are expected to starve phones. But `flow`
broke the promise in two trial runs, and then in 13 of the first full study, all with heavy drafts and `heavy-drafts` itself among them: a weak phone lost its seat behind
its first draft. [Slow uploads](slow-uploads.md) has the fix (8cc26aa), which left one such run under `flow` and one under `lockstep`. 941bc56 cured those, and changed no other figure. Only a baseline is excused now.

## Left open

- `flow` reaches only about 80% of the ceiling where the uplink is partly scarce (250 to 1,000 B a token, or ids on 5 Mbit/s), against 92% or
  more at both ends. How much of that is the ceiling's optimism about message sizes is not known.
- A floor that no schedule can meet costs `flow` 14% on `heavy-drafts`, and helps the slowest phones less than a lower one.
- `cohorts` serves its slowest phones badly at 150 phones.
