# Waits that were excused, and which of them had to be

Each exception to the promises, and each wait that was known and left, was looked at again for a design that avoids it.

## Mended

**A drain that gave up after 15 s.** Between far stations, SIGTERM forced a handover that was sure to break the 2 s. Trying the same with caches showed a second
case, with no lending and a successor that prefills more slowly than the text grows. Six such simulated cells were drained:

| | Broke the 2 s | The drain took |
| --- | --- | --- |
| Go ahead after 15 s | 4 of 6, by up to 0.66 s | 15 s; 3 s with lending |
| Let the replies run out (chosen) | None | 1 to 5 minutes, with replies of 3,000 tokens; 3 s with lending |

The cell refuses new sessions for those minutes, which is dear, but is allowed where a late token is not. A second SIGTERM still stops the server at once. The wait
ends after 15 minutes, since riders who move in could prolong it for ever. The server asks systemd for time as it goes, because a longer `TimeoutStopSec`
would also spare a hung one. That notice is tested against a socket, and not against systemd.

**Long prompts on a very thin uplink.** The bench's shaper gives a phone without a share 1% at most, and a phone got its share only once its request had arrived. It
now sends a sign of life first, and is given a seat for the upload. Five phones with 16 kB prompts and channels from 0.45, for 300 simulated seconds:

| Mbit/s | 0.04 | 0.1 | 0.2 | 1 |
| --- | --- | --- | --- | --- |
| First admission before, s | None | 139 | 70 | 14 |
| After | 15 | 4.7 | 2.5 | 0.7 |
| Admissions before | 0 | 53 | 149 | 406 |
| After | 43 | 113 | 199 | 462 |

At 0.04 Mbit/s no link ever opened, because three handshakes shared 50 bytes a second and each was given up after 10 s. A phone that has never had a primary now
lets each dial end. My first form gave the first uploader the whole uplink, so nobody else could open a link: a tenth is now left free. My second forgot an
announcement that found the cell full, and that phone crawled for minutes. Below a channel of 0.42 on 0.04 Mbit/s a link still cannot open in 10 s,
and such a phone could not be promised its resume either. Phones of 0.1.0 announce nothing, and are as slow as before.

**The front's growth in the soak.** Nothing closed a vanished phone's links. 4,130 of them took a real front from 30 to 88 MB, and as many again to 156. A quiet
link is now pinged once a minute, and a standby closes it after two misses. The same two crowds then peaked at 94 MB. A primary allows ten, since a pong may queue
behind the longest request. `TCP_USER_TIMEOUT` would cost no uplink, but sees nothing behind a proxy. The bench's vanished phones had gone on answering pings, and no longer do.
The soak itself was not run again for this.

**A late `Resume` and `Leave`** on an old link freed the seat of a phone that was on its way back. A leave within 0.3 s of taking a seat over now counts as a lost link.

**A server wiped during an upgrade** refused 0.1.0's tokens, since the upgrade's date was a file in its folder. The date is now in the fleet's lineage.

## Kept

| Exception | What would avoid it, and its cost |
| --- | --- |
| A move to a cell that reaches no server of the old one | The phone could upload its prompt and reply, to be checked again. That takes a turn for each 64 tokens, and minutes of uplink for a long prompt, so it cannot promise 5 s either. |
| No warm cache, or text that has left it | The prefill has to be done. Saving caches to disk needs an engine's help, and is far larger than the text. |
| A weak phone that must dial afresh | [Arithmetic](thin-uplinks.md). Reserving for the worst channel would seat a fraction of the phones. |
| A phone that asks for no relay | [It gives no sign](relays.md) |
| One server left, or both standbys and the reserve lost | Acknowledging from one disk would break Saved |
| The record store and the primary both down | The servers would have to agree among themselves, which is a second consensus to prove |
| The primary, a standby and the reserve lost | [The price of skipping](skipping-a-standby.md#the-price) |
| One whole copy after a power cut, or a lost record | The server cannot know that no newer copy exists |

## Tried again for 0.3.0

Each is one simulated run at 45830b2, on the crowd of `rush-hour`, or of `assistant` or `network` where there are caches.

| Case | Result | So |
| --- | --- | --- |
| A power cut, with caches | The last resumes after 16.5 s | Kept |
| The primary is killed three times in 7.5 s, with caches | 0.6 s, 0.6 s and 20 s | Kept |
| Every phone is away for 15 s, with caches | 15.3 s from the repair | Kept, and listed apart. A text is dropped with its seat even when the cache has room, which a later release could avoid. |
| Both standbys and the reserve, together | Waits of 1.1 to 1.6 s when killed, and 2.4 to 2.9 s when paused, with little stored | Kept |
| Both standbys, with a reserve | 1.0 s | No exception |
| The primary and a standby, with a reserve | Resumed in 0.9 s | No exception |
| Four of 24 servers fall silent, with caches | Resumed in 3.6 s | No exception at that width, though only two are allowed for |
| Stations 500 and 700 ms apart, the primary paused | Resumed in 3.7 and 4.6 s | Kept at 450 ms, since caches and power cuts were not tried there |
| Batches of 1.5 s, a standby paused | 1.6 s | The exception now begins nearer 2 s |
| 1,000 phones, the weakest on channels of 0.001 to 0.02 | Two resume late, and some lose their seats with no fault | Kept |
