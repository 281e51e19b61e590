# A plug-in's text lost its checksum, or kept an old one

State: fixed

Found by: a tester of the clients, at 44cbeef1

## How it showed

On real servers, a plug-in's text had `__slots__`. After a change of its template, a running gateway kept the old one, with no error. With a text that engines share, an app that loaded the right template was still refused.

## What caused it

[The checksum](running-client-keeps-its-template.md) was written into the text's own dictionary. One with slots has none, so its sum was 0, which fits any. A shared one kept its first sum, because of an earlier fix for summing it twice.

## The fix

`Summed` wraps the text and holds the sum, so nothing is written into a plug-in's object. That made the earlier fix needless.

## What it cost

`load_text` gives a wrapper, which passes every attribute on but is not of the plug-in's class. A plug-in that changes a shared text still changes it for engines that were loaded before.

## The test

`test_each_load_of_a_text_has_the_sum_that_a_server_would_give_it` in `tests/plugin/test_template.py`.
