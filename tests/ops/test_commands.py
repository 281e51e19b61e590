import os
import re
import subprocess
import sys
from importlib import import_module

import pytest

from draftcell import __version__
from draftcell.cli.commands import COMMANDS, OF_THE_LAB
from draftcell.net.credentials import Credentials

FLEET = 'servers = [{name = "a"}, {name = "b", host = "localhost"}]\ncells = []\n'


@pytest.fixture
def draftcell(tmp_path):
    def run(*arguments, **environment):
        command = [sys.executable, "-c", "from draftcell.cli.main import main; main()", *arguments]
        return subprocess.run(command, cwd=tmp_path, env=os.environ | environment, capture_output=True, text=True)

    for name in ("file", "environment", "flag"):
        (tmp_path / f"{name}.secret").write_text(name * 10)
        (tmp_path / f"{name}.toml").write_text(f'secret_file = "{name}.secret"\n{FLEET}')
    (tmp_path / "open.toml").write_text(FLEET)
    return run


def test_a_flag_beats_the_environment_which_beats_the_file(draftcell, tmp_path):
    (tmp_path / "draftcell.toml").write_text('[token]\nfleet = "file.toml"')
    tokens = {
        "file": draftcell("token", "phone", "x"),
        "environment": draftcell("token", "phone", "x", DRAFTCELL_FLEET="environment.toml"),
        "flag": draftcell("token", "phone", "x", "--fleet", "flag.toml", DRAFTCELL_FLEET="environment.toml"),
    }
    for name, result in tokens.items():
        credentials = Credentials(str(tmp_path / f"{name}.secret"))
        assert credentials.subject("phone", result.stdout.strip()) == "x"
        assert credentials.subject("admin", result.stdout.strip()) is None


@pytest.mark.parametrize("names", [1, 2000])
def test_a_command_whose_reader_has_gone_ends_in_silence(draftcell, tmp_path, names):
    reader, writer = os.pipe()
    os.close(reader)
    command = [sys.executable, "-m", "draftcell", "token", "phone", *map(str, range(names)), "--fleet", "file.toml"]
    done = subprocess.run(command, cwd=tmp_path, stdout=writer, stderr=subprocess.PIPE)
    os.close(writer)
    assert (done.returncode, done.stderr) == (141, b"")


def test_a_secret_is_private_and_never_overwritten(draftcell, tmp_path):
    assert draftcell("secret", "new").returncode == 0
    made = (tmp_path / "new").read_text()
    assert (tmp_path / "new").stat().st_mode & 0o777 == 0o600
    assert Credentials(str(tmp_path / "new")).issue("phone", "x") != "x"
    assert draftcell("secret", "new").returncode == 2
    assert (tmp_path / "new").read_text() == made


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("token phone x --fleet open.toml", "secret_file: missing"),
        ("token phone --fleet flag.toml", "at least one name"),
        ("token phone x --fleet flag.toml --days nan", "--days: must be"),
        ("token peer x --fleet flag.toml", '"phone", "staff", "admin", "metrics", "notices"'),
        ("token phone x", "--fleet"),
        ("status", "draftcell-data/fleet.toml: cannot read the file"),
        ("drain z --fleet open.toml", "no server is named z; the names are a, b"),
        ("recover 4 --fleet open.toml", "there is no cell 4"),
    ],
)
def test_bad_input_gets_one_line(draftcell, arguments, expected):
    result = draftcell(*arguments.split())
    assert (result.returncode, result.stdout, result.stderr.count("\n")) == (2, "", 1)
    assert expected in result.stderr


def test_version(draftcell):
    assert draftcell("--version").stdout.strip() == __version__


def test_every_command_is_listed_and_has_an_example(draftcell):
    listing = draftcell("--help").stdout
    for name in (name for group in COMMANDS.values() for name in group):
        assert re.search(rf"\b{name} +[A-Z]", listing)
        package, module = "lab.commands" if name in OF_THE_LAB else "cli", name.replace("-", "_")
        assert f"draftcell {name}" in getattr(import_module(f"draftcell.{package}.{module}"), module).__doc__
    assert "draftcell drain north" in draftcell("drain", "--help").stdout
