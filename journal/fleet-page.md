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

No server can time a wait while none leads, so the tab does, to within a poll of 1 s. It counts only while a standby also waits, since the browser alone may be cut off. A tab opened later misses that wait.
With the store locked and the primary killed, a rider waited 5.15 s and the page said 4.99 s (one run).

The first browser test never turned green, and the page was right: a server with workers and one without each said that the other's fleet file differed.
The checksum was of an encoding that omits defaults, which a worker's copy of the settings did not omit. It is now of the settings' full text.
