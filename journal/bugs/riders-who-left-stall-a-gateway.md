# After a failover, riders who had left stalled a gateway

State: fixed

Found by: a tester of the riders' gateway

## How it showed

1,500 riders had each stored a response and left, and their tokens had expired. After a failover, other riders' continuations took up to 15 s.

## What caused it

Every 10 s the gateway asked the cell about each rider's erasures. The failover had closed their links, so it dialled for all of them, was denied, and dialled again in the next round.

## The fix

No link is dialled for a rider who has no request under way. Her phone drops its text and its key, so her responses stay sealed, and it asks for the key if she returns. Skipping only expired tokens would have left a burst of handshakes after each failover. The longest continuation then took 0.1 s, and the gateway 8% of a core.

## The test

`test_no_link_is_dialled_for_a_rider_who_has_left_and_she_still_has_her_response` in `tests/gateway/test_going_on.py`.

## What it cost

If she is erased meanwhile, her sealed responses take room until they expire. No server gives their key again.
