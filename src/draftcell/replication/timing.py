"""The spans that servers wait for each other. Each follows from the heartbeat or from a promise.

A timer that waits for another server adds the measured round trip to it. A wrong timeout can cause a needless
failover, but never loses a token.
"""

from draftcell.protocol.limits import PROMISED_RESUME_S, PROMISED_WAIT_S

HEARTBEAT_S = 0.1  # between a primary's writes at most, and between tries of anything that phones are waiting for
TICK_S = HEARTBEAT_S / 5  # between a server's looks at its timers, unless it is calm
NEXT_HEARTBEAT_S = HEARTBEAT_S - TICK_S / 2  # a wait that is over by the next calm tick, though this one was late
LATE_S = 3 * HEARTBEAT_S  # after this, a server goes on without another if it safely can
ANSWER_S = 5 * HEARTBEAT_S  # a question is answered within this, and its answer holds for as long
STOPPED_S = 2 * LATE_S  # a primary that has heard no follower for this long calls one more
ABSENT_S = PROMISED_WAIT_S / 2  # a server that says nothing for this long is not counted on
FRESH_S = PROMISED_WAIT_S - ANSWER_S  # an older confirmation no longer shows who leads the cell
LIVE_S = int(PROMISED_WAIT_S)  # of a cell's clock, within which the sessions being served were nearly all touched
GIVE_UP_S = PROMISED_WAIT_S  # on a stream or a link, which then starts afresh
AUDIT_S = PROMISED_RESUME_S  # between looks at things that no phone is waiting for
PROBE_EVERY_S = 4.0  # between tries of what only a failover needs. One that is not answered by the next has failed.
