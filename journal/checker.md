# The checker

## The problem

A checker that shares code with the server shares its mistakes, and one that passes an empty history proves nothing. It also
has to judge 40 cells at once: over five million events a minute, from 240 files on different clocks.

## Choices

- **It works the target out afresh**, with its own hash chain, and knows nothing of epochs or replication beyond the history.
- **A sixth verdict, `bench`, guards the evidence.** Every phone must have asked, every planned fault must have happened, and no
  token may be shown before batches could have yielded it. Without it, a server that served nobody would keep all five promises.
- **One pass, after a sort through temporary files**, so memory follows sessions and not events. `benchmarks/check.py` takes 69 s
  and 336 MB for 5.5 million events. A process for each cell would be faster, but lending and moving riders tie cells together,
  and a minute is short beside starting 40 machines. It was not built.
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
