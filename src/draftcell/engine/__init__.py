"""The batch loop and all that it drives: plan, verify, commit, save, ack. It does no I/O."""
