# With `FORCE_COLOR` set, `chat` writes drafts to a pipe

State: fixed

Found by: a tester of the clients, at 8abbf692

A pipe got over 1,000 words for a reply of 60, and 21 were guesses that never became final. `chat` redraws drafts if rich says that its output is a terminal, and that variable makes rich say so of anything.
The reply's console is now told what `isatty` says. It costs nothing.

The test is `test_a_pipe_gets_only_final_text_even_if_colour_is_forced`.
