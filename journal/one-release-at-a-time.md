# Servers of two releases never serve together

## The problem

0.4.0 was installed one server at a time, beside 0.3.0. That caused eight of its bugs, and four were still open at its release. A new rule holds only if every member of a cell follows it,
so each needed a second form for a member that did not: loans with no hash, a successor that claimed to be idle so that an old primary would send it text, a canvass that lent trial replies to servers which had no hash to tell.
The next changes to expiry, erasure and the data folder would each have needed the same.

## The choice

An upgrade is one restart of the fleet. Only stored data and phones cross releases. Commit 6b1ba53 has the rolling design, and a82b749 removed the half of it that is about engines, lending and shapers.

One rule went with it that had cost every fleet something. A plug-in engine with no kept hash made no token until it had heard *every* server of the fleet file, since a silent one might run 0.3.0 and go on with any engine's replies.
So one dead server stopped a whole new fleet. A silent server now has the same rules as the others when it returns, and nobody waits for it.

## The fence

The new release cannot change what old servers do. It can only write something that they refuse, and their own words then advise the operator. All that they check is the store's lineage. This is what 0.4.0's code does with each change to it:

| Change to the lineage | 0.4.0 |
| --- | --- |
| A new field | Ignores it |
| A value that it cannot decode | Takes it for missing, and writes its own over it |
| A higher `generation` | Sets its sessions aside |
| Another `model` | Refuses, and advises `switch-model`, which ends every session of the fleet |
| Another `fleet` | Refuses, and advises an empty folder. With one, it starts. |
| Another `cluster` | Refuses, with or without a folder, and advises `adopt-store` "if the old store is gone for good" |

`cluster` won. The refusal quotes the field, so the field carries the right advice into the old server's own message. The other advice loses nothing if it is followed all the same: 0.4.0's `adopt-store` only takes the fence away,
and the next new server to read the store puts it back. And 0.4.0's `switch-model` keeps the field. Every swap of a cell's record already compares the lineage, so the same write stops old servers that are still running from changing any record.

Two things the fence cannot do:

- An old primary with an old standby goes on serving, since a running cell needs no store. That is safe. The new servers count both as silent, so their census waits, and merges those disks once they are upgraded.
- 860d88a has no lineage, and starts on any store. The greeting still keeps it out of every new cell.

## Naming the dead

After a restart every census needs all of a cell's candidates, so one dead server would keep up to eight stations dark. Three places for its name were considered, and only the last was built:

- **The fleet file.** The name would outlive the upgrade. Long after that server had returned, a power cut could then go on without a disk that held acknowledged tokens.
- **A note in the store,** good for the first census only. A restored snapshot brings the note back with the old record, to the same end.
- **A command that runs during the restart.** `draftcell upgrade` repeats `recover`'s call to each cell that waits for nobody else. Nothing is stored, so nothing can apply later. It refuses a name that answers, and its exit code is the upgrade's check.

## What the restart costs

`benchmarks/upgrade.py` follows the changelog on ten real servers with etcd, under 300 phones of 0.4.0. The machine's 32 cores had a load of 11 to 22. Every token was right in each run, and was still saved after the dead server had returned.

| | Replies | `upgrade` ended after | The longest wait, from the best cell to the worst |
| --- | --- | --- | --- |
| No dead server | 2,100 | 1.8 s | 2.1 to 2.3 s |
| One dead | 2,322 | 4.7 s | 2.3 to 5.0 s |
| One dead, again | 2,324 | 4.8 s | 2.6 to 5.3 s |

An earlier run with one dead, 150 phones and a load of 45 had waits of 3.9 to 6.2 s.

That is the price of a command. A restarted server that leads no cell keeps its ports shut for up to 3 s, so that weak phones reach the primary first, and until then it cannot be told who is dead. A note in the store would have saved that time.

Serving in doubt has since removed that wait for one dead server, as each cell now gets a primary unaided. Simulated on ten servers, the last is ready to open its ports after 0.66 s, against 0.14 s with none dead.
On four real servers with 16 phones, the longest wait was 2.8 and 4.5 s with one dead, at loads of 62 and 87, and 2.4 s with none, at 66. With two dead neighbours, six of the eight others still wait the whole 3 s.

Those folders were small. Converting 100,000 sessions, which were 35 MB, took 4.1 s of one core, and that adds to the wait.

## Checking the conversion

`tests/released/record.py` takes real servers of each release through one history, and keeps their folders and records at 15 moments in all. The tests start today's servers on those, and look only at what phones are served and what the files hold.
I had labelled two erased replies as due to return, after both disks that knew of the erasure were blanked. The servers kept them erased, and were right: 0.3.0 already wrote erasures into the cell's record.
