# A recovery loses text that only a forgotten former candidate holds

State: fixed

Found by: `chaos`, seed 60006102 of the fleet `third`, at 260a3adc; on real servers, by a tester of the core, at 8abbf692

## How it showed

An edit of the fleet file takes a server out of a cell's candidates, and it keeps its copy. Within `retention_s`, the present candidates lose their folders, or are rolled back.
A rider then got `unknown_session` for a reply that the former candidate still had, even once that server ran again.

The seed had 20 servers, a power cut, and every disk spoiled but a former candidate's. That had 160 tokens of a reply, of which 148 had been shown. The cell went on with 117.
On nine real servers, eight were wiped while the former home was paused.

## What caused it

Only the servers' own folders listed former candidates, so whatever lost the copies lost the lists too.

A first fix asked the rest of the fleet if no candidate had a whole copy. It gave silent servers 2 s, so that two dead ones anywhere could not keep a cell dark. That took silence for an answer.
It also asked nobody if one candidate had a whole but old copy, and nothing ever looked at the former candidate again.

## The fix

- The record names the candidates, and each former one until its text has expired. A silent one is doubted or awaited like any other.
- If no disk that answers has a trace of the cell, the record may be an old one. The recovery then waits for all but one server of the fleet, as a founding does.
- A server that has sessions of a cell whose record does not name it offers them, and the primary merges them.

[The design](../who-may-hold-a-cell.md) has the options and the costs.

On the nine real servers the rider now waits, and gets all 31 tokens once the former home wakes. The seed passes with no new excuse, though larger records shift its faults by up to 0.9 s.
So a script holds its case too: `test_so_do_candidates_whose_whole_copies_are_from_before_it_was_one`.

## A server that every list has forgotten

The store and every candidate are restored from before a server became a candidate, it has since ceased to be one, and it is silent. Until it returns and offers its copy, a rider was told that her reply was unknown.

No server that is asked can tell these apart:

- The fleet is backed up. Two edits take the cell to X and back. The store and the other disks are restored, and X is off.
- The power fails at the moment of that backup, and X stays off.

Every running process and every byte in reach is the same. To be right in the first, a cell must doubt any dead server of the fleet after every power cut. With five always dead, no cell would ever leave its doubt.

But in the first a phone resumes text that the cell lacks. For one `retention_s` after a recovery or a founding, such a resume now waits until every server that the record does not name has said that it has no copy, or has been merged (`replication/outsiders.py`).
They are asked eight at a time, and only once a phone needs it. No other rider waits.

The cost falls on fleets of more than eight. While any of those servers is dead, a resume of a reply that really has expired waits for its error, for as long as it goes on asking. With all of 20 servers up, the first such error came within 2 s. `status` names the server, and `recover --without` ends the wait.

The wait is saved, so the text does not expire meanwhile. At first it was not, and a rider who had ever been erased did not wait. A tester of recoveries got `unknown_session` from each.

The first plan had the phone name the term of its last ack. That would spare the expired reply its wait, but it changes both clients and does nothing for phones of 0.5.0, so it was not built.

## Four ways in which that wait was missed

| Case | Cause | Fix (db08a784) |
| --- | --- | --- |
| A phone with no tokens | Its resume looked like an expired question that is repeated at another station, which must not wait for a dead server. | [The request now says which it is](admitted-reply-unknown-after-a-long-doubt.md). |
| A failover after the retention | Only the primary's memory said that the wait had begun in time. | A saved wait already has the marks at which it began, so any primary reads those. |
| A recovery after the retention | Its census voided every wait that no copy matched, so the text expired when the server returned. | Waits stand while a server is unheard. One is voided when its phone gets the error. |
| The lost edit is applied again. A tester's 20 waiting riders all got `unknown_session`. | Each candidate counted as merged. | The record lists those that were `added` since the last census. They count as forgotten, and offer their copies. |

It was a wrong guess that a new primary must tell these waits from those that moves save. One that a move saved in time is owed the same.

The cost is that a reply with no tokens that really is gone now waits for its error too. So does one in a small fleet, while a newly added candidate has never answered. Each record has one more field, which was not timed.

## The tests

`tests/sim/test_holders.py`.
