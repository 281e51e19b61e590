# One request with a list in it breaks a Python client for good

State: fixed

Found by: a tester of the clients, at 8abbf692

After a reply to `Request(..., stop=["zu"])`, every `ask` raised `TypeError`. The check of a request encoded it, which takes lists, but the phone then kept the app's own object, and hashed it at the next ask. A list as `prefix` did the same.

The phone now goes on with the request as a server would read it, which has tuples, and which the app can no longer change. The check already decoded it, so this costs one comparison.

The test is `test_a_request_with_a_list_is_answered_and_so_are_later_ones`.
