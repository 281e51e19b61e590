# A deposed primary sent one more token

State: fixed

Found by: [the nineteenth check of the promises](../promise-checks.md#the-nineteenth-check)

## How it showed

A hub woke from a pause and sent one token, 1 s after the next epoch's first. The token stood. The check held that against "a deposed primary acknowledges nothing more".

## What caused it

The sentence promised more than any design can keep. A process can be paused between its last look at the epoch and its `send`.

The simulator gives the same history. A primary is paused just after it has sent a write. The standbys save and confirm it, and one of them then takes over with that token. The old primary wakes, reads the confirmations that lay in its sockets, and sends the ack before it learns of its successor.

No text is at risk. A standby confirms nothing of an older epoch once it has given its copy to a successor, so whatever the old primary can still acknowledge is in the new one's text, at the same position. A batch that ends after the pause is never confirmed, and so never acknowledged.

The check's own record was not kept, so it is not proved that its token took this path.

## The fix

The architecture page and the list of promises now say what holds: a deposed primary acknowledges nothing that its successor lacks. No code changed.

Dropping acks after a long pause would only make the case rarer, and would withhold saved tokens from riders who have yet to reach the successor.

## Why the stronger sentence cannot be kept

Take a primary whose last instruction before `send` has run. In one history the next runs at once, and the ack is owed. In the other the process is frozen there for a minute, and the cell must have a successor within 5 s.
The process cannot tell the two apart, since it runs no instruction in between. The successor cannot wait for it, since a frozen server looks like a dead one.

| Option | Why it does not restore the sentence |
| --- | --- |
| A lease, which the primary checks before each ack | The pause can fall between the check and the `send`, or the bytes can lie in the kernel's buffer. |
| Phones ignore an ack from an older epoch | The ack is still sent, and a phone that has not met the successor cannot know. The others would only throw away tokens that are saved. |
| The successor cuts the old primary's power or network first | It works, but needs a device that can be reached during the very cut that caused the failover. |

What a rider needs is that no ack is ever taken back, and the weaker sentence gives that with no assumption about time.

## What it cost

Nothing.

## The tests

`tests/sim/test_deposed_primary.py` pauses a primary during a save and during a batch. The first sends a late token and the second none, and both agree with the successor.
