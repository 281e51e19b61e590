# The operator's rules

## The problem

An operator could not limit what riders ask. A cell that was set up for trip help wrote an essay on Macbeth. A check in the gateway would not do, since any rider with a token can speak to the cell herself.

## Where a request is judged

In `Asking._open`, after the look for a saved reply and the verifier's vetting, and before any seat. Every new session passes that point and no resume does, so "no rule stops a reply" needs no code of its own. That includes an ask that is only repeated.
A hub's workers are whole nodes, so they needed nothing but two more of the tokenizer's calls from their parent.

| For one ask, with SmolLM2's tokenizer, on a busy machine | CPU |
| --- | --- |
| No rules | 0.4 µs |
| The system prompt's check, for 1 kB, 4.5 kB and 97 kB | 24 µs, 0.3 ms and 7.6 ms |
| The text for moderation, likewise | 0.1, 0.3 and 8 ms |
| Learning the template, once for each primary and edition | 17 ms |

That is 0.08 µs a byte. A phone's account is already charged 1.25 for each byte that it sends, and 0.05 for each that it quotes. Nothing runs for each token.

## The system prompt

| Option | Verdict |
| --- | --- |
| The cell inserts it | Any client would work unchanged. But a session's id covers its text, so after an edit a repeated ask would find no reply. Phones quote their earlier blocks by number, and draft from their own text, so both would be off. Not built. |
| **The cell checks for it** | Kept. It is one of the named prefixes, which phones already get, quote and share. Its name and the cap on replies ride on that message, so the gateway can obey both before it asks. |

A cap on replies refuses and never lowers `max_tokens`, for the same reason.

The hard part is "no system turn of its own", since a phone sends one string. Looking for `<|im_start|>system` misses `<|im_start|>System`, a blank after the token, an escape inside the word, and `<|endoftext|>`, after which a model starts afresh.
So the check is a list of what is allowed, learned by having the template write chats with every other kind of turn. Reading the code for ways round it found four more:

- **Tools.** Templates put their descriptions in the system turn. Only a notice's tools are allowed.
- **The reply.** A grammar can spell a control token, so a request could have the model write the system turn. So could `logit_bias` with `ignore_eos`. Reading a grammar's text for one [was not enough](bugs/grammar-writes-a-system-turn.md).
- **Templates with no token for it,** such as `<<SYS>>`. The word itself is refused there. My first version looked for it only at the start of a line, which missed one straight after a control token.
- **Another model.** A primary may give a model whose template it does not have. Under its own template, the other's system header is plain text, and would pass. It refuses instead, which costs new riders during a change to such a model. Sending each engine's frames with its stock would mend that, and was not built.

Some templates write today's date into the system turn, so the template's own text matches on any date. The operator's text does not.

It was tried on SmolLM2's template, the stand-in's, and three small ones in the manner of Llama 3, Phi-3 and Llama 2. No other real template was at hand.

## Hourly limits

| Option | Verdict |
| --- | --- |
| Replicate the counts | Exact through a failover, but a new kind of saved state, which erasure and expiry would have to cover |
| Count each token as it is committed | A cost in the hottest loop. And a phone could begin many replies, leave each at once, and resume them all after its limit, since a resume is never refused. |
| **Charge `max_tokens` at the start, and give back the rest** | Kept. An unfinished reply is looked at every 10 s, and at its rider's next ask. |

A new primary counts a rider's saved sessions at her first ask. So a failover forgets only what is older than `retention_s`, with no new state.

Refusing a request whose `max_tokens` is more than she has left would shut out every request of an app that sets a high limit. So she may ask while she has any left.

## Moderation

- A request that waits has the status of one that is being vetted, so an erasure makes it start again. But unlike vetting, it does not hold up its phone's next request, which may be a resume.
- With `when_down = "allow"`, a phone that can make the service fail gets past it. So an answer of 400, 413 or 422 refuses the request, and a rider has one call under way at a time. Many riders together can still use up the service's own rate limit, which is why the default is to refuse.
- The whole conversation is sent at every turn, since a phone can make up earlier ones. The operator's text is not, or a notice of an accident could have every rider refused.

The format was checked against the published types of OpenAI's clients, and only a mock was called.

## A wrong guess

I expected the gateway to learn of a change from its phones in time. It did for a new rule, which the cell's refusal teaches it. But when the system prompt was withdrawn, a new rider's phone had no link yet, so her first request still began with it.
Her phone now keeps the link on which her token was checked, and so has heard the rules before it asks. One of the gateway's own phones that had lost its link could still do that once, [until 0.8.0](bugs/gateway-sends-a-withdrawn-prompt.md).
