"""`draftcell stage`"""

from pathlib import Path
from typing import Annotated

from cyclopts import Parameter, validators

from draftcell.errors import UserError
from draftcell.lab.cluster.site import write_site
from draftcell.lab.scenario.spec import FIRST_PORT, load_scenario
from draftcell.settings import ControlSettings, PolicyName

Several = Annotated[list[str], Parameter(consume_multiple=True, negative=())]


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
    tls: Annotated[bool, Parameter(negative=())] = False,
    port: Annotated[int, Parameter(validator=validators.Number(gte=1, lte=60_000))] = FIRST_PORT,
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
        The hosts for the cells' shapers and phones. Each gets about as many phones.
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
    plan = load_scenario(scenario)
    try:
        commands = write_site(plan, ControlSettings(policy=policy), servers, shapers, etcd, tls, port, out)
    except OSError as error:
        raise UserError(f"{out}: cannot write the files there: {error.strerror}") from None
    for host, command in commands:
        print(f"{host}\t{command}")
