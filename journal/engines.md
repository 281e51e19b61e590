# A session belongs to one engine

## The problem

A fleet had one model, named in its [lineage](lineage.md). A change ended every running reply and needed all servers back before a cell served. With one of five dead, `switch-model` exited with 0 and left the cell dark.
Plug-in engines, whose fingerprints are only their own word, needed more: servers voted on whose trial replies were right, and audited saved text when they could not tell. That vote needed several rounds of fixes, and kept a plug-in's hub to one process.

All of it guarded one thing: that no reply is begun by one engine and finished by another. That is a fact about a session, and not about a fleet.

## The rules

1. An engine's **identity** is a hash of its fingerprint, which for a plug-in now includes its trial replies. It begins with 23 bits of the tokenizer.
2. A session takes its engine with its first token. Until then each request for it chooses afresh, under a new rank.
3. Any server may store a session or lead its cell. A token is committed only from a verdict that names the session's engine.
4. Copies with different engines differ, even if one begins with the other. The winner is taken whole.
5. ([Since changed](bugs/change-of-model-stranded-replies.md), as is the next.) A cell gives new sessions the best engine in reach (`engine/engines.py`). The best has a verifier that is staying, is no pilot's unless the cell is one, has two such verifiers, is the pilot's, is the primary's own, and has the most verifiers, in that order.
6. A verifier of an engine that running replies need, and that the cell has stopped giving, may not stop until two others are known to be staying. A primary that hands over in a mixed fleet counts itself as such until its successor's first poll.
7. A reply whose engine has no verifier is shown as far as it is saved, and is then refused. The refusals do not keep it from expiring.
8. Text of an earlier release takes the model in its folder's stamp, with 0.4.0's hash for a plug-in. Without those, the server's engine adopts a folder only if it reproduces every unfinished reply in it.

## What changed from the first design

The first design kept a list of accepted identities in the store and in every folder, with one for each cell to give, and a step to withdraw one. None of that was built.

- **The list guards nothing that rule 3 does not.** An engine that nobody accepted can only begin replies of its own, and gives them whole. What the list would add is that two servers whose driver changed alike begin none. They now do, and `status` names only an engine that is alone. That is the price.
- **A cell that gives what the store says overloads the first two servers.** Once the new model was named, all 32 cells of a pool would send their new riders to the first verifiers that had it. So a cell gives its primary's own engine once that is backed, and load stays where it was.
- **The first design let one server run a new model.** Its loss would strand its replies, which breaks the 5 s. So a pilot runs on two servers, and an engine with one verifier is given only if there is no better. That also replaces the vote: one odd server begins nothing.
- **"Withdrawn only when its replies have ended" cannot be had for paused replies,** which may resume for 15 minutes. Waiting for them would hold the last two servers that long at every change. They get rule 7.
- **A reply is adopted by folder,** and not one by one, since the conversion runs before the server takes phones. A server whose model differs from its old folder's is refused until another has upgraded the store. After that it is taken to have been dead through a change of model, and its copies belong to no engine.

## Options that lost, by reasoning or in the model

| Option | Why not |
| --- | --- |
| The engine in the session's id, so that copies never meet | A phone that asks again after a failover keeps its ticket. It would get a late ack from one engine and then the other's from position 0. |
| Asking again starts afresh if the engine has gone | The same. The model's mutant retracts shown text. |
| The engine in the request, or in the head | A piece that does not start at 0 has neither, and joins on by the hash of the text. Two models often begin alike. |
| Closing a cell to new riders until its old replies end | An outage as long as the longest reply, at every station |
| An error for a reply whose engine has gone | No server can tell gone from restarting. The phone's patience decides. |
| Keeping a verifier only once it says that it is leaving | The last few can all go between two polls. That mutant strands a reply. |
| Denying a wrong tokenizer at `Hello`, as before | A phone must reach a server of the new model to finish an old reply. |

## Phones

A phone names its tokenizer, and is given only an engine that has it. While the old engine is backed, old phones get that. Afterwards they are denied as 0.4.0 denied them, so its phones report it rightly.
A request that a model with another tokenizer has answered gets `bad_request`, since its ids would read as other words.
A server answers `Find` with the files of the model that it has loaded. During a pilot it names servers to ask instead, which spares every server from loading two tokenizers.
A rider's old cell names three verifiers of the session's engine, since the new cell's pool may have none. A failover there forgot those names and stranded the reply, so a host that is no longer polled now reminds the cell's candidates of itself.
Asking every server would be simpler, but after a power cut with a changed model each of 270 cells would dial 270 servers.

A station with no verifier has the model's tokenizer and no engine, so every session is foreign to it.

## Checked

`tests/model/engines.py` searches two models exhaustively: 143,144 states of one request on three copies with restarts, loans and takeovers, and 21,365 of four verifiers that drain in any order. Both hold, and each of eight mutants breaks a promise.
They leave out expiry, doubt, riders' moves and the lapse of a mark.

The checker holds each session to the one model that gave its first token. A fifth of `chaos`'s seeds change the model: in order with every wait judged, or to and fro in a storm.
Of seeds 0 to 299, the 56 that draw such a fleet all passed at 5fe73d44. Six mutants of the real code, of rules 2 and 4 to 6 and of the named verifiers, each fail a test.

## Measured

| | Result |
| --- | --- |
| `benchmarks/jobs.py` with `switch-model`, cut down to 6 servers, one dead, and 50 phones, with etcd and TLS, once on a busy machine | 104 s; 683 replies, no refusal, the longest wait 0.71 s, and every promise held |
| The choice of engine, in a simulated fleet with one model | 0.2% of the simulation's CPU, by cProfile |
| Six simulated servers at about 75% of their seats, changed one by one | The longest wait was 2.04 s, and 2.08 s with caches, while foreign sessions had a path of their own. With the pool's one placement it was 1.97 and 1.64 s. |
| The same, if a server's admission does not count its guests | 2.005 s, so it counts them |

That last fleet refuses new riders while the last two verifiers wait, since four then carry the load of six. It refused 846 asks in 57 s, and 1,412 in 75 s with caches.
The stand-in drafters know only the first model, so no figure here shows goodput after a change.

Wrong guess: a planned move waited for its successor to have the text, which one with another engine never does. Drains took 15 s longer and cells stayed away from home. Such text now stays where it is.

The change did not shrink the source as hoped: its first commit added 832 lines outside the lab and removed 719.
