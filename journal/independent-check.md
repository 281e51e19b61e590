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

## Caches, prefixes, trees and skipped standbys

The check was extended for all that followed 0.1.0. Its phones now name prefixes, quote turns, draft trees and leave messages on links
that deliver them late. Its driver overlaps faults, restores and replaces etcd, rotates secrets, erases text and upgrades from 0.1.0. It
still shares no code with the product. This time the source was read too, to review the tests' limits and to trace each finding.

Two or three runs went at a time, on a shared 32-core machine at a load average of 15 to 54. Results are as the check gave them at the
time. Numbers in brackets are its own errors, listed below.

| Run | Commit | Layout | Seed | Faults | Sessions | Tokens | Late | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 35 | before 6f45b9c | etcd | 793075 | 7 | 3,203 | 184,092 | none | 2 limits: the check still expected 16 kB |
| 36 | 6f45b9c | reserve, chosen | 164834 | 17 | 6,820 | 460,973 | 1.9 s | 4 short answers (check's error, 1) |
| 37 | 6f45b9c | cache, chosen | 35336 | 14 | 3,772 | 203,183 | none | **Slow resumes with every cache cold (H)** |
| 38 | 6f45b9c | sqlite, upgrade | 639745 | 7 | 3,424 | 193,658 | 0.1 s | 0.1.0 obeyed late messages; 9 short answers (1) |
| 39 | 95d7cfc | cache-network, chosen | 412652 | 14 | 8,951 | 596,029 | 0.3 s | **Exit code 70 (J); waits across a split (K)**; 13 short answers (1) |
| 40 | 95d7cfc | small-cache, chosen | 654219 | 18 | 1,399 | 58,498 | none | **17 seated phones refused (I)**; 21 returning ones waited (H) |
| 41 | 08c2439 | cache-network, upgrade | 231949 | | | | | Did not start: 0.1.0 has no cache settings |
| 42 | 08c2439 | network, chosen | 619829 | 17 | 20,485 | 1,585,179 | none | 9 waits across a split (K); 8 short answers (1) |
| 43 | f027276 | network, upgrade | 582198 | 13 | 11,344 | 838,527 | 0.2 s | 8 resumes of another phone's session were refused, not denied, until the upgrade ended |
| 44 | f027276 | secure, upgrade, chosen | 160375 | 13 | 4,398 | 284,715 | 1.0 s | **A wiped server refused its 0.1.0 peers (L)** |
| 45 | f027276 | reserve | 248368 | 29 | 6,624 | 441,561 | 2.1 s | 61 waits (2); 44 slow resumes (3, and load); 1 phone briefly with no share, not traced |
| 46 | a3aa8dd | network, chosen | 724036 | 12 | 17,235 | 1,310,536 | 0.1 s | Held |
| 47 | 1a195c4 | small-cache, as in run 40 | 654219 | 18 | 2,254 | 118,232 | none | No seated phone late; 21 returning ones waited (H) |
| 48 | 1a195c4 | cache-network, chosen | 440542 | 21 | 9,749 | 667,567 | 0.1 s | **3 phones briefly with no share (M)** |
| 49 | 1a195c4 | reserve, chosen | 427078 | 23 | 7,976 | 538,418 | 1.9 s | 1 wait (3) |
| 50 | 1a195c4 | cache | 630948 | 27 | 5,153 | 276,910 | none | 3 short answers (1); 24 with no share under two old disks; 1 wait on a link that the phone dropped |
| 51 | e3aad1b | cache-network | 268521 | 40 | 13,340 | 922,817 | 0.5 s | Held; 2,811 moves |
| 52 | e3aad1b | small-cache | 330382 | 5 | 959 | 25,890 | 0.2 s | **A primary crashed (N)**, just after the record was deleted, so the cell stopped |
| 53 | e3aad1b | expiry | 707862 | 30 | 11,158 | 781,088 | 0.4 s | **A server never started again (O)** |
| 54 | 4961ace | cache, chosen | 146897 | 32 | 6,224 | 350,270 | none | 7 slow resumes after three primaries in 6 s (H); 1 with no share (M); 1 wait of a phone that asked again once admitted |
| 55 | 4961ace | network | 835092 | 35 | 27,161 | 2,083,994 | 0.7 s | Held; 2,363 moves |
| 56 | 757eb7f | cache-network, chosen | 74612 | 22 | 12,894 | 912,449 | 0.7 s | Held; 2,661 moves |
| 57 | c70ef3c | small-cache, chosen | 644977 | 32 | 4,937 | 304,771 | 0.1 s | Held |

| Commit | Scenario | Seed | Sessions | Tokens/s | Longest wait | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 95d7cfc | `assistant` | 371640 | 3,801 | 3,646 | 2.19 s (failover) | Held, with the cache's rules |
| 2f30a7a | `ranked` | 958178 | 2,683 | 7,962 | 1.32 s | Held |
| 2f30a7a | `standby-faults` | 77923 | 4,760 | 6,756 | 1.65 s | Held |
| 757eb7f | `assistant-fleet` | 470969 | | | | Stopped at its start, for want of cores |

### What they found

| | What happened | Outcome |
| --- | --- | --- |
| H | With a cache, a primary that is lost before another server has warmed up resumes in 5.6 to 6.2 s. A reply that gave up its seat waited up to 16 s for room in a full cache. | Prefill takes time and room, so the promises page now names these cases. It had not mentioned caches. |
| I | After one failover with a small cache, admitted phones were refused for up to 15.4 s. The heir kept room for replies that had been given up, and none for those with no token yet. | Fixed; gone on the same seed |
| J | A peer's request arrived after a stopping server had closed its database | Fixed in 34f722c |
| K | A rider who moves to a cell that can reach no server of the old one waits until the split heals | Unavoidable, and now on the promises page |
| L | With a secret, a server that is wiped during the upgrade refuses 0.1.0's tokens. The cell ran on one standby until the upgrade went on. | [Fixed](exceptions.md) |
| M | A phone had no share for up to 0.9 s. One had its reply finished, but not acknowledged, by a cut-off primary. Three had a late `Resume` and `Leave` on an old link, while no live link held the seat; that cause is inferred. | None of them resumed late. The second case was reproduced and [fixed](exceptions.md); the first is left. |
| N | A paused primary and its heir both opened one session, and disagreed on whether its first block was shared. The cache later held one copy's blocks and was asked for the other's. | Fixed in 12081a3. Our first guess, a drop queued behind a batch, was wrong. The crash was seen once, so its absence since proves little. |
| O | A flipped bit left `lineage.json` readable, and the server took its own folder for another fleet's | Fixed in 12081a3 with a checksum; a fault now aims at it |

No run showed a wrong token, a gap, a position committed twice, or another phone's text. Erased and expired text was in no file, also
after an old disk had returned.

### The check's own errors

1. Its phones claim fewer tokens than they hold, to expose short copies. While only old copies can answer, the server cannot know that,
   and rightly makes the tokens again. The check now allows this in those faults alone, and the phone then forgets the rest.
2. The driver copied etcd's folders on the thread that carries the wires between servers, and so cut them all for 2 s.
3. An expired session is refused, and not called unknown, while two servers are unheard. That is as documented.

### The tests' limits

Every change to a limit since 0.1.0 was read. The packaged scenarios, the ranked drafter and the stand-in's cache match their
specification. These were weaker than they needed to be:

| Limit | Now |
| --- | --- |
| The checker took the floor from the server's own constant | It has its own |
| A moving rider's share was excused if the cell was nearly full when the shortage ended | Only while all 1,000 shares are held |
| Storms got 3 s more after a restored record store | Only after a late disk. 199 storms with a restore passed without it. |
| A silent phone's seat could last 71 s, where the test had allowed 23 | 23 s again; it lasts 16.5 |
| The enforcer's test passed if a phone with 20% got one byte | It must get an eighth of what one with 80% gets |
| The stand-in's jitter was seeded from the clock | From the seed and the server's name |
| Simulated power cuts with a cache are judged only in storms, against a generous bound | Unchanged. This check allows 5 s plus the time to prefill the live text. |

## Relays, packed drafts and the writer process

The check's phones now pack drafts and ask for relays, and a few lie to get one. Its driver cuts 3% to 100% of the phones from the primary, one way
or both, and then loses or drains the relay or the primary. It floods through relays, slows and fills disks, kills writer processes, and restores
every disk to before an erasure. A new check, `unsaved`, allows no ack while every disk is stalled.

Up to five runs went at a time, on four to sixteen cores of a shared 32-core machine, at a load average of 10 to 94. Results are as the check gave
them at the time. Runs 58 to 76 were made while the code still changed.

| Run | Commit | Layout | Seed | Faults | Sessions | Tokens | Late | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 58 | b40fe48 | network | 425606 | 18 | 16,604 | 1,247,485 | 0.2 s | Held, with the check as it was before |
| 59 | b40fe48 | sqlite, chosen | 789897 | 13 | 6,214 | 382,985 | 0.2 s | **8 waits when a relay stopped (Q); 1 stall (P)**; 1 more wait, not traced; 1 slow resume (4) |
| 60 | b40fe48 | sqlite, chosen | 246120 | 15 | 5,396 | 330,666 | 0.1 s | **4 briefly with no share (M)** |
| 61 | b40fe48 | cache, chosen | 909735 | 19 | 5,051 | 286,366 | 0.1 s | **2 stalls (P)**; 19 with no share (5, and M) |
| 62 | 6bd88ab | reserve, chosen | 815065 | 18 | 6,725 | 451,858 | 2.1 s | **2 waits (P)**; 12 with no share (5, and probably M) |
| 63 | 644bd32 | cache-network, chosen | 988305 | 21 | 11,313 | 738,584 | 0.6 s | Held |
| 64 | 644bd32 | sqlite, upgrade, chosen | 137088 | 6 | 3,223 | 178,131 | 0.4 s | Held |
| 65 | 644bd32 | unshaped, chosen | 370799 | 18 | 9,766 | 643,820 | 0.3 s | 1 slow resume (4) |
| 66 | 784dd41 | network | 466870 | 43 | 30,030 | 2,249,536 | 0.9 s | Held |
| 67 | 784dd41 | small-cache, chosen | 197934 | 26 | 5,645 | 382,404 | 0.2 s | Held |
| 68 | 784dd41 | unshaped, chosen | 553203 | 2 | 3,544 | 204,459 | 0.3 s | Held |
| 69 | b226ca4 | cache | 605307 | 44 | 7,039 | 405,464 | 0.4 s | 70 slow resumes with every cache cold (H); 2 waits of 2.12 s in a drain, of phones that asked again once admitted |
| 70 | b226ca4 | secure, chosen | 119037 | 25 | 8,769 | 608,736 | 1.0 s | Held |
| 71 | 7d012c9 | reserve | 65626 | 32 | 11,192 | 789,252 | 3.2 s | Held |
| 72 | eec5b82 | expiry, chosen | 105826 | 31 | 12,562 | 836,864 | 0.6 s | **2 briefly with no share (M)** |
| 73 | 433be20 | etcd | 554579 | 8 | 2,561 | 131,347 | 0.2 s | Spoilt: the shell that started it hung up on etcd |
| 74 | 433be20 | cache-network | 54323 | 39 | 12,693 | 850,363 | 0.8 s | Held |
| 75 | 53fee80 | etcd | 76918 | 42 | 15,363 | 1,022,652 | 0.8 s | Held |
| 76 | 4583c3c | network, chosen | 808013 | 42 | 38,531 | 2,918,125 | 0.8 s | 1 wait of 2.11 s (T) |

These ran on the finished code, and on the fixes that followed. Four more were stopped in their first seconds, to start again on 64990fe.

| Run | Commit | Layout | Seed | Faults | Sessions | Tokens | Late | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 77 | 64990fe | network | 242790 | 51 | 34,201 | 2,590,287 | 0.7 s | Held |
| 78 | 64990fe | cache-network | 795345 | 46 | 15,603 | 1,058,570 | 1.4 s | 2 briefly with no share (M) |
| 79 | 64990fe | reserve | 596327 | 49 | 12,286 | 866,439 | 2.6 s | **3 replies outlived their time (R)**; 21 waits (T); 188 slow resumes and 74 with no share (load) |
| 80 | 64990fe | unshaped, chosen | 129681 | 28 | 17,316 | 1,173,455 | 0.6 s | 2 bad messages got no answer: a handover ended their relay |
| 81 | 64990fe | network, chosen | 900474 | 30 | 27,605 | 2,092,498 | 1.1 s | 3 briefly with no share (M) |
| 82 | 64990fe | cache, chosen | 267910 | 28 | 7,271 | 432,471 | 0.2 s | 1 wait of 2.54 s (T); 1 slow resume (6) |
| 83 | 64990fe | expiry, chosen | 988046 | 30 | 12,403 | 843,029 | 0.4 s | 1 briefly with no share (M); 1 slow resume (6) |
| 84 | 64990fe | sqlite | 844009 | 37 | 12,672 | 834,422 | 0.6 s | Held |
| 85 | 64990fe | secure, upgrade, chosen | 857974 | 12 | 5,626 | 367,547 | 1.7 s | Held |
| 86 | 64990fe | small-cache | 993343 | 26 | 4,622 | 298,861 | 0.2 s | Held |
| 87 | 64990fe | etcd, chosen | 564901 | 17 | 8,523 | 543,692 | 0.3 s | 209 short answers (S) |
| 88 | 64990fe | reserve | 520251 | 41 | 12,293 | 877,115 | 2.8 s | 132 slow resumes (load) |
| 89 | 64990fe | expiry, chosen | 640963 | 24 | 14,210 | 951,121 | 0.3 s | **4 replies outlived their time (R)** |
| 90 | 58953f7 | expiry, chosen | 761209 | 6 | 13,896 | 948,184 | 0.2 s | Held |
| 91 | 64990fe | expiry, chosen | 245966 | 5 | 11,957 | 790,593 | none | **203 replies outlived their time, 5 came back short, and 1 text stayed on disk (R)** |
| 92 | 58953f7 | network, chosen | 99235 | 37 | 29,735 | 2,286,249 | 0.7 s | Held |
| 93 | 58953f7 | expiry, chosen | 583903 | 23 | 13,406 | 923,433 | 0.5 s | Held |
| 94 | 4b092c5 | cache-network, chosen | 577115 | 20 | 15,025 | 1,036,496 | 0.4 s | Held |
| 95 | 4b092c5 | cache, chosen | 29119 | 18 | 8,169 | 506,654 | 0.3 s | 9 waits in a drain; the one traced was cut from the successor, so 5 s is promised; 1 slow resume (H) |
| 96 | 4b092c5 | network | 907198 | 38 | 25,161 | 1,887,957 | 0.9 s | 18 waits (T) |
| 97 | 4b092c5 | secure, chosen | 536770 | 29 | 9,865 | 680,296 | 2.2 s | 85 slow resumes, by about 0.1 s (load); 1 with no share (M) |

| Commit | Scenario | Seed | Sessions | Tokens/s | Longest wait | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 64990fe | `faults` | 503580 | 4,799 | 5,746 | 4.76 s | Held |
| 64990fe | `assistant` | 552681 | 3,773 | 3,654 | 2.22 s (failover) | Held, with the cache's rules |
| 64990fe | `ranked` | 8224 | 2,678 | 7,842 | 1.32 s | Held |

No run showed a wrong token, a gap, a position committed twice, another phone's text, an ack with no disk, or erased text that came back.

### What they found

| | What happened | Outcome |
| --- | --- | --- |
| M | The cause is now confirmed: a link that the phone has given up delivers a request and `Leave` late. | c004070 and 53a864b fixed the cases that were seen first. It remains while the phone has no link, or its reply is finished but not yet saved: 7 times from 64990fe on, for 4.2 s at most. None of them resumed late. |
| P | Two links of one phone asked within one save. The loser's `Refuse` overtook its held `Admit`, which then cancelled the retry, so the phone waited for ever. Relays made two live links common. | Fixed in 0a97239 and 1a5ec3b; not seen since |
| Q | The promises gave a standby's fault 2 s, but phones whose relay stopped waited up to 2.6 s | A phone now asks for another relay at once. The promises give a cut, or a relay's fault, 5 s. |
| R | A standby woke to held-up writes, took the primary's clock for a jump, and renewed its recent sessions. Expired ones came back. We first took this for load; the ages of the expired and the served replies, second by second, showed otherwise. | Fixed in 58953f7. `long_absence` aims at it: run 91 is before the fix, and run 90 after. |
| S | With etcd stalled, a skipped standby took over with the wiped primary, while the other holder was paused. Phones that claimed all they held were refused until it woke. Those that claimed fewer had the same tokens made again. | Left, as in the check's first error. Refusing every resume would stop the cell whenever two servers are lost. The check still reports it. |
| T | A primary that runs a ninth of the time still gives some tokens, and the next wait then spans its handover. Those that were traced lasted up to 2.65 s, and ended within 4 s of the fault's start. | Left. The check excuses only waits that began by 0.5 s after a fault, so it still reports these. |

In runs 79, 88 and 97 the check's one process of phones fell up to 2.8 s behind whenever all of them dialled every server with TLS. The slow resumes
that were traced began there. So this check does not show the 5 s with TLS after a loss of every link, although runs 70, 71 and 85 held.

The check's own errors:

4. A phone that dropped its own link got no new 5 s if it was already cut from its primary.
5. A phone that is cut off and asks for no relay falls silent, and may rightly lose its seat.
6. A phone that came back counted its time away as waiting, and so left 5 s between its first two requests for a relay.

### Stand-ins and syncs

| Question | Result |
| --- | --- |
| Does the new clock fire early? | Never in 200,400 timers. The median was 47 µs late with a server's slots, and 296 µs with a phone's. |
| Does the stand-in verifier give anything early or for free? | No. Its cost formula is unchanged, and verdicts still come out at a batch's end. |
| Are packed drafts cheaper than their bytes? | No. The shaper's charging is unchanged. |
| Does the writer process sync before it answers? | Under `strace`, none of 2,459 answers followed an unsynced write. |

### Changes to limits

The whole difference in `tests`, the checker and the simulator since 242aeaf was read, with two older changes.

| Commit | Change | Verdict |
| --- | --- | --- |
| 5093f9c | The watch is told of an erasure throughout 0.2 s, not after it | As strict: the same two sessions, and the same end state |
| a426581 | The watch passes over a late swap of an older version, after a rollback | Justified: tokens are still held to the newest record |
| 51cebc9 | A relayed status counts as its sender's | As strict. The older handover tests keep their limits, for phones without relays. |
| ddd3b87, 41c8a9b | A newcomer asks during a drain, and may wait while the recovery is past its bound | Stricter than before both. It may never be refused, and must be admitted within 5 s of the restart. |
| 7cf26d2, 12758d7, a58b04b | Tests read packed drafts and blocks | As strict |
| 795cf4f, a4ca0ae | The simulated operator gives up drains that block each other, and uses the server's own deadline | Justified: it removes a kill that was recorded as no fault |
| 5c8b620 | A phone must dial within 2 s, not 3.5 | Stricter |
| c8832bf | The week for 0.1.0's tokens is tested on the credentials, not through a restarted server | Slightly weaker. A real server is still shown to take and to refuse them. |
| 8bbb2e8, 14cd841 | Tests wait for a steady listing, and for open ports | As strict |
| f9ef883 | A rider who moves in on an old share keeps its 5 s | Justified. As first written it also excused a share lost after the resume; it no longer does. |
| e743210 | One test may take 900 s, not 300; two look at the front | Justified: that limit only catches hangs, and the test runs in virtual time |
| ee405db | 1.65 messages a turn, not 1.3 | No longer needed: a turn now takes 1.14. It is 1.3 again. |

### After the last fix

A second checker ran the same harness on 147cb8d, without TLS, with most faults striking while phones were relayed. Every promise held.

| Layout | Seed | Faults | Sessions | Tokens |
| --- | --- | --- | --- | --- |
| etcd | 991782 | 19: losses of relays and primaries, drains, cut wires | 10,590 | 701,843 |
| network | 670665 | 19: such losses, drains, rude phones | 25,092 | 1,943,894 |
| sqlite | 660928 | 14: reset links, drains | 11,550 | 755,599 |
| sqlite | 223248 | 5: links stalled for good | 5,973 | 393,581 |

Two more runs were spoilt by the checker's own wrapper. The commit before also held under the last row's faults, so these runs show only that the fix does no harm.

## Deadlines, the pool, hashes and guesses

The check was extended for all that followed 7c6e92c. Its new faults strike the server that hosts most sessions, in a recovery, in a drain and after a return home.
They kill a drained server that still hosts, lose two servers under a second apart, pause for about the silence limit, move trains of riders through a failover,
reload the corpus, and add four greedy phones. Its phones send true and false hashes, and it measures every ack's size.

Two checks needed a new idea, since a hash target hides both faults:

- **Where guesses come from.** Phones that never draft a right token ask for three kinds of reply: in the corpus, asked by many riders but not in it, and unique.
  They got 4.9 to 11.0 tokens an ack for the first, and 1.00 to 1.01 for both of the others. So the corpus works, and riders' replies feed nobody.
- **Copies that differ.** A plug-in passes its trial, and then gives another token one time in ten, going on from its own cache. Each ack must follow from what that phone was
  shown before. 7c6e92c fails this at once (run 120), and no later run did.

Two or three runs went at a time on a shared 32-core machine. "Load" is its highest load average, and was never low. Each long wait is now reported with the time
for which the check itself was held up during it. "(load)" means that this was large, or that servers logged stalls; it does not prove the cause.
Waits over 2 s in a planned handover are reported for every phone, although one with no spare link is promised only 5 s.

| Run | Commit | Layout | Seed | Faults | Sessions | Tokens | Load | Late | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 98 | 7a4b116 | cache-network | 975240 | 15 | 6,026 | 380,637 | about 50 | 0.5 s | Held, with the check as it was before |
| 99 | d2bcde6 | pool, chosen | 261482 | 11 | 3,256 | 965,774 | 47 | 0.3 s | Held, when judged again (7) |
| 100 | d2bcde6 | corpus, chosen | 59597 | 14 | 5,211 | 672,756 | 47 | 0.1 s | Held, when judged again (7) |
| 101 | bb23b56 | corpus-network, chosen | 976352 | 16 | 5,575 | 735,648 | 48 | 0.5 s | Held |
| 102 | e6d01d3 | full-pool, chosen | 962845 | 13 | 4,220 | 166,726 | 48 | 0.4 s | **41 waits, up to 5.2 s (U, V)** |
| 103 | e6d01d3 | cache-network, upgrade, chosen | 69587 | 12 | 6,381 | 406,211 | 48 | 0.7 s | Held |
| 104 | 6a95c58 | pool, chosen | 786841 | 22 | 5,287 | 1,658,773 | 52 | 1.1 s | 5 waits (load) |
| 105 | 6a95c58 | full, chosen | 928151 | 25 | 4,429 | 206,235 | 52 | 0.7 s | **78 slow resumes (W, X, and a power cut); 14 waits (V)** |
| 106 | 8007234 | reserve | 431240 | 15 | 5,509 | 361,531 | 45 | 3.6 s | 361 slow resumes, 147 waits and 8 with no share (load, with TLS) |
| 107 | decdbb3 | small-cache, chosen | 854754 | 22 | 3,886 | 237,939 | 49 | 0.3 s | Held |
| 108 | 04d7094 | full-pool, chosen | 169048 | 16 | 3,148 | 117,172 | 93 | 1.3 s | 543 waits, 102 slow resumes and 1 with no share; too loaded to tell |
| 109 | 04d7094 | secure-pool, chosen | 773312 | 14 | 937 | 303,365 | 93 | 3.0 s | 44 slow resumes and 18 waits after a power cut (load); 1 failed reload (8) |
| 110 | 84d5891 | wavering, chosen | 40816 | 12 | 1,877 | 103,169 | 77 | 0.1 s | 24 slow resumes (Y); 263 differing copies logged |
| 111 | 84d5891 | wavering-network, chosen | 927903 | 11 | 4,066 | 219,636 | 77 | 0.5 s | 27 slow resumes (Y) |
| 112 | 0d22d4e | wavering-network, chosen | 552308 | 24 | 5,182 | 298,572 | 66 | 0.9 s | 114 slow resumes (Y) |
| 113 | 0d22d4e | full, chosen | 166050 | 21 | 3,608 | 158,710 | 66 | 0.7 s | **23 waits (V); 28 slow resumes after a power cut (X)** |
| 114 | 1f18a74 | full-pool, chosen | 272620 | 15 | 4,179 | 175,067 | 66 | 0.7 s | **38 waits (V, and load)**; 8 slow resumes after a power cut |
| 115 | ad6afa2 | corpus-network | 930711 | 24 | 7,266 | 965,639 | 31 | 0.3 s | 3 slow resumes (Z) |
| 116 | ad6afa2 | cache, upgrade | 765154 | 26 | 4,255 | 207,364 | 29 | 0.1 s | 175 short answers (S); 81 slow resumes and 31 waits with cold caches after power cuts (H), the waits under a stuttering primary |
| 117 | d3fef88 | unshaped | 980166 | 30 | 11,275 | 719,345 | 57 | 0.2 s | 7 slow resumes (Z) |
| 118 | ec1781a | pool, chosen | 921977 | 18 | 3,366 | 997,167 | 57 | 1.3 s | 85 waits, 3 slow resumes and 1 with no share (load) |
| 119 | 7c6e92c | full, chosen | 489845 | 22 | 4,335 | 183,602 | 45 | 0.8 s | 890 waits and 87 slow resumes; no padding, and false hashes taken |
| 120 | 7c6e92c | wavering, chosen | 685020 | 9 | 1,140 | 60,789 | 59 | 0.3 s | 11,717 acks that fit no text; 16 slow resumes; no padding, and false hashes taken |

These ran on the finished source, on fresh seeds. Sixteen gave a verdict, on 301 faults, 87,503 sessions and 8.9 million tokens.

| Run | Commit | Layout | Seed | Faults | Sessions | Tokens | Load | Late | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 121 | 837f352 | pool, chosen | 243829 | 18 | 3,071 | 906,996 | 75 | 1.3 s | 133 waits and 13 slow resumes (mostly load) |
| 122 | 837f352 | corpus, chosen | 541473 | 18 | 5,024 | 638,740 | 75 | 0.6 s | Held |
| 123 | 837f352 | full, chosen | 90347 | 19 | 3,478 | 164,805 | 72 | 0.5 s | **59 slow resumes (X); 27 waits, 4 with a spare (V)** |
| 124 | 837f352 | full-pool, chosen | 203107 | 15 | 4,393 | 184,474 | 66 | 1.2 s | **18 waits, 9 with no dial (V)**; 9 slow resumes after a power cut (H) |
| 125 | 837f352 | cache-network, chosen | 150473 | 20 | 10,046 | 660,789 | 61 | 0.5 s | Held |
| 126 | 837f352 | wavering, chosen | 83919 | 18 | 2,214 | 126,730 | 58 | 0.2 s | 12 slow resumes (Z); 3 after a power cut (H) |
| 127 | 837f352 | wavering-network, chosen | 682717 | 22 | 4,802 | 280,894 | 69 | 0.6 s | 1 slow resume after a power cut (H) |
| 128 | 837f352 | secure-pool, chosen | 15080 | | | | | | No verdict (9) |
| 129 | 837f352 | cache-network, upgrade, chosen | 108644 | 12 | 4,598 | 281,834 | 69 | 0.6 s | 6 waits of phones with no spare; 2 exit codes (10) |
| 130 | 837f352 | expiry | 938075 | 19 | 9,398 | 607,024 | 67 | 0.3 s | 57 slow answers, all for expired sessions or probes (3) |
| 131 | 837f352 | corpus-network, chosen | 205705 | | | | | | No verdict (9) |
| 132 | 837f352 | network | 927444 | 28 | 13,706 | 995,333 | 59 | 0.4 s | Held |
| 133 | 837f352 | small-cache, chosen | 763511 | 18 | 2,735 | 167,261 | 52 | 0.5 s | Held |
| 134 | 837f352 | pool, chosen | 870893 | 19 | 3,623 | 1,073,042 | 65 | 0.8 s | 46 waits of phones with no spare; 9 slow resumes after a power cut (H, load) |
| 135 | 837f352 | secure-pool, chosen | 303994 | 17 | 990 | 303,701 | 65 | 2.7 s | Held |
| 136 | 837f352 | corpus-network, chosen | 195118 | 13 | 6,707 | 861,298 | 65 | 0.4 s | Held |
| 137 | 837f352 | expiry | 738708 | 25 | 9,034 | 565,525 | 62 | 0.2 s | 105 gaps and 1 slow resume (11); held when judged again |
| 138 | 837f352 | pool, chosen | 769077 | 20 | 3,684 | 1,070,654 | 65 | 0.6 s | 52 waits in two drains; 51 of phones with no spare, and 1 with the check late |

None of these showed a wrong token, a real gap, a lost token, a position committed twice, two primaries, another phone's text, an unpadded ack or erased text that came back.
On time they show less. Six held outright, and a seventh when judged again. `pool` never did on this source: its three runs had 376 phones in one late process, so the 2 s of a drain on ten servers is not shown here.

### What they found

| | What happened | Outcome |
| --- | --- | --- |
| U | On full verifiers, a new session was admitted in a drain, and got its first token 2.3 to 5.2 s later. | Helpers had been given guests that they had no turns for. Fixed; not seen in runs 114 and 124. |
| V | Near the verifiers' limit, a planned handover gives a few phones with spare links 2.0 to 2.6 s, and up to 3.3 s before the last fixes. In two cases the biggest cell went to a server that led two others, while a standby led none. | Rarer, but it remains. The promises page names it. |
| W | An idle cell refused an existing session as full for 10.2 s. A new primary kept seats for finished replies, and they counted against the verifier. | Fixed; not seen in runs 113 and 123 |
| X | Without lending, a rider who moves to a cell whose heir is full is refused, for up to 15 s. Two big cells went to one heir, while their other standby admitted new sessions. | **Open**, and a break of Resume. The promises page names it. |
| Y | After a power cut, a plug-in's load and trial took over 3 s, and waits reached 11 s. | 044f752 remembers a passed trial. The four late resumes since then took under 6 s. |
| Z | A second fault came when a wait had passed 2 s, and so earned it nothing. Those that were traced ended within 5 s of the second fault or its repair. | That is the rule for judging waits, so the check still reports it. |

S came back once, in run 116. Judged as an old copy is, all 175 answers reached what the phone had claimed.

The check's own errors:

7. It named an event as the shaper does, and crashed while judging. The records were whole.
8. It reloaded while a wiped server was still starting.
9. A fault was chosen that five servers do not have, and the driver stopped.
10. It sent SIGTERM to a server that had been launched a second before, and had logged nothing yet.
11. An old copy answered on a spare link. The check forgot the phone's tokens and the phone did not, so its own position was called a gap.

It had also let an empty ack before `Admit` end a read-back. That is now a planted violation.

### Changes to tests

Every change to an existing test, to the checker and to the simulator's draws was read, from 7c6e92c to 4605519. The rule for waits matches its specification, and the packaged
scenarios match theirs. The checker's other changes are stricter (who may check a moved rider), give the same verdicts (59c8116), or serve only the simulator's greedy phones and wavering engines.

| Commit | What was weaker | Now |
| --- | --- | --- |
| f32c0a9 | A hung verifier before a handover lost its 0.9 s bound and its full check | Restored in e0dec24 |
| 4c99ff1 | Any phone's ack stood for every phone's | Restored in e0dec24 |
| bd8fc89 | A short pause was tried only with the silence limit raised | Restored in e0dec24 |
| 3614f9e | Admission during a move lost its test | Restored |
| c38f7d7 | No test had standbys that were full of their own cells | Restored in 9d441b3 |
| 5652579 | A failover's prefill lost its bound | A measured bound, in ad6afa2 |
| 9831c61 | A token with no expiry is refused by the credentials alone, not by a real port | Still so |
| 5652579, bb23b56 | Two drains may take 22 s for 14, and 15 s for 12 | Still so, and declared |
| ce57899 | The slowest rate with no floor may be 1.7 for 1.5 | Declared; it is only the contrast |
| 8186f7f, 666623b | Simulated tests may take 900 s for 300, and Hypothesis has no deadline | Those only catch hangs |

I also called 9c00d9c weaker, wrongly: it kept the test's old scenario. Six commits changed a test without saying so in the title, all with good reason: f0a575e, 043041f, ed79570, 32e80eb, e630445 and 8186f7f.
6e704bf makes a test wait until a server handles signals. So a server can lead a cell a moment before that, and a SIGTERM then counts as a crash.

## Starts, swaps, long outages and short batches

The check was extended for what followed 5d0f4b5. `moments.py` sends SIGTERM or SIGHUP at any moment of a start, also after a power cut and with etcd silent. It watches the record,
and strikes the old or the new primary at the swap of a planned move. It keeps the radio down for 9 to 20 s, pauses a draining server again and again, loses a primary while a helper drains,
and sends trains to a full heir, to two paused servers and to a cell on its way home. Two layouts have batches of 1.5 ms, so that they can share writes; how often they did was not measured.

The judge has one new rule, and no changed limit: after 7.5 s without radio a phone may have lost its seat, so its share is not judged until it is admitted again.

These ran on two to four cores while the source was still changing. Run 139 has the seed and faults of run 123, and run 142 those of run 124. "Late" is the greater of the phones' and the wires' lateness.

| Run | Commit | Layout | Seed | Faults | Sessions | Tokens | Load | Late | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 139 | 59b44bf | full, chosen | 90347 | 16 | 3,138 | 154,986 | 42 | 0.3 s | Held |
| 140 | f8f01f6 | fast, chosen | 765662 | 16 | 4,987 | 357,491 | 46 | 0.3 s | Held |
| 141 | f8f01f6 | cache, chosen | 247804 | 10 | 3,120 | 150,282 | 46 | 0.3 s | 1 slow resume after a power cut (H); 1 with no share (12) |
| 142 | f8f01f6 | full-pool, chosen | 203107 | 15 | 3,856 | 158,392 | 56 | 1.1 s | **A reply stalled for 30 s (AA); 2 resumes of 8 and 10 s (AB)**; 22 waits and 36 more slow resumes, 32 after a power cut (load) |
| 143 | f8f01f6 | fast-network, chosen | 853199 | 15 | 2,509 | 172,182 | 63 | 0.6 s | Held |
| 144 | f8f01f6 | full, chosen | 405456 | 8 | 3,273 | 150,697 | 72 | 1.4 s | 3 waits of phones with no spare, up to 2.26 s |
| 145 | f8f01f6 | cache-network, upgrade, chosen | 990523 | 13 | 3,834 | 207,429 | 72 | 1.3 s | 8 waits and 37 slow resumes (load: six servers on two cores) |
| 146 | f8f01f6, with added logging | full-pool, chosen | 442247 | 13 | 2,865 | 104,248 | 72 | 0.7 s | 6 slow resumes after a power cut (H) |
| 147 | f8f01f6, with added logging | full-pool, chosen | 547947 | 13 | 3,161 | 121,650 | 53 | 0.9 s | **2 waits, up to 3.21 s (AC)**; 2 slow resumes after a power cut (H) |
| 148 | f31784b | full-pool, chosen | 314507 | 10 | 3,810 | 156,637 | 39 | 0.5 s | **1 wait of 2.05 s (AC)** |
| 149 | f31784b | cache-network, upgrade, chosen | 428777 | 11 | 5,029 | 311,573 | 29 | 0.8 s | Held |
| 150 | 3bad498 | small-cache, chosen | 723333 | 10 | 1,832 | 103,945 | 32 | 0.1 s | 1 with no share (12) |

These ran on the frozen source, on fresh seeds, and every one that was started is listed: 369 faults, 134,917 sessions and 11.0 million tokens. The phones had a core to themselves,
and the servers three or four more, or nine for `pool`. That is what earlier runs on ten servers lacked, and both now held.

| Run | Commit | Layout | Seed | Faults | Sessions | Tokens | Load | Late | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 151 | ea45eeb | full-pool, chosen | 73547 | 9 | 4,609 | 199,107 | 47 | 0.3 s | **1 wait of 2.16 s (V)**; 2 slow resumes after a power cut (H) |
| 152 | ea45eeb | secure-pool, chosen | 908048 | 16 | 749 | 226,877 | 54 | 1.0 s | Held |
| 153 | ea45eeb | cache-network, upgrade, chosen | 160040 | 11 | 6,826 | 429,969 | 55 | 0.2 s | Held |
| 154 | ea45eeb | pool, chosen | 46414 | 15 | 4,100 | 1,272,276 | 56 | 0.2 s | Held |
| 155 | ea45eeb | full, chosen | 830206 | 17 | 3,682 | 193,580 | 44 | 0.1 s | **6 waits, up to 2.17 s, 3 of them with a spare (V)** |
| 156 | ea45eeb | full-pool, chosen | 823804 | 15 | 4,542 | 188,324 | 44 | 0.3 s | 1 wait of 2.06 s, with no spare; 1 slow resume after a power cut (H) |
| 157 | ea45eeb | fast, chosen | 859777 | 18 | 5,870 | 410,787 | 39 | none | Held |
| 158 | ea45eeb | fast-network, chosen | 710047 | 10 | 5,046 | 368,679 | 39 | none | 1 with no share (12) |
| 159 | ea45eeb | network | 23200 | 21 | 19,447 | 1,428,389 | 38 | 0.1 s | Held |
| 160 | ea45eeb | cache-network, chosen | 193432 | 16 | 8,579 | 562,893 | 38 | 0.2 s | Held |
| 161 | ea45eeb | wavering-network, chosen | 857926 | 16 | 4,146 | 237,275 | 35 | 0.2 s | Held |
| 162 | ea45eeb | corpus-network | 393923 | 16 | 6,833 | 897,520 | 35 | 0.3 s | Held |
| 163 | ea45eeb | cache, chosen | 564011 | 16 | 3,500 | 174,230 | 32 | none | Held |
| 164 | ea45eeb | reserve | 651263 | 10 | 5,384 | 362,122 | 30 | 3.8 s | 42 slow answers to probes (3); 153 slow resumes (load, with TLS) |
| 165 | ea45eeb | expiry | 375439 | 19 | 8,110 | 518,023 | 35 | 0.2 s | Held |
| 166 | ea45eeb | small-cache | 388376 | 21 | 2,726 | 180,924 | 34 | 0.1 s | Held |
| 167 | ea45eeb | unshaped | 362972 | 20 | 8,332 | 518,976 | 40 | 0.2 s | Held |
| 168 | ea45eeb | etcd, chosen | 978885 | 22 | 8,411 | 545,354 | 40 | 0.2 s | **235 short answers (S)** |
| 169 | ea45eeb | full-pool, chosen | 54088 | 15 | 4,003 | 163,654 | 51 | 0.3 s | 3 slow resumes after a power cut (H) |
| 170 | ea45eeb | secure-pool, upgrade, chosen | 897199 | 11 | 549 | 159,467 | 46 | 1.4 s | Held |
| 171 | ea45eeb | sqlite | 755678 | 25 | 8,525 | 554,612 | 45 | 0.1 s | Held |
| 172 | ea45eeb | cache-network | 449685 | 17 | 8,087 | 529,023 | 51 | 0.3 s | Held |
| 173 | ea45eeb | pool | 234436 | 13 | 2,861 | 866,986 | 44 | 1.1 s | Held |

Sixteen of the 23 held outright, among them both upgrades from 7c6e92c. None showed a wrong token, a gap, two primaries, another phone's text, an unpadded ack or erased text that came back.
The first upgrade has lending and caches, and the second has TLS too. No cell refused a rider for long, so X was not seen again.

The check's phones dial every server at once, so they cannot test the rule for dialling. Twenty of the product's own clients therefore moved, with TLS, into a cell whose first two servers were paused, at six offsets.
Their longest wait was 2.3 to 3.5 s on f8f01f6, and 2.2 to 3.2 s on ea45eeb.
The second checker of `draftcell bench faults` (ea45eeb, seed 482373) found that it held, at 5,887 tokens/s.

One change to the primary's CPU use came later, so the layouts with caches ran again. These had no wrong or lost token either.

| Run | Commit | Layout | Seed | Faults | Sessions | Tokens | Load | Late | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 174 | 3a480da | cache-network, upgrade, chosen | 296943 | 11 | 5,216 | 318,060 | 64 | 0.3 s | 1 slow resume after a power cut (H) |
| 175 | 3a480da | full-pool, chosen | 363301 | 15 | 3,286 | 136,277 | 64 | 0.4 s | **2 waits, up to 2.10 s (AC)**; 1 of 2.30 s, whose seat had just gone to a relay that was killed; 2 slow resumes after a power cut (H) |
| 176 | 3a480da | small-cache | 976702 | 15 | 2,787 | 167,101 | 68 | 0.1 s | 1 with no share (12) |
| 177 | 3a480da | cache-network, chosen | 767968 | 12 | 4,851 | 283,668 | 68 | 0.3 s | Held |
| 178 | 3a480da | cache | 788876 | 17 | 3,476 | 183,440 | 61 | 0.2 s | Held |
| 179 | 3a480da | corpus-network | 557112 | 9 | 4,208 | 516,977 | 61 | 0.3 s | Held |

### What they found

| | What happened | Outcome |
| --- | --- | --- |
| AA | After a failover, one admitted reply got no token for 30 s, under two primaries, until its rider moved. Its short text quoted an earlier turn. By the source, the primary takes such a text for cached on a helper that has only its first part, and the helper refuses it for ever. | f31784b has the helper prefill it. The cause was read from the source: two runs with logging did not meet the stall again. Not seen since. |
| AB | Two resumes got no answer until the paused old primary woke, 8 and 10 s on. The heir had just stalled, and the check lagged 0.8 s. | **Cause not found.** 3d55511, for short texts that queue at home, may cover it. Not seen in five later runs of `full-pool`. |
| AC | On full verifiers, a phone whose primary was well waited 3.21 s while another server of the pool was cut off, and one waited 2.05 s as two were killed. Two more waited 2.1 s in run 175, each as two servers were lost. The check did not lag. | **Open.** A lender's loss earns no extra time. That these sessions were on those servers is inferred. |
| V | Four phones with spare links waited up to 2.2 s in planned moves on full verifiers. One of them was changing relays all the time. | Smaller than before, but it remains. |
| S | With etcd stalled, the skipped standby merged the wiped primary's empty disk and served, while the only whole copy was paused. Acknowledged positions were committed again, with the same tokens. Judged as an old copy is, all 235 answers reached what the phone had claimed. | **Open**, as before. It breaks Once to the letter, and the promises page said that a cell stops rather than serve from a short copy. It now names the case. |

A full cell took 8 and 30 s to go home on ea45eeb. Before it, it took 13 and 36 s, and once had not gone after 40 s. No time is promised.

The check's own error:

12. A `Leave` that a phone had left on a stalled link arrived during a radio outage, when no other link held the seat, so the server rightly ended it. The judge was left as it is.

## Missed editions, late requests and handed riders

A model that had written none of the code read the newest rules, and staged the history that should defeat each on three to five real servers with etcd. The judge was `tests/independent/storm`'s, which goes by what phones sent and got.
The engine wavered, except in hubs. The load was 54 to 70 on 32 cores, so no wait was judged. The same model mended what it found, each with a test that failed first, and the staged history then held.

| History | Result | Mended in |
| --- | --- | --- |
| An app is closed during a drain, and opens again with another question | **It was shown its old reply.** A handover answered under the phone's last ticket, and every app counts from 1. See [handing riders on](handing-riders-on.md#what-failed-or-was-guessed-wrong). | 902bf1b3, e980aa1a |
| One server is dead. Four replies expire, and their phones are told so. After a power cut two ask again, and the server returns. | **Those two came back.** A waiting request spared any copy that it matched, however late it came. | 8e38efe4 |
| Two servers of four miss a longer `retention_s`. They return, and the other two crash before the next look at the store. | **Four of four replies expired.** The primary forgot the longer one with the last server that had it. The same happened with two disks and the store restored. | 44efaa81 |
| A cell is removed, and its last primary misses a longer `retention_s`. The others restart, and the cell is put back in time. | **Four of four expired.** That server's note of its dropped copy expired the two whole ones. | a06cdd60 |
| After a power cut, the primary misses a shorter `retention_s`, and dies | **The current notice was lost.** It was stamped in a line that the successor closed before serving. | 2a2575df |
| The backhaul is cut, and `apply` gives the silent home a new machine at another address | **Two primaries.** Only a machine that left by name was checked. | 8a7be5ff |
| The only server that knows a longer `retention_s` is dead, and the store and the other disks predate it | **Four of four expired.** Nothing in reach knows of the edit. The promises had said so only of a site. | Cannot be |
| A cell of four is split in two. One half changes the record, and three etcd members are put back. Only the other half then reaches them. | Held: with either half first, with that half paused throughout, and with one member paused and not put back. One member put back alone exited, and the cell held. | |
| The primary and a standby sleep through a takeover and the cell's removal. The rest go back, and two of their disks then go forward again. | Held | |
| A short winner takes a loser's tail of about 60 tokens. The disk with the winner's own ending returns later. | Held for 64 replies, whichever ending their phones had been shown | |

| Storms | Servers | Rounds | Tokens | Result |
| --- | --- | --- | --- | --- |
| `standin`: only a late standby's disk and the reserve's are left | 4 | 9 | 17,835 | Held |
| `retire`: faults around `drain --erase`, which went through in 10 | 3 | 22 | 17,260 | Held |
| Doubt, rival histories and old disks | 6 | 15 | 38,884 | **1 expired reply came back** |
| `retention`, with hubs and old disks | 3 | 42 | 27,213 | **1 expired reply came back** |
| The last two again, with the same seeds, after 8e38efe4 | 6 and 3 | 11 and 28 | 43,114 | Held |
| `retire` at 6d69ca3f, with the gateway and apps of this release and of 0.4.0 | 3 | 12 | 132,431 | Held |
| A mix with changes of model, at 6d69ca3f | 4 | 10 | 8,870 | Held |

Those two faults led to the second history. The model had excused it, since any wait cleared its record of a denial. That excuse is gone, and 20,000 histories pass with the new rule.
Two mutants had been caught only through such a revival, and were given other histories. The model has no settings or tickets, so the other fixes are not in it.

`faults wavering-few --only rolling_restart` (e980aa1a, seed 731241, a load of 64) had no wrong token through 16 drains. It had **24 late resumes**. The first listed took 9.9 s across the closing power cut, and they were not traced.
A run of that seed at 1b99bdc0, under the same load, had four late resumes, and the one that was listed was 0.33 s late after the closing power cut. The servers took 3.0 s to start. That rider had just moved, and was told to wait until a wiped server was up, 1.7 s later.

### Choices

- **A request notes the marks as its phone began to wait.** A cell keeps a mark for every line that it has had, and 8,000 requests may wait, so at first each noted only the last four lines. A copy from before those could come back to the phone that named its text.
  Now requests that began at the same marks share one saved entry with all of them, and each has only its hash. That is what the model always did. For 500 requests in a cell of 1,000 lines it takes under 40 kB (`tests/sim/test_late_waiting.py`).
  One set of marks in the primary's memory would be lost in a second power cut. A third number for each line changes every message and file that has lines. Taking every line that a request does not name for closed would lose text in a line that only the missing server knows. None of those was built.
- **The record has the latest edition's number and its retention.** Looking at the store sooner would not help a server that cannot take an edition. The number only ever lengthens a retention, so an edition that survives in nothing but a record keeps text longer until a later one passes it.

### Wrong guesses

- The removed cell's history held at first, since its standbys had kept running and took over with no census.
- A handed rider's own resume was first answered afresh unless its turn was in a batch. That took a full cell's longest wait in the simulator from 1.991 to 2.006 s.
- Text that a restarted primary prefills from its own disk seemed able to poison the cache. By the source, the cache compares the tokens that an entry was made from.

That prefill, a restarted server's putting off calls that are in no hurry, and the shorter wait for a recovery's last server had no history of their own, and were only read and left to the storms.

## A second attack on the newest rules

Another model that had written none of the code read the rules above, staged histories against them in the simulator, and mended what it found. Each fix has a test that failed first.

| Rule | History | Result |
| --- | --- | --- |
| The record's retention | A successor with a shorter one, in a fleet with no edition | **[A reply expired early](bugs/successor-closes-lines-too-soon.md)** |
| A removed cell's longest retention | Only a server with no copy has it | **Every copy went early**; the same file |
| Former candidates are merged before a doubt ends | The missing server wakes just after the claim | **[A reply could not be resumed](bugs/doubt-ended-without-a-former-candidate.md)** |
| Riders are handed on | Only the successor hears of a rider's move | **[Two cells went on with the reply](bugs/handed-rider-had-moved.md)** |
| Staff go first | The newcomer that is turned away is the same phone | **[The server stopped](bugs/staff-turn-their-own-ask-away.md)** |
| A wait notes the last four marks | A late request after six earlier recoveries: close together, far apart, and with wiped disks | Held |

A returning phone's seat was only read. A late verdict goes by its job and not by the seat's number, and the drafts and guesses are dropped with the seat.

`chaos` repairs nearly all of its faults, so it seldom sees a cell that stays dark. A script therefore drew up to eight faults for three to five servers, with one or two standbys and sometimes a site disk or workers, and left them in place.
It had dead and cut-off servers, full disks, drains with erasure, power cuts and a wiped disk. It repaired only enough for two sound servers and one silent one at most, and then demanded tokens within 24 s.
About 2,400 seeds lost no text. They found [four ways in which a stalled disk kept a cell dark](bugs/stalled-disk-keeps-a-cell-dark.md). Two more seeds were dark because [no standby reached the store](bugs/standbys-that-cannot-reach-the-store.md).

These ran on real processes with etcd, under the judge of `tests/independent/storm`. The load was 28 to 64 on 32 cores, so no wait was judged.

| Combination | Rounds | Tokens | Result |
| --- | --- | --- | --- |
| A hub's workers, a site disk, erasures, killed processes and `drain --erase` | 29 | 30,245 | Held |
| An erasure and a power cut during `switch-model`, often with a dead server | 9 | 20,812 | Held |
| A server dies under 0.4.0 and misses erasures before and after the upgrade. It returns in a power cut, in which all disks but one go back to 0.4.0. | 6 | 12,724 | Held. The earlier erasure was judged in three. |
| A full disk in doubt or on the returning server, and then a power cut | 5 | 13,433 | Held |

Three more runs reported faults that were the check's own, and are left out. In two the source was updated under the running servers, and one of those also showed that the judge did not yet know a held resume (a8b5e434).
In the third, this release's `erase` was run by mistake against servers of 0.4.0. It exited with 1 but reached the store, so the upgrade also erased two replies begun since, as an erasure does to requests that never knew of it.

## An attack on those fixes

A third model read the second attack's fixes against `tests/model`. Those for dark cells only choose who recovers and when, which the model leaves free, so it was not extended. Two others broke in the simulator, and each now has a test that failed first.

| Rule | History | Result |
| --- | --- | --- |
| Waits share the marks at which they began | A wait ends in a final error, as its server is given up. The reply expires, the phone asks in a second doubt, and that server returns. | **The expired reply came back.** The new wait took its marks from the cancelled one, which the model had already dropped. Only a standing wait counts now (06d730d3). |
| A longer retention calls off a closing | It arrives within one write of a doubt's end, as a removed cell's short copy is being dropped | **The short copy was served** until the next review. The drop now begins again at once (f3ac8c8a). |
| A stalled server's recovery names another | A server slept through its cell's removal, and up to four disks are full when the cell is put back | Held |

Storms of full disks, cuts from the store, drains, old disks and restores, with wavering engines and often a site disk, struck just as the record changed. No promise broke in 227 seeds with 221 recoveries, or in 95 with 104 once [spares could be called](bugs/standbys-that-cannot-reach-the-store.md).
None of those recoveries was led by a stalled server.

Fifteen rounds of those faults ran on real processes with etcd. A separate checker compared all 25,684 tokens with the hash chain, and read them back after a power cut. None was wrong or lost, and no epoch was logged by two primaries.
