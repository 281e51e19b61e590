# A disk on site

## The problem

An ack needs two servers. So a cut backhaul darkened a station, although its phones and its verifier were both there. `test_without_the_disk_it_goes_dark` still shows that on real processes.

## The rules

A cell's record may name its **site**: the home, and a second machine with a disk and no model (`replication/site.py`).

1. The disk is a listed standby that never leads. It and the home may commit alone, with no swap.
2. Every other write, list and takeover needs a running, listed process of one of the two.
3. The two may begin a term with no store and no other server. It is [in doubt](doubt.md) of all the rest, and its record reaches the store later, as after a restore.
4. A primary elsewhere counts on a new process of the site only after a census, or once one that it counts on has confirmed a later write. The new one may have forgotten a term of rule 3.

The price is in rule 2. From outside, a site that is off looks like one that is serving alone, so nobody may take its cell until an operator declares both machines off. That is why it is off by default.

## Choices

The other ways were weighed by reasoning, unless a figure is given.

| Question | Chosen | The other way, and why not |
| --- | --- | --- |
| What binds a cell to its site? | The record | The fleet file. Servers reload one by one, so one could commit without the site while the site began a term. |
| When may a record drop its site? | Once both say that their own files have, or have left the fleet | At the primary's reload. A site with the old file and an old disk then served beside it, which a planted mutant shows. |
| Is the disk one of the `standbys`? | No, it is one more | A cell would have a single heir, and could not lose that with its primary. |
| What does a cut cost? | Nothing but a short hold, by rule 1 | A term of rule 3 at every cut would need no rule 1, but phones of 0.4.0 would wait for as long as the cut lasted. |
| When do the two commit alone? | Once another standby owes a write for 0.1 s | Always. That is quicker for far stations, but a site that burnt down would then take acknowledged tokens with it. |
| Whom does a site's census ask? | Only the disk | All who answer. The ordinary census that ends a doubt does that a moment later. |
| How soon does a site begin its term? | After 1 s in which neither hears a primary, or 0.5 s if nothing else answers either | At the store's timeout, which is 2 to 4 s. At once, it would put the cell in doubt where a takeover leaves none. |
| What does a primary do that has lost the site? | It stands aside after 1 s | Taking a census in place. An election already has every case, and says what it waits for. |

## What was guessed wrong

- **That 0.3 s was soon enough to commit alone.** The acks that a cut held were then sent 0.35 s after it. A wait that begins over 0.25 s after a fault earns no extra time, and those sessions were the last to be prefilled at home.
  `cut-off-station` had waits of 2.17 s in the simulator, and 1.93 s on real processes.
- **That the pool needed no change.** Before its forecast supposed the loss of all helpers, the same simulated run resumed in 5.14 s, refused 547 phones, and gave first tokens in 40 s at p99. With it, that was 2.03 s, none and 0.91 s.
- **That a restart does not wait for the store.** It waited out one call. A home that was killed while cut off resumed after 6.2 s with SQLite and 7.3 s with etcd, at a load of about 55. A site's machine now waits 0.3 s.
- **That both machines belong among the record's holders.** Neither could then be drained, and a drained one kept expired text. That was 12 of the first 300 storms.
- **That somebody always runs an election.** Only those that the record names do, and a record that listed just the disk named nobody who could claim. One storm found it.
- **That one machine's word was enough to drop a site.** The settings are in the data folder, so a restored home and a disk that had missed the edit served beside the others. A tester found it on real processes.
  A machine that leaves the fleet while it is silent can still do that, since nothing that either folder holds differs from a power cut. So `apply` refuses it until the operator says that its folder is gone.
- **That a site's term could age by its own settings.** A home that was restored from before `retention_s` was lengthened, and started while cut off, expired four of four fresh replies on every server. A primary now ages by the longest retention among itself and its followers.
  A disk that was taken out of the fleet cannot be asked, so the manual says to empty it.
- **That a witness's record is its folder's.** It may be the store's, so two emptied machines and a restored store began a term beside the operator's. One of the two must now have a whole copy.
- **That a follower which has caught up is in step.** It is not while a doubt's news awaits the store, which for a site's term may be long. Such a primary now begins another term. One storm in 570 found it.

