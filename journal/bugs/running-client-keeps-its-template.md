# A client keeps its chat template when its cell gives another model

State: fixed, for clients from 0.6.0 on

Found by: a reading of [the fix for pilots](pilot-got-the-usual-template.md), and then by its tester, at 893e1479

## How it showed

A gateway that runs through `switch-model`, or the start of a pilot, goes on writing chats in the old template and naming the old model. If the tokenizer is the same, there is no error.
With one of a pilot's two servers down, the station gives the usual model. A gateway that starts then still takes the pilot's template. With `--fleet` that is new since 0.5.0, which took the usual template at all times.

## What caused it

A client reads the template once for each station, and nothing tells it which model admitted a request.

## The fix

Each engine declares a *wording*: checksums of its chat template and of its model's name. A request carries the wording that it was written for, and the cell compares the two wherever it chooses an engine.
That includes a resume or a handover before the first token. Such a reply keeps the engine that admitted it, if that is in reach.

Otherwise the answer is `other_model`, which names servers that run the cell's model. They are needed because a server publishes only its own model's files, and a pilot's home may be giving the usual model.
The gateway, `chat`, `samples` and the JavaScript client fetch that text and write the chat again. A Python app writes its own prompts, so it gets `OtherModelError` and a new `client.text`.
Its requests name the text that it last took from there. So an app that keeps the old one goes on failing, and one that sends only plain prompts never does.

| Option | Why not |
| --- | --- |
| Look the station up again on a timer | It only shortens the fault, and a look gives the server's model and not the cell's |
| Give an old client the old model while two servers run it, as for tokenizers | A running gateway would never get its station's pilot, and a pilot's client would get it at every station nearby |
| Deny the phone | Every gateway would need a restart whenever a pilot lost a server |

## What the first fix missed

The first fix left plug-ins unchecked, since their templates are code. Its tester changed only a plug-in's argument, and got the old template.
A plug-in's checksum is now that of three sample chats. Dates are left out, since many templates give today's. At first every digit was, so a change from two sentences to three went unseen. A lone number of up to three digits now counts. Its tester found that this refused clients of a template that says "January the 9th", which is mended. One that gives a bare day, as in "day 9", must set `template_sum`.

The same tester found two more. The gateway wrote chats for the new model, but read replies with its phones' old stop strings. And an idle one refused the new model's name without asking the cell.
It now asks before it answers 404 or lists its model, which takes up to 3 s if no server answers.

An app that gave its own `text` had even its plain prompts refused. A tokenizer now counts only once it has written a chat, unless it is a plug-in's.
A relayed phone may not reach the named servers, so it first asks those that it has links to.

Once the checksum also covered the tokenizer, a plug-in's text that one process loaded twice was summed twice, and every request of that app was refused. The full CI found that. It is now summed once.

## What it cost

Up to 12 bytes in each ask. The first request after a change waits for a round trip and for the new tokenizer to load, which was not timed. A caller who names a model that the cell has stopped giving gets a 404.

A plug-in's argument may hold a key, so it is not in the name's checksum. If only that changes, a gateway goes on showing the old one in `model`.

## The guess at dates is gone

Two templates that differed only in what looked like a date, such as `1000` and `2000`, or `1/3` and `1/4`, had one sum. Three rounds of narrowing the guess each refused an honest date or passed a real change.
No guess can be right: a plug-in that notes the day on which it was loaded writes just what two editions with those days written in would.

So the sum now covers all that the template writes, and one that gives the date must set `template_sum`. Without that, a phone that started on another day than its server is refused with `other_model`, which is loud, where the old mistake was silent.
A template with nothing like a date keeps its sum from 0.6.0. Any other changes it, unless it sets its own.

**A client of 0.5.0** sends a finished prompt and no wording. One that wrote it with an old template sends the same bytes as an app that wants just that prompt, which must be answered.

## The tests

`tests/sim/test_wording.py`, `tests/gateway/test_as_asked.py`, `tests/plugin/test_template.py`, and three in `clients/js/test/station.test.js`.
