"""What a cell makes of a helper that is short of CPU."""

import pytest

from draftcell.engine.lending.strained import Alternative, Use, use_of
from draftcell.protocol.lending import Strain

GUESTS = 10
SOUND = Alternative(Strain.NONE, leaving=False, spare_turns=100)
NEARLY_FULL = SOUND._replace(spare_turns=6)
DRAINING = SOUND._replace(leaving=True)
RESTING = SOUND._replace(strain=Strain.RESTING)
SHORT = DRAINING._replace(strain=Strain.SHORT)


@pytest.mark.parametrize(
    ("strain", "use"),
    [
        (Strain.NONE, Use.STAYING),
        (Strain.RESTING, Use.LEAVING),
        (Strain.SHORT, Use.LEAVING),
        (Strain.STALLING, Use.LOST),
    ],
)
def test_a_cell_with_a_verifier_of_its_own_spares_any(strain, use):
    assert use_of(strain, GUESTS, engine_at_home=True, others=[]) is use


@pytest.mark.parametrize(
    ("strain", "others", "use"),
    [
        (Strain.STALLING, [], Use.LEAVING),
        (Strain.STALLING, [SHORT, DRAINING], Use.LEAVING),
        (Strain.STALLING, [NEARLY_FULL], Use.LEAVING),
        (Strain.STALLING, [NEARLY_FULL, NEARLY_FULL], Use.LOST),
        (Strain.STALLING, [RESTING], Use.LOST),
        (Strain.SHORT, [], Use.LEAVING),
        (Strain.RESTING, [SOUND], Use.STAYING),
        (Strain.RESTING, [SOUND, DRAINING], Use.STAYING),
        (Strain.RESTING, [SOUND, SOUND], Use.LEAVING),
        (Strain.RESTING, [SOUND, SOUND, RESTING], Use.STAYING),
    ],
)
def test_any_other_cell_spares_one_only_if_the_rest_will_do(strain, others, use):
    assert use_of(strain, GUESTS, engine_at_home=False, others=others) is use
