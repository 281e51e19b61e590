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
