"""A storm may hold the operator's notices up, but nothing after it may."""

from types import SimpleNamespace

import pytest

from draftcell.lab.check.events import NoticeEvent, PostingEvent
from draftcell.lab.check.notices import Notices

CAUGHT_UP = [(0, 0.1), (5, 29), (29, 29.1), (29.1, 29.2), (29.2, 29.3), (29.3, 29.4), (30, 30.1)]
BEHIND = [(0, 0.1), (5, 29), *((at, at + 3.4) for at in (30, 35, 40, 45, 50, 55))]


@pytest.mark.parametrize(
    ("calls", "storm_ends_s", "passes"), [(BEHIND, 30, True), (BEHIND, 0, False), ([*CAUGHT_UP, (35, None)], 30, False)]
)
def test_a_call_may_be_slow_only_in_a_storm(calls, storm_ends_s, passes):
    complaints, scenario = [], SimpleNamespace(notice_bytes=3, notice_every_s=5, duration_s=60, cells=[0])
    notices = Notices(SimpleNamespace(broken=lambda *why: complaints.append(why)), scenario, storm_ends_s)
    for number, (began, ended) in enumerate(calls):
        keys = {"name": str(number), "text": f"{number:03}", "cell": 0}
        notices.posted(PostingEvent(t=began, **keys))
        if ended:
            notices.posted(NoticeEvent(t=max(began, ended - 2), **keys))
    notices.finish()
    assert (not complaints) == passes
