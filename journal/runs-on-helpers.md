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

## A helper with free slots

In `district-lost` every rider was on time, but only 97% had their whole reply when the run ended. The busy station's riders got 10 tokens a second at home, while its helpers gave their own 28.
A session started on a helper only if that gained two batches and a round trip, which is what a loan costs when each token travels. A run's tokens do not. So a quick helper that has a quarter of its slots free now need gain only one batch.

These are simulated. `uneven-line` is its calm part.

| What such a helper must gain | `district-lost`: whole; prefills of a prompt | `uneven-line`, tokens/s |
| --- | --- | --- |
| A whole loan, as before | 97.8%; 1.32 | 10,222 |
| A quarter of a batch, however full it is | 98.4%; 1.48 | 10,149 |
| One batch, however full it is | 98.2%; 1.44 | 10,121 |
| Half a batch, if it is half empty | 98.4%; 1.47 | 10,284, but a calm cell of five riders began to lend |
| One batch, if it is half empty | 98.2%; 1.46 | Not run |
| One batch, with a quarter free | 98.4%; 1.45 | 10,223 |
| **The same, in the review too** | 98.7%; 1.38 | 10,200 |

Until the last row I had changed only where a newcomer starts. The review still priced a loan the old way, so it prefilled those sessions at home and brought them back. A test that I wrote for the rule showed that, by finding no session away.
