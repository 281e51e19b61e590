# Room for one loss, owned by each verifier

## The problem

0.6.0 kept room for two overlapping losses, always. That halved `hub-lost`'s goodput ([why](two-hubs.md)), and on three GPUs it meant copying nearly every text. After a real loss it went on reserving for two more, so the survivors refused riders just when they were most needed.

Each cell also guessed its share of a helper's room. With many cells on a few verifiers the guesses did not add up: either the room was overfilled, or most of it stood unused.

## The choice

- `losses` in the fleet file is 1 by default, and counts zones. [The manual](../docs/pool.md#room-for-a-loss) has the promise.
- The room is spent when a loss comes. For 15 minutes the survivors admit as if the lost verifier were there, within what they could prefill in 5 s.
- Each verifier counts its own guests' cold text (`engine/lending/intake.py`), and lets a prompt in only when that fits. Cells only tell it what the other zones could prefill.

## When a copy pays

A copy frees its text's part of the budget for as long as the reply lasts, and costs one more prefill. `worth_copying` compares the two. These are simulated, for three GPUs at 80 asks a second, before [legs](runs-on-helpers.md).

| A copy must gain this many times its cost | Tokens/s | Times prefilled |
| --- | --- | --- |
| 1.5 | 5,826 | 1.42 |
| 2.5 (chosen) | 6,201 | 1.11 |
| 4 | 5,996 | |
| Never copy | 6,182 | |

The top is flat, and the differences beside it are about those between seeds. But never copying shuts a cell that has a few long replies, so two kinds are copied whatever they cost: a text that would take much of one heir's time, and a reply with over 12 s to go.
I first left dear texts uncopied in a drain too, and then tried a lower aim for the failover, of 0.64 of its limit. Both shut cells. A move now copies every text.

### A guest's copy

Real runs of `line-overloaded` prefilled each prompt 1.2 times, and simulated ones 1.1. Copying feeds on itself: it lets more sessions in, which slows the heirs' prefill, which shrinks the budget and makes more copies look worth their cost.
By arithmetic, a token's copy pays if enough of the reply is still to come, whatever the text's length. That rule did no better, and ran away when it was set to break even. These are simulated.

| Rule | On time | Whole | Tokens/s | Times prefilled |
| --- | --- | --- | --- | --- |
| As above, with 2.5 | 60.8% | 91.2% | 5,749 | 1.10 |
| By what is to come, gaining 1 time its cost | 55.6% | 83.6% | 5,314 | 1.49 |
| 1.4 times | 58.8% | 87.7% | 5,557 | 1.35 |
| 2 times | 61.7% | 91.7% | 5,758 | 1.10 |
| 9 times | 62.5% | 90.3% | 5,717 | 1.02 |

These are real, side by side on one machine, and have [a stricter door](the-door.md#on-time-or-answered-at-all) that was later undone.

| A copy must gain | On time | Whole | Tokens/s | Times prefilled | CPU for a token |
| --- | --- | --- | --- | --- | --- |
| 2.5 times | 60.2% | 87.5% | 5,522 | 1.20 | 511 µs |
| **4 times** | 62.7% | 87.5% | 5,545 | 1.04 | 477 µs |
| 8 times | 63.4% | 87.0% | 5,477 | 1.03 | 478 µs |

With a verifier lost, 4 took on time from 55.1% to 57.5%, with the same tokens. It did nothing for `push-alert`, so it applies only to guests.

What is left is the budget itself. With no copies a verifier held 36,000 tokens of guests, which is four fifths of what I reckon that the other two can prefill within the 2 s. Spending the last fifth would give about 8% more tokens, and leave no margin.

## A helper and its copies

With `losses = 2`, the forecast supposed the loss of the two helpers with the most cold text. It did not suppose that of a helper and the one that has its copies.
A change of the door happened to give a pool of seven such guests, and killing two servers made one wait 2.03 to 2.37 s at 13 of 16 moments. Ten other seeds showed nothing, with that change or without.

Each helper's risk now also supposes the loss of the one that has most of its texts' only copies (`_with_its_copies` in `pool/risks.py`). A copy at home is enough, since the home's loss is a failover.
The same 16 moments then kept the promises, though in a run that had gone otherwise. In three seeds that pool admitted 134 to 141 riders in 30 s, where it had admitted 142 to 146, and made as many tokens.

## Holding replies back after a loss

Near its limit, a cell gives only due turns, so that its replies grow no faster than they are copied. After `hub-lost`'s crash the surviving hub has dozens of times the text that its three weak heirs have time for, so that held the whole fleet to their 22,000 tokens a second.
It also kept the text alive. Replies that run freely end, and take their text with them. So in 831f8ade, a cell let them run after a loss if they would all end before their copies could catch up.

In two real runs, the outage's second ten seconds gave 31,700 and 30,500 tokens a second. Three whole runs gave 48,712, 50,554 and 51,789, the last two over the goal.

**It broke the 5 s, and was undone.** I had supposed that a forecast is far over its limit only after a loss has piled text up. But a strong verifier among weak ones is often over it in calm, and only due turns keep it near. The loss of any weak one then let its replies run.
[A tester of admission](test-changes.md#a-reading-from-d17fae9c-to-3797ed87-and-a-trial-of-the-rules-for-admission) lost the strong one next, and 42 of 148 simulated runs were late, where one had been. Two narrower rules also left late runs. With two strong verifiers it did help: 20 of 48 were late, where 27 had been.

## What one loss costs

Five crowded caches of 32,000 tokens, simulated, with one server drained:

| `losses` | Tokens before the drain, in 10 s | In the drain |
| --- | --- | --- |
| 1 | 14,140 | 29 refusals, and newcomers wait up to 10 s |
| 2 | About 11,600 | From none to a few refusals |

A drain uses the room that a loss would, so with room for one it must be won back from newcomers.

## A drain and a loss at once

A verifier's guests would be prefilled ahead of its own riders after its own loss, so they count against its cell's failover. In a restart that shut the successor's door for the guests that it had just taken over.
With a pause of one more server during that drain, the longest wait was 4.3 to 4.6 s in 0.6.0, and 4.4 to 4.8 s with guests counted, but with 384 refusals against 53. So counting them bought nothing, and they are not counted while a server of the pool restarts.

## A shorter line is no reason to leave a full verifier for another

At first a newcomer went to any helper whose line of prompts was clearly shorter than her home's. Among seven equally full verifiers one always is, by chance. Nearly half of the sessions became guests, whose loss has 2 s and not 5, so they needed copies.
Those cells admitted 113 to 133 riders where 0.6.0 admitted 129 to 136, and the loss of two servers made guests wait up to 2.54 s, though `losses` was 2. Now a line counts only at a helper that has free slots, or quicker turns. The same fleets admit 126 to 135, and wait 1.68 s at most.

What made those guests late was the loss of [a host and the holder of its copies](#a-helper-and-its-copies).

## At a surge's peak

In a shortened `push-alert`, simulated, a kill of one verifier at the peak gave a longest wait of 1.32 s, and a pause gave 1.68 s.

## A trickle while the room is won back

In `hub-lost`, up to seven of the nine cells gave no newcomer a token for over 15 s after the crash. Our own checker excused that, since each cell was shedding riders. The riders would not.

At an eighth of the size, in the simulator, all nine were dark for the whole outage of 20 s. The surviving hub prefilled nothing and ran down to 65% busy, while the three weak verifiers spent nearly all of their time on copies of its text.
The forecast was right: the hub's loss would not have fitted. But refusing everybody wins the room back hardly sooner than refusing most.

So a cell that has been shut for 4 s after a loss lets one newcomer in for every four replies that end (`engine/lending/trickle.py`). She skips the forecast and the neighbours' claims on the cache, but not the seats, the turns, the cache itself or her heirs' caches.
No cell was then dark in that simulation. In the smaller fleet of its test, the longest dark spells fell from 13.9 and 12.5 s to 7.8 and 2.9 s. A second loss after 22 s resumed in 3.3 s, against 3.8 s, and one after 40 s in 3.9 s, against 2.9 s.

My first form (d78f74aa) took any cell with no recent admission for shut, and let a pass skip the forecast whatever it said. A tester sent a long prompt to a quiet cell a minute after a spare's loss, and its failover took 8 s.
Now the cell must be keeping riders out, the prompt must be short, and a pass never spoils a forecast that fits.
A second tester then sent short prompts that asked for very long replies. The heirs' caches could not hold those, and a failover took up to 12.6 s. So a pass now needs that room too. The simulated `hub-lost` did not change by a token.

This does little for goodput. While one strong verifier must be ready to be replaced by three weak ones, their prefill bounds the whole pool.

## Guests in an overload

A station with no verifier starts about half as many riders on time as one that has its own, when all are overloaded. Counting a recovery's checks at the rate of its due turns, and leaving held newcomers out of a verifier's sessions, each gained too little to tell from noise.
