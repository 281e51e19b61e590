# Saying what would make the next failover fail

## The problem

With etcd dead, every phone denied, or one server on another secret, `status` said "serving" and no metric moved. All were true of the
present: a healthy cell uses neither etcd nor the links between its standbys. Each fault would have shown at the next failover.

## Decisions

**Try it first.** Every server reads a record every 5 s. A standby calls the other standbys every 2 s, and the shaper every 10 s. The calls reuse
messages that change nothing, a pre-vote that no election counts and a share change of epoch 0, so released servers and shapers answer them.
Fleet files are compared by a checksum of each part, which rides on a link's echo when it changes. Paths and the model's local settings are left out.

**One list, ranked.** The page, `status`, `/health` and the metrics each had their own idea of health. They now read one list of concerns. The
metric's label is the cause and never the text, so its series are fixed.

**`/health` stays narrow.** Failing it for a dead etcd would take every server out of a load balancer at once. Failing it for denials would let any
stranger with a bad token do so to a quiet server. It fails only while phones are not being served.

**The certificate in use is checked, not the file.** A handshake in memory gives its dates, and needs no X.509 library. The public calls give
only the leaf, which missed intermediate authorities, so the chain comes from the `ssl` module's private ones. A test would catch their loss.

## The false outage

A primary that woke from a 6 s pause exported a 6 s wait, which paged, though its phones had moved on after a second. Dropping long waits would hide
real ones. A wait is now measured up to the last write that the standbys confirmed, and a slow save's times are held until a later write is
confirmed. A deposed primary never gets that confirmation. The price is that a real stall shows as a wait only when it ends; until then it is `waiting`.

The first version compared the page's clock with the core's, which differ by the start of 1970. The simulator has one clock, so only the test
on real processes caught it.

A jump of the system's clock was suspected of the same false wait. On a real process it causes none, since the core's clock is monotonic.
The simulator's jump moves that clock too, and there it cannot be told from a pause.

## A ranking that can be read

Sorting by the wait now going on put a new phone on top each second, since every phone's wait is a sawtooth. The server now gives the longer of
the last whole wait and the current one, and the page keeps each phone's peak for 30 s. Even so, hundreds of phones tie within 10 ms under `flow`,
so the order is also held for 10 s.

## Another model's name

The released gateway ignored `model`, so an app that asked for a large model got a small one's reply. Refusing every other name, as vLLM does,
would break the manual's own `model="hash"` on a real model. So that and a few names that mean no model still pass, and the rest get a 404.

## Each cause once

One dead server of 40 put a warning on 33 rows of `status` and on 32 lines below, since every neighbour said that it missed it. The command now prints causes first, joins those that read the same,
and leaves out those that only echo a server that is down. Rows give a state and no cause.

A rolling restart used `status` as its check, but a cell replaces a dead standby, so it exited with 0 while the server was down. It now exits with 3. Using 1 would have made a dead
server look like a dark station. A large fleet always has some dead, hence `--without`.
