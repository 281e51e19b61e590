"""Which of the addresses that a phone is told it may dial. Each link carries its token, and then its rider's text."""

import re
from collections.abc import Iterable, Sequence

# Whole URLs are matched, so that no parser can find another host in one. `http` is for the fleet's directory.
ENCRYPTED = re.compile(r"\s*(ws|http)s://.*", re.IGNORECASE | re.DOTALL)
ON_THIS_MACHINE = re.compile(r"(ws|http)://(localhost|127(\.[0-9]{1,3}){3}|\[::1\])(:[0-9]+)?(/.*)?", re.IGNORECASE)


def is_encrypted(url: str) -> bool:
    return ENCRYPTED.fullmatch(url) is not None


def _strength(url: str) -> int:
    """Loopback counts for something, since it may be the mouth of a tunnel."""
    return 2 if is_encrypted(url) else 1 if ON_THIS_MACHINE.fullmatch(url) else 0


def no_weaker(told: Iterable[str], given: Sequence[str]) -> list[str]:
    """Those that the app gave itself, or that are as safe as the safest that it gave.

    A server behind a proxy that ends TLS knows only its own plain addresses, and names those in good faith.
    """
    least = max(map(_strength, given))
    return [url for url in told if url in given or _strength(url) >= least]
