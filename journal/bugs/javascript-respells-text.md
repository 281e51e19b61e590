# JavaScript changes a call's numbers, and a notice's first character

State: fixed

Found by: a reader of the code, and a tester of the clients, at 8abbf692

## A call's arguments

A chat template takes arguments as values, so the client parsed them. `JSON.parse` rounded the id 12345678901234567891, wrote 1.0 as 1, and put the key `"2"` before `"to"`. The model was then shown a call that it had not made, and another prompt than Python's.

The template library has no way to take a number's spelling or an ordered map. So `Spellings` gives it a run of digits for each such number, and adds one to each such key, and puts Python's spelling back in the result.
Giving the template the arguments as a string lost, because templates that call `tojson` would quote it. A template that computes with one of those numbers would see the stand-in.

A schema that the app or a notice gives as an object has lost such spellings before the client sees it. Its prompt is then right for that object, but may not share a cache with Python's.

## A byte order mark

The MessagePack library decodes strings of over 200 bytes with a `TextDecoder`, which drops a leading U+FEFF. The app then asked with a notice that lacked it, the phone named the notice, and the cell put it back. So the reply was not that of the app's request.
The notice's text is now read as bytes, and decoded with the mark kept. Stripping it at publication, as for named prefixes, would not have mended a notice that is already saved.

## Cost and tests

One more pass over a call's arguments, and over a notice when it changes; neither was measured.
The tests are `test_a_calls_numbers_and_the_order_of_its_keys_reach_the_model_alike`, and "a long notice keeps its byte order mark" in `tests/vectors/shared.json`.
