from types import SimpleNamespace

import pytest

from draftcell.protocol.peer import Condition, Member, Record, Witness
from draftcell.replication.survey import Survey

A, B, C, D = (Member(name, 1) for name in "abcd")


@pytest.mark.parametrize(("silent", "suspects"), [("b", []), ("d", ["d"])])
def test_one_silent_server_is_waited_for_only_if_a_restored_store_may_have_forgotten_it(silent, suspects):
    sent, answers = {}, []
    context = SimpleNamespace(
        cell=0,
        me=A,
        candidates=list("abcd"),
        copy=SimpleNamespace(record=Record(2, 5, B, (A,)), table=SimpleNamespace(clock=10, mark=0)),
        send=sent.__setitem__,
        log=lambda sentence: None,
        longest_round_trip_s=lambda names: 0.0,
    )
    survey = Survey(context, Record(5, 6, A, (C,)))
    survey.settle(answers.append)
    survey.tick(0.0)
    for name in sent.keys() - {silent}:
        survey.witnessed(
            name, Witness(0, sent[name].poll, None, True, False, Condition(True, False, 0, 0), holds=False)
        )
    survey.tick(1.0)
    assert answers == [suspects]
