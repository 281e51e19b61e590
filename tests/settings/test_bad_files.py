"""Each file that is read, in each way that files go bad: one line that names the file and the cause."""

import re
import shutil
from pathlib import Path

import pytest
from model_tools import need_models, save_tiny_model

from draftcell.cli.switch_model import switch_model
from draftcell.cli.token_file import TokenFile
from draftcell.errors import UserError
from draftcell.lab.check.events import read_history
from draftcell.lab.check.merge import merge_histories
from draftcell.lab.cluster.certificates import local_tls
from draftcell.lab.commands.up import up
from draftcell.lab.scenario.spec import load_scenario
from draftcell.models.load import load_model
from draftcell.net.credentials import Credentials
from draftcell.net.tls import client_context, server_context
from draftcell.records.etcd import _account
from draftcell.settings import RecordSettings, TlsSettings, load_fleet

POINTER = b"version https://git-lfs.github.com/spec/v1\noid sha256:" + b"a" * 64 + b"\nsize 269060552\n"
HARMS = {
    "missing": (lambda path: path.unlink(), "No such file|no such"),
    "a folder": (lambda path: (path.unlink(), path.mkdir()), "Is a directory|no such"),
    "UTF-16": (lambda path: path.write_bytes(path.read_text().encode("utf-16")), "must be UTF-8"),
    "UTF-16 with no mark": (lambda path: path.write_bytes(path.read_text().encode("utf-16-le")), "must be UTF-8"),
    "a pointer": (lambda path: path.write_bytes(POINTER), "Git LFS pointer"),
    "cut short": (lambda path: path.write_bytes(path.read_bytes()[: path.stat().st_size // 2]), "cut short|not valid"),
    "empty": (lambda path: path.write_bytes(b""), "cut short|not valid|no certificate|no private key"),
}
EVENTS = '{"t":1,"event":"leave","phone":1}\n{"t":2,"event":"leave","phone":2}\n'
ANY_TEXT = list(HARMS)[:5]
READERS = {
    "fleet": load_fleet,
    "scenario": load_scenario,
    "secret": lambda path: Credentials(str(path)),
    "tokens": TokenFile,
    "password": lambda path: _account(RecordSettings(user="u", password_file=str(path))),
    # The bad option after it keeps a cell from starting if the file is taken.
    "prefix": lambda path: up(data=path.with_name("data"), prefix=[f"help={path}", "="]),
}


def refused(path, harm, read):
    spoil, cause = HARMS[harm]
    spoil(path)
    with pytest.raises(UserError) as caught:
        read()
    assert re.fullmatch(f"{re.escape(str(path))}: .*({cause}).*", str(caught.value))


@pytest.mark.parametrize("harm", ANY_TEXT)
@pytest.mark.parametrize("kind", READERS)
def test_a_text_file(tmp_path, monkeypatch, kind, harm):
    monkeypatch.setattr("draftcell.lab.commands.up.interruptible", lambda: None)
    (path := tmp_path / "file.toml").write_text("seed = 12345678901234567890123456789012\n")
    refused(path, harm, lambda: READERS[kind](path))


def test_a_password_as_notepad_saves_it(tmp_path):
    (path := tmp_path / "password").write_bytes("open sesame\r\n".encode("utf-8-sig"))
    assert READERS["password"](path)["password"] == "open sesame"


@pytest.mark.parametrize("harm", HARMS)
@pytest.mark.parametrize("which", ["ca", "cert", "key"])
def test_a_certificate_or_key(tmp_path, which, harm):
    tls = local_tls(tmp_path / "tls")
    refused(Path(getattr(tls, which)), harm, lambda: (client_context(tls), server_context(tls)))


def test_a_key_of_another_certificate(tmp_path):
    one, other = local_tls(tmp_path / "one"), local_tls(tmp_path / "other")
    with pytest.raises(UserError, match=f"{other.key}: the key is of another certificate"):
        server_context(TlsSettings(cert=one.cert, key=other.key))


@pytest.fixture(scope="module")
def sound_model(tmp_path_factory):
    need_models()
    return save_tiny_model(tmp_path_factory.mktemp("sound"))


@pytest.mark.models
@pytest.mark.parametrize(
    ("name", "harm"),
    [
        *(("model.safetensors", harm) for harm in ("a pointer", "cut short", "empty")),
        *((name, harm) for name in ("config.json", "tokenizer.json") for harm in HARMS),
        *((name, harm) for name in ("generation_config.json", "tokenizer_config.json") for harm in list(HARMS)[1:]),
        *(("chat_template.jinja", harm) for harm in ANY_TEXT[1:]),
    ],
)
def test_a_models_file(sound_model, tmp_path, name, harm):
    folder = shutil.copytree(sound_model, tmp_path / "model")
    refused(folder / name, harm, lambda: load_model(str(folder), 1, exact=True))


@pytest.mark.models
@pytest.mark.parametrize("change", [('layers": 2', 'layers": 3'), ('size": 96', 'size": 128')])
def test_weights_of_another_shape_are_not_made_up(sound_model, tmp_path, change):
    config = shutil.copytree(sound_model, tmp_path / "model") / "config.json"
    config.write_text(config.read_text().replace(*change))
    with pytest.raises(UserError, match=r"config\.json: the weights have no model\.layers"):
        load_model(str(config.parent), 1, exact=True)


@pytest.mark.parametrize(
    ("data", "cause"),
    [
        (b"hello", "not a history"),
        (POINTER, "not a history"),
        (EVENTS.encode("utf-16"), "not a history"),
        (b'{"t":1,"event":"x","a":' + b"[" * 999_999 + b"]" * 999_999 + b"}\nx", "not a history"),
        (EVENTS.encode() + b'{"t":3,"event":"ack"}', "line 3: .*`phone`"),
    ],
    ids=range(5),
)
def test_a_history(tmp_path, data, cause):
    (path := tmp_path / "phones.jsonl").write_bytes(data)
    with pytest.raises(UserError, match=f"phones.jsonl: {cause}"):
        merge_histories([path], tmp_path / "merged", 0)


def test_a_history_as_notepad_saves_it(tmp_path):
    (path := tmp_path / "phones.jsonl").write_bytes(EVENTS.replace("\n", "\r\n").encode("utf-8-sig"))
    assert merge_histories([path], tmp_path / "merged", 0) == 0
    assert [event.phone for event in read_history(tmp_path / "merged")] == [1, 2]


def test_records_that_are_not_a_database(tmp_path):
    (tmp_path / "records.sqlite").write_text("not a database at all")
    (fleet := tmp_path / "fleet.toml").write_text('cells = []\nservers = [{name = "a"}, {name = "b", host = "b"}]')
    with pytest.raises(UserError, match=r"records\.sqlite: file is not a database"):
        switch_model(fleet=fleet)


def test_a_public_key_in_place_of_a_secret_is_refused_by_name(tmp_path):
    (path := tmp_path / "secret-2").write_text("ssh-rsa " + "A" * 64)
    with pytest.raises(UserError, match="secret-2: this is a key"):
        Credentials(None, [str(path)])
