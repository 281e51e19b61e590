# A new notice made the repeat of a key fail, or lose its call

State: fixed

Found by: a tester of the riders' gateway, and a tester of the clients and connectors

## How it showed

A chat called a notice's tool. Once the notice had no tools, the same key and body got 400 if they required a call. Otherwise they got 200 and an empty message.

## What caused it

The gateway wrote the request with the present notice before it asked, and read the saved tokens as that request would be read.

## The fix

A request that has a key, and takes its tools from the notice, is always read as one that has tools. If it cannot be written with the operator's present texts, it asks for the saved reply alone, and gets its 400 only if there is none. That also covers a withdrawn prefix and a notice that has grown too long.

Putting the way of reading into the key, and trying both, would be exact. It was not built, since it would cost every such chat a second rendering and a refused ask.

## The test

`test_a_repeat_gets_its_saved_call_though_the_notice_has_lost_its_tools` in `tests/gateway/test_going_on.py`.

## What it cost

If such a request's notice has no tools and the model writes a call's marker all the same, it is read as a call and not as text.
