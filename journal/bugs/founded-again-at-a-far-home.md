# A cell whose home moved far was founded again, and lost every reply

State: fixed

Found by: the second testers of the core and of the operator's tools, each alone

## How it showed

Sixteen servers. etcd was replaced, and the same edit moved a cell's home eight places. The new home founded the cell anew, in epoch 1, beside the old primary. Every saved reply then got `unknown_session`, while four running servers held it.

With nine servers and a home moved by one, the record's four servers came back with empty disks. The cell served with no sessions, although the old home still had them.

## What caused it

A founding and a census asked the candidates of the present fleet file, and the servers that some record named. Those that had been candidates a minute before were neither.

## The fix

Every server remembers each cell's candidates under its earlier fleet files (`cell/former.py`), and keeps that in `candidates.json`. It tells whoever polls it. A founding or a census waits for all that anyone remembers.
A server forgets them once it has seen the cell's clock run for `retention_s`, and at once if they leave the fleet file.

My first version counted a server's own time between elections. The tester of this fix kept etcd away for longer than that. No election ran, everyone forgot, and the cell was founded again.

That left one case. If all eight new candidates have blank disks, and the record is lost too, none of them remembers. So once the candidates have answered, the founder now asks every other server
of the fleet file, and waits for each (`replication/enquiry.py`). One that holds the cell answers with its record, and the cell is then recovered. The others answer without taking the cell on.

A dead server must not keep a new station from starting. So if any server saw the cell being added, with the candidates that it still has, silent servers that are no candidates get 2 s only.

## The tests

`tests/sim/test_former_candidates.py`.

## What it cost

For `retention_s` after an edit, a recovery also waits for the servers that the edit took from the cell's candidates. `recover --without` gives them up like any other.

The first start of a fleet of over eight waits for every server in the file, where an absent one used to hold up eight cells. Each home then dials every server once, and those links close after 2 s.
A cell that is added while a far server is dead starts 2 s later.

## What the exception risks

A server can be wrong that a cell was added, if its earlier fleet files all lacked a cell that others served. Founding that cell again takes that, a lost record, eight blank candidates,
and silence from every server that holds it, all at once. To the servers that answer, this is the same as a new station beside a dead server.

## What else was weighed

- Founding nothing after `adopt-store`, or in a store whose lineage was rebuilt. Blank servers may reach an empty store first, and one lost key leaves the lineage as it was, so neither shows every loss.
- Asking only the servers that answer. The old ones are often silent just then, since their fleet file does not name the new ones yet.
