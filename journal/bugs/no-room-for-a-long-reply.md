# A long reply was admitted although no other server had room for it

State: fixed

Found by: a tester of failovers, at 8abbf692

## How it showed

Three stations each admitted one rider whose text took over half of a cache. After one kill, that station's rider waited 21 s, and its heir's 18 s.
A reply that was too long for any standby's cache was admitted too, and could never resume.

## What caused it

- A verifier's first text skipped the test of the pool's room.
- The heirs' room was summed, and claimed in proportion, although a text cannot be divided.
- Cells that admitted at the same moment each saw the others empty.
- A session that started on a helper needed room only there, and nowhere if that helper was lost.

## The fix

- [There are no waivers](../one-rule-for-admission.md).
- A text is long if it may come to over 7% of a cache. For the loss of each verifier, its long texts must pack whole into the others, and the cell claims that room where they would go (`pool/room.py`).
- A cell that gives away over 7% of a cache between two reviews takes its own room first, then asks its heirs again, and only then admits. Of two that race, at least one sees the other. If both do, both refuse, and their phones retry at different times.

Two of the three riders are now admitted. After the kill, on real processes, they waited 1.3 and 0.2 s.

## What it cost

Such a newcomer waits for one round trip between servers, beside its prefill. A reply that no heir's cache could hold is refused for as long as that is so.
Three simulated cells of 8 riders on caches of 4,000 tokens gave 184 tokens/s with 487 refusals before. A first version alone gave 173 and 494. With the corrections below and the other changes to admission, they give 184 and 480. A fleet with caches of 200,000 did not change.

## What was guessed wrong

- The waiver looked like the whole cause. But by the arithmetic of the pool's room, each of the three texts passes that test in an empty fleet.
- Packing texts at their greatest lengths refused four replies that did fit, since they would not all be longest at once. They are now packed by their peak.
- An empty cell claimed room for a text that it had refused. That shut a smaller heir altogether, and empty cells could keep each other shut for ever. Such a claim is now marked. It takes at most 45% of the heir's own cache, and none of an empty one.
- A drain with no lender then took over 30 s in one test. It had always let newcomers in as soon as its move just fitted, and then had to shed them. It now waits for a margin.

## Several cells and one heir

A tester of that fix gave one server two cells and a cache of 8,000 tokens, and its heirs 4,400 and 2,400. Each cell admitted a text of 3,150. After the kill, one waited 20 to 24 s, in three runs of three. 8abbf692 does the same.
Variants of that fleet in the simulator showed three more ways to spend an heir's room twice, and a tester of those fixes found the last.

| Cause | Fix |
| --- | --- |
| An heir kept only the largest claim, though one loss takes all of a server's cells | Each cell says what each server's loss would bring of its own texts. The heir adds those up by server, and tells each cell of the others' part (`engine/prefill/claims.py`). |
| A hub's workers each counted on all of a plain heir's room, for short texts too | The same |
| "Long" went by the primary's cache, so one of 100,000 tokens packed nothing for small heirs | It goes by the largest heir's cache, if that is smaller |
| Another cell's guests took the room that an heir was keeping. Of 3,100 tokens, 1,232 were left. | A helper says what it owes, and no session starts or moves there into that room by choice. A drain or a failover still may. |
| Workers added up their tokens, but each counted on all of an heir's `cache_sequences` | A text counts as at least one sequence's part of the cache. On real processes, heirs of 16 sequences each then took the 32 admitted riders within 3.4 s. |

A newcomer's claim now goes out with the question that confirms it. If the answer turns the cell to another heir, it asks again, since a third cell may have turned there too.

A first version also sent a newcomer home when the room there was owed, and so refused it although a helper had room. It now starts on that helper.

What this costs in goodput was not measured alone. Over 101 simulated fleets of `chaos` with caches, the first three fixes and those for hubs left no late token.
A sequence's part goes by the primary's engine, so an heir with more tokens to each sequence may still be counted on for too many. That was not tried.

The first fix had also made [hubs refuse long prompts](hub-refuses-a-long-prompt.md).

## The tests

`tests/sim/test_long_texts.py`.
