# `erase` leaves text in the memory of gateways and verifiers

State: fixed

Found by: the authors of the Responses API and of the set of erasures

## How it showed

- After `erase ada` exited with 0, a gateway whose phone is `ada` still took the id of her earlier response as `previous_response_id`. That sends the whole conversation to the cell again, as a new session.
- A verifier of real text kept the last 2,400 prompts that it had tokenized, however old they were.

Those were two of a kind. `tests/heap.py` walks all that an object can reach, and names each path to a given text or run of tokens. That and a reading of every cache found the rest:

| Holder | What it kept | Now |
| --- | --- | --- |
| A gateway's responses | Whole conversations, for 15 minutes even if `retention_s` was shorter | It asks the cell |
| A gateway's phones and their drafters | The last eight sessions, to quote from | The same answer empties them |
| Memos of the real verifier and drafter, a plug-in, a worker and the stand-in | Thousands of requests | They lapse in 20 to 40 s |
| A plug-in's counts of parts; the list of costly grammars | Requests, as keys | They hold digests |
| A hub's owner, its workers and a plug-in's process | **The request of whoever first brought a shared prefix,** for as long as anybody used that prefix | Only a job that is checked leaves its request behind |
| An idle plug-in's processes | The last call, and all that was to be forgotten with the next batch | They are told within a second |
| A link's table of texts | 16 million characters, through any expiry | It is emptied each minute |
| A phone's account | Its last reply, for as long as a link was open | It keeps the length of a reply that has stopped |
| The server's guesses | Each seat's text, until the seat's next use | Zeroed with the seat |
| The KV cache | Unused text for 300 s, even if `retention_s` was shorter | The shorter of the two |

## What caused it

Each cache was bounded by its size alone. And a gateway is a phone, which no server tells of an erasure.

## The gateway asks

`Admit` names the erasures that came before the session, as the session itself does. A phone can send `Enquire` at any time, and gets its owner's erasures and the retention.
A stored response notes each phone that has carried any of its conversation, and is used only after all of them have had a fresh answer. So a request that begins after `erase` has exited cannot use the text, and neither can one that finds no cell.
Every 10 s, the phones that have any text ask too, so that it also leaves memory.

| Option | Why not |
| --- | --- |
| Resume or quote the earlier session | It needs that phone's seat, which may be busy. And a finished session stays behind when the gateway moves to another station. |
| Tell phones in `Status` | It saves the round trip. But an idle phone's link may be closed or late just when another phone of the pool sends the text. |
| Replace a phone that has old text with a new one | A gateway with no token file draws a new name for each phone, and would no longer hear about the old one. |

A denied phone can get no answer, and revoking usually comes before erasing. So its text counts as erased. That cost [a conversation whose token had only run out](late-token-lost-responses.md), so now only a revocation counts.

## Caches lose text by themselves

| Option | Why not |
| --- | --- |
| Empty them at each erasure | Every running reply would be tokenized again, on the server's loop. It does nothing for expiry. |
| Drop a prompt when its session leaves the verifier's cache | It misses requests that were refused, or only read ahead by a standby. |
| Key them weakly, by the request | A hub's owner gets a new object with each call, and so does any request with a layout. |
| Let a plug-in's counts lapse too | Its tokenizer may take seconds, and a standby counts ahead for a failover. The counts are no text, so they stay, under a digest. |

## What is left

Freed memory is not overwritten, and that includes freed slots of a KV cache. What a plug-in's own code keeps after `forget` is up to it.
An app's own `Client` forgets only when it calls `forget_erased`.

## A gateway that reaches no server

It kept its responses for 15 minutes, even if `retention_s` was shorter. It now goes by the last answer that it had, as its phones already did.

It cannot know of an erasure any sooner. Take two histories in which its link is cut for ten minutes. In one, its rider is erased just after the cut, and in the other nobody is. The gateway sees the same in both.
Dropping the text within a minute loses, in the second, a response that it promised to keep. So it keeps the text [sealed](#sealing), and uses none until a cell has answered.

## The tests

`tests/sim/test_text_in_memory.py`, `test_forgetting.py` in `tests/gateway` and `tests/plugin`, `test_a_gateway_forgets_the_responses_of_a_rider_who_was_erased`, and `test_a_verifier_keeps_no_prompt_of_a_session_that_it_has_forgotten_or_refused`.

## Sealing

The two histories show that a gateway cannot know of the erasure. They were wrongly taken to show that it must keep text that it can read.

Each `Kept` now has a key, made from the fleet's id, the phone's name and its erasures. A response is stored only sealed, by AES-GCM, under the keys of all the phones that carried it.
A phone whose enquiry fails, over 20 s after its last answer, drops its key and its own text. In the second history the cell gives the same key again, and in the first it never does.
Whoever has both the gateway's memory and the fleet's id can work the key out. The id is in every data folder and on the live page, and no phone is told it.

A phone's first stored response waits one more round trip, for the key. After a long outage a phone uploads its conversations again. A response is lost if its phone's token is replaced by one with another name. None of that was timed.
The last two tests of `tests/gateway/test_forgetting.py`, and the last of `tests/sim/test_recalled_text.py`, show it.
