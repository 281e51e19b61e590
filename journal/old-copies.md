# When an old copy leads

## The problem

After a power cut, two rolled-back disks could recover a cell before the good one was up. So could two former members, if etcd had
been restored from a snapshot. The cell then told phones that their tokens were not saved, although they were. In the second case two
servers also served one epoch. The manual said never to restore etcd.

## Options

| Option | Why not |
| --- | --- |
| Recover only with every disk | One dead machine would stop the cell after any power cut. |
| Recover only with a majority of the candidates | A line of primaries needs just two servers, so a majority can still miss it. |
| Detect the restore | A snapshot can be newer than anything that the former members saw. To them nothing has gone back. |
| Let the phone supply its tokens | It needs signed receipts and a good uplink, and does nothing for replies that have ended. |
| **Let the old copy serve, and make that harmless** | Chosen (a529df4). The others were not built. |

Two former members cannot tell "the others are dead" from "the others went on without us". But replies are pure functions and copies
merge, so two lines of primaries never disagree. Only three things could do harm.

- **An error is final.** Before giving one, the primary asks every candidate. It refuses with a time to retry while two are unheard, or
  one whose disk a recovery did without. Waiting for every candidate was the first idea, but then one dead server would leave a phone
  with an expired session retrying for a quarter of an hour.
- **An epoch could come twice.** Epochs are now dealt round the candidates, as views are in Viewstamped Replication. This holds while
  the servers agree on the order in the fleet file. If two do meet in one epoch, one deposes the other.
- **The old line's clock is old.** The other line's mark would expire its new sessions on contact. A process that was serving a moment
  ago, and meets a clock further ahead than time explains, touches its recent sessions first.

## Three seeds that had been explained away

| Seed | We had said | The fix |
| --- | --- | --- |
| 25110 | No server could know of a swap that only a muted primary had seen | Acks honour the old record until the standbys have synced the new one |
| 20700 | Each jump of the clock costs a second of retention | A tick longer than 0.5 s counts for nothing |
| 20358 | | The harness's second drain of one server outlived the first, and killed it |

## A lead that gave nothing

In one real run of 83, an outdated server restarted alone, the other two followed, and no phone resumed within 20 s. We drew 1,500 such
schedules in the simulator, with three phones, varying the disk's age, the order, the delays and whether links closed. At 860d88a every
phone had resumed 3.1 s after the last start, and now 3.0 s. A later 900 had up to 12 phones, wiped disks too, and up to 35 s between starts:
the slowest resume was 3.7 s, and no phone got an error. The cause is unknown. One candidate is gone: the outdated server used to
lead the recovery if it was first in the record, and then had to fetch everything through a [catch-up that could stall](catch-up.md).
