import pytest

from draftcell.lab.scenario.spec import draw_phones, load_scenario
from draftcell.lab.scenario.yardstick import figures


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("assistant", (4089.1, 2590.8, 1985.6, 2380.1)),
        ("token-cost", (4356.3, 2581.1, 1834.7, 2500)),
        ("heavy-drafts", (2882.4, 1773.5, 750.3, 2133.3)),
    ],
)
def test_figures_agree_with_a_separate_implementation(name, expected):
    scenario = load_scenario(name)
    assert tuple(figures(scenario, draw_phones(scenario)).values()) == pytest.approx(expected, rel=0.002)
