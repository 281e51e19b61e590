# The policies' rules in detail

[Policies](../docs/scheduling.md) is the summary. [The ranking](flow.md), [trees](trees.md) and [the rivals](rivals.md) say how these rules were chosen.

## What the controller knows

It never reads a scenario, and starts afresh with each primary.

| Estimate | From |
| --- | --- |
| Agreement | Matches, over matches plus first mismatches. A newcomer starts from the cell's mean. Evidence fades over 300 tokens or two minutes, and little evidence is read hopefully, so a phone is tried again. |
| Trust in a confidence c | The `scale` and `power` for which `scale` × c^`power` best explains which guesses were right. A newcomer is believed. |
| Drafting pace | The phone's own figure, but no faster than its messages show. |
| Round trip and channel | The time from an ack to the next draft or sign of life, less the save and the time that the phone held it. A Kalman filter sets that against the airtime that the phone had meanwhile. |
| The verifier's cost | A fit of fixed, per-sequence and per-token time to recent batches. Admission uses it too. |
| The supply of slots | Counted, so that a shared verifier or a lender needs no setting. |

## `flow`

Checking a draft of length L at agreement a gives (1 − a^(L+1)) / (1 − a) tokens. A phone repeats a cycle: draft, upload, wait for
a batch, hear the ack. Longer drafts give more for each slot, and waste more of the phone's time after a mismatch. Four prices
settle that trade for the whole cell.

| Price | Set by | On `rush-hour` |
| --- | --- | --- |
| A slot | The lowest bid that gets into a batch | About 1.8 tokens |
| A checked token | The verifier time that it takes, at what a second of the verifier earns | The least, 0.004, which spares phones hopeless tokens |
| The uplink | Raised until the shares fit | About 150 tokens/s for the whole |
| A draft's messages | Raised while the verifier idles between full batches, which means that the primary's CPU is the limit | 0 |

**Planning**, four times a second. Each phone gets the length and the share that earn most at those prices. What it then earns
above them is its *profit*, in tokens a second. A phone with none drafts as far as it can, and is served when it is due.

**Orders.** A phone sends its draft at the planned length, and tops it up for about one batch more in case it has to wait. A draft
with padding goes in pieces as it grows.

**Bids.** Each batch takes the highest bids.

| The phone has | It bids |
| --- | --- |
| Its whole draft in hand | The slot price, plus the profit that it would lose by missing this batch, less the top-ups that it would gain |
| Part of it, or none yet | The tokens that a turn would give, less the drafting that it would throw away |
| Fallen behind the floor | A bid that climbs until it wins |
| Waited too long, or just resumed | Nothing: it goes first, longest wait first |

The longest wait is 0.6 s plus the time to serve everyone two and a half times, and 1.3 s at most; with padded drafts it is always
1.3 s. The rest of the promised 2 s is left for replacing a standby. Phones that will fall due together are served early enough.

**Fillers.** A slot with no draft still gives one token, so no batch waits to fill. Spare slots go to the phones whose drafts are
worth least, in every batch that they can join. Such a phone may be much faster than one that drafts. If it drafts faster than the
verifier runs, it keeps sending, and gains whenever its draft catches up. In a quiet cell every phone is served this way.

**Trees.** A ranked drafter extends its most valuable guess, and sends its [tree](../docs/protocol.md#trees) once another step would earn less
than its profit. So a doubtful draft ends early and a promising one runs on. That profit is measured over its last hundred or so turns. It sends
a runner-up only if that pays for its check and its upload. Each batch checks its most valuable tokens, whoever drafted them, while they
are worth a token's price and fit in `max_batch_tokens`. With more than about 100 bytes of padding a token, phones keep to chains.

**Lent slots.** Where verifiers have caches, a session stays with one unless moving gains half a token. A phone that has waited 0.9 s, or whose loan
failed, is served at home.

**Heavy drafts** get the uplink only while they upload. Every 20 ms the spare uplink goes to the uploads that are under way: first enough for each
to arrive before its turn is due, and then speed for those with the most matches for their airtime. A draft is heard half a round trip after it has left
the phone, so the primary works out how much of it has gone, and grants more if it is late. Tokens count as heavy when a phone at the 25th percentile
of channels needs 60 ms for one on an equal share. Otherwise shares drift slowly towards the plan.

**Slow drafts.** All that a phone sends queues behind its draft, and a 4 kB token takes 16 s on the floor over a channel of 0.05. So a phone has one slow
draft outstanding at most, and its first draft is one token. If none comes, it is asked again every 20 s.

**Phones that lie.** Agreement, trust and a tree's earnings are measured, and only tokens in hand raise a bid. A phone that claims
certainty gets fewer tokens than an honest one. A false pace or stamp mostly spoils the liar's
own plan. At worst it gets what an honest phone could: a filler's slots, or twelve equal shares.
Under `lockstep`, `loose` and `cohorts`, a phone that asks again during its batch twice running loses that turn.

## `cohorts`

Every second, prices for the verifier and the uplink give each cohort a length and a window. Every other second five groupings by
speed and agreement are tried, and one is adopted if it promises 3% more. A cohort is ready when all its drafts are in or its
window closes. A phone that cannot keep up with its cohort gets the verifier's own token. Cohorts that do not draft take the
batches that are left.

## `loose` and `lockstep`

All phones draft and upload within one window, and then all are verified, batch after batch. The window, lengths and shares are
planned together for each round, which lasts 1.35 s at most. A phone that misses the window gets the verifier's own token.
`lockstep` always drafts at least one token; `loose` drafts none where that is best.
