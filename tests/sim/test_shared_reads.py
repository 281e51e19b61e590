"""Reads that a server makes together are one call to the record store."""

from simulated import running

from draftcell.lab.sim.records import RecordClient


def test_a_servers_cells_look_at_their_records_together_and_no_less_often(monkeypatch):
    sim, reads, read = running({"count": 1, "cells": 8, "stay_s": 0.1}, servers=8, for_s=6), [], RecordClient.read

    def noted(client, cell, *callbacks):
        if client._name == "s1":
            reads.append((sim.now_s, cell))
        read(client, cell, *callbacks)

    monkeypatch.setattr(RecordClient, "read", noted)
    sim.run_for(10.5)
    cells = [cell for _, cell in reads]
    assert len({at_s for at_s, _ in reads}) <= 8
    assert cells.count(0) >= 5 and min(map(cells.count, range(8))) >= 2
