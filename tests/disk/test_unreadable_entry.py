"""An entry can pass its checksum and still make no sense, if the server that wrote it was at fault."""

import asyncio

import pytest
from folders import everything, fill, opened, piece, take

from draftcell.protocol.peer import encode

BEFORE, BESIDE, AFTER = (piece(number, stop=5) for number in range(3))
UNREADABLE = {
    "an unknown block": [encode(piece(9, prefix=("<private>",))), encode(BESIDE)],
    "no entry": [encode(["<private>"])],
}


@pytest.mark.parametrize("kind", UNREADABLE)
def test_a_start_keeps_the_rest_and_logs_no_text(tmp_path, caplog, kind):
    async def write():
        async with opened(tmp_path) as (folder, copy):
            folder.append(0, UNREADABLE[kind], lambda: None)
            take(copy, AFTER)

    async def start():
        async with opened(tmp_path) as (_, copy):
            return list(everything(copy).values()), copy.whole

    fill(tmp_path, [BEFORE])
    asyncio.run(write())
    kept = [BEFORE, BESIDE, AFTER] if kind == "an unknown block" else [BEFORE, AFTER]
    assert asyncio.run(start()) == (kept, False)
    assert "cannot be read" in caplog.text and "private" not in caplog.text
