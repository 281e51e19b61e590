"""Real servers for the tests of the library, `chat` and `gateway`, and the replies that they must give."""

from msgspec.structs import replace

from draftcell.client import Client, load_text, phone_tls
from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.fleet import cluster_for
from draftcell.lab.scenario.spec import load_scenario
from draftcell.models.standin.drafter import HashDrafter
from draftcell.net.clock import RealClock
from draftcell.net.credentials import Credentials
from draftcell.settings import ControlSettings, cell_urls

SCENARIO = load_scenario("quiet")


def target(request):
    return target_reply(SCENARIO.seed, request)


def target_text(request):
    return b"".join(map(load_text("hash").piece, target(request))).decode(errors="replace")


def cell_in(folder, secure=False, cells=(0,), servers=3, **changes):
    groups = tuple(replace(SCENARIO.phones[0], cell=cell) for cell in cells)
    scenario = replace(SCENARIO, servers=servers, phones=groups, **changes)
    return cluster_for(scenario, ControlSettings(), folder, folder / "logs", etcd=False, secure=secure)


def phone(cluster, name, **options):
    fleet = cluster.fleet
    return Client(
        cell_urls(fleet, options.get("cell", 0)),
        Credentials(fleet.secret_file).issue("phone", name),
        text=load_text("hash"),
        tls=fleet.tls and phone_tls(fleet.tls.ca),
        **{"drafter": HashDrafter(RealClock(), SCENARIO.seed, 1, 60, 0.8)} | options,
    )


async def primary(cluster, cell=0):
    return cluster.servers[(await cluster.look())[cell].server]
