# When both the uplink and the verifier are short

## The problem

`flow` got 0.83 of the ceiling on `weak-signal`, against 0.92 to 0.94 on the scenarios where one resource binds. The aim was 0.90.
It now gets 0.88, and this page says why the rest is out of reach for these designs.

Every slot gives one token, so goodput is 2,133 plus the drafted tokens that match. The ceiling has 1,247 of those a second. A count of every
upload in the simulator (831276a) found 655, and showed where the airtime went:

| Channel | Phones | Airtime used | Matches a second | Matches in the ceiling's plan |
| --- | --- | --- | --- | --- |
| Below 0.4 | 183 | 8% | 35 | 57 |
| 0.4 to 0.6 | 88 | 11% | 89 | 70 |
| Above 0.6 | 179 | 45% | 532 | 1,120 |

Only 64% of the airtime carried anything. A phone with a standing share uploads for less than half of its cycle. A larger share shortens
that half, so the planner rightly kept shares small, and spread them over worse channels.

## What was built

Shares above the floor are granted at each 20 ms tick, to the uploads under way, best first (22eb0eb). The server hears a draft half a round trip
after its upload ends, so it cannot wait for that: it reckons when each draft is made and how much of it has gone. The price of airtime is the
worth of the best upload that goes short.

All figures are from the simulator, as parts of the ceiling. Runs that differ trivially differ by about 0.002.

| Step | `weak-signal` | `heavy-drafts` |
| --- | --- | --- |
| Standing shares, partly lent while idle (831276a) | 0.825 | 0.924 |
| Grants, with the old estimates | 0.815 | 0.922 |
| The same, told the true channels and round trips | 0.845 | 0.930 |
| Bids that leave out the cost of airtime | 0.878 | 0.940 |
| A new filter in place of the true values | 0.878 | 0.940 |
| A token in one tick, and no hurry before a draft's last token | 0.882 | 0.939 |

Two things went wrong on the way.

- **I charged airtime in the bids.** A phone at the margin then had no profit, bid like an idle one, and had its draft cut off by a turn: 8% of
  uploads came stale. Airtime is spent whether or not the draft is waited for, so it belongs in the choice of length alone.
- **The old estimator divided an upload by its mean share.** That is meaningless when the share jumps twentyfold within a round trip, and channels were
  14% out. The filter compares the airtime that a phone had with the size of its message, and is within 1%.

A sign of life at an ack, every 3 s, gives the filter a second size of message. It makes no difference on `weak-signal`, and gains 0.005 to 0.007 with
round trips up to 300 ms. Released phones do not send it.

## Why not 0.90

A model gives each phone its best length and speed at a common price, with no queue for airtime and perfect knowledge.

| What the model charges | Matches a second | Of the ceiling |
| --- | --- | --- |
| The ceiling itself | 1,247 | 1.00 |
| Real message sizes | 1,210 | 0.99 |
| Every turn costs a round trip, a wait for a batch, a save and a tick; no upload outlasts the longest wait | 984 | 0.92 |
| A phone's floor lies idle while it waits for its ack | 868 | 0.89 |
| Measured | 847 | 0.88 |

The ceiling lets a chain that survives its turn lose no time, yet never uploads a token that is wasted. No protocol can do both. The floors are 45% of
this uplink, and cannot be lent, since every phone is promised one at all times.

| Tried, or modelled | Result |
| --- | --- |
| Knowing, at the ack, whether the phone's chain foresaw the verifier's token | 0.90 in the model. The phone would have to send that token without its padding, which the scenario's rules forbid. |
| Betting that it did, where the bet pays | 0.001 here, and 0.01 with tokens of 250 or 500 bytes. Kept. Always betting loses 0.008. |
| Uploading on during the wait, skipping the token that the verifier will make | At most 13 more matches a second in the model, for a new kind of draft. Not built. |
| Ticks of 10 or 5 ms | No gain: uploads queue for airtime anyway |
| Granting half a tick or a whole tick early | Loses 0.007 or 0.026 |
| A longest wait of 1.6 s | Gains 0.002, and spends the slack that a standby's fault needs |
| Other priors, memories and optimism for agreement | Within 0.001 |
| Refusing weak phones for part of the time, to free their floors | Not tried. It would raise the figure by turning riders away. |

## Other crowds

Each is `weak-signal` with one change and a seed of its own, for 40 s.

| Crowd | 831276a | 7158e9c |
| --- | --- | --- |
| Another seed | 0.827 | 0.887 |
| Round trips up to 300 ms | 0.828 | 0.884 |
| 800 phones | 0.890 | 0.899 |
| 150 phones | 0.791 | 0.863 |
| 80 phones | 0.834 | 0.835 |
| 200 phones, 8,000 bytes a token | 0.924 | 0.946 |
| 1,000 bytes a token | 0.767 | 0.842 |
| 500 bytes | 0.723 | 0.803 |
| 100 bytes | 0.762 | 0.835 |
| `fading` of 0.5, on the packaged seed | 0.775 | 0.816 |

The ceiling ignores fading. A steady channel with the same mean gives 2,807 tokens/s, against 2,757 with fading. The gain has a price where the rate floor
is slack: with 150 phones the slowest 5% fell from 11.2 to 7.4 tokens/s, and with 1,000 bytes from 2.4 to 1.9.

Grants lose about 0.02 where slots are nearly free, since fillers then race the verifier with streamed drafts, and 0.03 where uploads are short anyway.
So they are used only when a slot costs 0.85 tokens or more, and a weakish phone needs 60 ms for a token on an equal share.

## Distant standbys

With stations 500 ms apart, an ack leaves long after its stamp. That delay read as weak channels, and a cell seated about 200 phones. The save is now timed
and taken out. Doing only that cost 0.05 at 100 ms: the simulated shaper is as far away as the standbys, and the two errors had been cancelling. So the
delay to the shaper is measured too.
