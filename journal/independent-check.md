# The independent check

The project's own checker and simulator share the server's reading of the promises. `tests/independent` was written from the
documents alone, without reading the source: its own phone client, target, fault driver and two checkers. Each check is shown to fail on
a planted violation.

The target is a pure function, so a lost token is simply made again, and comparing tokens can never show the loss. The check
therefore resumes from earlier positions, and demands that the first ack reach all that was acknowledged before the request was sent.
That is what found the worst bug below; a client that always resumes from its newest position would not have met it.

## Runs on shared cores

All ran on three cores (run 8 on five) of a 32-core Intel Xeon virtual machine, shared with other work, at a load average of 17 to 39.
"Late" is the longest that the check's own phones were held up. The policy is `flow` unless one is named. "Chosen" faults were picked with `--only`.

| Run | Commit | Layout | Seed | Faults | Sessions | Tokens | Late | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | before a2dd21a | sqlite, `loose` | 1 | 2 | 1,072 | 30,530 | 0.3 s | Held |
| 2 | a2dd21a | network | 627404 | 9 | 11,339 | 820,166 | 1.1 s | **45 lost and 2 slow resumes (A)**; 2 long waits (load) |
| 3 | a2dd21a | sqlite | 70361 | 26 | 10,149 | 647,425 | 0.5 s | **9 waits over 2 s (B)** |
| 4 | c0b4108 | etcd, chosen | 147725 | | | | | No verdict: the driver crashed on a subfolder while corrupting a data folder |
| 5 | 7fda159 | etcd, chosen | 594664 | 20 | 7,753 | 491,314 | 0.3 s | **6 waits over 2 s (B); 7 limits (C, D)** |
| 6 | d5748c7 | network | 292394 | 31 | 13,237 | 949,992 | 0.9 s | **1 close with no reason (D)** |
| 7 | 23d3100 | sqlite | 270947 | 34 | 10,278 | 695,548 | 0.4 s | **1 close with no reason (D)** |
| 8 | 9bcf2ec | secure | 493054 | 18 | 4,525 | 280,113 | 1.6 s | **42 waits over 2 s (F)** |
| 9 | 9bcf2ec | expiry | 673682 | 20 | 6,197 | 391,423 | 0.8 s | **53 waits over 2 s (E)**; 4,334 sessions expired, none early |
| 10 | 37cbdb0 | network, `cohorts`, chosen | 313430 | 24 | 8,109 | 517,358 | 1.4 s | Held |
| 11 | baa8d4d | sqlite, `loose` | 899190 | 17 | 3,060 | 130,727 | 0.6 s | Held |
| 12 | baa8d4d | etcd, `lockstep` | 770136 | 15 | 1,970 | 61,264 | 1.3 s | **231 slow resumes** (load) |
| 13 | a9e3d83 | sqlite | 726700 | 17 | 5,335 | 318,267 | 0.7 s | Held |
| 14 | a9e3d83 | network | 865758 | 15 | 5,760 | 377,309 | 0.9 s | Held |
| 15 | a3f6443 | secure, chosen | 557034 | 18 | 4,310 | 267,967 | 2.7 s | **175 waits over 2 s (F)** |
| 16 | 73ad24e | network | 761364 | 28 | 12,509 | 887,140 | 0.8 s | Held |
| 17 | 73ad24e | sqlite, chosen | 564561 | 18 | 5,298 | 331,001 | 0.8 s | **3 phones briefly with no share (G)** |

No run showed a wrong token, a gap, two primaries in an epoch, or an answer from a deposed primary.

The second checker of `draftcell bench` agreed with the first on every verdict, and on goodput to 0.01 tokens/s.

| Commit | Scenario | Seed | Sessions | Tokens/s | Longest wait | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 205ed66 | `faults`, `loose` | 8 | 2,449 | 2,408 | 5.26 s (power cut) | Held |
| 205ed66 | `overload`, `loose` | 6 | 2,005 | 3,285 | 0.96 s | Held |
| 205ed66 | `match-day`, `loose` | 9 | 2,377 | 5,732 | 1.01 s | Held |
| 9bcf2ec | `faults` | 986010 | 4,843 | 5,634 | 5.93 s (power cut) | Held |
| 9bcf2ec | `overload` | 404841 | 2,785 | 6,444 | 1.42 s | Held |
| 9bcf2ec | `match-day` | 493633 | 2,678 | 6,701 | 1.82 s | Held |
| a9e3d83 | `overload` | 582637 | 2,571 | 5,637 | 1.67 s | Held |
| a9e3d83 | `match-day` | 673739 | 2,170 | 4,606 | 11.7 s | **432 waits over 2 s** (load) |
| c7c7342 | `match-day` | 375266 | 2,153 | 5,093 | 1.91 s | Held |

These goodput figures are bound by the three cores, and are not the product's.

## Runs on eight cores each

The check was repeated once the fixes were in. Three runs went at a time, each on its own eight cores of the same machine, at a load
average of up to 18. Every run that was started is listed. Runs 18 and 19, with the first two bench runs, are the default command.

The promises had gained a reserve, and with it the loss of both standbys at no extra time. No fault aimed at that, so `both_standbys`
was added for runs 26 and 28 to 30. Run 26 played it eight times. It changes the order of faults that an older seed gives without `--only`.

