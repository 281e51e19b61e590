"""What the commands do without the optional packages, with bad files, and at Ctrl-C."""

import subprocess
import sys

import pytest

from draftcell.extras import EXTRA_OF

PLAIN = f"import sys; sys.modules.update(dict.fromkeys({list(EXTRA_OF)}))"


def run(folder, prelude, *arguments):
    command = [sys.executable, "-c", f"{prelude}\nfrom draftcell.cli.main import main; main()", *arguments]
    return subprocess.run(command, cwd=folder, capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=120)


@pytest.mark.parametrize("command", ["demo", "up", "serve", "chat", "gateway", "status", "bench", "simulate"])
def test_a_plain_install_has_all_that_these_import(tmp_path, command):
    result = run(tmp_path, PLAIN, command, "--help")
    assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.parametrize(
    ("arguments", "extra"),
    [
        ("compare quiet --out out", "lab"),
        ("bench quiet --secure --out out", "lab"),
        ("study --quick", "study"),
        ("spans http://127.0.0.1:9/v1/traces", "otel"),
        ("gateway --model some/model", "text"),
    ],
)
def test_a_command_that_lacks_a_package_says_what_to_install(tmp_path, arguments, extra):
    result = run(tmp_path, PLAIN, *arguments.split())
    assert result.returncode == 2
    assert result.stderr.endswith(f"pip install 'draftcell[{extra}]'\n") and "Traceback" not in result.stderr


@pytest.mark.parametrize("module", ["cyclopts", "numpy", "aiohttp"])
def test_ctrl_c_during_an_import_is_one_line(tmp_path, module):
    prelude = f"""
import signal, sys
signal.signal(signal.SIGINT, signal.default_int_handler)
sys.addaudithook(lambda event, what: event == "import" and what[0] == "{module}" and signal.raise_signal(signal.SIGINT))
"""
    result = run(tmp_path, prelude, "serve", "--fleet", "f", "--name", "a", "--data", "d")
    assert (result.returncode, result.stderr) == (130, "draftcell: interrupted\n")


@pytest.mark.parametrize("bad", ["binary", "folder", "missing/file"])
@pytest.mark.parametrize(
    "arguments",
    [
        "status --fleet BAD",
        "chat x --ca BAD",
        "chat x --token-file BAD",
        "gateway --cert BAD",
        "simulate BAD --out out",
        "check quiet BAD --out out",
    ],
)
def test_a_bad_file_is_one_line_that_names_it(tmp_path, arguments, bad):
    (tmp_path / "binary").write_bytes(bytes(range(255, -1, -1)))
    (tmp_path / "folder").mkdir()
    result = run(tmp_path, "", *arguments.replace("BAD", bad).split())
    assert (result.returncode, result.stderr.count("\n")) == (2, 1), result.stderr
    assert bad in result.stderr


@pytest.mark.parametrize("module", ["draftcell.client", "draftcell.server.front.process"])
def test_phones_and_the_front_start_without_the_http_library(module):
    script = f"import sys, {module}; sys.exit('aiohttp' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", script]).returncode == 0
