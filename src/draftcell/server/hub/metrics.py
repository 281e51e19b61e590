"""/metrics of a server with workers. A cell's series, and those that alerts read, are as on any server."""

import asyncio
from collections.abc import Callable, Iterable
from functools import partial
from typing import TYPE_CHECKING

from prometheus_client import Metric, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.parser import text_string_to_metric_families
from prometheus_client.registry import Collector

if TYPE_CHECKING:
    from draftcell.server.hub.parent import Parent

OF_THE_SERVER: dict[str, Callable[[float, float], float]] = {
    "draftcell_healthy": min,
    "draftcell_draining": min,
    "draftcell_concern": max,
    "draftcell_peer_round_trip_seconds": max,
}


class Joined(Collector):
    def __init__(self) -> None:
        self._families: dict[str, Metric] = {}

    def collect(self) -> Iterable[Metric]:
        return self._families.values()

    def add(self, family: Metric, labels: dict[str, str], prefix: str = "") -> None:
        """Series that name no cell get the `labels`, unless they are joined into one."""
        name = prefix + family.name
        samples = self._families.setdefault(name, Metric(name, family.documentation, family.type)).samples
        for sample in family.samples:
            if (join := OF_THE_SERVER.get(name)) is None:
                own = sample.labels if "cell" in sample.labels else sample.labels | labels
                samples.append(sample._replace(name=prefix + sample.name, labels=own))
            elif same := [place for place, each in enumerate(samples) if each.labels == sample.labels]:
                samples[same[0]] = sample._replace(value=join(sample.value, samples[same[0]].value))
            else:
                samples.append(sample)


async def joined_metrics(texts: dict[int, str], parent: "Parent") -> bytes:
    joined = Joined()
    for number, text in texts.items():
        for family in text_string_to_metric_families(text):
            joined.add(family, {"worker": str(number)}, "draftcell_worker_" * family.name.startswith("process_"))
            await asyncio.sleep(0)  # this loop feeds the verifier
    for number, front in enumerate(parent.fronts):
        for family in ProcessCollector("draftcell_front", partial(int, front.pid), registry=None).collect():
            joined.add(family, {"front": str(number)})
    for family in (
        *ProcessCollector(registry=None).collect(),
        GaugeMetricFamily(
            "draftcell_workers_missing", "Workers that gave no answer.", len(parent.crew.lives) - len(texts)
        ),
        CounterMetricFamily("draftcell_workers_replaced", "Workers that ended or hung.", parent.crew.replaced),
    ):
        joined.add(family, {})
    return generate_latest(joined)
