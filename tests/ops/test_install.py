"""The playbook sets up servers in local folders. Its user, its pip and its systemd are left out."""

import os
import shlex
import shutil
import subprocess
import sys
from contextlib import closing
from grp import getgrgid
from pathlib import Path

import pytest
from msgspec.structs import replace
from real_fleet import RealFleet, until

from draftcell.lab.cluster.certificates import local_tls, write_secret
from draftcell.lab.cluster.processes import DRAFTCELL, Children, Ports
from draftcell.settings import CellSettings, Fleet, RecordSettings, TlsSettings, load_fleet, save_fleet

pytestmark = pytest.mark.cluster

DEPLOY = Path(__file__).parents[2] / "deploy"


def play(folder):
    env = {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}", "ANSIBLE_HOME": str(folder / "ansible")}
    env |= {"DRAFTCELL_FLEET": str(folder / "fleet.toml"), "LC_ALL": "C.UTF-8", "ANSIBLE_PIPELINING": "1"}
    given = {"root": f"{folder}/machines/{{{{inventory_hostname}}}}", "service_group": getgrgid(os.getgid()).gr_name}
    given |= {"ansible_become": False, "ansible_connection": "local", "ansible_python_interpreter": sys.executable}
    command = [sys.executable, "-m", "ansible", "playbook", "-i", DEPLOY / "inventory.py", DEPLOY / "install.yml"]
    command += ["--skip-tags", "system,program"]
    command += [f"-e{key}={shlex.quote(str(value))}" for key, value in given.items()]
    return subprocess.run(command, env=os.environ | env, stdin=subprocess.DEVNULL, capture_output=True, text=True)


def test_one_command_sets_up_every_server_and_later_brings_each_a_new_file(tmp_path):
    with closing(Ports()) as ports, closing(Children(tmp_path / "logs")) as children:
        fleet = RealFleet(tmp_path, children, ports)
        local_tls(tmp_path / "tls")
        write_secret(tmp_path / "secret")
        settings = Fleet(
            servers=tuple(map(fleet.new_server, "ab")),
            cells=(CellSettings(id=0, home="a"),),
            secret_file="secret",
            tls=TlsSettings(ca="tls/ca.pem", cert="tls/cert.pem", key="tls/key.pem"),
            records=RecordSettings(sqlite=str(tmp_path / "records.sqlite")),
        )
        save_fleet(fleet.file, settings)
        refused = play(tmp_path)
        assert refused.returncode and not (tmp_path / "machines").exists()
        for name in "ab":
            shutil.copytree(tmp_path / "tls", tmp_path / "hosts" / name / "tls")
        assert (done := play(tmp_path)).returncode == 0, done.stdout + done.stderr

        for name in "ab":
            etc = tmp_path / "machines" / name / "etc/draftcell"
            assert "servers" not in (etc / "fleet.toml").read_text() and (etc / "secret").stat().st_mode & 0o7 == 0
            options = "--fleet", etc / "fleet.toml", "--name", name, "--data", tmp_path / name
            children.start(name, *DRAFTCELL, "serve", *options)
        until(lambda: fleet.run("status").returncode == 0)

        (tmp_path / "ngrams.bin").write_text("table")
        save_fleet(
            fleet.file, replace(settings, edition=load_fleet(fleet.file).edition, publish={"ngrams": "ngrams.bin"})
        )
        assert "2 of 2 servers have edition 2-" in play(tmp_path).stdout
