# A denied phone waited out its patience if one server was down

State: fixed

Found by: a tester of the gateway, on real processes at efa200ca

## How it showed

With one standby down, a gateway took 15 s to deny each expired token, and six a second stalled every rider. A key that was not UTF-8 did so with every server up.

## What caused it

A denial closes the link before any `Status`, so a phone could not tell that it came from the primary. It stopped only once every server had denied it. A hello with a key that was not UTF-8 could not be encoded, so none was sent.

## The fix

A serving primary ends its denial of a hello with "(says the primary)". It does not if it knows its date or its settings to be wrong. Both clients then dial no other server. A token function is asked once more, and the denial is final unless that gives another token which the primary takes.
A reply that has begun waits as before, since a failover or a corrected date may save it. Such a key is refused before any dial.

## The tests

`tests/client/test_first_server.py`, the last in `tests/sim/test_denials.py`, and those on the primary's denial in `clients/js/test/phone.test.js`.

## What it cost

While a primary's date is wrong and it does not yet know, new requests fail at once, where they used to wait for it to be put right. Phones of 0.7.0 show the three words as part of the reason.

## A primary with a wrong date

The fix at first made every denial of a primary final. One whose date was an hour ahead then turned good tokens away for good, and never counted the denials that make it give its cell up. `tests/ops/test_dates.py` caught that.
Now its denial is final only while some other server's date is within 2 s of its own. Otherwise the phone tries the standbys, as it used to.
