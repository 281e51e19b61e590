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

| | Its date | So |
| --- | --- | --- |
| A birth | One that the store and two servers have all reached (`sessions/known_dates.py`) | No single date can make it later. Of three servers, one that is behind is outvoted. |
| An erasure | The latest of the command's, the store's and those of the servers that answer (`admin/dating.py`) | No single date can make it earlier. Two servers outvote a third, and with the store they outvote the command. |

The store has no vote against a server, since etcd often runs on a server's machine, and one wrong clock would then count twice.

- Another's date is counted on by the lesser of the steady clock and the local date. A delay, a freeze or a jump can only make it earlier.
- The store's date is the `Date` header of its answers, which costs no call. In 2,000 calls, etcd 3.4.23 always gave the whole second in which it answered: from 0.0004 s to 0.9982 s behind. The rule's second covers that.
- A primary and its standbys tell each other the date every 5 s, and each link's greeting has it. A process that has restarted has heard one or the store before it can lead. If it has not, its births are unknown.
- The command counts each date back to its own start, so it does not matter how long nobody answered. `--id` keeps the date.
- A server also gives the command the last birth of that rider, if that seems still to come. That covers a date that has been put back.
- A SQLite store has the servers' own date, so it is no second clock. It notes the latest date that it has seen, and dates an erasure after that.

A later reply is spared from 2.4 s on: 1 s for the rule, 1 s for etcd's rounding, and the ticks and a round trip.

## The options

| Option | Verdict |
| --- | --- |
| Stopwatches and leases (efa200ca) | Replaced. |
| A birth from the store's date alone | A first trial, in the simulator. It passed 12 scripts, of which 0.7.0 failed 7. But a site that restarts in a cut has only its own date, and kept erased text if that was ahead. |
| Save the offset to the store's date, and distrust births once the date is found to have jumped | The plan. The births are on other disks by then, so the distrust has to be replicated. It became [a second look](#a-second-look), which saves no offset. |
| Refuse a birth that is still to come when it is judged | Not built as a rule for each copy, whose verdict would depend on when it hears. The second look uses it. |
| The median of the server's, the store's and a peer's | Not built. It would also forgive a wrong etcd. But etcd and a server on one machine would outvote the right one. |
| The earliest of those three | Built first, in fa64e893. One server whose date was behind lost later replies, although two others could show the order. |
| **The same, with a vote among the servers** | Built. A site's second machine is its second clock, and nothing is saved. |

My wrong guesses:

- I first took a thousandth off all the time since the store's last answer, for drift. After a day's cut that is 86 s, even if the news then comes at once. It now comes off each peer's reading, which is renewed, and off the store's only if there is no peer.
- I first kept only the last reading. One answer that lies in a socket just before a cut would then make every birth of that cut early. The best of the last eight counts.
- I first sent the date as a message of its own on each new link. That changed a race in a test of a slow server's recovery, which it then led. The greeting now carries it.
- I counted the command and its one server as two clocks, and took a user's erasures to arrive in the order of their dates. A tester of saved state broke both on real servers.
- A birth is a pair, or a number from 0.7.0. With a range on that number, msgspec 0.23 crashes in the garbage collector.

## What it costs

- Two more bytes in each piece, and disk format 4.
- One small message each way between a primary and each standby every 5 s. There were two, and eight a second while the store was down.
- The command makes one more call to each server, and two to the store. If it reaches neither, it erases nothing and gives no id: an id with only its own date could spare an earlier reply.
- Erasures by 0.7.0's command, and sessions of 0.7.0, have no date that counts. Those that 0.7.0 spared name the erasure, and stay.
- **[Wrong dates that leave no trace can keep erased text](bugs/two-wrong-dates-spare-erased-text.md#what-is-left),** as at a site that restarts twice in a cut. 0.7.0 erased every reply there.

In the simulator's fleet of late erasures, [the old excuse](narrow-excuses.md) hid two planted faults in all 18 runs that now catch them.

Gone are the stopwatches, the exchange of ages, the leases, the wait for an age, and the ordering of an erasure's write behind those of the spared replies.

## A second look

The rule alone kept erased text if both machines of a cut-off site restarted with their dates ahead, which 0.7.0 did not. Yet the error is plain once the site reads the store.

A server notes each session that a new erasure spares, and checks it against the store's next answer (`cell/erasures/spared.py`):

- If its births were over 2 s ahead of an answer, it takes that lead off each birth up to then. A reply that is still later stays.
- If a birth is still to come by an answer that was asked for after the session was known, an earlier process had a wrong date, and the reply goes.

A verdict of one server must reach every copy, or a short copy could outlive the whole one. So it becomes an **amendment**: an erasure of the same owner, whose id holds that birth, and which takes only sessions with that birth. The set of erasures already spreads and saves it.

| Option | Verdict |
| --- | --- |
| Each copy corrects births by its own finding | Not built. Copies would differ, and a standby that was outside the cut would find nothing. |
| Save the offset, and distrust every birth since | Not built. It is a new file, and takes the site's later replies too. A restarted process that is still ahead finds the lead again by itself. |
| Mark each birth that was given without the store | Not built. It changes the phones' protocol, and does not cover etcd's date being put back. |
| Erase the rider again, with the wrong birth as the date | Not built. That date is an hour ahead, so it would take her later replies in every other cell. |
| **An amendment for that birth alone** | Built. |

NTP may put the dates right just before the store is heard, since both come back with the backhaul. So a server that has yet to hear the store counts on across a step back of its date.
My first form took any fall of the agreed date for such a step. `chaos` broke that in seeds 117 and 160 of the fleet of late erasures: a jump of the steady clock takes a thousandth of itself off each reading, which looked like a fall, and later replies were lost. Only the machine's own date going back now counts. The present form passed seeds 500 to 1699.

## A server that has heard no other

If the command reaches only such a server, the two may be one machine with one wrong date, so the erasure had no date, and took later replies everywhere. The server now gives Linux's boot id with its date. If that differs from the command's, there are two clocks, and the erasure is dated.

## Reading many erasures

A server read eight of the set's 256 parts in a call, which suits 100,000 erasures. So a start that lacked 800 made 32 calls in a row, and 0.7.0 took 10.9 s for that at 100 ms from etcd.
Each read now sizes the next, up to 125 parts, so that start makes three. That is counted in the simulator, and was not timed again.
