import pytest

from .engines import drains, texts


@pytest.mark.parametrize("model", [texts, drains])
def test_no_state_breaks_a_promise(model):
    broken, states = model()
    assert not broken and states > 5000


@pytest.mark.parametrize(
    ("model", "mutant", "promise"),
    [
        (texts, "a prefix joins", "exact"),
        (texts, "the primary checks all", "exact"),
        (texts, "a verdict names no engine", "exact"),
        (texts, "asking again starts afresh", "saved"),
        (texts, "no new rank", "saved"),
        (drains, "only the known are kept", "resume"),
        (drains, "kept only once leaving", "resume"),
        (drains, "the last primary leaves", "resume"),
    ],
)
def test_each_rule_is_needed(model, mutant, promise):
    assert model(mutant)[0] == promise


def test_an_old_copy_with_no_engine_takes_only_that_of_its_own_text():
    assert texts(upgraded=True)[0] == ""
    assert texts("any copy tells", upgraded=True)[0] == "exact"
