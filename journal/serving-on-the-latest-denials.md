# Serving on the latest denials

## The problem

[A server that had been away served a revoked name](bugs/returning-server-serves-a-revoked-name.md): for up to 15 s after a pause, and for good if it lacked a file that the edition named.

## The design

1. Each link between servers begins with the number of the sender's edition, and carries each new one (`cell/editions.py`). Every ack needs another server, so a server that is behind finds out before it can acknowledge anything through one that is not.
2. It then holds phones' requests, and asks that server and the record store for the edition (`server/keeping_up.py`). It does the same when the store first answers after its start. After a pause or a cut it asks the store, and holds nothing.
3. `revoked`, `origins`, `[riders]` and `lend` go into force first, under a lock of their own, and are kept in the data folder (`server/later.py`). The held links are judged again, and their requests go on.
4. The rest of the edition is tried. Until it is taken, the server is not ready for a planned handover. If it cannot be taken, or the denials cannot be had in 3 s, the server hands its cells to one that has the edition, and stays a standby. [If none has it, nothing moves](bugs/edition-that-nobody-can-take.md).

## Options

These were settled by reasoning, and only the chosen one was built.

| For | Chosen | Not chosen, and why |
| --- | --- | --- |
| Finding out | News on the servers' links | Looking more often: a window remains, and it needs the store. The number in a standby's condition: it never reaches a standby from its primary. |
| Fetching | The admin port and the store, whichever is first | The names in the news itself: up to 1 MB on each new link, and origins and providers are outside the core anyway. |
| Meanwhile | Requests wait, and replies go on | Stopping: in every ordinary `apply` most servers are behind for a moment, so most cells would change hands. |
| A server that has the denials but not the rest | It leads only if no other can | Never leading: a missing map file would darken a cell whose other servers are down. |
| A server that told of an edition and fell silent | Forgotten after 2 s, while the store is still looked at | Waiting for it: with the store down it may have the only copy, and no rider could resume. |
| Two editions that knew nothing of each other | A server that meets both refuses the names of both | Its own alone: `apply` had promised that absent servers would take the other. |

## What it costs

Requests waited 38 to 129 ms while a server fetched an edition, in 30 cases with four servers, TLS and three etcd members on three cores. Over those ten edits, a running reply's longest gap was 0.16 s. A large fleet was not measured.

A reply that is already running on a server that missed its revocation goes on for that moment. Servers that reach neither the store nor any server with the edition cannot know of it.
