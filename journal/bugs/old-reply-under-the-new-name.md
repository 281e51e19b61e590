# The gateway gave one model's reply under another's name

State: fixed

Found by: a tester of the clients, at f6f69d26

## How it showed

A gateway answered a seeded request. After `switch-model`, or a move to a pilot's station, the same request got the same text, and `model` named the new model.
If the first caller had left in mid-reply, the second got 429, since no server could finish it.

## What caused it

A repeated request finds its saved session, which is how a phone resumes. A cell checks a request's wording only until the first token, and the gateway labels a reply with the model that it wrote for.

## The fix

The gateway mixes the wording into its circle's secret, which a session's id covers. So each model has a session of its own, and only a model that fits the wording can begin it.

A gateway that is started with `--server` knew its model only by the template, so it kept its first label for any model with that template. Its first request now makes the cell say which model it gives.

The cell could check a saved session's wording instead. That needs a new format, and the request could then get no reply at all until the old one expired.

## What it cost

A seeded request is generated again for each model. With `--server`, a gateway's first requests are sent twice.

Models are told apart by the name that phones are shown, so [new weights need a new name](new-weights-under-the-same-name.md), and not only a new parent folder. And [repeats alone](repeat-hides-a-change-of-model.md) do not tell a gateway of a change.

## The tests

The first two in `tests/gateway/test_changed_model.py`.
