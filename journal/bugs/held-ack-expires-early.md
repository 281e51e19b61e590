# A reply whose last ack was held expired early

State: fixed

Found by: `chaos`, in seed 311000835 of the fleet `first`, at 80c575f0

## How it showed

A reply was gone 14.4 s after its last ack, with a retention of 15 s.

## What caused it

There were two causes, one in the product and one in the judge.

A token is stamped with the second in which it is made, and its ack goes out once its write is saved. The last tokens were stamped at the end of second 25, and a slow disk held their acks for 1.1 s.
The clock runs only one second ahead of what is confirmed, and each mark stays one second further back, so the design meant to cover that. It had two gaps:

- A second that had waited for its confirmation ended at the next tick, and the following one was dated up to 0.1 s earlier, to make up for the ticks' spacing. A script gave 14.94 s.
- The clock waited for the first write of its second. Tokens that no reader is waiting for are written a little after they are stamped, so a heartbeat could be that write. The reply could then lose a whole second.

In the seed, the server's clock was also 4% fast. By that clock the reply was kept for 15.0 s. The judge allowed for a slow clock where text is overdue, but nothing for a fast one where it is early.

## The fix

A second does not end while any write with the last second's stamp is held, and it lasts until a heartbeat after that was last seen (`Ageing.served`). The seed passes with that alone.

Other seeds would not, so the judge now counts a cell's service by the true rate of the fastest clock that serves it (`ServedTime.seconds`). Where no clock is fast, it is as before.

| Option | Why not |
| --- | --- |
| Keep every session a second longer | It hides both causes, and the judge of overdue text would have to allow more. |
| Stamp a reply again when a late ack goes out | The ack would be out before the new stamp was saved, so a crash would undo it. |
| Count no time while a write is held | With disks that stay slow, the clock would fall behind for good, and text would outlast its retention. |

## What it cost

A write that is held for over 0.9 s now delays its cell's clock by up to 0.1 s more.

## The tests

`tests/sim/test_held_acks.py` holds an ack for a range of times, and lets a heartbeat overtake a write. A reply that goes two seconds early is still caught, with a true clock and with a fast one.
