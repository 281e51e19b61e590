# A passing read error made a server destroy its sound copy

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

A server had the last copy of ten replies. Reads gave `EIO` while it started, and then worked again. It had already zeroed or deleted all that it could not read.

## What caused it

A block that could not be read came as zeros, which made it damage, and damage is overwritten so that no erased text hides there.

## The fix

Before its first write, the server links such a file into `corrupt-unread`, and goes on with a copy. Each sweep tries the original. Once it reads, the server restarts, writes it over the copy, and takes every sound frame. A new erasure or the retention deletes it, as any file that is set aside.

## What lost, and a wrong guess

Refusing to start is simpler, but one bad block would then cost a whole server. Trying again at the start only moves the limit.
I first went on appending to an unreadable log, which looked empty. Putting the original back then overwrote the new writes. Nothing is now added where the original has bytes.

## What it cost

Room for a copy of the file, and one more restart. Until the errors end, a rider whose only copy is there gets `unknown_session`.

## The test

`test_text_comes_back_when_read_errors_end` in `tests/disk/test_sound_files_stay.py`.
