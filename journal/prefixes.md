# Sending only the text that the other side lacks

## The problem

A phone on the floor share with the worst channel sends 250 bytes a second. A 4,000-token system prompt is 16 kB, or a minute. Each turn
of a conversation repeated all the turns before it, on the uplink, to every standby and on every disk.

## Options for the uplink

1. **Send hashes, and let the server say which it lacks.** It is the usual design, and needs no memory on the phone. It was rejected
   unbuilt: the answer tells any rider whether anyone has sent a guessed text, and each request costs a round trip more.
2. **Compress against a dictionary that the cell shares.** Sizes leak in the same way.
3. **Name a parent session.** It is small, but it fails as soon as an app trims a reply, edits a turn or drops the oldest.
4. **Passages:** literal text, a named prefix, a run of blocks of one of the phone's own sessions, or bytes of one of its own replies.

The last was built. The app gives whole text and the client finds what it can leave out, so a wrong belief about the cell costs a
round trip and cannot change the request. That also makes the binding simple: a session holds text and never a name.

One conversation of 20 turns in the simulator, with a named system prompt of 16,100 bytes, questions of 150 bytes and replies of 130
tokens. Each row adds one mechanism, and was measured by switching the later ones off in the same code.

| | Uploaded in all | In the last turn | Sent by the primary to its standbys, heartbeats too |
| --- | --- | --- | --- |
| Whole text every time | 503 kB | 34,023 B | 2.93 MB |
| Named prefix; each block once on a link | 181 kB | 17,929 B | 0.96 MB |
| Earlier blocks quoted | 18.8 kB | 983 B | 0.96 MB |
| Earlier replies quoted | 4.8 kB | 241 B | 0.96 MB |

Quoting replies needs a tokenizer on the server and a checksum, since the phone might decode otherwise. It was kept because replies
were three quarters of what remained.

## Between servers

Writes, catch-ups, moves and loans all carry requests. Giving each its own exchange of what is missing would have been four protocols,
each with a window in which a standby confirms a session whose text it lacks. A link delivers in order or breaks, so both ends keep one
table of the texts that it has carried, 16 MB at most, and everything above it sees whole requests. The price is that a new link carries
each block once more.

A reply's text crosses once, inside the next turn's prompt, although the standby has its tokens. Referring to the earlier session would
tie the new one to a session that expires first and that a standby in catch-up may not have. The cost grows with the conversation's
length and no longer with its square.

## The cache is a channel too

A verifier that shares equal blocks answers sooner when another rider has sent the same text. Sharing only named prefixes would close
that, but an app that sends its own system prompt would then prefill it for every phone. So a first block is shared once three other
phones have sent it, and all later blocks are keyed by their phone. An unnamed system prompt is prefilled four times and not once.

What leaks is one bit for a guess at a whole first block. Someone sends the guess under four credentials, and the fourth is quick only if another phone
has sent it too. Two cases made that worse than it had to be:

- A chat with no system message had the rider's first question as its first block, from the second turn on. The first block is now the template's
  opening. It is cut there in the first turn too, or the second could not quote it.
- A sender counted for ever, even after its session had expired or been erased. It now counts only while the session exists.

A system message with a rider's details in it can still be confirmed. No rule closes that while unnamed system prompts are shared:

| Option | Why not |
| --- | --- |
| Delay a hit as if it were prefilled | The verifier is visibly not busy, to a second session of the same person |
| A higher or a secret random threshold | It raises the credentials needed or lowers the odds, and multiplies the prefills. The step is still there to find. |
| Share only named prefixes | It closes the channel, but an ordinary OpenAI client with its own system prompt or tools is then prefilled for every phone |

The last of these [was chosen in the end](bugs/first-block-shows-by-timing.md).

## What went wrong

Random prompts in every scenario changed where the stand-in's replies end, and three tests with no prefix in them failed. They are
now random only where equal prompts would be a saving, so the other scenarios' figures stay comparable.

A server of the first release ignores fields that it does not know, so it would have dropped a prefix and answered another text. Both new
forms therefore start with something that it rejects: a new tag from phones, and a byte that MessagePack never uses between servers.

## The server chooses the parts

A phone's blocks used to be the cache's parts. That had three faults. 255 short blocks took 255 slots. A prompt was dropped with its session, though the
next turn began with it. A named prefix was shared only as a whole block, and a tool put more text in that block.

Blocks still name a session and its quotes, so they are kept, and a stored request now also has a layout (`models/layout.py`). Parts have at least 256
characters. They end after a leading named prefix, at blocks' ends, and where the chat template ends a rider's turn. Each cut depends only on the text before it.

Seconds to the first token on SmolLM2-135M with two threads, from `benchmarks/second_turns.py`:

| | Before | After |
| --- | --- | --- |
| A first turn of 1,541 tokens | 1.81 | 2.02 |
| The second turn | 1.71 | 0.07 |
| The first rider with a named prefix and a tool, 1,700 tokens | 1.89 | 2.29 |
| The second, third and fourth | 2.14, 1.98, 2.06 | 0.25, 0.23, 0.20 |

These are single runs on a busy machine. Three other ways were weighed and not built:

| Option | Why not |
| --- | --- |
| The client puts its newest turn in the prefix | Phones in the field, and apps that build their own prompts, would gain nothing |
| Every long prompt becomes a part | It fills the cache with text that nothing will continue. Only chats have next turns. |
| Keep a finished session's entry, and rename it | It would save the reply's prefill too, but needs a new call in every engine |

So the last reply is prefilled once more, with up to 255 characters before it. A template that puts the tools before the system prompt shares nothing until
four phones have sent both, since the tools are not the operator's text. The first three phones to send an unnamed system prompt miss the cache once, when it
becomes common. A gateway's callers share its phones. They could already confirm a guess at each other's earlier turns, and now can at the last one.
