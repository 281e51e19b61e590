"""A helper's queue may hold more of a reply than a new primary has, since the last one sent it tokens before saving."""

from sim.test_prefill import running, service

from draftcell.engine.lending.survey import Survey
from draftcell.protocol.lending import Rank


def test_a_longer_copy_makes_up_for_no_other_texts_gap():
    cell = service(running(3, for_s=5, group={"join_s": 0, "reply_tokens": 3000}))
    placement = cell.scheduler.placement
    helper, (seat, text) = cell.helpers.up()[0], next(iter(placement.texts.items()))
    helper.order(seat, len(text.tokens) + 2 * placement.prefill.pace.top_up, Rank.NEEDED, 0.0)
    assert Survey(placement, cell.helpers, cell._surroundings(), "", 0.0).pool.planned.min() == 0
