# A gateway at the station

## The problem

The gateway was a Python server for the device, with its own phones. An iPhone or Android app cannot run it, and a rider's token got 401 there. A stream that lost its connection was lost, though the cell still had its text.

## Who checks a token

| Option | Verdict |
| --- | --- |
| The gateway checks signatures itself | It would need the fleet's secrets, the provider's keys, each edition and the revoked names, and could be out of date on any of them |
| One phone for each token, so that the cell checks it | A renewed token would lose the rider's stored responses, which only their phone can unseal |
| **A phone for each name, and a short link to check each new token** | Kept |

The check has a phone of its own, since a forged token may carry the name of a rider who is being served. If she is not, that phone becomes hers. A token is then trusted for 10 s. At most 64 run at once, so a flood of bad tokens delays sign-ins and does not reach the cell as a flood.

## Continuing a response

`GET /v1/responses/ID?stream=true&starting_after=N` has no body, and may come to a gateway that never saw the request. No store was to be added. So the id holds the session, its cell, the model's wording, and the five switches that its reader needs, in 56 characters.
The gateway resumes the session from position 0, makes every event again, and skips those up to N. Three things had to stop depending on chance:

- **Pieces.** Text used to come in pieces as large as each ack. A rider's reply is now read a token at a time.
- **Ids** of items and calls follow from the session.
- **Failures.** An `error` event used to take the next number. An app that went on after it would have skipped two real events.

Two mistakes were caught before they shipped:

- A response that broke off was stored as far as it went. If another gateway finished it, the next turn at the first would silently have gone on from a part. Only its request is stored now, until it ends there.
- After a tunnel, the old connection is often still open at the gateway, and holds the rider's one seat. The first test of that got 429 after 15 s. A continuation now ends any earlier reader of its session.

Stop strings do not fit in an id, and OpenAI's Responses API has none, so a response that has them cannot be continued.

## Repeating a chat

A seed that follows from the `Idempotency-Key` would find the saved reply only while the prompt is the same, and a new notice changes the prompt. So a request may carry a key, and the cell gives any saved session of that phone which has it.

My first design made the session's id from the key alone, in d0bccd09. Its tests passed, but it was wrong: caches, merges and moves all take an id for its whole request. A retry at the next station, under another notice, got the same id, and a verifier that both cells share could have answered it from the first prompt.
The id now covers the request as always. The price is a search of the phone's sessions at each such ask, which is charged to it, and was not timed.
The phone never quotes such a session, since the cell's blocks may be those of the old notice. The reply is read with the new request's tools, so if a notice's tools change in between, a saved call may show as text.

## The first measurements

