# A gateway refused good requests in four small ways, and hid a cell with no verifier

State: fixed

Found by: a tester of outside services, and a tester of the riders' gateway

## How it showed

| What | Cause | Fix |
| --- | --- | --- |
| LiteLLM sent a thinking model's message back, and got 400 | It adds `provider_specific_fields` | That is ignored |
| `bearer` in lower case got 401 | The scheme was compared as text | It may have any case |
| A refused `n = 5` used up her hour | Each choice was judged as it came | The first needs room for all |
| A request under way at `PUT /station` got 503 | The gateway's notes of the two stations' models differed, in the engine alone | The cell has checked the model's name, which is enough |
| With every verifier dead, riders got 429 and `/health` was 200 | Any refusal counted as a full cell | Both are 503, from the first such refusal until a verifier is back |

## What caused it

See the table. The 503 came with no script. Trying moves at several moments showed it in 10 of 12 tries whose request had only just been sent.

## The fix

See the table.

## The test

The last tests in `tests/gateway/test_going_on.py`, the test of several choices in `tests/rules/test_raw_phone.py`, and the test of a cell with no verifier in `tests/gateway/test_proxied.py`.

## What it cost

Only a rider's choices are counted together. A gateway's own phones are still judged one choice at a time.
