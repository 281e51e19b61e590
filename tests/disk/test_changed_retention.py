"""Segments that were made under a long retention do not keep text that a shorter one has expired."""

import asyncio

from folders import everything, expire, files_bytes, opened, piece, swept, synced, take


def test_expired_text_leaves_a_segment_that_also_has_live_sessions(tmp_path):
    old = piece(1, touched=5, prefix=("<shared block>", "<private block>"))
    live = piece(2, touched=100, prefix=("<shared block>",))

    async def shorten():
        async with opened(tmp_path, retention_s=3600) as (folder, copy):
            take(copy, old, live)
            await synced(copy)
            for mark in (1, 50):
                assert b"<prompt 1>" in files_bytes(tmp_path)
                expire(copy, mark)
                copy.save([])
                await synced(copy)
                await swept(folder)
                assert len(list(tmp_path.glob("*/sessions-*"))) == 1
                copy.retention_s = 15
            assert everything(copy) == {live.session: live}
            assert not any(text in files_bytes(tmp_path) for text in (b"<prompt 1>", b"<private block>"))

    asyncio.run(shorten())
