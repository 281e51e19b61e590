"""The playbook sets up servers in local folders. Its user and its systemd are left out."""

import os
import re
import shlex
import shutil
import ssl
import subprocess
import sys
from contextlib import closing
from grp import getgrgid
from pathlib import Path
from string import Template
from zipfile import ZipFile

import openai
import pytest
from identity import Signer, provider
from msgspec.structs import replace
from real_fleet import RealFleet, real_fleet, until

from draftcell.lab.cluster.certificates import local_tls, write_secret
from draftcell.lab.cluster.processes import DRAFTCELL, Children, Ports
from draftcell.net.credentials import Credentials
from draftcell.settings import CellSettings, Fleet, RecordSettings, ServerSettings, TlsSettings, load_fleet, save_fleet

pytestmark = pytest.mark.cluster

DEPLOY = Path(__file__).parents[2] / "deploy"
OPT = "/opt/draftcell"


def play(folder, playbook=DEPLOY / "install.yml", options=("--skip-tags", "system,program")):
    env = {
        "PATH": f"{folder}/bin:{Path(sys.executable).parent}:{os.environ['PATH']}",
        "ANSIBLE_HOME": str(folder / "ansible"),
    }
    env |= {"DRAFTCELL_FLEET": str(folder / "fleet.toml"), "LC_ALL": "C.UTF-8", "ANSIBLE_PIPELINING": "1"}
    given = {"root": f"{folder}/machines/{{{{inventory_hostname}}}}", "service_group": getgrgid(os.getgid()).gr_name}
    given |= {"ansible_become": False, "ansible_connection": "local", "ansible_python_interpreter": sys.executable}
    command = [sys.executable, "-m", "ansible", "playbook", "-i", DEPLOY / "inventory.py", playbook, *options]
    command += [f"-e{key}={shlex.quote(str(value))}" for key, value in given.items()]
    return subprocess.run(command, env=os.environ | env, stdin=subprocess.DEVNULL, capture_output=True, text=True)


def write_desk(fleet):
    """An operator's folder for two servers with TLS, which as yet lacks their own certificates."""
    local_tls(fleet.folder / "tls")
    write_secret(fleet.folder / "secret")
    settings = Fleet(
        servers=tuple(map(fleet.new_server, "ab")),
        cells=(CellSettings(id=0, home="a"),),
        secret_file="secret",
        tls=TlsSettings(ca="tls/ca.pem", cert="tls/cert.pem", key="tls/key.pem"),
        records=RecordSettings(sqlite=str(fleet.folder / "records.sqlite")),
    )
    save_fleet(fleet.file, settings)
    return settings


def test_one_command_sets_up_every_server_and_later_brings_each_a_new_file(tmp_path):
    with closing(Ports()) as ports, closing(Children(tmp_path / "logs")) as children:
        fleet = RealFleet(tmp_path, children, ports)
        settings = write_desk(fleet)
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


def gateway_command(machine):
    """The unit's, as systemd would fill it in, for a machine in a folder."""
    (line,) = re.findall(r"^ExecStart=\S+ (.*)", (DEPLOY / "draftcell-gateway.service").read_text(), re.MULTILINE)
    variables = dict(each.split("=") for each in (machine / "etc/draftcell/gateway/settings.env").read_text().split())
    return [*DRAFTCELL, *Template(line.replace("/etc/", f"{machine}/etc/")).substitute(variables).split()]


