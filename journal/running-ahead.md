# Running ahead: the verifier does not wait for its server

## The problem

Real runs had fewer riders on time than simulated ones: 92% against 97.5% in `line`, and 53% against 61% in `line-overloaded`. The simulator charges nothing for computing, and its verifiers were busy all the time. Real ones were busy for 91% of it, or 85% on a loaded machine.

A batch needs the last one's tokens, so it cannot be queued unless there are sessions for two. The verifier waits while its server wakes, commits and plans. On a loaded machine the timer was 2 ms late and the work took 4 ms, in a profile with no function over a tenth.
That matters more than its size suggests. [Live text](room-for-one-loss.md) limits the sessions of a verifier, so whatever slows a reply also admits fewer.

To check that this was the whole cause, I made the simulated server wait 3.5 ms before each batch. `line` fell to 90.3%, which is about what real runs gave.

## The options

| Design | The wait | Why not |
| --- | --- | --- |
| Make the planning quicker | Perhaps half | The profile is flat, and the timer would be as late. |
| Queue two halves of the sessions in turn | None | A batch's fixed cost is 11 ms, to save 4. |
| Give each batch several steps in the engine | A third or a quarter | Every engine must change, and a prompt waits for a whole cycle twice, which by my arithmetic gives back two fifths of the gain. |
| Queue a batch whose tokens are not known yet, as vLLM does | None | Every engine must change, and so must the cache's accounts and the turns, which would all have to suppose a token. |
| **Repeat the sessions that are running on, in the server, at once** | The timer's lateness | Chosen. No engine or stand-in changed. |

The first four were not built.

## The choice

`engine/run_ahead.py` sits between the runner and the verifier. When a batch ends, it first starts another of the sessions that have no draft to wait for, and only then hands over the verdicts. The server has that whole extra batch in which to think.
Such sessions also fill the slots that a planned batch leaves empty. A session may be eight tokens ahead, and its next planned turn brings them all. Any other job for it, such as a draft or a copy, drops them.

To the rest of the server this is only a turn that yields several tokens, which helpers' runs already did. The tokens come from the same text that the cache's accounts vouch for, so a text that changes is forgotten, and its run with it.

- **Room.** Tokens that are ahead take up to 1% of the cache, which the accounts give up. A turn that may bring them reserves eight more.
- **It must pay.** An extra batch is run only if the tokens a second rise by 3%, by the fitted costs and the measured wait. So a simulated server, which never makes its verifier wait, runs none. A hub's verifier always fills its empty slots.
- **It yields.** Nothing runs ahead while prefill is left over from a batch, or if a full batch takes over 50 ms. A turn may now wait for one more batch, which is little only if they are short.

## What each part gained

These are simulated with that wait of 3.5 ms. The overload is 30 s of `line-overloaded`'s peak.

| | `line`, on time | The overload, tokens/s |
| --- | --- | --- |
| Before | 90.3% | 6,174 |
| Turns that are already running on | 96.3% | 6,442 |
| Also a run's first turn, and any phone that was told to draft nothing | 96.0% | 6,521 |
| With no wait at all | 97.5% | 6,747 |

On real processes, the first step alone took `line` from 91.7% to 94.6%, `line-overloaded` from 52.9% to 55.5% and from 5,535 to 5,679 tokens/s, and `push-alert` from 89% to 91.8%. Each is one run.
Their verifiers are now 97% busy. The rest is the timer's lateness and the making of the next jobs, about 1 ms a batch, which only the engine itself could hide.

## What went wrong

**A wrong token.** A tester of admission found this within a quarter of an hour, by reading, and then got it in 4 of 399 replies on a real hub whose phones kept leaving and resuming. A session can then be in a running batch and a queued one, at the same position.
I had guarded against that by whether its run was in a batch. But a run whose reply has ended is in none, so both turns drew on it, and the second was given the token after the one that it asked for. My random test never queued a batch.
A run is now owed to one turn from its submission until its answer, and a turn's tokens are read from its own position. No release had this.

**A run that had left.** Where slots were scarce, a run waited for one for seconds, while its session moved to another verifier. It then had a turn on text that was long saved. No token was wrong, but the bench's checker rightly called it a breach. A run now has no extra turn later than 0.2 s after its last planned one.

**It does little for a crowded hub.** In `twin-hubs`, the larger hub has about 700 sessions for 384 slots. Slots are dear there, so nearly every phone drafts, and only 7% of turns could run ahead. [Its verifier stayed idle for another reason.](#a-hubs-verifier)

## A hub's verifier

Its idle time had another cause. After each batch the owner waited up to 1.5 ms for the workers that it had just answered, to fill the next. Simulated workers answer at once, but real ones take about 5 ms, so it nearly always waited in vain. These are single real runs of `twin-hubs`.

| Design | The larger hub's verifier is busy | Tokens/s | On time |
| --- | --- | --- | --- |
| Before | 85% to 86% | 20,580; 20,686 | 97.5%; 97.9% |
| Every round has two batches, so that half of the workers plan while the rest run (05dfab66) | 87% | 19,936 | 97.9% |
| A worker queues a slice that is only nearly full (255b41d4) | 86% to 87% | 20,482; 20,974 | 98.0%; 97.7% |
| **Once three waits in four have been in vain, the owner queues what it has just before the batch ends** | 97% | 21,500 | 98.4% |

Longer rounds made each worker's verifier look slower to the forecast, so it copied more: 2.3 prefills of each prompt, against 1.9. The second row, the second run of the third, and the last also have [a form of the rule for roomy helpers](runs-on-helpers.md#a-helper-with-free-slots), so the rows differ in more than one thing.
The simulator gives 23,400. What is left is that batches are now smaller, at 212 of 384 slots, and that real runs copy more.

## Six more tries at a crowded hub

Real workers answer too late for the very next batch, so each has a slice in every other one. I tried to fill those batches in the first 45 s of `twin-hubs`, which have no fault. Each row is one real run, and the figure is for its last 23 s.

| Design | Tokens/s | Times prefilled | Checks in a batch of the larger hub |
| --- | --- | --- | --- |
| As it is | 22,756 | 1.64 | 230 |
| A queued batch waits, if the running one's sessions could fill it | 22,610 | 1.53 | 209 |
| A round has two batches, now that the owner queues early | 22,714 | 2.21 | 280 |
| Both | 22,815 | 2.26 | 286 |
| The first, and a worker queues a slice that is half full | 23,107 | 1.42 | 216 |
| The first, and one that is a quarter full | 22,589 | 1.65 | 235 |
| A helper with free slots need gain nothing | 21,951 | 1.98 | 181 |

None is clear of the noise but the last, which is worse, and none was kept. The first did not even fill the smaller hub's batches. I suppose that its phones have orders to draft, which they seldom fill, and such a session does not run ahead.
