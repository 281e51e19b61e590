"""A server that knows of a later edition, and cannot take it, deletes nothing that this may have meant to keep."""

import asyncio
import time

import pytest
from ops.test_missed_editions import apply
from real_fleet import first_tokens, real_fleet, until

from draftcell.protocol import phone as wire

pytestmark = pytest.mark.cluster


def test_its_longer_retention_counts(tmp_path):
    with real_fleet(tmp_path, retention_s=15) as fleet:
        assert apply(fleet).returncode == 0
        asyncio.run(first_tokens(fleet, wire.Request("<private>", 1, 10)))
        for name in "abc":
            fleet.kill(name)
        (published := tmp_path / "published").write_text("x")
        assert apply(fleet, retention_s=900, publish={"x": str(published)}).returncode == 3
        published.unlink()
        for name in "abc":
            fleet.start(name)
        until(lambda: any(fleet.cell(name).get("serving") for name in "abc"))
        time.sleep(35)
        assert "cannot take edition" in fleet.http("a", "/status")[1]
        assert [fleet.cell(name)["sessions"] for name in "abc"] == [1, 1, 1]
