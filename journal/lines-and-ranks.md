# Ages by line, and copies by rank

## The problem

Up to 0.4.0 a cell had [one clock](expiry.md), which dated both sessions and erasures. A recovery from old disks forked it, and when the forks met, one side's seconds were moved past the other's.
That took 300 lines of its own and touched every file of replication. It made 18 bugs, and these faults were left:

- Replies expired early after one bad bit in a log's first entry, after a recovery by 0.3.0, and when a disk of an earlier founding returned.
- An erased rider was served after `erase` had exited with 0.
- Expired replies returned although one disk was current.

Copies that differed were [settled by the epoch](differing-copies.md) in which each was last in step. [The model](model-of-saved-state.md) said that a restored store and blank disks could bring an epoch back.
That was tried on 0.4.0's code in the simulator, and held: the stale text won, and the rider's resume got `text_differs`, whether the cell was stopped or served when the disk returned.

About one seed in ten of `chaos --only restores` failed on that design. It is at 6b1ba53, and the new one landed in 7ef7207.

## What was chosen

The rules are [below](#the-rules-in-short). Seconds of two histories are never compared, so nothing has to be moved. The options below were weighed by reasoning, and only the chosen ones were built.

| Question | Chosen | The other way, and why not |
| --- | --- | --- |
| What is a stamp? | One integer, with 33 bits of line above 30 of second | A pair. Sums, index rows and files are keyed by the stamp, and every ack would compare tuples. |
| Which terms begin a line? | Foundings, recoveries, and takeovers that no second process vouches for | Every term. A cell that is handed over often would never close a line, and each returning disk would renew its sessions. |
| When do marks rise? | In all lines together, once any has passed a span | Each at its own spans. A stale copy in an earlier line could outlast the whole one by a minute, and pass for whole. |
| What does an ack's piece carry? | The rank and the named erasures, always | Only when they change. A copy that is catching up would then put new tokens under an old rank. |
| Where does the date go? | In the record, added to the epoch only for ranks | In the epoch. Phones take numbers under 2^31. |
| What do 0.4.0's erasures become? | Members of the fleet's set, with ids that hold a cell and a second, or a line | Plain erasures. One that came back late on an old disk would take what its rider had asked since. |
| How do converted copies rank? | All alike, with 0.4.0's rule where texts differ | By their folder's progress. Three folders seldom stop at one write, so the first census would send every session again. |

## What was guessed wrong

- **That a census may merge disks one by one.** Two stale copies from two lines then meet first, and count as fresh before the current disk can expire both. A claim now carries the marks of every server that answered its election, which costs no message.
- **That a session's id says whether the log has its request.** Marks now apply before a merge, so a stale session can expire and arrive again within one write. The log then held it with no head, and a restart lost it. Reading the change found that.
- **That a line which has served the whole retention may close any line in a census.** Two of the first 200 seeds of `restores` served a reply again that their last history had expired, as a disk of another fork returned with its own copy. But that fork may be the later one, with the
  other disks being backups, so closing it could lose fresh text. The checker was changed to follow each fork's own last ack.
- **That a serving primary can always defend what it has shown.** It does so against a copy whose date was ahead. But a forgotten epoch that is also higher deposes it, and the next recovery ranks above both, so under wrong dates the stale text can still win.
  That was excused for 12 sessions in 200 seeds of `restores`, where two fleets in five have wrong dates and every engine wavers. The manual states it. With a sound engine it could [shorten a reply](histories-that-never-met.md), until a winner kept the loser's tail.
- **That the record's term bounds every rank that its primary gives.** Once a primary has ranked a session above a forgotten term, it gives that term to all later ones. A second recovery from blank disks then ranked below them,
  although the store had forgotten nothing more, and a returning disk's text won (seed 20000477). The record now notes such a term as `ranked`. Acks do not wait for that swap, so the fault is still possible until it lands.

## What it costs

Cutting, encoding and merging one ack's piece of three tokens, in ns of CPU. Each figure is the best of 25, in three alternating runs on a busy machine. It leaves out the log and the network.

| | 0.4.0 | Now |
| --- | --- | --- |
| On the primary, with three encodings | 1,366; 1,177; 1,450 | 1,057; 1,147; 1,362 |
| On a standby | 1,133; 1,005; 1,228 | 777; 871; 1,014 |
| Bytes | 43 | 66 |

The standby's merge has a short path for a piece that follows on, which pays for the larger piece.

- A session that was used both before and after a recovery starts its retention again, if those two copies meet after a further one.
- A closed line is remembered for good, at about 20 bytes for each recovery, in each comparison and each answer to an election. Nothing bounds that yet.
- A primary whose own line was closed reads and writes all of its sessions at once. That takes two histories that both ran on.

## How it was checked

`tests/sim/test_scripted_histories.py` runs the model's histories on the real code. Eighteen rules were broken one at a time, and tests caught sixteen. Each of the other two has a second guard: the order of a catch-up's pages, and the test for an erasure as a move arrives.

## The rules in short

**Ranks.** A session's id is a hash of its owner and its request, and it records [its engine](../docs/models.md#a-session-belongs-to-one-engine) (`engine/engines.py`). Each time that a primary takes that request, the session gets a higher **rank**, from the epoch and, after a recovery, the date. Of two copies the higher rank wins, and then the longer text. An unfinished winner keeps any further tokens of a loser that matches it.
`status` reports copies whose texts differ.

**Erasure** (`sessions/erasures.py`). An erasure is an owner's hash and a random id. The record store and every server keep the whole set, which only grows. A session names the erasures of its owner that were known when it was made, and is dropped wherever another is known.

## The rules of expiry

Old disks cannot know how much time has passed, so the seconds of two histories are never compared.

1. Each founding or recovery begins a **line**, with a random id and a clock at 0. Takeovers continue it. A session is **stamped** with the line and second in which it was last served.
2. For each second of confirmed service, the primary adds 1 to every line's clock. Each line's **mark** follows `retention_s` behind, and expires the sessions before it. Copies merge clocks and marks by taking the larger.
3. A line that is `retention_s` old closes every other line that it knows or meets, once a later write is confirmed. A primary that finds its own line closed restamps its sessions on a new one.
4. Of two stamps in one line, the later wins. Otherwise that of the present line does, or else the session is stamped now. A rider's move also stamps it now.
5. A mark does not bind a copy that was served under [a later and longer retention](bugs/forgotten-retention.md).

## Removed cells

A copy that is dropped with a removed cell leaves a note of the last write that it had (`cell/removals.py`). If a census finds no copy that got as far, the sessions that are left may be short, so they expire. They also expire if all but one of the record's servers have a note, and a primary that meets a note of its own epoch stands down.

## When text outlasts its retention

Restoring every disk looks just like a power cut, and sleeping through a cell's removal looks just like a pause. A session's retention also restarts if its copies from before and after one recovery meet after another.
In a cell in doubt, the missing server's copy of a reply whose phone went on asking can bring it back after it had expired elsewhere. A phone that began to ask only after that gets nothing back.
