"""Which engine the sessions of an earlier release are given."""

import asyncio
import json
import tarfile
import zlib
from pathlib import Path

import msgspec
import pytest
from folders import reopened

from draftcell.models.standin.hashed import HashVerifier
from draftcell.net.clock import RealClock
from draftcell.protocol.engines import NOBODY, identity
from draftcell.records.lineage import read_stamp
from draftcell.server.adoption import Adoption
from draftcell.settings import ModelSettings

MODEL = "hash, seed 1"
OWN, FLEETS = f"{MODEL}, trial replies a", f"{MODEL}, trial replies b"


def replies_file(fleet, damaged=False):
    crc = zlib.crc32(msgspec.json.encode((MODEL, fleet, fleet)))
    return json.dumps({"model": MODEL, "own": [], "fleet": fleet + damaged, "agreed": fleet, "crc": crc})


@pytest.mark.parametrize(
    ("fingerprint", "gives", "stamped", "file", "taken"),
    [
        (MODEL, 1, True, None, MODEL),
        ("hash, seed 2", 2, True, None, None),
        (MODEL, 1, False, None, MODEL),
        (MODEL, 2, False, None, None),
        (OWN, 1, True, replies_file(0xA), OWN),
        (OWN, 2, True, replies_file(0xB), FLEETS),
        (OWN, 1, True, None, OWN),
        (OWN, 2, True, None, None),
        (OWN, 2, True, replies_file(0), None),
        (OWN, 2, True, replies_file(0x9, damaged=True), None),
        (OWN, 2, False, replies_file(0xA), None),
    ],
)
@pytest.mark.parametrize("prefill_ms", [0, 0.001])
def test_they_take_the_engine_that_is_recorded_or_else_one_that_reproduces_them(
    tmp_path, fingerprint, gives, stamped, file, taken, prefill_ms
):
    async def adopt():
        settings = ModelSettings(name="other", seed=gives, fixed_ms=0, prefill_token_ms=prefill_ms, max_batch_tokens=8)
        verifier = HashVerifier(settings, RealClock())
        verifier.fingerprint = fingerprint
        adoption = Adoption(folder, 900, settings, verifier)
        objection = await adoption.objection(read_stamp(folder) if stamped else None)
        adoption.convert()
        return objection

    with tarfile.open(Path(__file__).with_name("format2.tar.gz")) as archive:
        archive.extractall(tmp_path, filter="data")
    folder = tmp_path / "a"
    if file:
        (folder / "engine-replies").write_text(file)
    assert bool(asyncio.run(adopt())) == (taken is None)
    engine = identity(taken, HashVerifier.tokenizer) if taken else NOBODY
    assert {piece.engine for piece in reopened(folder).values()} == {engine}
