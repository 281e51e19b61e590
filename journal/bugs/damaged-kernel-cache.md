# A damaged cache of compiled kernels stopped every start

State: fixed

Found by: the review of 0.3.0

## How it showed

The power failed just after a machine's first start, and left the files of Numba's cache empty. Every later start ended with `EOFError`.

## What caused it

Numba neither syncs nor checks these files, and handles only a missing one. Looking for siblings found worse: with bytes of the machine code zeroed, or two files swapped, it loads the code as it is. A full disk stopped a start too.

## The fix

`jit.py` saves each kernel with a checksum, its signature and its source's stamp. Anything that does not match is compiled again and replaced, and a save that fails is skipped.

## The tests

`tests/guess/test_kernel_cache.py` empties, cuts, alters and swaps the files, and fills the disk. Each time the answers must be right, and the next start must use the cache again.

## What it cost

Kernels are compiled once more after the upgrade. Numba has no public hook for this, so the code uses three of its private names; the tests fail if those change.

## What was guessed wrong

Catching the exception and clearing the cache looked enough, until an altered constant loaded without one.
