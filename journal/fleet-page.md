# The live page shows the whole fleet

The page knew only its own server's cells. It stayed green while another cell was dark, and after 5.3 s with no primary it gave a rider's longest wait as 0.5 s.

A server now answers `/fleet` with the overview that `draftcell status` prints, so causes are merged in one place. It surveys only while a page is open, all pages share the answer,
and it averages at most 50 calls a second. With 270 stations the picture can therefore be 5.4 s old, plus the survey's own time.
Against 270 mock servers with TLS, a survey took 1.35 to 1.41 s, nearly all of it CPU, and gave 89 KB (three runs, at a load of 54 on 32 cores). That is a fifth of a core while a page is open.
Each survey makes new connections. Keeping them was not tried, and the effect on that server's riders was not measured.

Considered and not built:

- **The browser asks every server.** That is 270 calls for each tab, and a second copy of the logic of causes.
- **Any page may read any server,** so that a far cell opens in place. The content security policy would name 270 origins, in a header of about 10 KB.
  A far cell is a link to its primary's page instead, which asks for the token again.

Until 0.7.0, no server timed a wait while none led, so the tab did, to within a poll of 1 s. It counts only while a standby also waits, since the browser alone may be cut off. A tab opened later misses that wait.
With the store locked and the primary killed, a rider waited 5.15 s and the page said 4.99 s (one run).

The first browser test never turned green, and the page was right: a server with workers and one without each said that the other's fleet file differed.
The checksum was of an encoding that omits defaults, which a worker's copy of the settings did not omit. It is now of the settings' full text.

## Timing an outage, in 0.7.0

The tab's own timing was wrong whenever the tab had not been watching. With two of three servers killed, a tab that was opened 25 s later said "No phone." With all three killed, an open tab showed 0.08 s for 17 s. A hidden tab counted from its last look, and gave 59 s for 18 s.

The rule now is that an outage began at **the latest time at which anybody knew the cell to be served**. Each server gives its own such time, and the phones whose replies were under way in its copy. The tab is one more witness, if it was watching.

- A standby's time is that of the last write it heard. A primary that cannot serve goes on writing, so a write counts only while the cell's clock of service moves.
- A link that closes leaves no time, so the standby takes the middle of its last second. My first version did that whenever the link was closed. After a pause it closes much later, and the wait came out 1 s short.
- My first version also took the tab's last sight of a serving primary. A primary says that it serves for 1.5 s after its standbys die, and the page was 1 s short again. The tab now takes the primary's last confirmed write.

Here are single runs in Chromium, on a machine with a load of about 40, before those last two changes. The page's figure can be a second old.

| Killed | The phones had waited | An open tab, reloaded once | A tab opened in the outage | In 0.6.0, that tab |
| --- | --- | --- | --- | --- |
| The primary and a standby | 44.0 s | 43.8 s | 43.8 s | "No phone." |
| Both standbys | 44.0 s | 43.6 s | 43.2 s | Right |
| All three, and one restarted | 44.0 s | 43.7 s | 23.5 s | "No phone." |

In the last row nobody that the new tab can ask saw the outage begin, so it says "over". A restarted server could read the time of its last write from its disk, but that would trust a date across a restart, which nothing else does.
With both changes, the first two rows were run again. The page was 0.03 to 1.1 s behind the phones in the outage, and afterwards gave 42.90 s for 42.95 s, and 41.40 s for 41.41 s.
A later check read the page at each of its updates, 12 times in each of those two outages: in an open tab, after a reload and in a new tab. It was never more than 0.3 s from the phone, and afterwards gave 16.30 s for 16.35 s, and 17.02 s for 17.03 s.
A reply counts as waiting until service returns, even if its rider has given up.

Considered and not built: a standby that tracks each session's length every second. That gives each phone its own start, but costs a walk over every copy's sessions while all is well. Now the walk is made only in an outage, and only for an open page.

## With 270 stations

Against a made-up survey of 306 cells and 300 servers (154 KB), drawing the fleet took 8 to 14 ms with eight rows, and 42 to 76 ms with all of them. The page was not opened on a real fleet of that size.
When none of its cell's servers answers, the page asks the others that it may call, one a second, and stays with the first that answers. Those are the servers that share a cell with its own, so at most about fifteen.
