# Ordering a reply and an erasure by two saved dates

## The problem

A cell that hears of an erasure late must delete the replies from before it, and keep those from after it. 0.7.0 worked the order out from [stopwatches and leases](stopwatches.md), none of which outlasted a restart. Its code is in efa200ca.
With right clocks and one ordinary fault, testers had it delete later replies:

- [after a site's power cut](bugs/site-power-cut-takes-later-replies.md), or a restart on a full disk, or of etcd;
- [when `erase --id` was run at the cut-off station](bugs/finishing-an-erasure-takes-later-replies.md);
- [for sharing another user's system prompt](bugs/shared-prompt-takes-later-replies.md);
- for coming within a tenth of the news's delay, which is a minute after a cut of ten.

Each mend for kept text had deleted more replies, and the reverse. The manual already asked for right dates, and got nothing for it.

## The rule

**A copy outlives an erasure that it does not name only if its birth is over a second after the erasure's date** (`sessions/births.py`). Both are saved, so every copy judges alike, at any start, and a spared reply is never written again.

I had rejected dates before, because one that is ahead keeps erased text. So no date rests on one clock:

| | Its date | So a clock that is |
| --- | --- | --- |
| A birth | The earliest of the server's own, the store's and its peers' (`sessions/known_dates.py`) | ahead changes nothing, and one that is behind makes it earlier |
| An erasure | The latest of the command's, the store's and those of the servers that answer (`admin/dating.py`) | behind changes nothing, and one that is ahead makes it later |

- Another's date is counted on by the lesser of the steady clock and the local date. A delay, a freeze or a jump can only make it earlier.
- The store's date is the `Date` header of its answers, which costs no call. In 2,000 calls, etcd 3.4.23 always gave the whole second in which it answered: from 0.0004 s to 0.9982 s behind. The rule's second covers that.
- A primary and its standbys tell each other the date on each new link and every 5 s. A process that has restarted has heard one or the store before it can lead. If it has not, its births are unknown.
- The command counts each date back to its own start, so it does not matter how long nobody answered. `--id` keeps the date.
- A server also gives the command the last birth of that rider, if that seems still to come. That covers a date that has been put back.
- A SQLite store has the servers' own date, so it is no second clock. It notes the latest date that it has seen, and dates an erasure after that.

A later reply is spared from 2.4 s on: 1 s for the rule, 1 s for etcd's rounding, and the ticks and a round trip.

## The options

| Option | Verdict |
| --- | --- |
| Stopwatches and leases (efa200ca) | Replaced. |
| A birth from the store's date alone | A first trial, in the simulator. It passed 12 scripts, of which 0.7.0 failed 7. But a site that restarts in a cut has only its own date, and kept erased text if that was ahead. |
| Save the offset to the store's date, and distrust births once the date is found to have jumped | The plan, and not built. NTP may put the date right before the server reads the store, and nothing is then found. The births are on other disks by then, so the distrust would have to be replicated. |
| Refuse a birth that is still to come when it is judged | Not built. The verdict would depend on when a copy hears, and on its own date. |
| The median of three clocks | Not built. It would also forgive one date that is behind. But etcd and a server often share a machine, and would outvote the right one. |
| **The earliest of the server's, the store's and the peers'** | Built. The site's second machine is the second clock, and nothing is saved. |

My wrong guesses:

- I first took a thousandth off all the time since the store's last answer, for drift. After a day's cut that is 86 s, even if the news then comes at once. It is now taken only while no peer gives the date either.
- I first kept only the last reading. One answer that lies in a socket just before a cut would then make every birth of that cut early. The best of the last eight counts.
- A birth is a pair, or a number from 0.7.0. With a range on that number, msgspec 0.23 crashes in the garbage collector.

## What it costs

- Two more bytes in each piece, and disk format 4.
- One small message each way between a primary and each standby every 5 s. There were two, and eight a second while the store was down.
- The command makes one more call to each server, and two to the store. If it reaches neither, it erases nothing and gives no id: an id with only its own date could spare an earlier reply.
- Erasures by 0.7.0's command, and sessions of 0.7.0, have no date that counts. Those that 0.7.0 spared name the erasure, and stay.
- **[Two wrong dates can keep erased text](bugs/two-wrong-dates-spare-erased-text.md)** at a site that restarts in a cut. 0.7.0 erased every reply there.

Gone are the stopwatches, the exchange of ages, the leases, the wait for an age, and the ordering of an erasure's write behind those of the spared replies.

## Reading many erasures

A server read eight of the set's 256 parts in a call, which suits 100,000 erasures. So a start that lacked 800 made 32 calls in a row, and 0.7.0 took 10.9 s for that at 100 ms from etcd.
Each read now sizes the next, up to 125 parts, so that start makes three. That is counted in the simulator, and was not timed again.
