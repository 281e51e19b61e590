# Faults on real processes

## The problem

The simulator proves the core, but not the shell around it: sockets, TLS, SQLite, etcd, start-up time. Those need real
processes, without root, on any Linux or macOS machine, and without switches in the product that an operator could hit.
The choices below were made by reasoning; no alternative was built.

| Need | Chosen | Passed over |
| --- | --- | --- |
| Silent and one-way partitions | A relay process between the servers, which holds bytes and closes while a direction is cut | Firewall rules need root. Closing the link is a crash, not silence. |
| A full or slow disk, a hung verifier, a clock jump | `lab/rigged.py` starts the real command with the lowest call replaced | A fault flag in the server; a tiny file system, which needs root |
| An old data folder | Stop the server for the copy, which is then what a crash would have left | Copying a live SQLite file can tear it, which is another fault |
| No process left behind | One process group, and a shell that kills it when its input closes | `atexit` and signal handlers miss SIGKILL. The parent-death signal is Linux's alone. |
| A restarted server gets its port back | Ports below the ephemeral range, each claimed by holding its UDP twin | Binding port 0 gives a port that any outgoing connection may take while the server is down |

One machine cannot drop unsynced writes, so `power_cut` there is only a kill of every server.

## What only real processes found

- **A hang-up before a TLS handshake stopped the server.** The event loop reports it with an exception's class and not an
  instance, so the server took it for an internal error. The first `faults --secure` died within a second of starting.
- **Spare links evicted the standby that they were for.** A TLS accept cost the server about 2 ms. When a standby was listed,
  800 phones dialled it within a second, it fell 0.3 s behind and was unlisted, the phones closed their links, and it was listed
  again: every 2.5 s, for the rest of the run. Phones now keep an unlisted spare and spread their dials, and servers pace accepts.
  That run had three cores, its phones were starved of CPU, and it broke Resume 985 times. How much of that was the
  servers' doing could not be told. The summary now says when the phones or the shaper were short of CPU.
- **Going home too soon.** After a shaper restart, the cell went back to its home server while phones were still reconnecting.
  Three of 800 had no link to the home yet, and waited up to 3.3 s.
- **A power cut with TLS took 5.8 s in one run**, and 3.3 s in the one before. The servers needed 2.2 s to start, and the primary
  then took only 250 handshakes a second. Three changes followed together: failed dials became cheap for the simulated phones,
  the server accepts more for each turn, and it opens its phone port only once it knows its role. The next run took 3.4 s; one
  run cannot say which change mattered.

## The soak

With the default retention, 25 minutes leave only nine in which memory and disk could be level, and faults blur those: a caught-up
copy keeps its snapshot, and a corrupt folder is set aside and not deleted. So it is also run with a retention of 180 s. Three runs
lost nothing, and all three broke Fair. Two with the default retention stalled at the same moment, when an emptied standby had
fetched 38 MB. I first blamed a starved machine, which its coming back rules out. Nobody was unlisted, so either every disk
sync stalled behind that write, or the phones' processes did while they all dialled the new standby. That is not settled.

Afterwards the seat of a finished reply was kept for the full 10 s (4418c30), and folds were made small ([storage](storage.md)). On machines
that ran nothing else, the packaged soak then kept every promise twice: once before the change to folds (1168323) and once after (b102c3e). So
the stall needed the busy shared disk, and we cannot say that smaller folds would have cured it there.

## A fault that tested nothing

`lose_record` on a healthy cell is repaired by the primary's own audit, and `draftcell recover` answered "nothing to recover".
`hard-faults` now also kills the primary 0.3 s after the record is lost or rolled back, and that does reach the operator's path.
