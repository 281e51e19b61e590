# Penalties, biases and several replies

## The problem

A tester's first real answer looped, and the penalty that cures that got 400. Apps also expect `min_p`, `logit_bias` and `n`.
In other servers a penalty is a table of counts that a sampler updates. Here a reply is checked a tree at a time, by whichever server has it now, and two copies must never differ.

## Choices

| Choice | Instead of | Why |
| --- | --- | --- |
| Count the reply's tokens afresh for each token | A table for each session | A table needs a rollback for each rejected branch, and a recount after each failover. `conform` catches an engine that gets that wrong, and a test plants such a fault. |
| vLLM's order: biases, then the repetition, frequency and presence penalties, the temperature, `min_p`, `top_k` and `top_p` | The `transformers` library's, which has `min_p` last | It is the order in the docstring of vLLM's `Sampler`, and apps tune their values there |
| Five more fields of `Decoding`, sent and hashed only if one is in use | Always sending them | Every saved session with a grammar would have got another id, so a repeated request would have missed it. A server of 0.6.0 also closes the link on the longer form. |
| Five fields | One struct of penalties | An engine lists the fields that it obeys, and the server refuses the others by name |
| The stand-in refuses biases and penalties | Taking them, as it takes `top_p` | An app that bans a token would seem to work |
| `n` is that many sessions, with successive seeds, in turn on one phone | Several of the gateway's phones at once | A rider's token has one seat. The phone also quotes its own prompt, so it uploads less. The price is that `n` replies take `n` times as long. |
| A later choice names the erasures that the first had seen | Asking afresh | It would have put an erased prompt back on the disks |
| `n` over 1 is refused at a temperature of 0, as in vLLM | `n` equal replies | The gateway's default temperature is 0, where OpenAI's is 1, so an app would not notice that it had asked for no variety |

Drafters that run a model apply the same rules. Those that count n-grams do not, so they will be right less often under a penalty; that was not measured.

## Cost

For each token with all three penalties, on 49,152 logits and random ids. Each is the best of 15 runs on a busy machine. A request with none pays nothing.

| Tokens of prompt and reply | First version | Now |
| --- | --- | --- |
| 100 and 100 | 0.08 ms | 0.03 ms |
| 2,000 and 1,000 | 0.63 ms | 0.09 ms |
| 4,000 and 8,000 | 2.8 ms | 1.1 ms |

The first version sorted the prompt's and the reply's tokens together. Assigning to a repeated index needs no sort.

## The check

`tests/models/test_penalties.py` compares greedy replies with the `transformers` library's `generate`, using its own processors for biases and repetition.
It has none for presence and frequency, so the test applies OpenAI's formula there, a token at a time.
