# `recover` gave up a running server that nobody had named

State: fixed

Found by: a tester of the operator's tools, on real servers, before 87bd9adf

## How it showed

A site disk was added while another server was down. That one returned, and kept its old edition. The site was cut off and saved a reply, and its home died.
`recover --without` the home exited with 0, and the reply's resume got `unknown_session`, in three runs of three.

## What caused it

Each server also gave up any holder that its own fleet file lacked. To a server with an old edition, a new server looks like a removed one.

## The fix

A server gives up only the names that it is sent. The command adds those that a cell waits for and the current edition lacks (87bd9adf).

## What it cost

It takes no more calls.

## The test

`test_a_server_gives_up_no_other_that_only_its_own_file_lacks`, in `tests/sim/test_holders.py`.
