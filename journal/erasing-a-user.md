# Erasing a rider who came through a gateway

## The problem

A gateway asks under its own phones' names. A caller sent `user="rider-17"`, the operator ran `erase rider-17`, and the command exited with 0 while the prompt stayed on every disk. The label was dropped at the gateway. A tester of the apps found it.

## The design

The gateway puts a hash of the label in the request's circle, which is saved with the session. The session then has two owners, and is dead wherever an erasure of either is known that it does not name. Ids are random, so one list of names serves both.
Nothing else about [the set of erasures](erasure-set.md) changed, and a session with no user is judged as before.

**It is never an identity.** Any phone can send any label. My first plan was to let the table's search by owner match both. But the notice board finds its versions by that search, under the operator's name, so a phone could have planted a notice. Only erasures look at the user.

| Where the label could go | Why not |
| --- | --- |
| In the phone's name | A gateway would need a link and a token for each user, and could speak as any rider |
| In the circle's secret | Users could not share a cached system prompt, and a server could not match it |
| **In a field of the circle** | Kept. Older data has fewer fields, and reads as having no user. |

## Finding it in the archive

A row of the index has one 32-bit key for an owner, and the format was to stay.

| Option | Why not |
| --- | --- |
| Read the whole archive at each erasure | It would stop the loop for as long as that takes, and again at each start |
| Key the row by the user alone | An erasure of the gateway's own name would miss it |
| Begin the session's id with the user's hash | An app that sends one label for everyone would make each new ask read all of its rows |
| 16 bits of each owner | Every row could then match by chance, so a fleet with no labels would read more at each start |
| **A flag of 8 bits, and 12 bits of each** | Kept |

So each erased name also reads about one in 2,000 of the labelled rows, and one in 500,000 of the others. A start looks for every name that was ever erased, so after a few thousand it reads most labelled rows once. These figures are computed, and none was timed.

## The gateway's own copies

A gateway keeps stored responses and recent prompts, so it must hear of a user's erasure too. Giving it the ids of those erasures, as for its own phones, would tell any phone whether a name that it guesses has ever been erased.
It gets a *mark* instead: a hash of those ids and the fleet's id, which changes at each erasure. A phone that polls can still see that one has just happened. `Admit` gives the mark, `Enquire` asks for up to 64, and a request that brings recalled text repeats its user's, so the cell refuses it if an erasure came in between.

## Its limits

- A gateway with one token ignores the label, since that token is its rider's own name.
- A request has one user. If it names none, it takes that of the responses that it continues. Text that an app copies into another user's request is that user's.

`tests/sim/test_erasing_a_user.py`, `tests/disk/test_two_owners.py` and `tests/gateway/test_users.py` have the tests. The simulator's judge knows only phones, so `chaos` sends no labels.
