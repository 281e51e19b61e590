# A helper runs a session on

## The problem

A station with no verifier borrowed one turn at a time. On a GPU's costs a batch takes a few tens of milliseconds and has slots to spare, so a session spent most of its time between servers. Each token also cost the primary and the helper a message each way.
A session that is slow stays longer in the cache, and the cache's cold text is what limits admission. So slow turns also meant fewer riders.

The pool had a second fault. It was the 32 nearest servers, of which most had no verifier, and in a storm day many cells had none in reach. It is now the 32 nearest verifiers.

## The options

These are simulated tokens a second, for three GPUs in a steady overload of 80 asks a second.

| Design | Tokens/s | Why it lost or won |
| --- | --- | --- |
| A run of 0.2 s with one answer at its end (915efd16) | 6,201 | The session idles for a round trip and a save between runs. |
| The same, with runs of 0.3 s | 6,190 | No gain, and lumpier text. |
| A run of 1 s, answered in legs of 0.2 s, first try | 6,368 | A short leg's answer overtook the one before it. The primary dropped both, and riders waited up to 1.68 s. |
| Legs, answered in order | 6,647 | Chosen. |

Later changes for riders' sake, chiefly [a shorter line](the-door.md), brought that run to 6,446.

## Why it is safe

Only the primary commits. Each leg names the running hash of the text that it follows, so the primary takes it only if that is its own text. A helper that runs on for a deposed primary wastes at most a second of slots.
A sequence stops running on if it has a draft, if its reply ends, or if its grammar took time, so that its phone is charged for that.

A first token is returned at once, and is not held for its leg. A leg also ends at 65 tokens, since [a primary refuses a longer verdict](bugs/reply-stalls-in-a-change-of-model.md).

## What it costs

A phone whose session runs on drafts nothing, so runs are used only while the helper has free slots and batches of up to 50 ms. Prompts now travel to any of 32 verifiers, however far the file lists them.
