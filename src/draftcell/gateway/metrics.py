"""What the gateway tells Prometheus."""

import time
from collections.abc import Iterable
from itertools import product

from aiohttp import hdrs, web
from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector
from prometheus_client.exposition import choose_encoder

from draftcell.client import Reply
from draftcell.gateway.pool import PhonePool

NAME = "draftcell_gateway"
OK, ABANDONED = "ok", "abandoned"
OUTCOMES = OK, ABANDONED, "cell_full", "gateway_busy", "cell_unavailable", "cell_error"  # these start at 0, for alerts
BUCKETS_S = 0.05, 0.1, 0.25, 0.5, 1, 2, 5, 10, 30


class Metrics:
    def __init__(self, pool: PhonePool, routes: Iterable[str]) -> None:
        self._pool = pool
        self._registry = all_ = CollectorRegistry()
        self.requests = Counter(f"{NAME}_requests", "Requests, by how they ended", ["route", "outcome"], registry=all_)
        self.tokens = Counter(f"{NAME}_tokens", "Tokens of replies that have ended", registry=all_)
        self.accepted = Counter(f"{NAME}_accepted_tokens", "Those of them that were drafted here", registry=all_)
        self.first_text = Histogram(f"{NAME}_first_text_seconds", "With every queue", buckets=BUCKETS_S, registry=all_)
        self._phones = Gauge(f"{NAME}_phones", "Busy and free phones, and those denied", ["state"], registry=all_)
        self._waiting = Gauge(f"{NAME}_waiting_requests", "Requests that wait for a phone", registry=all_)
        ProcessCollector(registry=all_)
        for route, outcome in product(routes, OUTCOMES):
            self.requests.labels(route, outcome)

    async def page(self, http: web.Request) -> web.Response:
        for state, count in self._pool.counts().items():
            (self._waiting if state == "waiting" else self._phones.labels(state)).set(count)
        encode, kind = choose_encoder(http.headers.get(hdrs.ACCEPT, ""))
        return web.Response(body=encode(self._registry), headers={hdrs.CONTENT_TYPE: kind})


class MeteredRequest:
    """One request, from its arrival. Unless it is given an outcome, its caller left before the end."""

    def __init__(self, metrics: Metrics, route: str) -> None:
        self.outcome = ABANDONED
        self.replies: list[Reply] = []
        self.refused_id: str | None = None
        self._metrics = metrics
        self._route = route
        self._arrived = time.monotonic()

    @property
    def id(self) -> str | None:
        """By which the cell knows its first choice."""
        return self.replies[0].id if self.replies else self.refused_id

    def began(self) -> None:
        self._metrics.first_text.observe(time.monotonic() - self._arrived)

    def ended(self) -> None:
        self._metrics.requests.labels(self._route, self.outcome).inc()
        for reply in self.replies:
            self._metrics.tokens.inc(len(reply.tokens))
            self._metrics.accepted.inc(reply.accepted)
