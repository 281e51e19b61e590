# Resting a drafter

## The problem

A lone rider with SmolLM2-135M drafting for the 360M model used 96% of a core. Its drafts won 48 of 807 tokens. The cell's turns were quicker than its steps, and the cell
went on ordering drafts, which cost the cell nothing. In a crowd the waste was different: orders said to send one token and draft 12 to 39 steps, and each reply began
with a head start, and so a prefill on the phone, that no order then used.

## The rules

They are in the client, since only the phone pays, and so they hold under every policy and with older servers.

- A drafter that wins under one token in eight turns rests for 10 s, or until the turns take twice as long.
- Beyond the steps that the cell waits for, a tree takes no step that is worth under 0.02.
- A reply gets no head start if the last one was ordered no drafts.

## Measured

`benchmarks/drafter_cpu.py`, against 7c6e92c's client on the same servers. The machine's load was about 45 on 32 cores, so rates varied twofold between runs and are left out.

| Case | Tokens won, before | Core, before | After | CPU a token, before | After |
| --- | --- | --- | --- | --- | --- |
| One rider whose drafter is too slow (360M for 135M) | 6% | 88% | 5% | 38 ms | 2.4 ms |
| 48 new riders on one drafter's thread (135M for 360M) | 11% | 77% | 35% | 8.7 ms | 3.9 ms |
| One rider whose drafts pay (135M for a slowed 360M) | 58% | 86% | 88% | | |

On the loaded machine the 360M target was slow enough for drafts to pay, so the first row swaps the models to get the same 6%.

Rests give up the few tokens that those drafts did win. In the simulator, on one seed, goodput changed by −1.7% on `quiet`, −0.3% on `overload`, and by under 0.2% on `rush-hour`,
`ranked`, `heavy-drafts`, `fast-verifier`, `token-cost`, `ranked-token-cost`, `weak-signal` and `scarce-uplink`.

| Turns that a won token pays for | No rests | 8 | 12 | 16 | 24 |
| --- | --- | --- | --- | --- | --- |
| `quiet`'s tokens, over three seeds | 26,439 | 26,157 | 26,192 | 26,314 | 26,413 |

From 16 up, a rider who wins 6% breaks even and would hardly rest, and 12 saves almost nothing over 8. So a quiet cell gives 1% of its tokens for its slowest drafters' cores.

## Not kept

Charging by the step, and not by the turn, would catch the crowd's waste with the one rule. It was not built: by the orders' lengths, a fast phone of low agreement takes
some 30 steps for each token that it wins, and a full cell needs those tokens.
