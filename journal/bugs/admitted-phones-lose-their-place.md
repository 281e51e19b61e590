# Admitted phones lost their place to newcomers

State: fixed

Found by: the review of 0.3.0

## How it showed

1. A rider asked in a cell that was holding new sessions back, moved, was served in the next cell and returned within 10 s. Its reply then waited 7.7 s with the newcomers.
2. After 16 s without radio, new requests took the cache before all replies had resumed, and resumes took 11 s.
3. In a full cell, an old ask that TCP delivered late was refused, and that freed the seat and share of the same phone's reply. It happened to a reply whose link was lost, and to one that had ended but whose last ack was not yet out.

## What caused it

1. The old seat was still marked as not admitted, and the mark was cleared only for seats inherited in a failover.
2. Every seat was freed after 10 s, although nobody could have used it.
3. A refusal freed any seat that was not having turns.

## The fix

1. A resume of a reply that has tokens clears the mark (`CellScheduler.expect`).
2. The seats' clock stands still once no phone of a crowd has been heard for 3.2 s, for two minutes or half the retention at most (`Seats.tick`). Any message starts it again, and nearly 7 s are then left.
   At first those seats went on renewing their sessions, which `chaos` found as text that stayed two minutes too long. A silent cell's seats now renew only a session that would expire under them.
3. A request on one link frees no seat whose reply is owed on another, or whose phone is expected back (`Seat.owed_elsewhere`).

## The tests

`tests/sim/test_kept_seats.py`.

## What it cost

If every phone of a full cell vanishes without a word, the first newcomers may be refused for 7 s, however late they come within two minutes. The silent replies go on taking turns until they end.
A cell in which any phone is still heard, such as a gateway's on a wire, frees silent seats after 10 s as before. Their replies [resume wherever the pool has room](resume-refused-with-room-in-the-pool.md).
