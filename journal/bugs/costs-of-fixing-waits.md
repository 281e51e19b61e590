# What the fixes to waits cost

State: fixed

Simulated runs of the packaged scenarios with their own seeds, by `draftcell simulate NAME`.
Each entry is one run: goodput in tokens a second, and then the longest wait that no fault excuses. Every run kept its times, and every phone was served.

| Scenario | The last release, b130ed3 | With [the bounds on a batch](prompt-that-fits-no-batch.md), bdd70c0 | With the fixes to seats, slots and helpers, 13da654 |
| --- | --- | --- | --- |
| `rush-hour` | 6,330; 0.78 s | 6,330; 0.78 s | 6,328; 0.78 s |
| `assistant` | 3,617; 0.94 s | 3,617; 0.94 s | 3,610; 0.94 s |
| `assistant-fleet` | 25,680; 1.39 s | 25,710; 1.44 s | 25,672; 1.45 s |
| `helper-lost` | 4,511; 1.80 s | 4,427; 1.74 s | 4,463; 1.61 s |
| `network` | 21,476; 1.38 s | 21,473; 1.38 s | 21,475; 1.51 s |

`rush-hour` refused nobody in any of them. The last column also holds the other fixes that were made by then, so no single fix was measured alone.
With [the budget for loans](one-budget-for-every-wait.md), at 6852cd5, `rush-hour` was unchanged and `helper-lost` gave 4,431 and 1.63 s. The other three were not run again.

With the fixes for [trains](train-into-a-full-cell.md), [power cuts](cold-caches-after-a-power-cut.md), [relays](phone-that-asks-for-no-relay.md) and [spare links](drain-with-no-spare-link.md) together:

| `rush-hour` | `assistant` | `assistant-fleet` | `helper-lost` | `network` |
| --- | --- | --- | --- | --- |
| 6,328; 0.78 s | 3,613; 0.94 s | 25,744; 1.43 s | 4,431; 1.67 s | 21,461; 1.39 s |

Only `helper-lost` refused anyone. `assistant`, `assistant-fleet` and `network` were run before the last changes to which verifier checks a rider who has moved.
