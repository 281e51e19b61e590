"""How many riders a station can serve: an engine's measured costs, put through the simulator."""
