# The example page stalls, cancels a question, or fails every one

State: fixed

Found by: a tester of the clients, at 8abbf692

- **A reload stalled while the server of the page's URL was dead.** A new page knew no other. `connect` now takes an earlier client's `knownServers`, and asks them as [a move](move-asks-only-one-server.md) does.
  The library does not store them by itself, since they are sent the token, and only the app knows which storage to trust.
- **A double tap on Ask cancelled the question,** because Stop takes that button's place. Stop is now disabled for the first half second.
- **One refused prompt failed every later one,** because it stayed in the chat. After `bad_request`, the page takes the question out, and puts it back in the box.

The only cost is that half second. The tests are the last three of `tests/js/test_trip_help.py`, in Chromium.
