"""Starting from one URL: a station's cell, servers and model, and the files that its operator publishes."""

import asyncio
import logging
import random
import re
import ssl
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import msgspec

from draftcell.client.addresses import is_encrypted, no_weaker
from draftcell.client.credential import Renewable, TokenSource
from draftcell.client.errors import DeniedError, OtherModelError, UnavailableError
from draftcell.client.links import OPEN_WITHIN_S, REDIAL_S
from draftcell.client.patience import awake_timeout
from draftcell.client.phone import is_server
from draftcell.client.tls import system_tls
from draftcell.errors import UserError
from draftcell.models.load import PLUGIN, STAND_IN, TEXT_FOLDER, load_text, text_of_files
from draftcell.models.ngrams.table import NgramTable
from draftcell.models.text import Text
from draftcell.net.websocket import WebSocketNetwork
from draftcell.ports import Link, Network
from draftcell.protocol.limits import MAX_STATION_CHARS
from draftcell.protocol.phone import DENIED, VERSION, Find, Found, encode

NGRAMS = "ngrams"

log = logging.getLogger(__name__)


class Station:
    """What a fleet says of one of its stations. `servers` and `cell` are as `Client` and its `move` take them."""

    def __init__(
        self, url: str, found: Found, tls: ssl.SSLContext | None, patience_s: float, cache: Path | None
    ) -> None:
        self.name, self.cell, self.model = found.station, found.cell, found.model
        self.context_tokens = found.context_tokens or None
        self.servers = no_weaker(found.servers, [url])
        self.files, self.wording = found.files, found.wording
        self._url, self._tokenizer = url, found.tokenizer
        self._tls, self._patience_s, self._cache = tls, patience_s, cache
        if not self.servers:
            advice = "give each server a url in the fleet file"
            raise DeniedError(f"the fleet names only addresses that are less safe than {url}: {advice}")

    async def file(self, name: str) -> bytes:
        """One of `files`. It is downloaded only if the cache lacks it."""
        from draftcell.client.download import download  # it imports aiohttp, which a phone does not otherwise need

        urls = [f"http{url[2:]}" for url in dict.fromkeys([self._url, *self.servers])]
        return await download(urls, self.files[name], self._tls, self._patience_s, self._cache)

    async def text(self) -> Text | None:
        """The model's tokenizer and chat template. None for a plug-in, since a server may not choose code to run."""
        if self.model == STAND_IN:
            return load_text(STAND_IN)
        names = [name for name in self.files if name.startswith(TEXT_FOLDER)]
        if self.model.startswith(PLUGIN) or not names:
            return None
        files = {name: await self.file(name) for name in names}
        text = await asyncio.to_thread(text_of_files, self.model, files)
        if text.tokenizer != self._tokenizer:
            raise DeniedError(f"the tokenizer that {self._url} publishes is not the one that its model uses")
        return text

    async def ngrams(self) -> NgramTable | None:
        """The operator's table for drafting. Drafts only make a reply faster, so a bad one is logged and left out."""
        try:
            table = NgramTable(await self.file(NGRAMS), NGRAMS) if NGRAMS in self.files else None
            if table is not None and table.tokenizer != self._tokenizer:
                raise UserError("they were built with another model's tokenizer")
        except (UserError, UnavailableError) as error:
            log.warning("going without the published n-grams: %s", error)
            return None
        return table


async def find_station(
    url: str,
    station: str,
    credential: str | TokenSource,
    *,
    tls: ssl.SSLContext | None = None,
    patience_s: float = 30.0,
    cache: Path | None = None,
    network: Network | None = None,
) -> Station:
    """Ask the fleet at `url`, which may lead to any of its servers. An empty name stands for that server's station.

    `cache` is the folder for downloads, by default ~/.cache/draftcell/files.
    """
    address = re.sub(r"(?i)^(?:http|ws)(s?)(?=://)", lambda scheme: f"ws{scheme[1].lower()}", url.strip())
    if not is_server(address):
        raise ValueError(f"{url}: must be a URL like https://help.example")
    if len(station) > MAX_STATION_CHARS:
        raise ValueError(f"a station's name may have {MAX_STATION_CHARS} characters at most")
    tls = tls or (system_tls() if is_encrypted(address) else None)
    network = network or WebSocketNetwork(tls)
    tokens = _tokens(credential)
    answer: Found | str = "no answer"
    try:
        async with awake_timeout(patience_s):
            while isinstance(answer := await _Enquiry().make(network, address, station, tokens), str):
                if answer.startswith(DENIED):
                    raise DeniedError(answer.removeprefix(DENIED))
                await asyncio.sleep(REDIAL_S * random.uniform(0.5, 1))
    except TimeoutError:
        raise UnavailableError(f"{url} did not name the station in {patience_s:g} s: {answer}") from None
    for other in no_weaker(answer.better, [address]):
        if isinstance(found := await _Enquiry().make(network, other, station, tokens), Found) and not found.better:
            return Station(other, found, tls, patience_s, cache)
    return Station(address, answer, tls, patience_s, cache)


async def find_model(
    other: OtherModelError,
    credential: str | TokenSource,
    tls: ssl.SSLContext | None,
    patience_s: float,
    network: Network | None = None,
) -> Station:
    """The station of a server that runs the model, for its files. A server publishes only its own model's."""
    for url in other.servers:
        tls = tls or (system_tls() if is_encrypted(url) else None)
        found = await _Enquiry().make(network or WebSocketNetwork(tls), url, "", _tokens(credential))
        if isinstance(found, Found) and found.wording == other.wording:
            return Station(url, found, tls, patience_s, None)
    raise UnavailableError("the cell now gives another model, and none of that model's servers has answered")


def _tokens(credential: str | TokenSource) -> Renewable:
    return Renewable((lambda: credential) if isinstance(credential, str) else credential)


class _Enquiry:
    """One link, which ends in an answer or in the reason why there is none."""

    def __init__(self) -> None:
        self._outcomes = asyncio.Queue[Found | str]()
        self._asked = False

    async def make(self, network: Network, url: str, station: str, tokens: Renewable) -> Found | str:
        with closing(network.dial(url, self)) as link:
            find = partial(self._find, link, station)
            tokens.fetch(find, self._lacks_token)
            for _ in range(round(OPEN_WITHIN_S / REDIAL_S)):
                with suppress(TimeoutError):
                    return await asyncio.wait_for(self._outcomes.get(), REDIAL_S)
                if not self._asked:  # the app's function may hang, so it is called again beside the first call
                    tokens.fetch(find, lambda _: None)
            return "no answer in time"

    def _find(self, link: Link, station: str, token: str) -> None:
        if not self._asked:
            self._asked = True
            link.send(encode(Find(VERSION, station, token)))

    def _lacks_token(self, reason: str) -> None:
        if not self._asked:
            self.closed(reason)

    def received(self, data: bytes) -> None:
        try:
            self._outcomes.put_nowait(msgspec.msgpack.decode(data, type=Found))
        except (msgspec.DecodeError, UnicodeError):
            self.closed("it sent a message that is not in the protocol")

    def closed(self, reason: str) -> None:
        self._outcomes.put_nowait(reason)
