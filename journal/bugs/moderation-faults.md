# Four faults in calls to the moderation service

State: fixed

Found by: testers of the rules and of outside services

| How it showed | Cause | Fix |
| --- | --- | --- |
| With `when_down = "allow"`, flagged texts were served if they came just as a healthy service closed an idle connection | The lost connection counted as an outage | The call is repeated once, on a new connection. Another idle one might be closing too. |
| A service that answered 503 starved the primary: six changes of server, and waits of 7.8 s | After each failure, every call built its own TLS context | One read at a time, and at most every 5 s. After three failures in a row, requests share one trial. |
| A service that answered 400 to everything flagged every rider, and nothing said so | A 400 was always laid to the text | It is an outage if a harmless question is rejected too |
| The alert never cleared on a server that had handed its cell over | Only a rider's call could clear it | The server tries the harmless question every 5 s until it passes |

## Why a shared trial

The usual circuit breaker answers at once while it is open. Under `allow` that would serve flagged text for some time after the service was back, and under `refuse` it would turn away riders who would pass. So a request waits for the trial that is under way, or for the next, and makes its own call if that passes.
Trials start an eighth of `timeout_s` apart at the soonest, which bounds the calls to a failing service at four a second by default.

A rider's text is never the trial. If it were, one who could make the service fail could have others' requests let through. For the same reason, a rejected text is refused unless the harmless question is rejected too: a 429 or a timeout there excuses nothing.

## Tests

`tests/rules/test_moderator.py`.

## Cost

The service gets one more call for rejected texts, and the first riders after an outage wait up to 0.25 s and a call longer.
