# With long prompts, workers give less than one process

State: partly fixed

Found by: small random hubs in the simulator

## How it showed

With prompts of up to 1,000 tokens, a cache and one fault each, 16 small hubs gave 47% to 115% of one process's goodput. They were picked from a larger draw for having done badly. All kept every promise.

## What caused it

- **The standbys.** A new session waits for its copies. A standby's idle workers each counted on an equal share of its verifier, so a cell with two thirds of the text was promised a quarter of the prefill. They now count on their part of the text.
- **The accounts.** A rider was charged for prefill at its worker's small share, so in a quiet cell a long prompt earned "asking too often". The charge is now the whole verifier's time.
- **Unused time.** A quiet cell's prompt had only that cell's share. Workers now lend the time for prefill that they cannot fill, as far as their deadlines bear it.
- **The cache.** Room for a new text went to the smallest want, so a cell of 3 riders got a third as much as one of 60. It now goes to the worker that has refused the most.

These are four cells of 60, 15, 3 and 15 phones, simulated on one seed, in tokens/s. All four changes are in d429a0e.

| | One process | Before | Lending time, alone | The standbys' shares, alone | All four |
| --- | --- | --- | --- | --- | --- |
| Slow prefill, for 10 s | 248 | 201 | 204 | 240 | 246 |
| The same, for 40 s | 374 | 321 | 377 | 370 | 372 |
| Four larger cells on a strong verifier | 1,624 | 1,503 | 1,497 | 1,700 | 1,733 |
| A cache of 20,000 tokens, for 10 s | 424 | 357 | | | 356 |
| The same, for 40 s; its largest cell | 342; 235 | 313; 102 | | | 308; 163 |
| Four times the riders and the cache | 1,337 | | | | 1,286 |

The last column predates the change to accounts, and the cache's rows also that of the standbys.
With prompts of 1,000 to 3,000 tokens in the cell of three, the longest wait for a first token was 1.3 s in one process, and 14 s in workers with only the standbys' shares. The accounts made that 6.8 s, and lending 2.1 s.

## Wrong guesses

I first changed only the most that a slice may prefill. On three hubs that gave 181, 550 and 342, where one process gave 198, 833 and 477, five rules gave 88 to 197, 416 to 617, and always 342.
A trial that scaled each worker's cost of prefill by the others' idleness then seemed to mend everything. It did so by letting every idle worker of a standby promise the whole verifier, which a lost hub would have shown up.

## What is left

Each worker keeps room for its own peak, and has less than one text left over. On a cache that holds about twenty texts, that is a tenth of it, and workers give 84% to 90% of one process. With eighty texts they give 96%.

## The tests

In `tests/sim/test_hub.py`, `test_a_quiet_cells_long_prompts_start_nearly_as_soon_as_in_one_process` and `test_long_prompts_get_as_much_from_workers_as_from_one_process`, which is still expected to fail on the tiny cache.
