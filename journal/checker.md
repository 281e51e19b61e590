# The checker

## The problem

A checker that shares code with the server shares its mistakes, and one that passes an empty history proves nothing. It also
has to judge 40 cells at once: over five million events a minute, from 240 files on different clocks.

## Choices

- **It works the target out afresh**, with its own hash chain, and knows nothing of epochs or replication beyond the history.
- **A sixth verdict, `bench`, guards the evidence.** Every phone must have asked, every planned fault must have happened, and no
  token may be shown before batches could have yielded it. Without it, a server that served nobody would keep all five promises.
- **One pass, after a sort through temporary files**, so memory follows sessions and not events. `benchmarks/check.py` takes 69 s
  and 336 MB for 5.5 million events. That grew to ten minutes on forty stations with caches; see the last section.
- **A resume time ignores the ack that was in flight.** An ack sent just before a crash arrives after it, and would give that
  phone a resume time of a few milliseconds. Each phone's last wait to begin within half its round trip, plus 50 ms, counts.
- **A standby's fault is charged with every wait until 5 s after its repair.** At first only the waits that it interrupted were
  reported, which left out its catch-up.

## A hole: expiry excused real losses

A long run outlasts the retention time, so the checker excused any missing session that was old at the end. The runner read
the cell three times in each retention time, and recorded a session that had vanished with the tokens it last had. Together these
would have hidden the loss of any finished session in the first ten minutes of a soak. I saw it on reading that the simulator had
found a recovery which expired every session, and asking whether the soak would have. Each read is now an event, a vanished
session is marked `gone`, and a session must be in every read that falls before it could have expired.

## Checking a cache whose drops leave no event

A server may drop any text at no cost, and the history shows only prefills, checks and the total that it says it holds.

- **An upper bound for each text** (all that this process ever produced or prefilled) catches a check on a cold verifier. It
  misses a server that keeps more than `cache_tokens` and reports less, since nothing ties the total to the texts.
- **An event for each drop** would close that, but would take the server's word for it, and add an event for every reply.
- **Chosen: trace each check backwards.** A check needs the whole text. Whatever its recent prefills do not explain must have stayed
  in the cache since that server's last check of it. Summed over all texts, this is a lower bound on the cache after every batch,
  and it must not pass the reported total. The planted case that understates the cache by one token is caught.

The history does not name primaries either. "Only the primary checks" is judged by counting: each change of the server that checks a
cell needs an epoch of its own. A deposed server is let off for 5 s, and for as long as a fault could have kept the news from it. So a
standby that checked only during such a time would pass.

## The rule for waits

The old rule took a woken primary's ack as the resume, and so rewarded holding acks. Acks now carry their epoch. Two points were read strictly.

- A second fault does not excuse a wait that is past 2 s, even if the first fault did. Before, allowances could be chained without end.
- Any server could check any session of a phone that had ever moved. Now the session itself must have moved, and each server that checks it must be known as
  a checker of its first or present cell, or be explained by an epoch or a fault. That is still a count, since the history names no primaries.

## Unfinished replies

Leaving them out drops the slowest. Counting them as ended adds one that has only just begun for each phone, and pulls the median down. The report
uses Kaplan and Meier's estimate, which does neither. Its tail is still a lower bound when the longest reply is unfinished.

## More cores

A profile gave 28% to merging, 16% each to hashing and to caches, and a quarter to waits and tallies. A process for each cell would divide all of it, but lending and moving
riders tie cells together, and every rule would need an owner and a merge. That was not built. Instead the merge sorts parts side by side, and tokens and caches are audited in
passes of their own. On 320 MB from 60 stations (15 renumbered copies of a simulated `helper-lost`), with six cores of a busy machine, 35.9 s became 14.6 s. The merged history and
the report, with 32,000 violations, were the same to the byte. The tests put every planted violation through both paths.

## The rule for waits in 0.5.0

- A wait may instead end up to 5 s after a fault of the cell's primary, unless it had passed 2 s when the fault came. That covers a wait in progress at the fault or begun within 0.25 s of it,
  and the wait that ends with the session's first new token from a later epoch. A move is such a fault for its rider.
- For `power_cut`, `drop_phones`, `dead_air`, `new_address`, `restart_shaper` and `lose_record`, the 5 s count from the repair, when the processes are launched again.
  If only some servers lose power, that holds for the cells that they led or left with one candidate. Other cells have 5 s from the fault.
- A standby's fault, `drain`, `clock_jump`, `etcd_down` and a return home earn no extra time.
- If any fault names `servers`, a *dark* cell breaks `resume`: somebody waited there for 15 s, with its power on, while no new request got a token.

## The history's events

`history.jsonl` has one object a line, in time order, with `t` in seconds from the start and an `event`:

| `event` | Other keys |
| --- | --- |
| `prefix`, `posting`, `notice` | `name`, `text`; and `cell`, for a notice's first call and for its success |
| `ask`, at the first attempt | `phone`, `cell`, `session`, `prompt`, `seed`, `max_tokens`, and any `prefix`, or `notice` with the `waited_s` to fetch it, which the first token's time includes |
| `admit`, `refuse`, `error` | `phone`, `session`; for an error, `kind` and `message` |
| `ack`, with repeats | `phone`, `session`, `position`, `tokens`, `epoch`, and `fresh` if it tells of a new commit. Two fresh acks never share a position. |
| `leave`, `move` | `phone`; for a move, the new `cell` |
| `shares` | `cell`, `epoch`, `set` (phone to new share) |
| `batch` | `server`, `end`, `sequences`, `drafted`. With a cache, `cached` and `jobs`, each `[session or prefix, tokens prefilled, position checked or null, tokens yielded]`. |
| `fault`, `repair` | `kind`, `target`, `cell`, `server`, or else `kind`, `servers`; for a fault, the cells that it `leads`, and those that it only `backs` as a standby or the reserve |
| `lead` | In a simulated change of model: `cell`, and the other servers that are `alike` in having its primary's model |
| `read`, `stored` | `cell`; then each `session` and its saved `tokens`, or `gone` |
| `load` | `late_p50_ms`, `late_p99_ms`, `late_max_ms` |

In the report, an unfinished reply counts as one of those that ran longer than it had. `first_token_s` and `first_token_outside_faults_s` both count a request that had waited over 2 s and got no token.
For the second, a server that is dead from the warm-up to the end is no fault. A phone that vanishes has its sockets freed 12 minutes later.
