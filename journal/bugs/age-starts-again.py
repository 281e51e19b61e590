"""What a lease from a cell's removal would do for servers that slept through it (`age-starts-again.md`).

Run it in 0.7.0 (efa200ca), which has leases, as `PYTHONPATH=tests python journal/bugs/age-starts-again.py`.

An erasure is already a lease that is compared with each session's birth. So one of each rider, begun at the removal and
shown to the servers once the cell has been out for a retention, behaves as that fix would.
"""

from msgspec.structs import replace
from sim.test_erasures_spread import put
from sim.test_expiry_by_line import QUIET, SHORT, ask_and_leave, holders, resumable
from simulated import Probe, running

from draftcell.protocol import phone as wire
from draftcell.sessions.erasures import owner

OUT_S, RETENTION_S = 70, 60
NEW = wire.Request("Asked after the cell was put back", 6, 8)
LONG = wire.Request("All the stops, please", 5, 900)


def put_back(lease: bool, store_is_down: bool, new_id: bool = False):
    """All servers sleep, and so never see the edition that lacks the cell. Returns what ends the store's outage."""
    sim = running(QUIET, QUIET, retention_s=RETENTION_S)
    ask_and_leave(sim)
    (reading := Probe(sim, name="reader")).ask(LONG)
    sim.run_for(1)
    reading.link.close()
    wake, removed_at = sim.faults.inject_into("pause", list(sim.machines.values())), sim.world.now
    sim.run_for(OUT_S)
    if new_id:
        sim.reload(replace(sim.fleet, cells=(replace(sim.fleet.cells[0], id=7), *sim.fleet.cells[1:])))
    for name in ("probe", "reader", "newcomer") if lease else ():
        put(sim.store, erasure := owner(name) + bytes(8))
        sim.store.leases[erasure] = removed_at
    heal = sim.store.cut_off(None) if store_is_down else bool
    wake()
    return sim, heal


def leaves_after_s(lease: bool, store_is_down: bool = False, new_id: bool = False) -> int:
    sim, _ = put_back(lease, store_is_down, new_id)
    seconds = 0
    while holders(sim, SHORT):
        sim.run_for(1)
        seconds += 1
    return seconds


def served_without_the_store(lease: bool) -> bool:
    sim, _ = put_back(lease, store_is_down=True)
    sim.run_for(3)
    return resumable(sim)


def tokens_shown_and_kept(lease: bool) -> tuple[int, int]:
    """Of an old reply that its rider resumes after the cell is back, and before the store is."""
    sim, heal = put_back(lease, store_is_down=True)
    sim.run_for(3)
    (reading := Probe(sim, name="reader")).resume(LONG, 0)
    reading.finish(60)
    heal()
    sim.run_for(10)
    session = sim.primary().node.copies[0].table.get(wire.session_id("reader", LONG))
    return len(reading.tokens()), len(session.tokens) if session else 0


def new_reply_survives_a_power_cut(lease: bool) -> bool:
    sim, heal = put_back(lease, store_is_down=True)
    sim.run_for(3)
    ask_and_leave(sim, NEW, "newcomer")
    sim.watch.on_lost = lambda *loss: None  # or the judge would end the run
    start = sim.faults.inject("blackout")
    heal()
    start()
    sim.run_for(10)
    return resumable(sim, NEW, "newcomer")


if __name__ == "__main__":
    for lease in False, True:
        print("With a lease" if lease else "As it is")
        print("  seconds until the old text has left every disk:", leaves_after_s(lease))
        print("  the same, with the store down:", leaves_after_s(lease, store_is_down=True))
        print("  it is served meanwhile:", served_without_the_store(lease))
        print("  tokens of a resumed reply, shown and then kept:", tokens_shown_and_kept(lease))
        print("  a new reply survives a power cut:", new_reply_survives_a_power_cut(lease))
    print("Seconds until the old text has left, if the cell gets a new id:", leaves_after_s(False, new_id=True))
