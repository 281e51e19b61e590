# The door: a newcomer is answered at once

## The problem

0.6.0 kept its promises by holding riders. A newcomer took a seat, and then waited in one of several queues until a forecast fitted. She was told of her progress, which was mostly other riders' progress, so her client never gave up.
In an overload the queues outlasted everyone's patience. Riders left, their prompts were prefilled for nobody, and those who came back stood in line again. `status` saw no broken promise, since the promises begin at admission.

A rider is on time if token n reaches her within 2 + n/5 s of her first ask ([how that is counted](riders-on-time.md)). So a wait of much over a second has already lost her, and to keep her in line only makes the next rider late too.

## The choice

`engine/seating/door.py` is a function from plain values to yes, or the limit that says no. [The manual](../docs/scheduling.md#admission) has its rules. Four things made it work.

**The line is bounded by time, and by what is ahead of her.** Her own length does not count, or a long prompt could never enter. A line of 0.9 s made about 8% of the admitted first asks late, since the prefill, the first batch and the save all come after it. With 0.7 s they are on time.

**First asks go first.** A rider who was refused a second ago is late whatever happens. In order of arrival, an overload makes everybody late by the same amount. With first asks ahead, most of the seats go to riders who can still be on time.
That alone would starve the refused, so they have one seat in five, the longest waiting first. This is what trades `on_time` against `whole`.

**The time to ask again grows with the backlog,** so that refusals cost a cell about the same however many wait.

**A client hears only of its own progress.** An empty ack now means that this request's prompt has advanced.

## A slight overload made many riders late

When `line` loses a GPU, the other two are about 5% short for 20 s. So about 40 riders must wait, but 124 were late. Two things did that.

A refused rider was owed one seat in five from the start. Each such seat pushed out a first ask, who became a refused rider in turn, so lateness was passed along. And a rider who got in at her second try, half a second on, joined the back of a full line and was late by a tenth of a second.

Now the longest wait counts as 15 s at least, so nobody is owed a seat until about 11 s. Before that she gets in when the line is short. One who can still be on time joins the line by when she first asked.

These are simulated, for two seeds of a `line` that is cut to its loss, with [the server's thinking](running-ahead.md) added.

| | On time |
| --- | --- |
| Before | 94.1%; 87.7% |
| A long wait is 10 s | 95.8%; 91.2% |
| She keeps her place | 96.6%; 90.5% |
| Both | 97.5%; 93.6% |
| Both, with 20 s | 97.8%; 94.8% |
| Both, and a line of 0.85 s | 97.7%; 93.4% |
| Both, and first asks last for 1.3 s | 97.1%; 93.1% |
| Both, and the refused join only a line of a tenth | 96.8%; 93.3% |

The price is that those few wait longer. In a heavy overload waits pass 15 s anyway, and little changes: with 10 s, `line-overloaded` had 61.6% on time and 91.1% whole.

## On time, or answered at all

In `line-overloaded`, a quarter of a surge's seats went to riders who were late already. And for a minute afterwards a fifth of the first asks were refused, though there were seats for nearly twice as many, since the refused kept the line full.
So I gave the refused less of it. These are simulated.

| Of the line: at first, after a long wait, and when owed a seat | On time | Whole | Tokens/s |
| --- | --- | --- | --- |
| **0.3, 0.8 and 1.3** | 60.8% | 91.2% | 5,749 |
| 0.2, 0.55 and 1.2 | 65.8% | 89.8% | 5,705 |
| 0.15, 0.4 and 1.3 | 67.6% | 88.7% | 5,615 |
| 0.15, 0.4 and 1.0, and one seat in ten is owed | 69.7% | 88.9% | 5,615 |
| 0.05, 0.2 and 1.0, and one in ten | 70.3% | 88.4% | 5,601 |

I had expected that to be free, since the verifiers are busy either way. But a rider leaves after 60 s. One who is put off can be served once the backlog has gone, in time that is otherwise spare, and so leaves her seat to one who is about to give up.
With a verifier lost, the fourth row took on time from 54.9% to 62.8%, and whole from 87.1% to 83.1%.

On real processes, 0.2, 0.6 and 1.2 (e5b204ea) gave 59.1% and 60.2% on time, 87.5% whole, and 5,553 and 5,522 tokens/s. Another host had given 56.8%, 89.6% and 5,665 without it.
So about three riders come to be on time for two who are never answered. That is no clear gain, and it was undone. It had also failed two tests. One wanted a newcomer admitted during a crowded drain. The other showed [a hole in the forecast](room-for-one-loss.md#a-helper-and-its-copies), which is mended.

**Keeping some readers in text.** In `push-alert-lost`, over a third of all riders are admitted at once and run out of text later. Below reading speed nobody has a reader's deadline, so I kept it for those who had not yet run out.
For all of them, or for a random half, it changed nothing: of about 1,300 who were admitted in the ten seconds after the crash's first three, under ten were on time, as before. I suppose that the survivors give only due turns then, so that no bid counts. It was not kept.

## One status for each request

A request's state was spread over several sets and flags, and each change had to keep them in step. `engine/seating/pending.py` now gives it one status, with a table of the allowed moves. The session manager was split by job at the same time.

## The reader's deadline

`flow` had a floor rate, with a credit of at most a few seconds, and a deadline for turns. Neither knew when a reader would run out of text. Each bidder now keeps that time, and its bid climbs through the going price 0.6 s before it.

These are simulated.

| Design | `rush-hour`: tokens/s, and the slowest 5% | `token-cost`: on time, the slowest 5%, tokens/s |
| --- | --- | --- |
| The floor alone | 6,276; 5.53 | 72.8%; 2.2; 4,067 |
| The floor, with no cap on its credit | The slowest 5% fell to 5.07 | Not run |
| The floor and the reader's deadline | 6,279; 5.51 | 99.4%; 4.6; 3,673 |

So it costs `token-cost` a tenth of its goodput, and I took that. Below 5.5 tokens a second for each rider the deadline is off, since everyone would be overdue and no draft would be waited for. An operator who names a floor gets only that floor.
It hardly matters in an overload with a lost verifier: a shortened `push-alert-lost` had 63.0% on time with it, and 62.4% without.

## Why `plan` seated fewer riders with drafts

I expected drafts to be taking time that they did not repay. They were not: with 430 riders on `assistant`'s costs, chains gave 3,547 tokens/s and no drafts 2,386. But `flow` holds its slowest riders at the floor, and gives the rest to the quick.
`plan` set the floor to the rate that it then demanded, and its rate also counts the wait for each first token. So the slowest 5% had 4.97 tokens/s for a goal of 5, at almost any size of crowd. `plan` now supposes a floor a tenth higher.

| 455 riders, simulated for 55 s | Floor | Tokens/s | The slowest 5% |
| --- | --- | --- | --- |
| No drafts | 6 | 2,381 | 4.83 |
| Chains | 5.5 | 3,480 | 5.43 |
| Ranked guesses | 5.5 | 3,739 | 5.37 |

## What it gained

These are simulated, and [the manual](../docs/performance.md) has real runs. "Short" runs have the scenario's load for part of its time.

| Scenario | 0.6.0 | Now |
| --- | --- | --- |
| `line` | 78.1% on time; 1.46 times prefilled | 100%; 1.12 (short) |
| `push-alert` | 78.3%, and 25,643 refusals | 95.2%, and 3,474; nobody parked |
| `push-alert-lost` | 44%; 12,172 tokens/s | 63%; 12,017 (short) |

**Most of `push-alert`'s gain is the bench's, and not the product's.** The shaper used to drop a leaving phone's last message. With only that mended, the old admission has 90.9% on time and 4,301 refusals.

## On real processes

Each figure is the range of three runs on 16 cores, made in turn with the old admission's. The old one has the mended shaper, so its gain is not counted. One old run of each `-lost` scenario is left out, since its shaper ran 1.5 s late at p99.
The new runs of `line-overloaded` and `push-alert` are from before newcomers were kept off full verifiers, and the rest are of b862b497. Their phones ran 2 to 41 ms late at p99.

| Scenario | On time: old | New | Goal | Whole: new; goal | Tokens/s: old; new; goal | Prefilled: old; new |
| --- | --- | --- | --- | --- | --- | --- |
| `line` | 61-76% | 91-92% | **97%** | 100%; 98% | 3,868-4,142; 4,402-4,405 | 1.54-1.69; 1.06 |
| `line-overloaded` | 28-32% | 49-56% | **60%** | 86-87%; **95%** | 4,380-4,617; 5,409-5,487; **5,900** | 1.73-1.76; 1.13-1.30 |
| `line-overloaded-lost` | 13-14%, and late | 46-48% | 45% | 80%; **92%** | 3,216-3,393; 5,066-5,129; **5,500** | 2.09-2.15; 1.26-1.29 |
| `push-alert` | 81-86% | 88-90% | **90%** | 100%; 98% | 12,390; 12,390 | 1.61-1.62; 1.18-1.21 |
| `push-alert-lost` | 18-24%, and late | 32-36%, **and [late](bugs/late-waits-after-a-hubs-crash.md#with-room-for-one-loss)** | **40%** | 89-97%; 92% | 7,149-8,386; 11,179-11,989; 11,500 | 3.87-4.75; 2.55-2.67 |

Goals in bold were missed. At most 0.3% of riders were parked, where the old admission parked up to 31%. The old runs waited more for their host's CPUs, which may flatter the gain in `push-alert`.
`rush-hour` is unchanged. `hub-lost` gave 45,675 to 48,283 on 32 cores, for a goal of 50,000. `twin-hubs` was only simulated, and shortened: 99.1% on time, and 24,060 tokens/s.

## What was considered and not built

- **Holding saved tokens back,** to release one during a failover. It would pass the 2 s with no more capacity, but only by changing what the promise means.
- **The shortest remaining reply first,** where seats are the limit. It would free seats sooner, at the cost of the long replies' readers.

## What is left

- An heir that is over its limits refuses its own newcomers for a while, where 0.6.0 parked them. In `test_long_neighbours.py` the longest wait from a first ask to admission is no shorter for it: 6.2 to 8.5 s, where it was 7.8 s.
- A turn costs a hub's worker about 2% more calls than before. One test of a starved hub stood at 1.96 s of its 2 s, and is now [expected to fail](bugs/starved-servers-in-a-metro.md).
