# One stalled disk kept a cell dark

State: fixed

Found by: [a second attack on the newest rules](../independent-check.md#a-second-attack-on-the-newest-rules)

## How it showed

In these histories no text was lost, but no token came, though sound servers could have served.

1. A server is dead, and the power fails. The disk of the server that recovers the cell fills or stalls as it claims.
2. One of a site's two machines is dead, and the other's disk fills. The first returns. The cell changed hands about once a second, and on real processes was still dark after 25 s, whichever disk was full.
3. The record names only two servers. One dies and the other's disk fills, and then two sound candidates come back.
4. A site's disk is drained, and the home's disk fills. Another server recovers the cell, and the home then restarts with room.

## The cause

1. A primary with a stalled disk stands aside once a sound standby confirms its writes. In doubt none may confirm until the record has the doubt, and that waits for the primary's own disk.
2. The stalled process was still listed, and answered, so each election ended in a takeover. Only a census lets a primary count on the site's restarted process, and no takeover took one.
3. Only the servers that the record names run an election. The stalled one recovered the cell, stood aside and recovered it again, and never named another.
4. The primary still heard the drained machine, which its census had met. So it never stood aside for another census, though it sent that machine no writes.

## The first fixes

1. A sound standby that has been filled is enough (939582e0). The test is in `tests/sim/test_doubt.py`.
2. If the site's listed processes are stalled and both machines answer, the election ends in a recovery (4e226399). The test is in `tests/sim/test_site_disk.py`.
   On real processes, tokens then came 1.9 to 5.4 s after the second machine was started, in six rounds at a load of 36.
3. A stalled server's recovery also names the best placed server, as a disk that vouches for nothing (63392a20). The test is in `tests/sim/test_unfit_standbys.py`.
   In the simulator the cell is then served after 7.0 s, which still misses the 5 s, since the stalled server first waits 3 s for a better one.
4. Only a machine that is sent writes counts as heard (e546a4f1). The test is in `tests/sim/test_site_disk.py`.

None changes which claims are safe, so the model is as it was.

The second rule alone did not do. A takeover was claimed before the unlisted machine had been asked, and the cell stayed dark for 6 s in one history, and all of 18 s in another. So such a takeover now waits half a second for that answer.

## One rule for the second and third

A server whose disk has stalled counts only as a copy to merge (1fb887ba). It does not stand for its site, and it [calls on the spares](standbys-that-cannot-reach-the-store.md). That replaced both fixes and the half-second wait.

- With no sound machine on site, nobody claims the cell, and the servers say why. If the stall ends, a takeover follows with no doubt, in 0.3 to 0.5 s in the simulator. If the other machine returns, a recovery does, in 1.0 to 1.2 s.
- The third history is served after 3.4 s instead of 7.0 s.

At first that wait used up the time in which the best placed server goes first. On real processes the stalled home then won the recovery and stood aside, which cost a second. That time now begins when the site is back (cff24235).

Counting a stalled process as restarted would be simpler still, but was not tried. A short stall while the home is dead would then put the cell in doubt.