The goal was 1,000 streams at reading speed, and under 50 ms added to a first token at p99. The streams held, and after [a second attempt](#the-second-attempt) and [a third](#the-third-attempt) so does the 50 ms, but only on a quiet machine and without TLS. A cell has 1,000 seats, so the runs have 980 streams, and the probes and the staff have the rest.

`benchmarks/station_gateway.py` ran on four cores of a virtual machine whose other 28 were busy. The three servers and the callers shared those four. There was no TLS, and the model was the stand-in. A p99 is of 200 or 240 probes each way, so it is their second or third worst.

| 980 streams at 5.3 tokens a second | The gateway's core | Added at p50 | p90 | p99 |
| --- | --- | --- | --- | --- |
| Before, in batches of 100 | All | Did not end in 200 s | | |
| With the first two changes below, but no turnstile | | Did not end in 70 s | | |
| With the turnstile too | 99% | 69 ms | 369 | 878 |
| With all but the quicker dial, two runs | 95%, 84% | 61, 46 | 100, 78 | 269, 111 |
| **With all of them** | 90% | 53 | 79 | **274** |
| The same on a Python built with PGO and LTO, two runs | 88%, 78% | 47, 39 | 69, 63 | 151, 104 |
| Half as many streams, in batches of 38 ms | 47% | 49 | 52 | 65 |

No probe was refused and no text was wrong. When one batch of 180 ms gives all 980 a token at once, the gateway adds 130 ms at p50 and 226 at p99, of 80 probes. The first benchmark had such batches, and on these cores the old gateway added 2.5 s and 9.4 s to it.

### Why it timed out

I had suspected a probe that waits for ever. None did. The gateway was out of CPU, at about 190 µs for each token, so a turn of its loop took 10 to 200 ms. A new rider needs some thirty turns: to be accepted, dial, shake hands, have her body read on a thread, fetch her key and ask.

| Change | What it gained |
| --- | --- |
| No time limit around each write unless the reader is behind, and a quicker JSON encoder | The time limit was about a sixth of a profile |
| Events that are ready together share a write, and phones ask for erasures 3 ms apart | Writes were 30%, and each round of asking held the loop for 0.24 s |
| A turnstile wakes four streams in a turn, and first tokens pass it | The table's second and third rows |
| No watch on a radio, no bookkeeping for drafts, a short way through the reader for plain text, and a task for each stream | Together, the third and fourth rows. Profiles gave the first three about 12%, 10% and 5%. None was timed alone. |
| A new rider keeps the link that checked her token, and a host's only address is dialled with no race | One handshake of two, and a few turns. Not timed alone. |

- The first turnstile bounded streams, and not tokens. Once it was behind, each stream that it woke had fifty tokens, and turns were as long as ever. Sharing a write makes a backlog cheap.
- The second starved streams, to 0.2 tokens a second, on crowded cores where reading acks alone filled the turns. Now none waits over 0.4 s.
- One or two streams a turn, with a wait of up to 1 s, added 173 and 174 ms at p99. That is within the spread of the runs, so it was not kept.

## The second attempt

**In four runs of a minute the gateway added 14 to 21 ms at the median, and 4 to 49 ms at p99. Both longer runs of the final design missed the 50 ms, with 136 and 357.** The tail had been blamed on the load, and was mostly the garbage collector.

### The limits

980 streams make 5,200 events a second. The kernel's part is a read and a write for each, with 2,000 heartbeats on spare links, and it took a fifth of the gateway's time: about 30 µs a token. The whole was 145 to 160 µs.
So the kernel alone would allow six times as many streams, and the rest is the interpreter, probably missing its caches on a thousand riders' objects. A new rider needs one handshake with the cell, which a direct phone also pays, and one HTTP connection. The least that a gateway could add is so a few milliseconds.

### Was the benchmark measuring itself?

It could have been. The gateway shared its cores with the cell and the callers, and four probes ran in a closed loop, so a pause of any length delayed only four.
Now the gateway has a core, and ten probes a second each way keep to a timetable. In the table's runs they began at most 5 ms late at p99, the gateway waited for its core 1 to 2% of the time, and the primary took 54 to 59% of another.
The old code does no better under this benchmark than under the first, which had given it 86, 156 and 162 ms that day.

### Each change alone

A trace gave each probe's steps, each collection, and each turn of the loop that took over 20 ms.

| Change | What it gained |
| --- | --- |
| The ask does not wait for the key that seals a stored response. The enquiry goes first on the same link, so its answer still comes before the admission. | That step took 15 ms at the median, and now takes 0.1 |
| The loop stands still for up to 2 ms while a free thread reads a body | 1.5 ms for 8 at the median, and 2.3 for 48 at p99. The likely cause was that a busy loop gives the interpreter up at each system call, and takes it back before the thread has woken. |
| A reply's text is kept in a buffer, and not as two lists of pieces | A young collection every 12 s, for every 3 s. Each still took about 50 ms. |
| A token passes through three generators in place of seven, and the riders' timers share a wheel | Not timed alone. With all changes the gateway takes 78 to 80% of its core, for 83 to 91%. |
| No young collections | Those pauses of 50 ms are gone. Each had walked 45,000 objects, most of them the streams' latest futures, frames and timers, which die by themselves. |
| A closed phone and a finished reply leave no cycles, and the full collection is hourly | See below |

Two attempts at the collector failed:

- **A young collection after 500,000 objects, in place of 20,000.** It came once, took 566 ms, and gave 570 ms at p99.
- **After a million, with the full collection every five minutes, as a server has it.** That passed a benchmark of one minute, which simply ended first. In a run of three minutes, with the timer at 150 s, the collection took 1.5 s for 2,000 riders. It added 2,061 ms at p99, and five probes were refused.

A collection costs by the objects that live, and was needed only because every rider and reply was left as a cycle. So those cycles are now broken where a reply ends and a phone closes, and a test watches a rider being freed with the collector off.
Her text so leaves memory at once, where it took up to five minutes. On real processes, a hundred riders then left no garbage at all. The full collection was then made hourly (9c2d1658).
That was undone: what an error leaves in a cycle may hold a rider's text, and an hour is four times her retention. It runs every five minutes again.

### The runs

They ran on four cores of a virtual machine whose other 28 were busy, with no TLS and the stand-in. Each had 400 probes each way, so a p99 is the fourth worst. A difference of two such figures is noisy, as the 4 shows.

| In the order run | The gateway's core | p99 through it | p99 direct | Added at p50 | p90 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| New, with the trace | 83% | 170 ms | 131 | 20 | 25 | 39 |
| New | 78% | 149 | 122 | 14 | 23 | 27 |
| Old | 91% | 245 | 122 | 49 | 75 | 123 |
| New, 996 streams and 200 probes | 77% | 175 | 126 | 14 | 20 | 49 |
| New | 80% | 174 | 170 | 21 | 22 | 4 |
| Old | 83% | 236 | 122 | 44 | 65 | 114 |

Those runs came before the cycles were broken, and were too short for any collection.

The final design then ran for 200 s, with 2,000 probes each way, so the gateway had its most riders and was letting others go. No collection came, but it added 53 ms at p50, 143 at p90 and **357 at p99**, and took 371 MB.
The machine's load was 55 by then. Direct probes took 111 ms at the median in place of 71, and the cell gave only 4.8 tokens a second, so the machine is part of the cause.
A run of 150 s, at a load of 31, added 25, 48 and **136 ms**, and the gateway took 89% of its core. Each past probe stays as an idle rider with a stored response, whose phone still ticks, hears heartbeats and asks about erasures. That is the likely cost, and was not traced. No run had a quiet machine.

No text was wrong and no probe was refused. A cell has 1,000 seats in all, so no run can have 1,000 streams and a probe. Of the 996, the cell seated 994 beside the probes. Of 1,000 it seated 999, which ran at 5.1 tokens a second, and refused half of the probes.

### What was left

That collection still stopped a full gateway for over a second, which no run here was long enough to show. At four fifths of a core it has little slack, and a neighbour on that core undoes all of this: one run with a crowded core added 553 ms at p99. TLS was not measured.
Only a link that carries many riders, or a second process, would halve its CPU. Neither was built.

## The third attempt

**On a quiet machine the goal holds.** Three runs of 41751286, side by side on eight cores each, added 24, 17 and 22 ms at p99, and 11 to 13 ms at the median. Each had 1,000 streams for six minutes, no TLS, no wrong text and no refusal.
The gateway took 70% of a core, and probes ran 3 ms late at p99. The worst first token took 0.9 s, and the longest pause of a stream 1.2 s, as one full collection would cause. The rest of this section was measured on a busy machine.

**There the 50 ms is missed. With 1,000 streams for six minutes and no TLS, the gateway adds 95, 337 and 134 ms at p99, where the code before added 94, 51 and 204. A design that put off the full collection added 34, 37 and 27, but [was undone](#why-it-was-undone), since it could keep erased text for an hour.**

### A harder benchmark

- A cell has 1,000 seats, so 1,000 streams left none for a probe. With the seats as they are, 3% of the probes were refused, by either way. The benchmark now starts its servers with 1,100. The gateway is not altered.
- Each stream used to be one rider's for the whole run. Now a reply has 100 to 1,500 tokens, a tenth of the riders hang up, and a new rider takes each place. With the probes, some 15 come each second, so after a minute or so every newcomer displaces an idle rider.
- It lasts six minutes, and prints how many streams were open and the longest pause of any.

### Where the time went

The guess was the idle riders' phones. That was only partly right. In a trace of the old code, the gateway took 51% of its core with few idle riders, 58% with nearly a thousand, and 66% as soon as it began to let them go.
To make room it searched every rider for the one who had been away longest, and every stored response for hers. That was 9.4% of a profile, or about 4 ms, and all of it stood before a newcomer's first token.
Idle riders are now kept in order, and responses are indexed by phone. All that a request does before its stream begins fell from 11.4% of a profile to 2.2%.

The other guess was right. The full collection took 1,039 ms, walked some 600,000 objects and found 618. Streams paused for 2.0 to 2.2 s in all three runs, and in one of them three probes were refused.

### Can the collection go?

It exists so that erased text does not stay in a cycle. The second attempt had broken the cycles of requests that succeed. A test now gives a request each of ten fates with the collector off, and searches the garbage for its text.
**All five kinds of refusal and bad request that it first tried left the prompt there.** A `Reply` raised the error that it kept, and so was in a cycle with that error's traceback. The gateway and its body reader each kept an error in a frame of its own traceback too.

Reading for more found two holders that [no collection would have freed](bugs/gateway-kept-its-last-request.md), and one cycle that is not ours to break: a Jinja template with a macro leaves its messages in one at every rendering.

| Option | Verdict |
| --- | --- |
| Keep the five minutes | A second in 300 is under 1% of riders, so p99 could pass. But every stream would stop for 2 s that often. |
| Collect hourly, and trust the test | A template with a macro would keep every prompt for up to an hour |
| Look for garbage in a forked child, and collect only if it finds some | Such a template always leaves some. Not built. |
| Freeze all objects before a body is read, and collect after it | Nearly free, but the full collection would have to thaw the imports too. Not built. |
| **Young collections between readings, and a full one on suspicion** | Built in 3b50f0ad. Only the young collections were kept. |

- A template's cycle is made and dropped within one reading. So a young collection that never runs during a reading always finds it young.
- Young collections had cost 50 ms when they came every few seconds. Ten a second cost 3 to 4 ms each, or 3 to 4% of the core. That gives back about half of what making room saved.
- A first version waited 5 s between them until the gateway was crowded. As the riders joined, one took 107 ms.
- Any other cycle with text is likely to be an error's, whose traceback holds the HTTP request. So ended requests were held weakly, and if one was alive after 75 s, the full collection came every five minutes as before. So it did with under 100 riders, where it is cheap. Otherwise it was hourly.
- An error in a round of enquiries holds phones and no request. So a closed phone now drops its text.

After 325 s with TLS and thousands of riders let go, a forced full collection walked 560,000 objects in 773 ms and found no garbage.

### The runs

Each had 3,600 probes each way and 1,000 streams at the median, never fewer than 981, at 5.1 or 5.2 tokens a second. No text was wrong. The gateway had one core and the rest had four, of a virtual machine with 32 that other work kept busy.
"New" is the design that put off the full collection, so none fell in its runs. "Final" has one in each.

| In the order run | Machine's load | Probes late at p99; at worst | The gateway's core | Longest pause of a stream | p99 through it; direct | Added at p50 | p90 | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Old, traced, beside tests | 16 | 4; 10 ms | 74% | 2.18 s | 207; 113 ms | 14 | 19 | 94 |
| New but for the errors' cycles, traced, beside tests | 22 | 4; 12 | 66% | 0.60 | 137; 118 | 11 | 10 | 20 |
| New but for the closed phone's text, beside tests and the type checker | 33 | 5; 23 | 74% | 0.99 | 295; 154 | 16 | 35 | **141** |
| Old | 28 | 2; 6 | 75% | 2.07 | 144; 93 | 16 | 25 | 51 |
| New | 35 | 3; 8 | 76% | 0.62 | 130; 96 | 19 | 22 | **34** |
| New, with TLS | 36 | 7; 22 | 97% | 0.92 | 464; 153 | 40 | 72 | **311** |
| New | 33 | 4; 8 | 80% | 0.81 | 138; 101 | 20 | 25 | **37** |
| Old | 22 | 3; 13 | 82% | 2.01 | 319; 115 | 21 | 46 | 204 |
| New | 29 | 6; 13 | 82% | 0.79 | 175; 148 | 23 | 34 | **27** |
| New, with TLS and 500 streams in batches of 38 ms | 20 | 4; 13 | 64% | 0.78 | 238; 197 | 12 | 15 | 41 |
| Final, beside tests in its first two minutes | 25 | 5; 16 | 85% | 2.25 | 230; 135 | 25 | 34 | **95** |
| Final | 15 | 3; 11 | 85% | 2.37 | 439; 102 | 23 | 43 | **337** |
| Final | 19 | 4; 11 | 84% | 2.14 | 256; 122 | 21 | 28 | **134** |

The 141 was not traced. The tests shared the cores of the cell and the callers, and the gateway waited for its own 3% of the time, but so it did in the run that gave 27.
One other run with TLS is left out, since a profiler stopped the gateway during it. The median and the CPU did not improve by more than the machine varies.

### Why it was undone

A tester broke the rule of suspicion within the hour, on real processes:

- A request that aiohttp cannot parse is left in a cycle with its raw bytes. It reaches no handler, so nothing watched it. Its erased prompt was still there after 400 s, where the old code had freed it at 300.
- One call to an unknown route, or one idle SDK on TLS, raised the suspicion. So a real station would have collected every five minutes anyway. The benchmark's callers do neither.
- Each failed handshake leaves a cycle of about 4 kB, and those would have piled up for an hour.

My wrong guess was that every cycle with text holds a request that a handler has seen. That is the second time that a longer gap has been undone. Watching for known kinds of garbage cannot show that there is no other.
The other wrong guess was that a pause of one second in 300 spares p99. At 85% of a core the backlog probably takes several more to clear.

### What is left

- The full collection is what misses the goal on a busy machine. A forked child could look for garbage exactly, now that young collections take the templates' share, and the gateway would stop only if it found text. That is the next thing to try.
- At four fifths of a core there is still little slack, and TLS uses it up. The profile is flat, and its dearest lines are those that first touch a rider's objects, so it is probably waiting for memory.
- These were estimated from a profile at 2 to 3% of the core each, and not built: closing an idle phone's spare links, slowing its ticks, and `aiofastnet` for the callers' TLS. Only a link that carries many riders would change the order of the cost.

## The playbook

A server gets a gateway if its folder has a certificate for one. Testing that found two faults in the manual's own command. A server's fleet file has only credentials, which the gateway refused, so it now takes such a file beside `--url`. And `--host ::` took no caller with an IPv4 address.
The test runs the unit's own command line, and has systemd check the unit. It has never run under systemd.

## Not built

A `GET` with no `stream` finds a response only at the gateway that stored it.
