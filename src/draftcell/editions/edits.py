"""What an edit of the settings changes, and what it must not do by accident."""

import json
from collections.abc import Container, Iterator
from typing import Any

from draftcell.settings import PORTS, Fleet, ServerSettings

NAMED_BY = {"servers": "name", "cells": "id"}
SHOWN_CHARS = 200


def changes(old: dict[str, Any], new: dict[str, Any], within: str = "") -> Iterator[str]:
    for key in old | new:
        before, after = old.get(key), new.get(key)
        if before == after:
            continue
        if not within and key in NAMED_BY:
            before, after = ({str(each[NAMED_BY[key]]): each for each in side or ()} for side in (before, after))
            if [name for name in before if name in after] != [name for name in after if name in before]:
                yield f"~ {key}: in another order"
        elif before is None or after is None:
            yield f"+ {within}{key}: {_shown(after)}" if before is None else f"- {within}{key}: {_shown(before)}"
            continue
        if isinstance(before, dict) and isinstance(after, dict):
            yield from changes(before, after, f"{within}{key}.")
        elif key == "revoked":
            yield from (f"- revoked: {_shown(name)}" for name in before if name not in after)
            yield from (f"+ revoked: {_shown(name)}" for name in after if name not in before)
        else:
            yield f"~ {within}{key}: {_shown(before)} -> {_shown(after)}"


def _shown(value: object) -> str:
    text = json.dumps(value, ensure_ascii=False)
    return text if len(text) <= SHOWN_CHARS else f"{text[:SHOWN_CHARS]}... ({len(text):,} characters)"


def losses(old: Fleet, new: Fleet) -> list[str]:
    """The cells, and the one key, whose edit would delete saved sessions."""
    kept = {cell.id for cell in new.cells}
    removed = [str(cell.id) for cell in old.cells if cell.id not in kept]
    return removed + ["retention_s"] * (new.retention_s < old.retention_s)


def sparing(old: dict[str, Any], new: dict[str, Any], lost: Container[str]) -> dict[str, Any]:
    """The new settings, but with those losses undone."""
    cells, servers = [cell for cell in old["cells"] if str(cell["id"]) in lost], list(new["servers"])
    gone = {cell.get(key) for cell in cells for key in ("home", "site_disk")} - {each["name"] for each in servers}
    for place, server in enumerate(old["servers"]):
        if server["name"] in gone:
            servers.insert(place, server)
    spared = new | {"cells": [*new["cells"], *cells], "servers": servers}
    if "retention_s" in lost:
        spared.pop("retention_s", None)
        spared |= {key: value for key, value in old.items() if key == "retention_s"}
    return spared


def objections(old: Fleet, new: Fleet, working: Container[str]) -> Iterator[str]:
    """`working` are the servers that are up and not drained."""
    for server in (server for server in old.servers if server.name in working):
        if (after := new.server(server.name)) is None:
            yield f"servers: {server.name} is still at work, so drain it before you remove it"
        elif address(after) != address(server):
            yield f"servers: {server.name} is still at work, so drain it before you change its address"


def address(server: ServerSettings) -> tuple[object, ...]:
    return server.host, *(getattr(server, key) for key in PORTS)
