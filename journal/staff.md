# Staff go first

A signed claim marks staff, so a fleet with no secret has none. They have seats kept, go first in the prefill, and have their first turn at once. Each figure is from one simulated run.

| `overload-staff`: 1,200 riders and 20 staff | Tokens/s | Refusals of staff | Their first token: median, p99 |
| --- | --- | --- | --- |
| As riders | 6,625 | 184 | 5.08 s, 19.6 s |
| The next free seat, with a quick retry | 6,612 | 140 | 0.96 s, 4.88 s |
| Seats kept | 6,604 | 1 | 0.13 s, 0.33 s |

The one refusal is that of the first of the staff to come. A fixed number of seats would have spared it, but every cell would then pay for staff that it may never see, or need a setting.
So a primary keeps a seat for each of the staff who has asked in 15 minutes, and 1% more once it has seen any. A new primary learns them afresh. Until then [they borrow a seat](bugs/first-of-the-staff-is-refused.md), if a share is free.

Going first in the prefill was not enough on `live-notices`: p99 was 1.06 s. Staff were admitted within 0.2 s, and a few then waited 0.8 s for their first turn, as any rider may.
That turn is now wanted at once, and p99 is 0.52 s. Goodput was 3,723 and 3,727. Later turns get no priority, and any turn that would break the 2 s still goes first.

A gateway's priority tier uses separate staff phones, since a claim belongs to a token and not to a request. It is off by default, because any caller may ask for that tier.
