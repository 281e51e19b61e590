# JavaScript spelled a saved reply with another tokenizer

State: fixed

Found by: a tester of the clients, at f6f69d26

## How it showed

A rider moved to a pilot with another tokenizer, and reloaded the page. `client.resume(saved)` turned the final text into gibberish, and then failed with `bad_request`, though that cell had been serving the reply.

## What caused it

`saved` held only ids. The new page spelled them with its own model's text, and named its own tokenizer to the cell.

## The fix

`saved` now holds the text that was shown, the tokenizer's fingerprint, the model's stop strings, and the hash and servers of its `text.json`. A resume names that tokenizer. If the page has another, it shows the saved text at once, and fetches that file before it spells any more.

Release 0.5.0 saved none of this. Such a reply is spelled only once the cell has sent its first token, which the cell does only if the tokenizers agree.

## What it cost

`saved` is longer by the text and the servers' addresses. A reply that 0.5.0 saved has no text until the cell answers. If neither the browser nor those servers still have the file, the reply keeps its text and fails with `unavailable`.

## The tests

The last three in `clients/js/test/station.test.js`.
