# The operator's notice was moderated as a rider's text

State: fixed

Found by: a tester of the riders' gateway

With a compulsory prompt, a second named prefix and a notice of an accident, the moderation service was sent the prefix and the notice, and riders were refused. The cell took only one named prefix and the notice right after it for the operator's, although the rule for the system turn allows several, in any order.

`Openings` now follows further named prefixes before and after the notice. So verifiers also share them among riders. `test_moderation_is_sent_none_of_the_operators_texts` in `tests/rules/test_system_prompt.py` shows it. Each further prefix is one more part to cache.
