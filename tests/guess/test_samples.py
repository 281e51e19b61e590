"""The operator's file, and turning its text into tokens."""

import pytest

from draftcell import jsonlines
from draftcell.errors import UserError
from draftcell.guess import samples
from draftcell.guess.index import START
from draftcell.guess.tokens import GreedyEncoder, bulk_encoder
from draftcell.models.standin.recording import Ids

GOOD = '{"reply": "4 5", "question": "?"}\n{"reply": [6]}\n'


def read(tmp_path, data):
    (path := tmp_path / "corpus.jsonl").write_bytes(data)
    return samples.read_samples(path, bulk_encoder(Ids())).tolist()


@pytest.mark.parametrize(
    "text", [GOOD, GOOD.strip(), "\ufeff" + GOOD, GOOD.replace("\n", "\r\n\r\n"), GOOD + '{"reply": ""}\n']
)
def test_a_file_is_read_however_it_was_saved(tmp_path, text):
    assert read(tmp_path, text.encode()) == [START, 4, 5, START, 6]


@pytest.mark.parametrize(
    ("data", "cause"),
    [
        (b"", "is empty"),
        (b"The next train leaves at 9:15.\n", "line 1: must be like"),
        (GOOD.encode()[:-4], "line 2: must be like"),
        (b'{"answer": "4"}', "missing required field `reply`"),
        (b'{"reply": [-1]}', "line 1: must be like"),
        (b'{"reply": [2097151]}', "line 1: must be like"),
        (b'{"reply": "\\ud800"}', "line 1: must be like"),
        (b'{"x": ' + b"[" * 100_000, "line 1: must be like"),
        (GOOD.encode("utf-16"), "must be UTF-8"),
        (b'{"reply": "words"}', "no reply has a token"),
        (b"version https://git-lfs.github.com/spec/v1\n", "Git LFS"),
        (b" " * 5_000_000, "line 1: must be under 4 MiB"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_bad_file_is_one_line_that_names_it(tmp_path, data, cause):
    with pytest.raises(UserError, match=rf"\A\S+corpus.jsonl: .*{cause}.*\Z"):
        read(tmp_path, data)


@pytest.mark.parametrize(
    ("module", "limit", "cause"), [(samples, "MOST_TOKENS", "tokens"), (jsonlines, "MOST_BYTES", "MiB")]
)
def test_an_oversized_file_is_refused(tmp_path, monkeypatch, module, limit, cause):
    monkeypatch.setattr(module, limit, 4)
    with pytest.raises(UserError, match=cause):
        read(tmp_path, GOOD.encode())


@pytest.mark.parametrize(("text", "tokens"), [("abc", [3]), ("abab", [0, 1, 0, 1]), ("a?é", [0, 2]), ("", [])])
def test_a_tokenizer_that_cannot_encode_is_matched_piece_by_piece(text, tokens):
    pieces = dict(enumerate([b"a", b"b", "é".encode(), b"abc"]))
    assert GreedyEncoder(lambda token: pieces.get(token, b""))(text) == tokens
