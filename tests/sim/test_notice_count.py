"""The checker excuses the notices that a storm held up, and none that hang after it."""

from unittest.mock import Mock

import pytest

from draftcell.lab.check.events import NoticeEvent, PostingEvent
from draftcell.lab.check.notices import Notices
from draftcell.lab.scenario.notices import SEEN_EARLY_S

HELD_UP = [(0, 1), (5, 29), (29, 32), (32, 35), (35, 38), (38, 41), (41, 44)]


@pytest.mark.parametrize(
    ("storm_s", "later", "broken"),
    [(30, [(44, 47), (47, 50), (50, 53), (53, 56), (56, None)], False), (30, [(44, None)], True), (0, [], True)],
)
def test_only_a_storms_own_time_is_excused(storm_s, later, broken):
    notices = Notices(verdicts := Mock(), Mock(notice_bytes=3, notice_every_s=5, duration_s=60, cells=[0]), storm_s)
    for began_s, done_s in HELD_UP + later:
        fields = {"name": str(began_s), "text": f"{began_s:03}", "cell": 0}
        notices.posted(PostingEvent(t=began_s, **fields))
        if done_s:
            notices.posted(NoticeEvent(t=max(began_s, done_s - SEEN_EARLY_S), **fields))
    notices.finish()
    assert verdicts.broken.called == broken
