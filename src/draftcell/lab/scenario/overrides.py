"""Temporary changes to the product's tables and constants, for experiments that no setting allows."""

from collections.abc import Iterator, Mapping, MutableMapping
from contextlib import contextmanager
from typing import Any


@contextmanager
def overridden(table: MutableMapping[Any, Any], changes: Mapping[Any, object]) -> Iterator[None]:
    """Every changed key must already be in the table. For a module's constants, pass `vars(module)`."""
    usual = {key: table[key] for key in changes}
    table.update(changes)
    try:
        yield
    finally:
        table.update(usual)
