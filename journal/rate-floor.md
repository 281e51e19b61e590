# A rate floor that the cell cannot pay for

## The problem

On `heavy-drafts`, a floor of 4.5 tokens/s or more cost up to a fifth of the goodput, and left the slowest phones worse off than a floor of 4. The floor was
already lowered to what the plans could pay for. But plans assume that every draft gets its airtime.

A trace showed a collapse. Phones that fall behind the floor bid above the going price, so the price climbed to 15. No draft was worth waiting for at that
price, every turn gave one token, and so everyone stayed behind.

## Options

Each ran in the simulator with a floor of 50. Entries are the part of the ceiling, and the slowest 5% in tokens a second. Only the last was committed.

| Option | `weak-signal` | `heavy-drafts` |
| --- | --- | --- |
| The best floor, found by trying | 0.87; 5.1 | 0.92; 3.7 |
| As it was | 0.64; 4.4 | 0.74; 3.4 |
| Count the turns that slow drafters need besides their drafts | 0.64; 4.4 | 0.74; 3.4 |
| Lower the floor while over 3% of phones are far behind | 0.81; 4.7 | 0.85; 3.4 |
| Lower it while over 60% of turns go to phones that are behind | 0.82; 5.0 | 0.81; 3.5 |
| Raise it slowly while a slot costs little more than a token | 0.87; 5.3 | 0.90; 3.6 |
| Cap it by the tokens that turns really give (22eb0eb) | 0.88; 5.1 | 0.93; 3.5 |

The two loops on debt oscillated, since the price already integrates debt. Raising it slowly failed on a slow verifier, where slots are rightly dear: the default
floor was then no longer met (1.5 against 2.0). The cap needs no loop. In a collapse turns give one token, so the floor falls below what bare turns can pay.

It applies only to padded drafts. Light drafts never overshot, and there the cap held the floor down in a new cell's first seconds. Phones were then all
served at their deadlines, in one wave, and waits rose from 1.45 to 1.7 s on a shared verifier.
