from pathlib import Path
from types import SimpleNamespace

from draftcell.history import History
from draftcell.models.absent import NoVerifier
from draftcell.server.process import _record_batch


def test_a_full_disk_ends_the_history_and_not_the_server(caplog):
    history, fleet = History(Path("/dev/full")), SimpleNamespace(prefixes={}, servers=[SimpleNamespace(name="a")])
    for _ in range(3):
        _record_batch(history, 0, NoVerifier(), fleet, [], SimpleNamespace(start=0.0, end=1.0))
    assert caplog.text.count("a: cannot write its history, which ends here: No space left") == 1
