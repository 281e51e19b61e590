# Four faults in calls to the moderation service

State: fixed

Found by: testers of the rules and of outside services

| How it showed | Cause | Fix |
| --- | --- | --- |
| With `when_down = "allow"`, flagged texts were served if they came just as a healthy service closed an idle connection | The lost connection counted as an outage | The call is repeated once, on a new connection. Another idle one might be closing too. |
| A service that answered 503 starved the primary: six changes of server, and waits of 7.8 s | After each failure, every call built its own TLS context | One read at a time, and at most every 5 s. |
| A service that answered 400 to everything flagged every rider, and nothing said so | A 400 was always laid to the text | It is an outage if a harmless question is rejected too |
| The alert never cleared on a server that had handed its cell over | Only a rider's call could clear it | The server tries the harmless question every 5 s until it passes |

## Why there is no circuit breaker

The usual one answers at once while it is open. Under `allow` that would serve flagged text for some time after the service was back, and under `refuse` it would turn away riders who would pass.

The first fix, at 6a6b489f, tried to avoid that. After three failures in a row, a request waited for a shared trial, and made its own call if that passed. It bounded the calls to a failing service at four a second. But a tester showed that it served flagged texts which came after the repair, where 0.7.0 did not: 30 of 30 that waited on a trial which had hung in the outage, and 16 of 30 with a service that took 1.2 s, since the trial and the call shared one timeout.

So each request makes its own call. A rider has one under way at a time, and a refused one waits as long as she is told to, which is the back-off.

A rider's text is never the trial. If it were, one who could make the service fail could have others' requests let through. For the same reason, a rejected text is refused unless the harmless question is rejected too: a 429 or a timeout there excuses nothing.

## Tests

`tests/rules/test_moderator.py`.

## Cost

The service gets one more call for rejected texts.
