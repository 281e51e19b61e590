"""The copies of its secrets that a server with workers keeps."""

from pathlib import Path

from draftcell.server.hub.accepted import AcceptedFiles
from draftcell.settings import Fleet


def test_accepted_files_are_named_on_a_python_with_no_memfd_create(monkeypatch):
    monkeypatch.delattr("os.memfd_create", raising=False)
    with AcceptedFiles({"secret": b"kept"}).named_by(Fleet(servers=(), cells=(), secret_file="secret")) as fleet:
        assert Path(fleet.secret_file).read_bytes() == b"kept"
