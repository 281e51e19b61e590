# Histories that never met

## The problem

A restored store and blank disks begin a history that knows nothing of the one on a server that was away. When that server returned, these faults were known:

- Under wrong dates, its 3 tokens replaced the 45 that a phone had been shown, with any engine. 0.4.0 kept the longer of two matching copies.
- It brought back expired replies, if it returned during a power cut or was a paused primary. One that had been given up kept them on its disk.

Working through the paused primary showed two ways to lose text, and the simulator confirmed both:

- It woke onto restored disks and served on in its old line. A backup from the history in between had closed that line, so the next power cut expired fresh replies.
- Under wrong dates it took the cell back by its higher epoch. Its line was old, so it closed the line that had just been served.

## What was chosen

1. **A winner that is unfinished keeps a loser's tail.** The rank then stands for the winner's own tokens only: it sorts just below that request, above every earlier one, and then by the winner's length (`Version.as_prefix`).
   A primary ranks the session again before it shows the tail. A deterministic engine gives one text, so its longest copy always survives, whatever the dates.
2. **The record lists the open lines.** A primary on blank disks therefore closes the lines that only the store remembers.
3. **A serving primary closes a rival's lines before it gives way,** if its own is old enough. Its standbys follow no history that they have never met while they hear it. Only the present history can have a write confirmed, so this needs no date. That includes [a line that no swap has named](bugs/unnamed-line-brings-back-text.md).
4. **A primary that goes on by a census, with none of its listed standbys, begins a line,** as a recovery does. The model always did: its primaries never wake. If it meets its own line closed before that, it stands down.
   A line is also begun by one that has lost any two of the processes that its record lists. At first one surviving standby was taken for enough. But if that slept too, the other standby and the reserve could run the line's clock on, and be restored. A backup of theirs then expired fresh replies at the next power cut, in 12 simulated runs of 12.
5. **A server whose record has a forgotten epoch drops its copy** once it has watched the stored record's primary serve for `retention_s` without it.

| Other option | Why not |
| --- | --- |
| The longer of two matching copies wins, with the higher rank or with its own | The model's mutants `prefix-wins` and `prefix-own-epoch`: a tail that nobody saw beats shown text, if the engine wavers |
| A copy with a tail ranks just below the request, with no length | Two such copies tie, and the longer may lack shown tokens. `tests/replication/test_copies.py` fails with it. |
| Prefer the term that two disks know | It is wrong in the second history below, even with right dates. Not built. |
| An old doubt closes whatever its missing server holds, if that has an earlier date | It would end the revival below under right dates, and expire a sound disk's fresh replies under wrong ones. Text that stays too long was judged the smaller harm. Not built. |
| A waking primary stands down when told of a line that it has never met | Built first. Its links had closed, so nobody told it before its rival had given way. |
| An unneeded server with a higher epoch deposes the primary | The recovery would wait for the servers of the forgotten record, which may be gone. Not built. |

## What no design can do

Take two histories, A and B. B runs on Y and Z without X, for longer than the retention. A saves a reply on X and Y.

- A runs. The store, Y and Z go back to before it. B runs.
- B runs, and is backed up. The store, Y and Z go back to before it. A runs. They are then restored from that backup.

After a power cut, X has A and everything else has B, either way. No process is left that could confirm a write of either, and only the dates differ. If those may be wrong, nothing does.
In the first order A's reply has expired, and in the second it is fresh and on a sound disk. So a design that never loses it must let it stay. It gets one more `retention_s`, and `tests/sim/test_forgotten_epoch.py` runs both orders.
If the same request was made in both, and the engine gave two texts, the phone holds A's in one order and B's in the other. The dates choose there, since nothing else can.

## What it costs

- A recovery's first swap names its line. One more swap follows `retention_s` later, when the earlier lines close.
- Each write carries the record, and so 21 bytes more with the usual one open line.
- A rank may have a third number. Decoding a write of 64 pieces took 331, 318 and 326 ns a piece, against 311, 312 and 305 before, as the best of 25 in alternating runs on a busy machine.
- A primary whose standbys all restart while the store is down begins a line, so a doubt's marks and age start again.

## How it was checked

The model got rules 1 and 2 first, and a promise that a denied reply stays denied. It no longer excuses a forgotten epoch unless two texts differ. Rules 3 and 5 concern messages and timers, which it lacks.
That promise failed once in 40,000 histories, where a deposed primary restamped its sessions. The product already stood down there, and the model now does too.
Seven of its stored histories had caught their mutants by cutting a prefix or by an unrecorded line, and were replaced. `tests/sim/test_wrong_dates.py` and `test_forgotten_epoch.py` run the real code.

On the new rules, 238 seeds of `chaos` from 30000000 and from 30000300, and 373 of `restores` from 31000100, had no failure about text. Two hubs were late (30000042 and 30000092), and were also late with these rules taken out.

With the line for two lost processes, 500 seeds of `wavering` from 41000000 had no failure. An unfinished run of `first` found [a fault of drains](bugs/drained-server-is-listed-unawares.md), which shows without that rule too.
