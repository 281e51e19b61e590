# An idle link between servers stays clogged after a cut

State: fixed

Found by: `chaos`

## How it showed

In seed 321000781 of `zones`, a station with no verifier was cut off for 18 s. Its cell came home 3.7 s after the repair, and then reached none of its four verifiers for over 2 s. A rider was told that no verifier had her model, and had no share for 2.1 s.

## What caused it

A link is given up when an echo is 2 s overdue. But an echo is owed only for a message that comes 1.1 s or more after the last echo. The server had sent its last messages into the cut sooner than that, and then had nothing more to send. So the links counted as idle, while TCP retried those messages at ever longer intervals.
After the repair, new messages waited behind the old ones until the 2 s had passed. An idle link closes after 30 s, so this needs a cut that is shorter than that.

`tests/sim/test_clogged_links.py` shows it with two servers: the first call gets through after 2.3 s, and at once on a link that held nothing.

## Options

| Option | Result |
| --- | --- |
| Echo the last message of every burst | Not tried. It adds a message to every burst, and such an echo would pass for a long round trip. |
| Close every quiet link with unechoed messages when any link times out | Not tried. A server on the sound side of a cut may have no link that times out. |
| **A link that has been quiet for 2 s with unechoed messages has 0.3 s and a round trip for its next echo** | Chosen (`cell/peers.py`). The script's call gets through within 0.8 s. |

## What it cost

A peer that pauses for 0.3 s just as such a link is used again costs a needless dial. The clog itself was shown only in the simulator, which models TCP's retries.
