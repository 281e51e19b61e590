# Faults on real processes

## The problem

The simulator proves the core, but not the shell around it: sockets, TLS, SQLite, etcd, start-up time. Those need real
processes, without root, on any Linux or macOS machine, and without switches in the product that an operator could hit.
The choices below were made by reasoning; no alternative was built.

| Need | Chosen | Passed over |
| --- | --- | --- |
| Silent and one-way partitions | A relay process between the servers, which holds bytes and closes while a direction is cut | Firewall rules need root. Closing the link is a crash, not silence. |
| A full or slow disk, a hung verifier, a clock jump | `lab/cluster/rigged.py` starts the real command with the lowest call replaced | A fault flag in the server; a tiny file system, which needs root |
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

## Results by fault

One run each under `flow`, on AMD EPYC virtual machines of six or eight cores that ran nothing else. All but `standby-faults` are from 860d88a.

`draftcell bench faults`, with 800 phones, keeps every promise. The slowest phone's resume, and in brackets the slowest with a channel of 0.35
or better:

| | SQLite | `--etcd` | `--etcd --secure` | Separate machines, with TLS |
| --- | --- | --- | --- | --- |
| Primary crashes | 0.62 s (0.62) | 0.62 s (0.62) | 0.68 s (0.68) | 1.07 s (1.07) |
| Primary falls silent | 1.40 s (1.40) | 1.45 s (1.45) | 1.49 s (1.49) | 1.46 s (1.46) |
| Every phone's link is cut | 0.98 s (0.88) | 0.93 s (0.86) | 1.65 s (1.34) | |
| Every server is killed, from the relaunch | 1.96 s (1.87) | 1.81 s (1.66) | 2.64 s (2.40) | 2.21 s (2.21) |
| Longest wait in a standby's fault | 1.59 s | 1.64 s | 1.60 s | 1.60 s |

The last column has three servers of three cores, three etcd members and the phones on seven machines. Its crashes are losses of power, which
drop unsynced writes and close no link. With TLS, the restart of a whole cell needs those cores: on a starved machine it has taken up to 6.7 s.

`draftcell bench hard-faults --etcd` keeps every promise too:

| Fault | Slowest resume |
| --- | --- |
| The primary is muted or deafened | 2.1 s |
| Its verifier hangs; its disk is full; its disk is slow | 1.5 s, 1.6 s, 1.7 s |
| It dies with etcd's leader | 2.3 s |
| It dies with a standby, and both are relaunched after 1 s | 2.8 s |
| It dies with the record lost, and `recover` is run 2.7 s later | 4.4 s |
| The shaper restarts | 1.5 s |
| A standby's fault, a drain, a clock jump or etcd down | No wait over 1.6 s |

In `draftcell bench standby-faults` the longest wait is 1.63 s with etcd up, 1.59 s with its leader lost too, and 1.57 s with it down.

### A cold reconnect

A failover uses links that phones keep spare. When every link is cut, a phone must dial, and with TLS it sends 897 bytes in five
packets before its session resumes; without, 352 in three. A weak phone [holds a share](../docs/uplink.md#weak-phones) that carries those in 3 s.
`python benchmarks/cold_reconnect.py` cuts 1,000 phones at once.

### Two soaks, before resting sessions moved to disk

`draftcell bench soak` runs for 25 minutes: about 800 phones at a time out of 4,130, 49,700 sessions and 49 random faults. It was run as
packaged, and for 21 minutes with `retention_s = 180`, which spans seven retention times.

| | Retention 900 s | Retention 180 s |
| --- | --- | --- |
| The five promises | Kept | Kept |
| Slowest resume: crash, silence, whole cell | 0.83 s, 1.78 s, 3.61 s | 0.91 s, 1.52 s, 3.44 s |
| A data folder that no fault has emptied | Level at 46 MB | Level at 14 MB |
| The largest data folder | 93 MB, still growing slowly | Level at 34 MB |
| A server's peak memory in each 150 s | Rising to 201 MB; flat only in the last five minutes | 117 to 139 MB from the fifth minute on |

The larger folders hold the files that were set aside after a `corrupt` fault. A copy that has caught up also keeps that snapshot for a whole
retention time, so at the default, 25 minutes are too few to show the level.

## Before the release of 0.5.0

`faults` ran once at 4ac2a734, on 16 cores, and gave 6,095 tokens/s. Two checkers found every promise kept. The slowest resume took 1.80 s, and the longest other wait 1.07 s. Phones ran 2 ms late at p99, and the host withheld no CPU.
