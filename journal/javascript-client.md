# A second client, from the protocol page alone

The protocol page claims to be all that a client's author needs. The JavaScript client tested that claim: it was written from
the page and the vectors, without reading the Python source or its tests. Figures are from headless Chromium on loopback,
with the browser and a three-server cell on two cores of a busy 32-core Intel Xeon virtual machine.

## What the page was missing

The first version (28ada88) passed every vector at its first run. It had still needed guesses on sixteen points, and 7fda159
answered them on the page. Three guesses were wrong:

| Guess | The rule |
| --- | --- |
| A finished reply frees its seat | The phone sends `Leave`, because the primary cannot know that its last ack arrived |
| An `Admit` on a spare link is ignored | It gives the session's id |
| A chain of over 64 tokens goes in several messages | It is cut at 64 |

Two of the page's statements failed against real servers. A wrong cell number was said to be a final denial, but servers
close without that mark, so the phone dialled for ever in silence; `phone.trouble` now shows the reason. And a phone that
never drafts was said to be correct, but under the `fifo` baseline one got no token in 8 s.

The page's advice to keep seeds below 2⁵³ was a trap. With `BigInt` support on, `@msgpack/msgpack` writes any `Number` from 2³²
up as a float, and any `BigInt` in nine bytes. `wire.js` picks the type by size, for the seed and the tokenizer.

## Spare links

Handshakes cost almost nothing on loopback, so spares might have made no difference there. This is the longest gap between
two tokens, in two runs each, with `spares` in `phone.js` as committed and then forced to false:

| The primary gets | With spares | Without |
| --- | --- | --- |
| SIGKILL | 121 and 202 ms | 213 and 221 ms |
| SIGSTOP | 890 and 891 ms | 2,579 and 2,586 ms |

They matter for silence: without a spare, the phone learns nothing until its own 2.5 s timeout.

Chromium is known to delay new WebSockets after many have failed, which could have broken the 5 s after a long outage. With the
whole cell stopped for 20 s, the next token came 0.3, 0.5 and 0.7 s after `draftcell up` said that it was back, so no
workaround was built. From the launch it was 2.3, 3.5 and 6.7 s, nearly all of it the cell starting on two shared cores.

## The browser test first measured the policy

The test demands that both primaries accept at least five drafted tokens. With one phone and the default policy it failed
every time, though every token was right. The traces showed the cell ordering no drafts, and the client obeying.

| Cell | Accepted in about 100 positions before the kill | In about 200 after |
| --- | --- | --- |
| One phone, the default before `flow` (5 runs) | 1 | 78 to 153 |
| One phone, `flow` at dd91611 (3 runs) | 0 | 53 to 59 |
| 200 more phones, `flow` (2 runs) | 56 and 80 | 148 and 155 |
| One phone, `fifo` (2 runs) | 82 | 146 |
| One phone, `verifier-only` (2 runs) | 0 | 0 |

The protocol lets a cell order nothing, so the test's premise was wrong. It now uses `fifo` with the same thresholds. The crowd
works too, but took 23 to 28 s against 20 to 22 s and ties the test to the controller's tuning. The last row shows that the check
can fail. It counts from the frames that Chromium reports, decoded in Python, so the client does not vouch for itself.

## Chosen by reasoning, not measured

- **A drafter is an async generator**, restarted after a wrong guess. A function from the whole text to one token is simpler, but
  makes each drafter work out what changed. Runs never overlap, because a model has one cache.
- **A broken drafter ends the reply.** Carrying on without drafts would be correct, but the app's author would see only a slow cell.
- **One 50 ms tick while a reply runs**, and one after each message, in place of a timer for each rule. Hidden tabs have their timers
  slowed but still get messages. A gap of over a second between ticks counts as one second, so a suspension kills no link.
- **No bundler and no TypeScript**, so the page runs from the checkout with an import map.
