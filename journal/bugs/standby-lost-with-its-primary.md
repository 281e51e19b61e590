# Replies resumed late when a warm standby was lost with its primary

State: partly fixed

Found by: simulated fleets that tried each loss which the manual promises, on busy verifiers with caches

## How it showed

Four stations had 25 riders each. A primary and its first standby were killed together, for which the manual promises 5 s. Riders waited up to 11.8 s.

## What caused it

Admission supposed the loss of the primary alone. Without lending, only one standby was kept warm. With it, copies aimed at the double loss, but newcomers were admitted however far behind those copies were.

## The fix

If the cell has a reserve, the forecast also supposes that each warm standby is lost with the primary (`standby_lost_too` in `pool/risks.py`). Text is copied for that, and newcomers wait until it fits. Without lending, the other standby also keeps room for all of the text.

## What it cost

These are single simulated runs of that fleet, with 8 slots and batches of 60 ms, on a first version that claimed no room at the other standby. Goodput is from 10 to 20 s after the start, and the riders are counted at 20 s, when the slowest fleets may still be filling.

| Lending | Prefill, ms a token | Longest wait | Riders served | Tokens/s |
| --- | --- | --- | --- | --- |
| Yes | 0.5 | 3.1 to 2.7 s | 100 | 884 to 854 |
| Yes | 1 | 3.6 to 2.9 s | 100 | 529 to 541 |
| Yes | 2.5 | 8.9 to 4.7 s | 77 to 29 | 365 to 240 |
| No | 0.5 | 7.3 to 1.3 s | 100 | 919 to 846 |
| No | 1 | 11.1 to 1.7 s | 100 | 798 to 424 |
| No | 2.5 | 11.8 to 2.2 s | 58 to 18 | 292 to 133 |

`helper-lost` without its faults still seats all 1,400 riders, with 8,250 tokens/s where it had 8,424. Fleets of three servers, and those with no caches, pay nothing.

## The cases that it left out

Three were then shown to be late, and are mended. Each has a test.

| Case | Before | The fix |
| --- | --- | --- |
| A pool of seven | A resume of 5.3 s | Every pool with a reserve holds newcomers to this loss. |
| A pool of five, with a drained helper | A resume of 5.5 s | The forecast goes on, without that helper. |
| Four full caches | A wait of 2.3 s | In a pool, the others keep room for both servers' texts. |

The costs are from single runs of `draftcell simulate`, with no faults.

| Fleet, and the change | Tokens/s | Seats | Refusals |
| --- | --- | --- | --- |
| `uneven-line` from 20 to 40 s; the first two | 10,208 to 10,071 | 954 | 0 |
| The test's pool of seven from 20 to 60 s; the same | 661 to 604 | 166 to 137 | 0 to 3 |
| The test's full caches from 20 to 60 s; the third | 261 to 208 | 19 to 14 | 1,397 to 2,052 |

A drain suspends this forecast if the two losses would leave one server. It also does for its first 14 s, if they would leave two whose caches are crowded. That is [three servers away](more-servers-lost-than-planned-for.md).
With no such exception, a drain among crowded caches kept its newcomer out. With one for all caches, the pool of five admitted in those 14 s three times what it could resume.

Without lending, an heir still keeps room for the larger of two cells. Three fleets with full caches were not late for that.

## The test

`tests/sim/test_two_losses.py`.

## What its tester found

One slow standby now sets its whole cell's pace. Without lending, and with a second standby that prefills 10 or 50 times slower, ten riders' first tokens took up to 13 or 89 s, where they had taken 2 s.
They get no refusal, and `status` gives no cause. No promise breaks, but both should be mended. With tight caches and no lending, one run on real processes gave 21% fewer tokens.

Time ran out before either was mended. With the default `losses`, newcomers are now refused in time. With `losses = 2`, the last test in `tests/sim/test_open_crowds.py` shows one who is not, and is expected to fail.
