import re
from pathlib import Path

import pytest

from draftcell import settings
from draftcell.errors import UserError
from draftcell.settings import load_fleet, save_fleet

GOOD = """
[[servers]]
name = "a"
[[servers]]
name = "b"
port = 7410
peer_port = 7411
admin_port = 7412
[[cells]]
id = 0
home = "a"
"""


def load(tmp_path, text):
    path = tmp_path / "fleet.toml"
    path.write_bytes(text if isinstance(text, bytes) else text.encode())
    return load_fleet(path)


def test_paths_count_from_the_files_folder_and_survive_saving(tmp_path):
    fleet = load(tmp_path, 'secret_file = "secret"\ntls = {ca = "/ca.pem", cert = "tls/cert.pem"}' + GOOD)
    assert fleet.secret_file == str(tmp_path / "secret")
    assert (fleet.tls.ca, fleet.tls.cert, fleet.tls.key) == ("/ca.pem", str(tmp_path / "tls/cert.pem"), None)
    assert fleet.records.sqlite == str(tmp_path / "records.sqlite")
    (tmp_path / "elsewhere").mkdir()
    save_fleet(tmp_path / "elsewhere/fleet.toml", fleet)
    assert load_fleet(tmp_path / "elsewhere/fleet.toml") == fleet


def test_a_file_from_windows_reads_the_same(tmp_path):
    assert load(tmp_path, "\ufeff" + GOOD.replace("\n", "\r\n")) == load(tmp_path, GOOD)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("standbys = 9" + GOOD, "standbys: must be a whole number, at least 1 and at most 4, not 9"),
        ("lend = 1" + GOOD, "lend: must be true or false, not 1"),
        (GOOD + "capacity_mbit_s = nan", "cells[0].capacity_mbit_s: must be a finite number"),
        (GOOD + "capacity_mbit_s = 0", "cells[0].capacity_mbit_s: must be a number, above 0 and at most 1000000"),
        (GOOD + "shaper = 'nowhere'", 'cells[0].shaper: must be "host:port", not "nowhere"'),
        (GOOD + "colour = 1", "cells[0].colour: unknown key; the keys here are id, home, "),
        (GOOD + '"two\\nlines" = 1', 'cells[0]."two\\nlines": unknown key'),
        (GOOD + "[control]\npolicy = 'fast'", 'control.policy: must be one of "cohorts", "fifo", "flow"'),
        (GOOD + "[tls]\nca = 1979-05-27", "tls.ca: must be a path"),
        (GOOD + "[records]\netcd = ['host']", "records.etcd[0]: must be a URL"),
        (GOOD + "[model]\nseed = " + "9" * 30, "model.seed: must be a finite number within 64 bits"),
        (GOOD.replace('home = "a"', ""), "cells[0].home: missing; it must be a name"),
        (GOOD.replace('home = "a"', 'home = "c"'), "cells: the home of cell 0 must be one of a, b"),
        (GOOD.replace('name = "b"', 'name = "b\\n"'), "servers[1].name: must be a name"),
        ("", "servers: missing; it must be a list of at least 2, each a table"),
        ("servers = [", "not valid TOML"),
        ("x = " + "[" * 5000, "not valid TOML"),
        (GOOD.encode("utf-16"), "must be UTF-8"),
    ],
    ids=range(18),
)
def test_a_bad_file_gets_one_line(tmp_path, text, expected):
    with pytest.raises(UserError) as caught:
        load(tmp_path, text)
    assert str(caught.value).startswith(f"{tmp_path / 'fleet.toml'}: ")
    assert expected in str(caught.value)
    assert "\n" not in str(caught.value)


@pytest.mark.parametrize("path", ["missing.toml", ".", "/dev/zero"])
def test_something_that_is_no_fleet_file_gets_one_line(path):
    with pytest.raises(UserError, match=f"^{path}: "):
        load_fleet(Path(path))


def test_the_manual_lists_every_key_and_no_other():
    tables = [
        value
        for value in vars(settings).values()
        if isinstance(value, type) and issubclass(value, settings.SettingsTable)
    ]
    manual = (Path(__file__).parents[2] / "docs/settings.md").read_text()
    listed = re.findall(r"^\| `(\w+)`", manual, re.MULTILINE) + re.findall(r"^### `\[+(\w+)", manual, re.MULTILINE)
    assert set(listed) == {key for table in tables for key in table.__struct_fields__}


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("# caf\u00e9\r\nstandbys =\u00a02", "line 2.*NO-BREAK SPACE"),
        ("standbys = 2\u00a0", "NO-BREAK SPACE"),
        ("\u200bstandbys = 2", "ZERO WIDTH SPACE"),
        ("secret_file = \u201csecret\u201d", "LEFT DOUBLE QUOTATION MARK"),
    ],
)
def test_a_pasted_character_that_toml_refuses_is_named(tmp_path, text, words):
    (path := tmp_path / "fleet.toml").write_bytes(text.encode())
    with pytest.raises(UserError, match=words):
        load_fleet(path)


def test_a_published_file_with_an_odd_name_is_told_which_names_are_allowed(tmp_path):
    (path := tmp_path / "fleet.toml").write_text('[publish]\n"my map.png" = "map.png"\n')
    with pytest.raises(UserError, match="publish: must be a table in which each key is a name of up to 63 letters"):
        load_fleet(path)
