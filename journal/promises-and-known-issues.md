# An open bug is a known issue, and not an assumption

## The problem

In 0.7.0, ten open bugs had become assumptions that "the operator must see to". One of them was broken by any power cut. Other bugs had become exceptions within a promise, or were admitted only in the journal.
A reading of the whole manual found 27 places where it contradicted itself. The known issues left out all or part of 37 of the 85 bugs that the project admitted somewhere, and 41 had no expected failure.

## The options

| Option | Why not, or why |
| --- | --- |
| Add each exception to its promise | The manual would agree with itself, but a bug would end by being written down. One promise had already been widened to match a checker. |
| Keep as assumptions those that an operator really can avoid | Each would still be in two lists, as a condition in one and a breach in the other. And a step that avoids a bug is no reason to stop counting it. |
| **The promises say what must hold, and one list says where it does not** | Chosen. Where two pages disagreed, the stronger promise stands. An exception stays in the promises only if no design could do without it. |

The cost is that the promises alone now overstate the product, so they point to the known issues before anything else. The operator's steps moved to the entries that they avoid.

## How each contradiction was settled

| What stands | What had contradicted it | Now |
| --- | --- | --- |
| 5 s for one loss more than `losses`, and for a primary with a standby | "Can be late", with a real model in one place and with caches in another | A known issue |
| 2 s for a drain, a restart and a return home | Three late handovers, and far stations | Known issues |
| 5 s for a stalled primary, a hung verifier and a move | A wait of 7 s, a cut between cells, weak signals, far stations | Known issues |
| 5 s after a power cut | A model's load, cold caches, slow servers, workers | Known issues. The promise has lost its exception. |
| 0.1% for every admitted phone | Large moves, a slow shaper, and resumes that overfill a cell | Known issues |
| Gateways let go of erased text in a minute | Five minutes, 100 s, or for ever | Fixed |
| 2 s when too many come for the CPU | A collapse | A known issue |
| 2 s for a standby's loss while etcd is down | Two stops | A known issue |
| A saved token is kept | A late erasure after a power cut, or on a full disk | Fixed. What wrong dates can do is both a limit of any design and a known issue. |
| The five promises | Eight more assumptions | Known issues. The section is gone. |
| 2 s when both standbys are lost | 5 s for one loss too many, which the checker took | The checker, the bench's page and the promise now give 2 s |
| Every reply is exact, and no token is lost | vLLM's near ties, and a second text from an engine that is not deterministic | Known issues, which the README's opening and vLLM's page point to |
| The README has every way to lose text | It lacked the text that replaces an acknowledged one | Added |
| A token is on at least two disks | "Two or three" | Corrected |
| An admitted reply is never refused | A cell in doubt "may refuse any request" | The protocol's page says which gets `Wait`, and which `Refuse` |
| Phones of 0.4.0 keep working | They wait in a doubt | A known issue |
| `erase` exits with 0 only if no file has the text | A frozen machine | Fixed. Two wrong dates are a known issue. |
| `switch-model` has no outage | Refusals under a compulsory system prompt | A known issue, now among the stops |
| A zone's loss keeps saved text | A window after its standbys fail | Mostly fixed. The rest is a known issue. |
| A broken promise pages | The alert's metric is shorter than the riders' wait | [A new known issue](bugs/late-failover-pages-nobody.md) |
| Records of requests go with an erasure | Exported spans | No server can reach a collector, and the promise says so |
| The times after a change of address | Phones with no spare links take longer | The figures say which phones they are of |
| Some seeds "have late tokens" | One was 12.7 s late | That one is fixed, and the entry says how late the rest are |

## Expected failures that cannot pass for the wrong reason

`raises=AssertionError` also takes a failed setup for the bug, so such a test can go on "failing as expected" after it has stopped reaching its case. The new ones raise an error of their own at their last step (`tests/open_bugs.py`), and assert their setup as any test does.
That caught one while it was being written: the stand-in had refused the test's requests, and no rider had been served.

A test of the whole collapse was tried and dropped. It was late only where the stations had already filled their core before the surge, and so showed another bug.
