# One dead pilot server shut its station to new clients

State: fixed

Found by: a tester of the clients, at f6f69d26

## How it showed

A pilot had another tokenizer, and one of its two servers was killed. `chat` and JavaScript were denied, and told to find the station again, which never helped.

## What caused it

The cell gave the usual model, but `Find` answers from the fleet file, so it still led to the pilot's tokenizer. Only the primary knows which model a cell gives.

## The fix

A cell answers `other_model`, and not a denial, to any ask that has a wording. A template's checksum now covers its tokenizer, so the client can tell which server has the right files. It takes them, and links again under that tokenizer.

A gateway that has left its first tokenizer names none, and relies on the wording. Otherwise the cell would go on giving it the usual model after the pilot had returned. If it cannot load the cell's model, as with a plug-in, `/health` is 503 from the first request that shows this. It used to stay 200.

`Find` could ask the primary instead. That would make every lookup wait for a failover, and its answer could still be outdated by the first request.

## What it cost

Such a client downloads two tokenizers and makes more handshakes, which was not timed. Its drafter rests while the tokenizer is not its own. Any but a gateway keeps the usual model until it connects again.
A Python app writes its own prompts, so its first request raises `OtherModelError`, and it must ask again.

## The tests

The last in `tests/sim/test_wording.py`, the last three in `tests/gateway/test_changed_model.py`, and "a client takes the tokenizer that its cell gives" in `clients/js/test/station.test.js`.
