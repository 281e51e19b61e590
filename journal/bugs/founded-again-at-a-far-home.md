# A cell whose home moved far was founded again, and lost every reply

State: partly fixed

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

## The tests

`tests/sim/test_former_candidates.py`.

## What it cost

For `retention_s` after an edit, a recovery also waits for the servers that the edit took from the cell's candidates. `recover --without` gives them up like any other.

## What is left

If all eight new candidates have blank disks, and the record is lost too, nobody remembers and the cell is founded again. That looks just like a first start, and only asking the whole fleet would tell them apart.
The test of it is expected to fail.

## What else was weighed

Both testers proposed that a founding ask every server of the fleet. That would close the last gap. But one absent station of 40 would then keep all 40 cells from their first start, and every server would link to every other. It would not have mended the second case either. It was not built.
