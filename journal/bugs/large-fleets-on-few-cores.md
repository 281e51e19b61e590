# Large fleets on too few cores were late

State: merged. It is taken for [a shortage of CPU](starved-servers-in-a-metro.md), which is still open. That cause was not proved.

Found by: measuring what the fixes cost

## How it showed

`network` (24 servers) and `assistant-fleet` (eight) ran side by side on 16 cores each, with their phones, three times on each release. Both releases broke the 2 s. [The figures](costs-of-fixing-waits.md#large-fleets) show that this one did so more often, and had less goodput.

The independent check's `cache-network`, on four cores, also had [late resumes](../promise-checks.md#after-the-last-fixes), of 11 s or more, while the check itself lagged by up to 4 s.
On 0.5.0, `network` had [waits of 9.9 s](../even-prices.md#on-real-processes) on a host that withheld a fifth of its CPU.

## What caused it

That was not established. The machine's virtual cores were kept waiting by their host, and 0.3.0 kept every promise in the one run where they hardly were. The load generator's lateness was not recorded.
This release's primary takes more CPU for each token, so it has less room on such a machine. These fleets were not run again with a machine each.

## The test

There is none, since the cause is not known. [Starved servers](starved-servers-in-a-metro.md), which look alike, have one.
