"""Riders travel through three stations' gateways, behind nginx, while servers fail. They close no connection."""

import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from itertools import islice

import openai
import pytest
from gateway.test_riders import LONG, deltas, station_gateway, true_text
from openai.types.responses import Response
from proxies import nginx
from real_fleet import real_fleet, until

from draftcell.settings import CellSettings, ModelSettings

RIDERS = "ada", "bo", "cy"
TOKENS = 1500  # so that no reply ends before its journey
UPSTREAM = 'proxy_http_version 1.1; proxy_set_header Connection "";'


@contextmanager
def stations(folder):
    """Gives the fleet, and for each station the URL of its gateway behind nginx."""
    cells = tuple(CellSettings(id=number, home=home) for number, home in enumerate("abc"))
    with ExitStack() as running:
        model = ModelSettings(fixed_ms=15)
        fleet = running.enter_context(real_fleet(folder, secure=True, cells=cells, model=model))
        port, locations = next(fleet.ports), ""
        for cell in cells:
            fleet.settled(cell.home, cell.id)
            _, sdk_for = running.enter_context(station_gateway(fleet, "--cell", str(cell.id)))
            locations += f"location /{cell.id}/ {{ proxy_pass {sdk_for('any').base_url}; {UPSTREAM} }}"
        running.enter_context(nginx(folder, port, locations))
        yield fleet, [f"http://127.0.0.1:{port}/{cell.id}/" for cell in cells]


class Rider:
    """Each of her requests has a new token, on a new connection, and none is ever retried."""

    def __init__(self, name, fleet, urls, left_open):
        self.events = []
        self._name, self._fleet, self._urls, self._left_open = name, fleet, urls, left_open

    def read_at(self, station, count=10, valid_s=60):
        token = self._fleet.credentials.issue("phone", self._name, valid_s)
        sdk = self._left_open.enter_context(openai.OpenAI(base_url=self._urls[station], api_key=token, max_retries=0))
        if self.events:
            after = self.events[-1].sequence_number
            self.stream = sdk.responses.retrieve(self.events[0].response.id, stream=True, starting_after=after)
        else:
            self.stream = sdk.responses.create(**LONG | {"max_output_tokens": TOKENS}, stream=True)
        self._left_open.enter_context(self.stream)
        self.events += islice(self.stream, count)
        return sdk


def has_expired(sdk):
    try:
        sdk.models.list()
    except openai.AuthenticationError:
        return True
    return False


@pytest.mark.cluster
def test_every_response_goes_on_at_each_station_with_the_same_text(tmp_path):
    with stations(tmp_path) as (fleet, urls), ExitStack() as left_open, ThreadPoolExecutor(len(RIDERS)) as threads:
        riders = [Rider(name, fleet, urls, left_open) for name in RIDERS]

        def all_read_at(station, **how):
            return list(threads.map(lambda rider: rider.read_at(station, **how), riders))

        expiring = all_read_at(0, valid_s=5)
        first_streams = [rider.stream for rider in riders]
        all_read_at(1)
        for stream in first_streams:
            with pytest.raises(openai.APIError, match="continued this reply through another connection"):
                list(stream)
        until(lambda: all(map(has_expired, expiring)))

        fleet.kill("b")
        all_read_at(2)
        fleet.start("b")
        fleet.opened()
        until(
            lambda: all(
                any(len(fleet.cell(name, cell).get("standbys", ())) == 2 for name in "abc") for cell in range(3)
            )
        )

        fleet.servers["a"].process.send_signal(signal.SIGSTOP)
        left_open.callback(fleet.servers["a"].process.send_signal, signal.SIGCONT)
        all_read_at(0)
        all_read_at(1, count=None)

    for rider in riders:
        assert [event.sequence_number for event in rider.events] == list(range(len(rider.events)))
        last = Response.model_validate(rider.events[-1].response.to_dict())
        assert deltas(rider.events) == last.output_text == true_text(max_tokens=TOKENS)
