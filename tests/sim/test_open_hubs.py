"""Hubs that are known to be late, or to keep their newcomers waiting."""

import pytest
from sim.test_hub import hub
from sim.test_starved_servers import LATE, SOUND, starve
from simulated import running

from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.run import simulate
from draftcell.settings import ControlSettings


def test_two_hubs_beside_slow_stations_seat_no_more_riders_than_they_can_soon_admit():
    quick = {"fixed_ms": 30, "prefill_token_ms": 0.02}
    stations = [{"server": 0, "cells": [0, 2], "verifier": quick}, {"server": 1, "cells": [1], "verifier": quick}]
    slow = {"max_batch": 32, "fixed_ms": 30, "prefill_token_ms": 2.0, "cache_tokens": 250_000}
    scenario = hub([200, 20, 200], 20, slow, {"reply_tokens": [200, 600]}, stations=stations, servers=5, lend=True)
    report = simulate(scenario, ControlSettings(), hardware=Hardware(cores=4))
    assert report.refusals or report.first_token_s.max < 15


@pytest.mark.xfail(strict=True, raises=LATE, reason="hub-on-two-cores.md")
def test_riders_keep_their_turns_when_a_hub_and_its_standbys_all_lose_most_of_their_cpu():
    riders, station = {"count": 60, "cells": 2, "reply_tokens": 3000}, {"server": 0, "cells": [0, 1]}
    sim = running(riders, stations=[station], fixed_ms=30, hardware=SOUND, for_s=2)
    for machine in sim.machines.values():
        starve(machine, 1e-4)
    sim.run_for(6)
    sim.conclude()
