# Seeds of `chaos` that still fail

State: open

Found by: `chaos`

At 5d965e2, 8 of 1019 fresh seeds from 2000000 failed. A seed's run shifts with every change to the core, so none of these is a test.

| Seeds | What the check said | What is known |
| --- | --- | --- |
| 2000255, 2000344 | A phone was told that fewer tokens are saved | In both, a cell had been out of the fleet file for over 20 s. They look like [the copy that outlasts a removal](copies-that-nobody-expired.md), but were not traced to the session. |
| 2000102 | No share for 10.8 s | [The shaper remembered a later epoch](shaper-remembers-a-later-epoch.md). |
| 2000167, 2000482, 2000776 | A cell was not whole and at home within 30 s | Not traced. One cause of that is [known](return-to-a-slow-home.md). |
| 2000119 | A takeover listed a process that lacks tokens | That process had been emptied while its cell was out of the fleet file, and such a one vouches for nothing. With that check off, the seed passes the others. |
| 2000753 | A primary showed tokens that it had not synced | It won in the instant that it woke from a pause, and the tokens were on two disks. It was probably relaying the last primary's ack, which was not confirmed. |

Earlier batches had waits of 2.2 to 3.1 s that were not traced: seed 600709 at 906c325, seed 100071 at 0b0a28a, and one storm with slow verifiers and more faults of the record.
