"""Which web pages may call a port. Any page that a user opens can reach loopback, but its browser names its origin."""

import re
from collections.abc import Collection

LOCAL_HOST = re.compile(r"(localhost|127(\.[0-9]{1,3}){3}|\[::1\])(:[0-9]+)?")


def listed(origin: str, allowed: Collection[str]) -> bool:
    return "*" in allowed or origin in allowed


def may_be_phone(origin: str, allowed: Collection[str] | None, needs_token: bool) -> bool:
    """With no list, the operator allows a page by giving it a token or, where there are none, by serving it here."""
    if allowed is not None:
        return listed(origin, allowed)
    return needs_token or LOCAL_HOST.fullmatch(origin.partition("://")[2]) is not None