def test_a_station_with_a_gateways_certificate_serves_riders_over_tls(tmp_path):
    with closing(Ports()) as ports, closing(Children(tmp_path / "logs")) as children:
        fleet, port = RealFleet(tmp_path, children, ports), next(ports)
        write_desk(fleet)
        for name in "ab":
            shutil.copytree(tmp_path / "tls", tmp_path / "hosts" / name / "tls")
        public = local_tls(tmp_path / "hosts/a/gateway")  # under another authority than the fleet's
        done = play(tmp_path, options=("--skip-tags", "system,program", f"-egateway_port={port}"))
        assert done.returncode == 0, done.stdout + done.stderr

        machines = tmp_path / "machines"
        assert not (machines / "b/etc/draftcell/gateway").exists()
        assert (machines / "a/etc/draftcell/gateway/key.pem").stat().st_mode & 0o7 == 0
        for name in "ab":
            options = "--fleet", machines / name / "etc/draftcell/fleet.toml", "--name", name, "--data", tmp_path / name
            children.start(name, *DRAFTCELL, "serve", *options)
        until(lambda: fleet.run("status").returncode == 0)
        children.start("gateway", *gateway_command(machines / "a"))
        until(lambda: "Serving" in fleet.log("gateway"))
        token = Credentials(str(tmp_path / "secret")).issue("phone", "ada")
        http = openai.DefaultHttpxClient(verify=ssl.create_default_context(cafile=public.ca), trust_env=False)
        with openai.OpenAI(base_url=f"https://127.0.0.1:{port}/v1", api_key=token, http_client=http) as sdk:
            assert sdk.responses.create(model="any", input="Next train?", max_output_tokens=3).output_text


def toy_release(folder, version):
    """A package whose program prints its version and its plug-ins. The desk's program is of that version too."""
    with ZipFile(wheel := folder / f"dist/draftcell-{version}-py3-none-any.whl", "w") as package:
        plug_ins = "(each.name for each in pkgutil.iter_modules() if each.name == 'my_engine')"
        package.writestr("toy.py", f"import pkgutil\ndef main(): print('{version}', *{plug_ins})")
        for name, text in {
            "METADATA": f"Metadata-Version: 2.1\nName: draftcell\nVersion: {version}\n",
            "WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\n",
            "entry_points.txt": "[console_scripts]\ndraftcell = toy:main\n",
            "RECORD": "toy.py,,\n",
        }.items():
            package.writestr(f"draftcell-{version}.dist-info/{name}", text)
    (folder / "bin/draftcell").write_text(f"#!/bin/sh\necho {version}")
    (folder / "bin/draftcell").chmod(0o755)
    return wheel


@pytest.mark.parametrize("first", ["by this playbook", "as by that of 0.5.0"])
def test_a_server_starts_on_its_old_release_until_the_manuals_last_step_and_keeps_its_plug_ins(tmp_path, first):
    def install():
        options = "--tags", "program", "--start-at-task", "Ask for its version", "--limit", "a,localhost"
        assert (done := play(tmp_path, playbook, options)).returncode == 0, done.stdout + done.stderr

    def shell(line):
        return subprocess.check_output(line.replace(OPT, f"{tmp_path}/machines/a{OPT}"), shell=True, text=True)

    for name in "bin", "deploy", "dist":
        (tmp_path / name).mkdir()
    (tmp_path / "constraints.txt").touch()
    playbook = shutil.copy(DEPLOY / "install.yml", tmp_path / "deploy")
    servers = tuple(ServerSettings(name=name, host=f"127.0.0.{number}") for number, name in enumerate("ab", 1))
    save_fleet(tmp_path / "fleet.toml", Fleet(servers=servers, cells=(CellSettings(id=0, home="a"),)))
    wheel = toy_release(tmp_path, "1.0")
    if first == "by this playbook":
        install()
    else:
        shell(f"{sys.executable} -m venv /opt/draftcell && /opt/draftcell/bin/pip install {wheel}")
    next(tmp_path.glob("machines/**/toy.py")).with_name("my_engine.py").touch()
    toy_release(tmp_path, "2.0")
    install()
    assert shell("/opt/draftcell/bin/draftcell") == "1.0 my_engine\n"
    (step,) = re.findall(r'-a "(.*) && systemctl kill', (DEPLOY.parent / "docs/operations.md").read_text())
    assert shell(f"{step} && {step} && /opt/draftcell/bin/draftcell") == "2.0 my_engine\n"


def test_the_playbook_fails_while_the_servers_cannot_read_the_providers_keys(tmp_path):
    with provider(Signer("old")) as source, real_fleet(tmp_path, "ab", True, riders=source.settings) as fleet:
        for name in "ab":
            shutil.copytree(tmp_path / "tls", tmp_path / "hosts" / name / "tls")
        source.status = 503
        done = play(tmp_path, options=("--tags", "apply"))
        assert done.returncode and "only in part" in done.stdout, done.stdout + done.stderr
        assert fleet.run("apply").returncode == 0
