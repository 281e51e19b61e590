"""Marks for tests of open bugs. Only the bug itself counts as the expected failure, and no failed setup does."""

import pytest


class OpenBugError(Exception):
    """The test has reached the bug that it is marked for."""


def open_bug(name):
    """`name` is the bug's file in journal/bugs."""
    return pytest.mark.xfail(strict=True, raises=OpenBugError, reason=f"{name}.md")


def promised(kept, what):
    """The last step of such a test. Once the bug is fixed, remove the mark and make this an `assert`."""
    if not kept:
        raise OpenBugError(what)
