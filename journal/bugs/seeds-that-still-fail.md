# Seeds of `chaos` that still fail

State: partly fixed

Found by: `chaos`

At 5d965e2, 8 of 1,019 fresh seeds failed. While those were being fixed, 6 of 1,080 seeds from 3000000 failed, on twelve commits from e9e9f17 to d1e6fcb. So did 1 of 150 `first` fleets from 3200000, and seed 3100088.
A seed's run shifts with every change to the core, so none of these is a test. A batch of 5,000 was not part of this.

## Open

| Seeds | What the check said | Cause |
| --- | --- | --- |
| 3200080 at af5352b | A primary lacked a reply | It had [expired 3 s early](recoveries-age-sessions.md). |
| 3000060 at e9e9f17 | A resume was 0.18 s late | A verifier with one slot became slow, and its heir had 3.6 s of text to prefill. Leaving the slow verifier sooner did not help. |

Earlier batches had waits of 2.2 to 3.1 s that were not traced: seed 600709 at 906c325, seed 100071 at 0b0a28a, and one storm with slow verifiers and more faults of the record.

## Fixed

| Seeds | Cause |
| --- | --- |
| 2000255 | [A short copy outlasted its cell's removal](copies-that-nobody-expired.md). |
| 2000344, 3000253 | [A reply that was rightly gone got the wrong answer](wrong-answer-to-a-resume-that-cannot-go-on.md). |
| 2000102 | [The shaper remembered a later epoch](shaper-remembers-a-later-epoch.md). |
| 2000167, 2000482, 2000776 | [An idle home server was still taken to be slow](return-to-a-slow-home.md). The log of 3000394 looks the same. |
| 3000904, 3100088 | [Servers took themselves for spares after a restore](nobody-ran-the-election.md). |
| 2000119, 2000753, 3000111, 3000482 | [False alarms](false-alarms-of-the-checks.md) |
