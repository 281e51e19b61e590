# An error overtook the acks that came before it

State: fixed

Found by: the review of 0.3.0

## How it showed

`test_a_token_holds_one_seat_and_only_the_owner_resumes` failed now and then, once on a clean clone. A link whose seat had been taken read
`replaced`, and then an `Ack` of the reply that had just ended. A client stops at the error, so it also lost saved tokens that it was owed.

## What caused it

Acks and admissions wait in the outbox for their write. Refusals and most errors show nothing saved, so they were sent at once. One refusal
had already been moved to the outbox by hand, for the same reason.

## The fix

`Outbox.send` sends at once only if nothing is held for that link. Otherwise the message joins the link's last held one, and goes out with it. Every
refusal and error of the session manager takes that way. An objection to a new ask is still sent directly, since nothing has been held for its ticket.

## The test

`tests/core/test_message_order.py` makes writes slower than batches, so that an ack is always held. The flaky test is unchanged.

## What it cost

No further write, and one dictionary entry for each held message. A refusal to a link with a held ack waits for that ack.

## What was not chosen

Posting every refusal to the outbox is simpler, but a storm of refused newcomers would then cause writes.
