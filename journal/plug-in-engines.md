# Engines from other packages

An operator could not run their own model: `model.name` took the stand-in or a Hugging Face name. The batch loop already had a `Verifier`
interface, so the quick answer was to publish it.

## Which interface

| Option | Why not, or why |
| --- | --- |
| Publish the loop's `Verifier` | It must never block, calls back on the server's thread, queues a second batch, keeps the server's clock, and applies stop strings and limits. Each is a way to stall heartbeats or end a reply in the wrong place. |
| A blocking `verify`, on a thread | A crash in native code takes the server with it, and Python work in the engine holds the lock that acks need |
| A blocking `verify`, in a child process | Used. It costs 0.3 ms for one sequence and 0.8 ms for 64, beside batches of 30 ms. |
| Both, as a setting | Two ways to fail, to save under a millisecond |

Only the third was built. The loop asks `parts` and `objection` without waiting, and they would queue behind a running batch in the child. So a
plug-in has a light `Engine`, which the server and phones load, and a heavy verifier, which only the child does.

A job names its whole request and reply, which for 64 long sessions is megabytes a batch. The child keeps each key's text, and is sent only
what is new. With texts of 27,000 tokens a batch costs 1.4 ms. The dearest case is drafts of 62 tokens, at 1.9 ms, since the server weeds each one.
It does so because a phone may draft any integer, and an engine that indexes its embeddings with it would fail everyone's batch.

## What a failed batch does

The built-in model stops the server on any exception, and a standby takes over. That is safe, but a request that trips a bug in the engine is
resumed on each new primary, and stops them all in turn. Foreign code makes that likely.

Telling the loop that the cache was lost would have reached into prefill, recovery and lending. Instead the adapter counts what the child really holds,
and prefills the difference before the batch. The loop's picture stays true, and it sees only a slow batch, which its cost fit ignores. If that is too
slow, the usual handover for a hung verifier applies.

A failed batch is halved. A job is blamed only after it has failed alone three times with a harmless request passing after each, so a dead accelerator
stops the server instead of ending every reply. The blamed job returns no tokens, which the scheduler already treats as a turn given back. The one new step
there is to ask `objection` again, and end the reply if there is one now.

A first version noticed a dead child only at the next batch. On an idle standby that is the takeover, the worst time to load weights. It now looks every second.

## A request that hangs the engine

At first a hang was one more failure, noticed after 60 s. Halving a batch of 64 and three tries alone make nine hangs, on each server that took the cell.

| Option | Verdict |
| --- | --- |
| Interrupt the engine with a signal, to save the restart | An exception at an arbitrary point may corrupt other sessions' cache, and so their tokens |
| Try the suspect in a second process | Two copies of the weights do not fit on one accelerator |
| A short fixed deadline | It kills slow engines, and those that compile on their first batch |
| A deadline from `patience_s` and the batches so far, then each job alone | Used: two hangs, whatever the batch's size |

With 20 other phones on three servers and the example engine, the longest wait was 5.1 s, and the request ended after 5.3 s. The cell went round all three
servers meanwhile, and came back to the first as soon as that had found the culprit. The price is that a batch which is twice honestly slower than
the deadline ends its reply, so an engine that compiles late must raise `patience_s`. Each new request that hangs the engine costs as much again.

## The conformance check

There is no oracle for a foreign model, so the reference is the engine itself, alone and token by token. Trials run in new processes, which catches
seeds taken from the process, and without retries, which would hide failures. A verdict must be the longest match exactly, or an engine that follows
only first children would pass while wasting every tree.

Ten faults are planted in the example, and the test names the trials that each must fail. SmolLM2-135M on the built-in verifier passes, on 156 tokens.
That is too few to meet a near tie, which comes about once in a thousand.

## The shipped design's cost

`python benchmarks/plugin.py` compares a batch through the process with a direct call. A text crosses to the process only once.

| Sequences | Prompt and reply | Draft | Added time | The server's CPU |
| --- | --- | --- | --- | --- |
| 1 | 50 tokens | 4 | 0.3 ms | 0.2 ms |
| 64 | 50 | 4 | 0.8 ms | 0.7 ms |
| 64 | 27,000 | 4 | 1.4 ms | 1.2 ms |
| 64 | 50 | 62 | 1.9 ms | 1.7 ms |

## The trial before serving

`conform` was optional, and a plug-in on llama.cpp with Q8_0 weights served replies that depended on the batch. A built-in model's trial compares logits bit by bit, on five
tokens. A plug-in gives only tokens, so a fault shows only where it changes a choice. I wrote such a plug-in (llama-cpp-python 0.3.38, SmolLM2-135M), and ran twelve
requests alone, then in mixed batches, then with everything at once. Each entry is the seeds, of 8, with which it was caught.

| Longest reply | Batches, if it passes | Q8_0 | fp32 weights, fp16 cache | The example engine |
| --- | --- | --- | --- | --- |
| 20, greedy | 253 | 8 | 2 | 0 |
| 20, three in four at temperature 1.5 | 253 | 8 | 2 | 0 |
| 8, the same | 119 | 8 | 0 | 0 |

I had guessed that sampling would bring more near ties. It made no difference here, and is kept so that the sampler is tried too. The short trial is used: no length that a restart
can afford proves an engine, and 119 batches of 30 ms already add 3.7 s.