| Run | Commit | Layout | Seed | Faults | Sessions | Tokens | Late | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 18 | d560a04 | sqlite | 779516 | 14 | 5,286 | 329,373 | none recorded | Held |
| 19 | d560a04 | network | 753508 | 16 | 11,290 | 804,835 | 0.3 s | Held; 899 moves |
| 20 | d560a04 | secure | 494920 | 31 | 6,595 | 447,416 | 2.0 s | Held |
| 21 | d560a04 | etcd | 282717 | 27 | 8,994 | 583,331 | 0.2 s | Held |
| 22 | d560a04 | expiry | 755146 | 28 | 9,504 | 623,776 | 0.5 s | Held; 7,496 sessions expired, none early |
| 23 | d560a04 | sqlite, chosen as in run 17 | 564561 | 19 | 6,163 | 376,465 | 0.4 s | Held; no admitted phone was ever below its floor |
| 24 | d560a04 | etcd, `lockstep`, as in run 12 | 770136 | 15 | 2,187 | 72,002 | 0.3 s | Held |
| 25 | d560a04 | network | 279378 | 40 | 25,911 | 1,947,470 | 1.6 s | Held; 2,234 moves |
| 26 | d560a04 | network, chosen | 602304 | 25 | 11,382 | 838,101 | 0.4 s | Held; 1,183 moves |
| 27 | d560a04 | secure, chosen as in run 15, for 75 s of its 90 | 557034 | 15 | 3,832 | 247,531 | 1.6 s | Held |
| 28 | 1b70b6a | secure, `cohorts` | 700238 | 19 | 3,729 | 226,745 | 1.4 s | Held |
| 29 | 1b70b6a | sqlite | 530881 | 38 | 11,937 | 782,034 | 1.2 s | Held |
| 30 | 1b70b6a | network, `loose` | 58166 | 37 | 8,542 | 537,930 | 1.2 s | Held; 2,288 moves |

| Commit | Scenario | Seed | Sessions | Tokens/s | Longest wait | Result |
| --- | --- | --- | --- | --- | --- | --- |
| d560a04 | `overload` | 831410 | 2,922 | 6,783 | 1.42 s | Held |
| d560a04 | `match-day` | 416418 | 4,519 | 13,357 | 0.97 s | Held |
| d560a04 | `match-day` | 673739 | 4,556 | 13,321 | 0.97 s | Held |
| 1b70b6a | `faults` | 835930 | 5,061 | 6,033 | 5.35 s | Held |

## Runs after three more fixes

Three fixes came later: to a handover on a shared verifier (bc9825b), a spare server's old copy (36b0ce9) and a client's link (7569913).
The check was repeated with fresh seeds, two runs at a time on eight cores each, at a load average of up to 13. Every run that was
started is listed, and none brought a new finding. Runs 31 and 32, with the two bench runs, are the default command.

No run was aimed at these fixes, so they show only that nothing checked here broke. The fault runs use the check's own phones, and so
do not exercise the fix to the client.

| Run | Commit | Layout | Seed | Faults | Sessions | Tokens | Late | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 31 | f6bb9a5 | sqlite | 844540 | 17 | 5,420 | 337,117 | 0.2 s | Held |
| 32 | f6bb9a5 | network | 936695 | 17 | 10,519 | 755,527 | 0.3 s | Held; 822 moves |
| 33 | f6bb9a5 | network, for 190 s | 330311 | 38 | 24,383 | 1,861,931 | 1.4 s | Held; 2,097 moves |
| 34 | f6bb9a5 | expiry, for 130 s | 157340 | 27 | 8,723 | 560,940 | 0.3 s | Held; 6,561 sessions expired, none early |

| Commit | Scenario | Seed | Sessions | Tokens/s | Longest wait | Result |
| --- | --- | --- | --- | --- | --- | --- |
| f6bb9a5 | `overload` | 215058 | 2,892 | 6,695 | 1.36 s | Held |
| f6bb9a5 | `match-day` | 273642 | 4,598 | 13,322 | 0.98 s | Held |

## Findings

| | What happened | Outcome |
| --- | --- | --- |
| A | A rider who returned to an earlier cell, and resumed from a position that its stale copy reached, was served from that copy. Acknowledged positions were committed again, and a later resume failed. | Fixed in b0e38f3; not seen in 6,142 later moves |
| B | A repeated `Resume` restarted the phone's 2 s clock | Fixed in 1762ae4; not seen since |
| C | The protocol page said that a request beyond its limits closes the link, and that a wrong cell is `denied: `. Servers do neither. | The page was corrected. The check now expects `bad_request`, and a close with any reason. |
| D | A link that sent too fast sometimes ended with no reason | Fixed in 352fdf6; not seen since |
| E | After a handover with the shaper down, each resume waited 1 s for the shaper | Fixed in 9002b04; not seen since, though the timing that shows it is rare |
| F | In a planned handover, `flow` had already left some phones waiting 1.3 s, and those with no spare link then had to dial | 9002b04 serves everyone first, and the promise is now 5 s for such phones. In run 15 all 175 had to dial with TLS, and the longest wait was 4.85 s. The check still demands 2 s, so `faults secure` can fail within the promise. It did not in runs 20, 27 and 28. |
| G | After a takeover, three resumes were admitted 0.14 to 0.19 s before the shaper had their shares | Not seen in runs 18 to 30, of which 23 has the same seed and faults. The cause was not established; it may have come from the fix of E, or from load. |

## Failures put down to load

- Run 2: the two waits began as the phones' own process stalled for 1.06 s.
- Run 12: after a power cut, a server took 4.1 s from launch to listening, against the usual 1 s. Tokens came 1.2 s after that,
  0.2 s too late.
- `match-day`, seed 673739: the packed cell's shaper ran up to 2.27 s late, and its primary was unlisted as other cells' standby every
  few seconds. Two phones waited 8.1 s and 11.7 s, probably redialling through that shaper; that was not confirmed.

Run 12 and that `match-day` were each repeated once on eight cores, and held. The code had changed too, so that fits load as the
cause without proving it.
