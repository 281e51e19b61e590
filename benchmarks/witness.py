"""For a staged run on separate machines: write down when its faults really struck, and what each machine used.

    witness.py beat WITNESS_HOST SERVER_NUMBER [GAP_S]  beside each server, started and killed with it
    witness.py watch SITE START faults.jsonl            on a machine that no fault touches
    witness.py usage usage.jsonl                        on any machine

Whatever cuts the power or the network, a fault began at the last beat before the first of its servers fell silent.
Its repair began when the first was launched again, or else when it was heard again. Faults must name `servers`.
In a large fleet, give the servers that no fault names a gap of 0.5 s.
"""

import json
import socket
import sys
import time
from pathlib import Path

PORT = 7399
BEAT_S = 0.02
SILENT_S = 3.0
USAGE_EVERY_S = 5.0


def beat(host, server, gap_s=BEAT_S):
    address, sender = (socket.gethostbyname(host), PORT), socket.socket(type=socket.SOCK_DGRAM)
    launched = time.time() - time.process_time()
    while True:
        sender.sendto(json.dumps([int(server), launched, time.time()]).encode(), address)
        time.sleep(float(gap_s))


def watch(site, start, out):
    import asyncio

    from draftcell.admin.client import AdminClient
    from draftcell.lab.cluster.leads import find_leads
    from draftcell.lab.scenario.spec import load_scenario
    from draftcell.lab.scenario.struck import cells_struck
    from draftcell.settings import load_fleet

    fleet, scenario = load_fleet(Path(site, "fleet.toml")), load_scenario(Path(site, "scenario.toml"))
    beats = {}  # by server: when it was launched, and when it last beat

    class Listener(asyncio.DatagramProtocol):
        def datagram_received(self, data, _):
            server, *beats[server] = json.loads(data)

    def write(t, event, fault, **keys):
        with Path(out).open("a") as file:
            print(json.dumps({"t": t, "event": event, "kind": fault.kind, "servers": fault.servers, **keys}), file=file)

    async def follow(fault, admin):
        names, looks = [f"s{number}" for number in fault.servers], []
        await asyncio.sleep(float(start) + fault.at_s - 5 - time.time())
        while (struck := min(beats[number][1] for number in fault.servers)) > time.time() - SILENT_S:
            leads = await find_leads(admin, map(fleet.server, names), 0.5)
            looks.append((time.time(), {cell: lead.server for cell, lead in leads.items()}))
            await asyncio.sleep(0.2)
        up = [f"s{number}" for number, (_, last) in beats.items() if last > struck - SILENT_S]
        primaries = [seen for t, seen in looks if t < struck][-1]
        write(struck, "fault", fault, leads=cells_struck(fleet, fault.kind, names, primaries, up))
        while max(beats[number][1] for number in fault.servers) > time.time() - SILENT_S:  # it may reach some late
            await asyncio.sleep(BEAT_S)
        silent = time.time()
        while not (back := [beats[number] for number in fault.servers if beats[number][1] > silent]):
            await asyncio.sleep(BEAT_S)
        write(min(launched if launched > struck else heard for launched, heard in back), "repair", fault)

    async def main():
        await asyncio.get_running_loop().create_datagram_endpoint(Listener, ("0.0.0.0", PORT))
        async with AdminClient(fleet) as admin:
            await asyncio.gather(*(follow(fault, admin) for fault in scenario.faults))

    asyncio.run(main())


def usage(out):
    """The machine's CPU in cores, with what its host withheld, and each program's cores and megabytes."""
    import psutil

    with Path(out).open("a") as file:
        while True:
            whole, programs = psutil.cpu_times_percent(USAGE_EVERY_S), []
            for each in psutil.process_iter(["cmdline", "cpu_percent", "memory_info"]):
                words = " ".join(each.info["cmdline"] or ())
                if each.info["cpu_percent"] and ("draftcell" in words or "etcd" in words):
                    megabytes = each.info["memory_info"].rss // 10**6
                    programs.append([" ".join(each.info["cmdline"][1:8]), each.info["cpu_percent"] / 100, megabytes])
            busy, stolen = (psutil.cpu_count() * percent / 100 for percent in (100 - whole.idle, whole.steal))
            print(json.dumps({"t": time.time(), "busy": busy, "stolen": stolen, "programs": programs}), file=file)
            file.flush()


if __name__ == "__main__":
    {"beat": beat, "watch": watch, "usage": usage}[sys.argv[1]](*sys.argv[2:])
