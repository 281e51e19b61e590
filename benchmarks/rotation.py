"""Phones' waits while the secret and the certificates are replaced: python benchmarks/rotation.py [PHONES]

Three servers, a shaper and etcd run with TLS. The phones dial the servers directly, renew their tokens, draft nothing
and check every reply. The last step kills the primary, so that every new link and etcd call uses the new files.
"""

import asyncio
import random
import signal
import ssl
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import trustme
import uvloop
from msgspec.structs import replace

from draftcell.admin.client import AdminClient
from draftcell.client import Client, Request
from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.certificates import write_secret
from draftcell.lab.cluster.fleet import FLEET_FILE, cluster_for
from draftcell.lab.scenario.spec import load_scenario
from draftcell.net.credentials import Credentials
from draftcell.net.process import prepare
from draftcell.settings import ControlSettings, cell_urls, save_fleet

STEP_S = 12


async def main(phones: int, folder: Path) -> None:
    scenario = load_scenario("rush-hour")
    async with cluster_for(scenario, ControlSettings(), folder, folder / "logs", etcd=True, secure=True) as cluster:
        fleet, tls, authority = cluster.fleet, cluster.fleet.tls, trustme.CA()
        old, new = fleet.secret_file, str(folder / "secret-2")
        write_secret(Path(new))
        both = Path(tls.ca).read_text() + authority.cert_pem.bytes().decode()
        trust, issuer = ssl.create_default_context(cadata=both), Credentials(old)
        firsts, gaps = [], []

        async def ride(name: str) -> None:
            await asyncio.sleep(random.uniform(0, 4))
            async with Client(cell_urls(fleet, 0), lambda: issuer.issue("phone", name), tls=trust) as phone:
                while True:
                    request, tokens, last = (
                        Request(name, random.getrandbits(60), random.randint(5, 40)),
                        [],
                        time.time(),
                    )
                    async for token in phone.ask(request):
                        (gaps if tokens else firsts).append(time.time() - last)
                        tokens.append(token)
                        last = time.time()
                    if tokens != target_reply(scenario.seed, request):
                        raise RuntimeError("a wrong reply")

        async def step(title: str, reload: bool = True, **changes: object) -> None:
            nonlocal fleet, issuer
            firsts.clear()
            gaps.clear()
            if reload:
                fleet = replace(fleet, **changes)
                save_fleet(folder / FLEET_FILE, fleet)
                async with AdminClient(fleet) as admin:
                    await asyncio.gather(*(admin.call("POST", server, "/reload") for server in fleet.servers))
                cluster.shapers[0].process.send_signal(signal.SIGHUP)
                issuer = Credentials(fleet.secret_file)
            await asyncio.sleep(STEP_S)
            rate = (len(firsts) + len(gaps)) / STEP_S
            print(f"{title:<28}{rate:>6.0f} tokens/s, longest wait {max(gaps):.2f} s, first token {max(firsts):.2f} s")

        async with asyncio.TaskGroup() as group:
            riders = [group.create_task(ride(f"rider-{number}")) for number in range(phones)]
            await asyncio.sleep(STEP_S)
            await step("nothing", reload=False)
            await step("accept the new secret", other_secret_files=(new,))
            await step("sign with it", secret_file=new, other_secret_files=(old,))
            await step("drop the old secret", other_secret_files=())
            Path(tls.ca).write_text(both)
            for member in list(cluster.etcd.processes):  # it reads its authorities only as it starts
                await asyncio.to_thread(cluster.etcd.kill, member)
                cluster.etcd.start(member)
                await cluster.etcd.ready()
            await step("add an authority")
            issued = authority.issue_cert("127.0.0.1")
            issued.cert_chain_pems[0].write_to_path(tls.cert)
            issued.private_key_pem.write_to_path(tls.key)
            await step("replace the certificate")
            cluster.servers[fleet.servers[0].name].kill()
            await step("kill the primary", reload=False)
            for rider in riders:
                rider.cancel()


if __name__ == "__main__":
    prepare()
    with TemporaryDirectory() as scratch:
        uvloop.run(main(int(sys.argv[1]) if sys.argv[1:] else 800, Path(scratch)))
