# An overfull cell thins out

This rule [was removed](one-rule-for-admission.md) in 0.6.0.

## The problem

In [the second run of the metro](metro.md#the-second-run), an heir admitted nobody to its inherited cell for 17 s, while that cell fell from 754 seats to 454. Every test of admission was a threshold, and a cell that was far over one stayed shut until it was under it.
Nothing recorded which test had refused. The darkness began as the host started to withhold the server's cores, which points to the limit by CPU, but does not prove it.

That limit follows the turns that a process gives. A late process gives fewer on purpose, so the limit stays below the seats for as long as anything makes it late.

## The rule

A cell that is over a limit admits one rider for every two who leave (`engine/limits.py`, cdcd70e2). Its load still only falls, so those who are admitted are no worse off than they were.

- **For seats,** whether by turns, CPU, the uplink or the floor, that holds at once. It never goes beyond the turns that the verifier could give within the promise.
- **For the forecast of a failover** it holds [after 5 s](#sooner-after-a-hubs-loss), and for texts of up to twice the usual length. A narrow pool touches that limit all day, and a reply that ends there was mostly warm, so it frees less than a newcomer takes.
- **A cache with no room** still refuses everybody, since nothing else would be safe.

Each refusal now names its limit, to the phone, in `status`, in a metric and in the bench's report. A cell that has refused everybody for 5 s says so once in the log.

| In the simulator | Requests that were made | Admitted before | Now |
| --- | --- | --- | --- |
| An heir's process becomes far too slow, over 10 s | 20 or 21 | 0 | 7, with no late wait |
| A neighbour's failover leaves no time, over 17 s | 19 before | 0 | Between a quarter and three fifths |

The next run of the metro had no dark cell, and 10 refusals in all. With so few, it cannot have tested the rule far.

## Sooner after a hub's loss

The rule first began after 10 s, when those who wait are refused. So in `hub-lost` every cell of the heir gave no new request a token for 10 s, and a cell counts as dark at 15 s.
The heir's own loss does not fit until the hub is back, so that wait won little. The rule now begins after 5 s, by when any failover is over. Refusals still begin after 10 s.

These are simulated runs at a tenth of the size, with the longest such time in any of the heir's six cells.

| It begins after | Longest time | Slowest resume | Runs |
| --- | --- | --- | --- |
| 10 s | 10.3 s | 2.94 s | 1 |
| **5 s** | 5.3 to 5.4 s | 2.83 to 3.34 s | 5 |
| 3 s | 5.5 s, and under 4.3 s in five cells | 3.18 s | 1 |

With 3 s, new prompts could be admitted while replies were still resuming. The three small cells had gaps of up to 11.4 s between first tokens, but with 9 to 30 riders they often had nobody waiting, which this measure does not see.

## Winning the reserve back

The rule existed already for a pool that had lost a server, but only while *every* verifier was full. One verifier with one spare turn ended it, and the waiting crowd took every seat back.
It now goes by the sum over the pool. From 25 to 30 s after the loss, four more seeds then had waits of 1.28 to 1.36 s, where one had had 1.45 s.

`full-heirs` still has about 21,400 refusals. It has more riders than turns even before its fault, and each one who is left out asks once a second.

## What was not built

- **One admission every few seconds.** That would pass the check for dark cells, and do nothing for a station of 755.
- **A fifth of the failover's time for a quiet cell, whatever its server has inherited.** In the test of that case the inherited cell alone needed 2.3 s of the 2.0 s for 25 s, and the quiet one would add 0.3 s. That would spend a promise to save refusals.

## What is left

A cell in which no reply ends is dark, and no rule of admission can help. Random fleet 9300242 of `--uneven` is one: five seats, all with long replies, and batches too slow for any helper to host.
