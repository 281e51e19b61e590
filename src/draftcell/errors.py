"""The errors that cross package boundaries."""


class UserError(Exception):
    """Something the user can put right. The command line prints the message as one line and exits with 2."""


class TokenError(Exception):
    """A credential is not good. The message says why, starts with "the token", and may be shown to its bearer."""

    rider = ""  # the name in it, if its signature is good. Anybody can write a name into any other.


class UncheckedError(TokenError):
    """The token may well be good: this machine's date is too early to be true, or it may lack the newest keys."""


class BrokenPromiseError(Exception):
    """Going on would break a promise, so the process stops instead."""
