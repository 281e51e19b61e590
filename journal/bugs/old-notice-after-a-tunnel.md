# After a tunnel, a phone calls a replaced notice current

State: fixed

Found by: a tester of the clients, at 8abbf692

## How it showed

An idle JavaScript client lost its radio for 20 s. It said "All trains are running" 30 s after "The station is closed" was published, and asked with it.
So did a Python client or a gateway that was suspended through the tunnel. `prefixes()` had the same fault in both.

## What caused it

A notice is current if the primary's last `Status` names it, and nothing checked properly how old that word was.
JavaScript has no timer while idle, and did not look at all. Python looked at a time that it moves forward after its own stalls, so that it closes no sound link. That is right for closing links, and wrong for trusting them.

## The fix

Each link has a `Contact`, which is the same in both clients and needs no timer. `notice()` and `prefixes()` answer only if the primary's link was heard in the last 2.5 s, by the monotonic clock and by the date.
After any longer gap they first send an `Enquire`, and wait for its answer. A link keeps its order, so all older news has come by then. A dead link is found and replaced by the usual rules.

| Option | Why not |
| --- | --- |
| Only count stalls as silence | A process that wakes first reads the heartbeats that came before the radio went, and they look new. A laptop's monotonic clock also stops while it sleeps. |
| Prove the link with a call, which a `Status` answers | That cannot be told from an old heartbeat. `Kept` repeats the enquiry's serial. |
| Enquire on every call | Simpler, but it adds a round trip to each question, and two to each of a gateway's. |
| Close the link after a gap | A running reply would pay for a handshake. |

## What it cost

One round trip on the first call after a silence, a handshake of over 2.5 s, or a jump of the date. The time was not measured. A notice can still be up to 2.5 s old.

## The tests

The scripts about sleeps, freezes and idle phones in `tests/vectors/shared.json`, which both clients run.