## A dead standby after a break

A primary that doubted the store changed its list only once every standby had confirmed a later write. A dead one never does, so it stayed listed until an operator acted, and the next failure stopped the cell.
The danger is real: that standby may have won a claim which the store then lost, and may wake to merge servers that the primary has since dropped.

| Option | Verdict |
| --- | --- |
| Count any released write, or one that the site's two confirmed | Two primaries. The model missed it, since a claim and its merge were one step. They are now two, and the mutant `unbarred` shows it. |
| The primary takes its own cell over, 1,000 epochs up | Safe by reasoning, but every phone of a full cell must resume |
| Tell followers a newer version of the record first | It also voids the claims of healthy standbys, so a crash just then leaves a cell dark |
| **Bar the late standby:** each write names it, and no process that has that write vouches for its claim | Chosen. Once such a write is released, its claim needs a census. |

## What is left

- If the backhaul is cut while another server leads, the home must prefill all of the cell's text from cold, as after a power cut. No forecast allows for that.
- When the backhaul returns, the pool warms the cell's text again. The four neighbours' goodput fell from 9,000 to 3,000 tokens/s for 4 s, with no wait over 1 s.
- Two machines that were declared off, and start again with their folders while still cut off, serve beside the others. `recover` says so. The model empties them.
- A site's doubt ends only when every candidate answers, so one dead server prolongs it.

## How it was checked

The model got a record that names the site, a site that is declared off and named again, and the late merge, before the code did. It held in 10,000 histories. It has no edits of the fleet file, and a site's term is one step in it.
`tests/sim/test_site_disk.py` plants its mutants in the real code. Planting those of ranks and vouches too (`test_planted_ranks.py`) showed that no test held a move to its new cell's rank and stamp, since seating it overwrites both.

These runs were on real processes with etcd, one of each:

| Scenario | Cores | Result |
| --- | --- | --- |
| `cut-off-station`, before the two committed alone after 0.1 s | Eight of its own | Every promise held. All resumed in 2.2 s, and 95% of the train had a first token in 0.34 s. |
| `cut-off-station`, since | Shared, at a load of 17 to 54 | The cut kept every promise, and 95% of the train had a first token in 0.61 s. **48 waits of up to 2.45 s** came 23 s after the repair, when every cell's goodput dipped. They were not traced. |
| `district-power-cut`, twice | Shared, at a load of 31 to 84 | **Resumes of 12.1 and 7.5 s,** and one wait of up to 2.11 s in each. In the first, a restarted server took 7 to 10 s to run its first batch. The simulator resumes in 2.1 s. |
| A home that is killed while it is cut off | Shared, at a load of 50 | **Resumes of 5.9 s,** before a lone site's wait was halved |
| Both standbys and the reserve are killed, with 55,702 sessions saved | Eight of its own | Acks stopped for 1.33 s, and the longest wait was 1.84 s |

At fb9dd0c, both scenarios then ran twice with etcd, each on 16 quiet cores, with the load at most 1.7 ms late at p99. Every promise held, by a second checker too, and nobody was refused.

| Scenario | Tokens/s | Slowest resume | First token |
| --- | --- | --- | --- |
| `cut-off-station` | 13,313; 13,335 | 2.33; 2.62 s, or 2.87; 3.00 s by the second checker | 0.35 s for 95% of the train |
| `district-power-cut` | 6,023; 6,039 | 2.85; 2.75 s from the repair | 0.36; 0.39 s at p99, outside faults |

Before the release, `district-power-cut` ran once more in that way, at 4ac2a734. It gave 6,082 tokens/s with no refusals, and its slowest resume took 2.26 s. Both checkers passed it, phones ran 1 ms late at p99, and the host withheld no CPU.
They also passed `cut-off-station` at 2c52299b, which gave 13,506 with no refusals, and resumed within 3.03 s by the second checker. Its phones were as punctual, and 0.1% was withheld.

A home that is killed while it is cut off has not been run on quiet cores.
