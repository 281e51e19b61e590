# A sound plug-in engine gave wrong final tokens after a rider moved

State: fixed

Found by: the review of 0.3.0

## How it showed

A rider leaves a cell and the `Leave` is lost, so that cell goes on with the reply for 10 s. The rider resumes in a cell that uses the same verifier, as after a
failover. With a plug-in engine that has no cache, 13 of 14 such replies had a wrong final token. The engine was sound: it answered each job from `job.tokens`.

## What caused it

The engine's process keeps each key's reply, so that a batch need only bring what is new. Three things about that were wrong.

- Every job under a key was given the same list. With the session twice in a batch, the second job cut or extended the text of the first.
- The server counted how many tokens the process had, and took the length for the text. If two cells' copies of a reply differed, the engine got the start of one and the end of the other.
- An engine that changed `job.tokens` changed what later jobs were given.

And no trial puts a key in a batch twice. So an engine that files a batch's answers by session passes `draftcell conform`, and would still have answered one job with the other's tokens.

## The fix

Each job gets a list of its own. The server keeps the tokens that it sent, and sends the whole reply unless it begins with them. A key's second job in a batch runs under
another key, which is forgotten after the batch. With no cache, a key stands for nothing.

The other state that is keyed by session was read, and needed no change:

| State | Why it is sound |
| --- | --- |
| Any engine with a cache | `Space.keys` keeps a key out of a batch that has it, and `Cache._follow` compares tokens before an entry is shared |
| The real model's `KvCache`, and its place in a grammar | Both compare the tokens that they hold with the job's |
| The stand-in's hash states | It starts again at an earlier position, and every text of a session is a prefix of one chain |
| A lender's texts | They are kept by cell, only grow, and are hashed in both the loan and the verdict |

## The test that shows it

`tests/plugin/test_texts.py` gives three engines one session twice and three times in a batch, and two differing copies in turn. All three failed before the fix.

## What it cost

A copy and a comparison of the reply for each job. It was not timed. A session that is in a batch twice has its second text sent whole.

## What failed or was guessed wrong

The first idea was to have the scheduler give the second turn back, as it does with a cache. It was not built. Cells are served in the order of the turns that they have had, so the
cell that holds only the departed rider would come first in every batch, and the rider would wait behind their own old seat.
