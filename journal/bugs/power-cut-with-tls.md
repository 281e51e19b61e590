# With TLS, a full cell's weakest phones resume late after a power cut

State: open

Found by: [measuring how phones reconnect](../reconnecting.md#what-is-left)

## How it shows

Of 990 phones, 17 missed the 5 s, all with a weak signal. With 800 phones and everything on three cores, the last resumed after up to 6.7 s.

## What causes it

Every phone needs a handshake at once, and a full cell has almost no spare uplink to lend. Some shake hands with a standby first, and must do it again. Those causes were not separated from a shortage of CPU.

## The tests

None. The simulator has no TLS, and on real processes the result depends on the machine's speed. [Very weak phones](phones-too-weak-to-dial-in-time.md) have a test without TLS.
