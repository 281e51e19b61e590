# After a move to a pilot's station, JavaScript keeps the old chat template

State: fixed

Found by: a tester of the clients, at 8abbf692

A rider moved to a station whose pilot had the same vocabulary and another template. `client.model` named the pilot, but chats were written in the first station's template, and got other replies. The text was loaded only by `connect`.

`move` now loads the station's `text.json` if its hash differs. The phone moves first, so a running reply does not wait for the download. Until the file has come, `chat` throws `unavailable`.
If the station's model has another tokenizer, the cell gives the phone a model with the old one, or denies it. So the client then keeps its text, and its model's name.

It costs one download for each change of model. Python's `Client.move` is given only servers and a cell, and the app writes its own prompts, so there the app must compare `station.model`.

The test is "a chat has the template of the model that will answer it, or is refused", in `clients/js/test/station.test.js`.
