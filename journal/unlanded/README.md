# Fixes that were built and not merged

Each patch is named after its file in [the bugs](../bugs/README.md), and has a test. Time ran out before a new tester or the full CI could try them, so their bugs stay open. They were made on 44cbeef1 or soon after.

With the patch for a stalling primary, seed 101000490 had a wait of 2.86 s, which was not traced.
