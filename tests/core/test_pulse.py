"""A server's two timers."""

from math import inf, isfinite
from unittest.mock import Mock

from draftcell.engine.pulse import Pulse


def test_a_first_dispatch_that_is_due_at_once_gets_a_time_that_a_real_timer_takes():
    clock = Mock(time=lambda: 100.0, date=lambda: 5000.0, thread_s=lambda: 0.0)
    server = Mock(measure=lambda now, due_at: False, next_dispatch_at=lambda now: inf)
    pulse = Pulse(clock, odd=False)
    pulse.start(server)
    _, wake = clock.call_at.call_args.args
    wake()

    pulse.dispatch_at(-inf)  # as a cell asks when a write is awaited
    when, dispatch = clock.call_at.call_args.args
    assert isfinite(when) and when <= clock.time()
    dispatch()
    server.dispatch.assert_called_once()
