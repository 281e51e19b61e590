"""One flipped bit in a small file of the data folder never reads as other contents."""

import msgspec
from folders import flip

from draftcell.server import candidates_file, outgoing
from draftcell.settings import CellSettings, Fleet, ModelSettings, ServerSettings

FLEET = Fleet(servers=tuple(ServerSettings(name=name) for name in "abc"), cells=(CellSettings(id=0, home="a"),))


def with_each_bit_flipped(path):
    sound = path.read_bytes()
    for place in range(len(sound)):
        for bit in range(8):
            path.write_bytes(sound)
            flip(path, place, bit)
            yield


def former(folder):
    (remembered := candidates_file.former_candidates(folder)).reload(FLEET)
    return remembered.of(0)


def test_no_flipped_bit_makes_a_former_candidate_of_a_server_that_never_existed(tmp_path, monkeypatch):
    assert former(tmp_path) == ()
    monkeypatch.setattr("os.fsync", lambda descriptor: None)
    for _ in with_each_bit_flipped(tmp_path / candidates_file.FILE_NAME):
        assert former(tmp_path) == ()


def test_the_list_of_an_earlier_release_opens_and_gets_its_checksum(tmp_path):
    (path := tmp_path / candidates_file.FILE_NAME).write_bytes(b'{"0":["a","b","c","d"]}')
    assert former(tmp_path) == former(tmp_path) == ("d",)
    assert "crc" in msgspec.json.decode(path.read_bytes())


def test_no_flipped_bit_starts_a_server_on_another_model(tmp_path, monkeypatch):
    file, model = outgoing.OutgoingFile(tmp_path), ModelSettings(seed=12345)
    file.keep(outgoing.Outgoing(model))
    monkeypatch.setattr("os.fsync", lambda descriptor: None)
    for _ in with_each_bit_flipped(tmp_path / outgoing.FILE_NAME):
        assert (found := file.for_start()) is None or found.model == model
