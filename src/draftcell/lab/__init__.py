"""The shaper, simulated phones, scenarios, faults, the checker and the simulator."""
