# After vLLM restarts, one rider's lost prefix stalls everybody

State: open

Found by: a tester of the engines

## How it shows

An idle server's vLLM is killed, and is started again. A rider then asks with a system prompt of 3,000 tokens that had been cached. Three other riders in mid-reply waited 11 s for a token, on 0.7.0 with a small model on a CPU.
A system prompt that is new does no harm, since it is prefilled in chunks.

## What causes it

`VllmBackend.restart` begins with empty blocks, and does not tell the server's own account of the cache. The server takes the prefix to be cached, so all of it is computed inside one check. No fix has been tried.

## The tests

None. The server and the backend have no call for such a loss, so only a whole cell on vLLM can show it. The only sign there is how long a batch takes, which no test can judge on a busy machine.
