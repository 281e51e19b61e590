#!/usr/bin/env python3
"""Ansible's inventory, from the fleet file that DRAFTCELL_FLEET names. It needs draftcell installed beside Ansible.

Each server gets the files that the fleet file names by a path inside its folder. One under `hosts/NAME/` goes in place
of the common one, and a certificate and its key must be there, so that no other machine's key is given away.
A server that has a folder `hosts/NAME/gateway/` also gets a gateway for mobile apps, with the certificate in it.
"""

import json
import os
import sys
from pathlib import Path

import msgspec

from draftcell.editions.edition import Edition, FleetFile
from draftcell.errors import UserError
from draftcell.settings import Fleet


def named_files(fleet: Fleet) -> tuple[set[str | None], set[str | None]]:
    """Those that servers may share, and those that are each one's own."""
    tls = [each for each in (fleet.tls, fleet.records.tls) if each]
    common = {fleet.secret_file, *fleet.other_secret_files, fleet.records.password_file, *(each.ca for each in tls)}
    common |= {fleet.corpus, fleet.model.replies, fleet.pilot and fleet.pilot.model.replies, *fleet.publish.values()}
    common |= {fleet.riders.jwks, fleet.riders.ca} if fleet.riders else set()
    if fleet.rules and fleet.rules.moderation:
        common |= {fleet.rules.moderation.key_file, fleet.rules.moderation.ca}
    return common, {path for each in tls for path in (each.cert, each.key)}


def gateway_files(fleet: Fleet, name: str, folder: Path) -> list[str]:
    """Those of that server's gateway, or none if it has no such folder."""
    if not folder.is_dir():
        return []
    if name not in fleet.cells_by_home:
        raise UserError(f"{folder}: a gateway serves its server's station, and {name} is the home of no cell")
    if fleet.secret_file is None:
        raise UserError(f"{folder}: a gateway needs secret_file, since a fleet without one checks no tokens")
    for path in folder / "cert.pem", folder / "key.pem":
        if not path.is_file():
            raise UserError(f"{path}: there is no such file")
    return [str(path) for path in (folder / "cert.pem", folder / "key.pem", folder / "secrets.env") if path.is_file()]


def inventory(path: Path) -> dict[str, object]:
    path = path.parent.resolve() / path.name
    file, folder, hosts = FleetFile(path), path.parent, {}
    common, own = named_files(fleet := file.fleet(Edition(file.shared)))
    inside = [Path(name) for name in common | own if name and Path(os.path.normpath(name)).is_relative_to(folder)]
    credentials = msgspec.toml.encode(file.document(Edition({}))).decode()
    for server in fleet.servers:
        files = {}
        for named in sorted(inside):
            its = folder / "hosts" / server.name / named.relative_to(folder)
            if not (source := its if str(named) in own or its.exists() else named).is_file():
                raise UserError(f"{source}: there is no such file")
            files[str(named.relative_to(folder))] = str(source)
        hosts[server.name] = {"ansible_host": server.host, "files": files, "credentials": credentials}
        if gateway := gateway_files(fleet, server.name, folder / "hosts" / server.name / "gateway"):
            hosts[server.name] |= {"gateway_files": gateway, "phone_url": fleet.phone_url(server)}
    gateways = [name for name, variables in hosts.items() if "gateway_files" in variables]
    return {"servers": {"hosts": list(hosts)}, "gateways": {"hosts": gateways}, "_meta": {"hostvars": hosts}}


if __name__ == "__main__":
    try:
        print(json.dumps(inventory(Path(os.environ.get("DRAFTCELL_FLEET", "fleet.toml")))))
    except UserError as error:
        sys.exit(str(error))
