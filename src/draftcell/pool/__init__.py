"""How a cell uses the fleet's verifiers: pure functions from a snapshot, through a forecast, to a plan."""
