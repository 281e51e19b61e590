# Riders' tokens from an identity provider

## The problem

Whatever signed riders' tokens had to hold the fleet's secret, with which it could also read every reply or pose as a server.

## The design (1830bb1)

A provider's keys are tried on one path, that of a phone. So the rule does not rest on a claim: a token whose `aud` is `admin` is at most a phone's, even if the operator sets that audience.
Shared secrets in a key set are passed over, and HS256 is never checked against a public key.

| Question | Chosen | Rejected, without building it |
| --- | --- | --- |
| Who fetches? | A task, so that checking a token never waits | PyJWT's `PyJWKClient`, which would fetch inside the check and stop the cell's loop |
| An unknown key | Close the link without denying, and fetch. The phone dials again in 0.4 s. Deny only after a fetch that began later. | Denying at once, which ends requests at every rotation |
| A flood of unknown keys | One fetch in 2 s, and four keys tried for a token | A fetch for each, which lets a stranger flood the provider |
| An outage | Keep the last keys for ever, in the data folder too, and say so in `status` | A time limit, which turns the provider's outage into the fleet's. Tokens still expire. |
| A sound answer with no key | Obey it, since that is an urgent withdrawal | Taking it for an outage |
| A start | Never waits for the provider | The same power cut may have taken it down |
| A reload that names a new provider | Refused unless that gives a key | A typing mistake would lock every rider out |

A server that has never had the keys, such as one with a new disk during an outage, can check none of the provider's tokens. Passing keys between servers would mend that, and was not built.

## What it costs

One check, in CPU time on a busy machine, over 2,000 tokens with only the required claims:

| | Bytes | µs |
| --- | --- | --- |
| HS256, the fleet's own | 124 | 28 |
| ES256 | 238 | 168 |
| EdDSA | 238 | 236 |
| RS256 | 494 | 170 |

So 1,000 phones that dial at once take 0.17 s more of a primary's loop. Size matters more: at 250 bytes a second, RS256 adds 1.5 s to each link and ES256 adds 0.5 s.
Admission does not count a token's size. Trading a long token for a short one at `Find` would mend that, but the short one would outlive a withdrawn key unless it named it. That was not built.
