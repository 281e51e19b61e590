"""`draftcell stage`"""

from pathlib import Path
from typing import Annotated

from draftcell.cli.options import Several, within
from draftcell.lab.cluster.site import write_site
from draftcell.lab.scenario.spec import FIRST_PORT, load_scenario
from draftcell.settings import ControlSettings, PolicyName


def stage(
    scenario: str,
    /,
    *,
    servers: Several,
    shapers: Several,
    etcd: Several,
    out: Path,
    policy: PolicyName = "flow",
    # As `secure` in `RunOptions`, which says what it gains, why it is off, and when to turn it on.
    tls: bool = False,
    port: Annotated[int, within(1, 60_000)] = FIRST_PORT,
) -> None:
    """Write the files for running a scenario on separate machines, and print what each machine runs.

    Example: `draftcell stage rush-hour --servers a b c --shapers d --etcd http://e:2379 --out site`

    Parameters
    ----------
    scenario
        A scenario file, or the name of a packaged one.
    servers
        The hosts of the servers, and then of their site disks. With fewer hosts than servers, they take turns.
    shapers
        The hosts for the cells' shapers and phones. A cell takes its home's if it can, or else the least loaded.
    etcd
        The client URLs of an etcd cluster.
    out
        A folder to copy to every machine. It holds a new secret.
    policy
        Who decides lengths, shares and batches.
    tls
        Use TLS on every link but etcd's, with a throwaway authority.
    port
        The first port. Each server takes three, and each cell two.
    """
    plan, control = load_scenario(scenario), ControlSettings(policy=policy)
    for host, command in write_site(plan, control, servers, shapers, etcd, tls, port, out):
        print(f"{host}\t{command}")
