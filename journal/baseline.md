# The baseline

The baseline is commit `4e843a0`. It has the paper's two modes, `naive` and `verifier-only`, saving on three disks, the shaper
and failover. It has no `flow`, and its default policy is `loose`. Later versions are measured against it.

One run each, on a shared 32-core Intel Xeon virtual machine, with `draftcell bench SCENARIO --policy POLICY`:

| Scenario | Policy | Tokens/s | Of its own yardstick | Of the ceiling, 6,763 | Longest wait |
| --- | --- | --- | --- | --- | --- |
| `rush-hour` | `loose` | 2,943 | 92% | 44% | 0.59 s |
| `rush-hour` | `lockstep` | 1,835 | 97% | 27% | 0.83 s |

Both kept every promise. The verifier was busy 57% and 56% of the time, which is the cost of the barrier.

`faults` under `loose`, with 800 phones, kept every promise too. Everyone had resumed 0.8 to 1.2 s after a crash of the primary, 1.6 to
1.7 s after its silence, and 1.7 s after the repair of a power cut.

## What the first fault run found

The commit before it broke Fair twice in `faults`. A reply's seat was freed half a second after its last ack was sent. When every
phone's link was cut, two such acks never arrived, so two phones were still admitted and had no share. The server cannot know that a
reply is over until the phone says so. It now keeps the seat until `Leave`, or until the phone has been silent for 10 s.

The same mistake turned up twice more in other forms, found by the soak and by the simulator: a new primary kept such a seat for only
5 s, and a second new primary did not keep it at all.
