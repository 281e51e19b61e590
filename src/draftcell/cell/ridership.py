"""What a primary reports of its riders and its seats."""

from draftcell.cell.service import Service
from draftcell.engine.readers import RECENT_S
from draftcell.protocol.admin import Ridership

REFUSING_S = 5.0  # after its last refusal, for which a cell still counts as full


def ridership_of(service: Service, now: float) -> Ridership:
    meter, seats = service.scheduler.meter, service.scheduler.seats.by_number
    running = (number for number, seat in seats.items() if seat.running)
    requests, late = meter.readers.count(running, meter.asks.unstarted_s(now, RECENT_S), now)
    if service.engines.known and not service.engines.given:
        return Ridership(requests, late, 0, "verifier", refusal="no verifier is in reach")
    if now < meter.full_at + REFUSING_S:
        return Ridership(requests, late, 0, meter.limit.name.lower(), refusal=meter.limit.partition("; ")[2])
    seats_left, limit = service.seats_left()
    return Ridership(requests, late, seats_left, limit.name.lower())
