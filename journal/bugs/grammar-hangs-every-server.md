# One grammar hung every server that replayed it

State: fixed

Found by: the review of 0.3.0

## How it showed

With three servers and SmolLM2-135M, one request stopped a cell for good. Its grammar had 54 bytes:

    start: <[1000-2000]> p::0x0
    p::_: p::incr(_) "a" | "a"

The first token was saved. The next step never returned, on the primary and then on each standby that replayed the token, and again after a restart. There were others of the kind:

- Seventeen terminals, each twice the next, passed the trial and then took 3 GB in 12 s. Every other request with a grammar waited behind them.
- An ambiguous grammar of 1.6 kB, with no unusual construct, took 6 s for one token.
- If the trial's process was killed once, its verdict was cached, and that grammar was refused to every phone.
- If the trial's process could not start, the ask was never answered.

## What caused it

Only the trial had a bound that could be enforced, and it compiled without the model's vocabulary, which is less work than the real compile. The real compile and every step ran on
the server's threads. A reply's allowance was looked at between steps, so it could not end one, and consuming a token was not counted at all.

## The fix

No server calls llguidance any more. A small process holds the vocabulary, and forks one more for each trial and each reply (`models/real/grammar_trial.py`). The kernel enforces the bounds:

| What | Bound |
| --- | --- |
| A trial's compile | 0.2 s of CPU |
| A reply's compile | 0.6 s, so that a grammar that only just passed does not fail on the next server |
| One step | 0.2 s |
| A reply's steps | 1 s in hand, and 4 ms more for each token |
| Memory | 256 MB more than at the fork |

Nothing depends on a trial having been made, so a request that an older release saved is bounded too. A drafter uses the same processes, and guesses without the grammar if it fails.

Bounding each grammar is not enough, since a batch can hold 64. So a batch never needs an answer. It asks for the first masks before its pass, and afterwards waits 0.1 s, and a quarter
of the pass, for all its grammars together. A check whose mask is late ends there, as if its draft had been shorter, and the process works on for the next turn. Warming a text waits for nothing.

Time and memory differ between servers, so they never choose a token:

| What happens | Result |
| --- | --- |
| One of llguidance's limits, which count work | The reply ends with `LENGTH`, at the same token everywhere, as before |
| The timer, a failed allocation or a crash | No token. The reply ends in `bad_request`, and what was saved stays. |
| The process is killed from outside, or cannot start | Another replays the reply. An ask is refused for a second. Nothing is remembered. |

The forking process reports each exit status on the reply's own link, which is how the last two are told apart.

## The test that shows it

`tests/models/test_grammar_bounds.py`. On the old code, the saved reply and the drafter with the step that never ends both hang. The ambiguous case passes there, since it is only slow, and the test times nothing.
With real servers, the longest wait of other phones was 0.2 s beside the 54-byte grammar and beside the ambiguous one, and the primary did not grow beside the doubled terminals.

Twenty-four replies of SmolLM2, under eight grammars and three temperatures, have the same 758 tokens and endings before and after. One of those grammars outgrows llguidance's limits.

## What it cost

One run on a shared machine, with 49,152 ids and two ordinary grammars:

| | Before | After |
| --- | --- | --- |
| Choosing a reply's first token, with the compile | 2.5 to 3.2 ms | 8.4 to 9.3 ms, mostly during the pass |
| Choosing each later token | 0.11 to 0.14 ms | 0.35 to 0.46 ms |
| Memory for a reply with a grammar | Its matcher | A process, with about 2 MB of its own, on each server that holds its text |

An ask no longer starts a Python for a new grammar, but compiles twice. The memory bound is for each reply, and there is none on their sum. The processes ask the kernel to kill them first.

## What failed, or was guessed wrong

- Refusing parametric rules would have stopped one of the three grammars.
- I first meant to ask for the next mask as soon as a token was chosen. A phone could then have left before any batch billed that step, and a discarded verdict would have cost a whole replay.
- With the old allowance of 0.2 s, an existing test failed: see [the test that timed out](models-test-times-out.md).
