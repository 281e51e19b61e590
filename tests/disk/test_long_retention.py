"""A read by second scans the rows of a whole segment, which grow with the retention. So one serves many seconds."""

import asyncio

from folders import fill, opened, piece

from draftcell.disk.reader import SegmentReader
from draftcell.protocol.peer import Compare
from draftcell.replication.catch_up import holdings
from draftcell.sessions.session import version_of

SECONDS = 1500


def test_a_page_of_a_catch_up_and_a_step_of_a_walk_take_few_queries(tmp_path, monkeypatch):
    pieces = [piece(second, touched=second) for second in range(1, SECONDS)]
    fill(tmp_path, pieces, at_once=5)

    async def read():
        async with opened(tmp_path, retention_s=86_400) as (_, copy):
            table, queries = copy.table, []
            assert table.archive.count > SECONDS / 2
            read = SegmentReader.touched_in
            monkeypatch.setattr(SegmentReader, "touched_in", lambda *asked: queries.append(asked) or read(*asked))
            page = holdings(table, True, Compare(0, 1, 1, 0, {}, 0, 1000, 0, {}))
            assert page.more and page.sessions == {each.session: version_of(each) for each in pieces[:1000]}
            steps = list(table.walk())
            assert {session.id for step in steps for session in step} == {each.session for each in pieces}
            assert max(map(len, steps)) <= 1000
            assert 0 < len(queries) < 10

    asyncio.run(read())
