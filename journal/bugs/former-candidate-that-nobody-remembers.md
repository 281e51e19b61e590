# A recovery loses text that only a forgotten former candidate holds

State: partly fixed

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

## What is left

The store and every candidate are restored from before a server became a candidate, it has since ceased to be one, and it is silent. Until it returns and offers its copy, a rider may be told that her reply is unknown.

No server that is asked can tell these apart:

- The fleet is backed up. Two edits take the cell to X and back. The store and the other disks are restored, and X is off.
- The power fails at the moment of that backup, and X stays off.

Every running process and every byte in reach is the same. To be right in the first, a cell must doubt any dead server of the fleet after every power cut. With five always dead, no cell would ever leave its doubt.

A founding has a like limit. If some server saw the cell being added, and nobody who answers remembers other candidates, silent servers get 2 s. A wrong guess there also ends with an offer.

## The test

`tests/sim/test_holders.py`. What is left is its expected failure.

## A second reading

It stands for what the servers know, but the phone differs: only in the first history did it get an ack from X.
A resume could name the server and term of its last ack, and a cell that does not know that term could hold that one reply until the server answers. No other rider would wait.
That is left to try, and was not built. It would not help a phone of 0.5.0, or an app that has kept nothing.
