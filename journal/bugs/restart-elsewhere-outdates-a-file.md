# A restart from another machine makes the next `apply` fail

State: open

Found by: a tester of the operator's tools, on real processes at e2f160df

## How it shows

A new model is applied at one desk, and `restart` is run at another. The first desk's next `apply`, a revocation, exits with 2 as "not an edit" of the latest edition. The rider is served until it is run again with that edition.

## What causes it

[A change of model now ends with one more edition](restore-undid-a-change-of-model.md), with the same settings. `leave_word` notes that only in its own fleet file.

## What was tried

Nothing, as time ran out, so there is no cost and no test. Left to try: accept a file whose edition is followed only by ones with the same settings.