## Remembering a pass

At first every start paid. I had turned down a record, since the fingerprint is the plug-in's own word, and an operator who swaps a file for a quantised one is the
very case. That overlooked the promise that sessions resume within 5 s of a power cut: the trial alone took most of it.

| Option | Verdict |
| --- | --- |
| A shorter trial | It already misses an fp16 cache, and any length grows with the engine's batch time |
| Serve at once, and try in the background | A wavering engine's tokens would be saved before it was caught |
| A record keyed by fingerprint and versions | It misses the swapped file |
| The same, with a hash of the weights | Reading gigabytes costs more than the trial |
| The same, with the size and time of each file in sight | Used, and the only one built. Looking at 507 files took 15 ms. |

`engine-trial` in the data folder holds one hash: of the model's settings, the fingerprint and limits, Python's version, the processor's architecture, every installed
package's record, the engine's module, and the file or folder that its argument names. All packages count, since kernels come from a library and not from the plug-in.
Anything else in the file means a whole trial, so it needs no checksum. It is written only after a pass, once the folder has opened. An engine that has passed still
answers one harmless request, so that a dead accelerator is refused and a first batch's compiling is not left to a phone.

Three servers with the example engine at 30 ms a batch were killed and started together, five times each way in turn, at a load of 14 to 18 on 32 cores.

| From the start until the cell serves | Median | Range |
| --- | --- | --- |
| A trial at every start | 5.2 s | 5.1 to 5.6 s |
| With the record | 1.9 s | 1.9 to 2.0 s |

7c6e92c then served from the same folders, and the record still held after it. An engine's own process never ran the trial when it started again after a hang or a crash:
it must report the same traits and answer the harmless request. A test now counts those batches.

The price is what the hash cannot see: a new accelerator or driver, the environment, or weights that the plug-in finds by itself and leaves out of its fingerprint.
After such a change the operator must delete the file. The first start after any upgrade pays in full.

## A limit on sequences

The adapter could have hidden the limit, by dropping the oldest key and prefilling it again, as it does after a failure. The loop would then plan batches that cost far more than it
thinks. Instead the cache's account counts keys beside tokens, and drops by the same ranks. For admission, each key counts as at least its equal part of the cache. So the
forecast, the room that is offered to neighbours and their claims all obey it, with no new field between servers.

## Failures, case by case

Raise any exception to fail; `EngineError` is logged without a traceback. A batch that fails or gives an impossible answer is discarded, and runs again in halves. A server gives up on a request that
fails three batches of its own, or ends or hangs one. If even a harmless request fails in a new process, the server stops and a standby takes over. A drafter's failure costs only that guess.

An engine that ends or hangs is started again, once the workers that it started have been killed. They are also killed when the server ends, however it ends. A worker must keep either its
process group or the variable `DRAFTCELL_ENGINE_RUN`, since those are how it is found. A batch has hung after three
times `patience_s` plus twice the longest batch so far, or 60 s for a process's first. A restart that takes 60 s more than twice the first start stops the server.

A request that ends or hangs the engine costs two restarts on each server that tries it. The first shows only that some job of the batch, or none, is to blame, so each job then runs
alone. Other phones wait for those restarts, unless a standby takes over first. A process that something else kills or stops is weaker proof, so a request ends only if that
happens five times in a row. Only the primary's own engine ends a request: a session that fails on a helper goes to another verifier, and after two such helpers, home.
One that fails at home first goes on at a helper, or without lending at a standby, and ends with `bad_request` only if it fails there too. It waits for that helper, however long its restarts take.
A server tries a request again after a minute, so its session can be resumed. If `text`, `objection` or `parts` raises, ends its process or hangs, only that request ends, with `bad_request`.

## Comparing the hashes of trial replies, case by case

- A server whose engine gives another hash makes no tokens, and `status` says so. It still holds its copies. If no two servers agree, none makes any.
- A folder with no sessions is not bound by its hash. Its server takes the hash of one that holds text, and new servers that agreed on a wrong engine need only the right one and a restart.
- Text from before 0.4.0 has no hash. So a server that holds such text, or has lost its hash, first checks saved replies against its engine. If it reproduces 192 tokens, its hash is the fleet's.
  One check is enough if a server that has settled gives the same trial replies.
  If one token differs, it makes none until that session has expired, and `status` says so. A session does not expire while its rider waits, so put back the engine that made it, or give the new one its own `fingerprint`.
  Until a hash is known to go with the text, the server lends nothing, and makes no tokens while another server's trial replies differ from its own. Put the odd server right, or take it out of the fleet file.
- Servers that hold text under different hashes refuse each other, since neither could go on with the other's replies.
- An engine that comes back from a restart with other replies stops its server.
- To move a whole fleet to an engine, accelerator or driver that gives other replies, give the plug-in a new `fingerprint`, since it is then another model.

## The limits on an engine's process

- An engine that crashes or hangs is restarted, and other phones wait unless a standby takes over. A batch has hung after three times `patience_s` plus twice the longest batch so far, or 60 s for a process's first.
- The server stops if a harmless request fails in a new process, or a restart takes 60 s more than twice the first start.

An engine's workers are killed when it or the server ends. To be found, each must keep its process group or the variable `DRAFTCELL_ENGINE_RUN`.
