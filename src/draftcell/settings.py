"""The fleet file, which names the servers, the cells and the record store."""

import re
import unicodedata
from collections.abc import Sequence
from functools import cached_property, partial
from ipaddress import IPv6Address
from pathlib import Path
from typing import Annotated, Literal, TypeVar

from msgspec import Meta, Struct, field
from msgspec.structs import asdict, replace

from draftcell.errors import UserError
from draftcell.heirs import deal
from draftcell.protocol.limits import (
    MAX_DRAFT_TOKENS,
    MAX_NAMED_BYTES,
    MAX_PROMPT_BYTES,
    MAX_REPLY_TOKENS,
    MAX_STATION_CHARS,
)
from draftcell.tomlfile import read_toml, write_toml
from draftcell.zones import Ring, spread

_NAMED, _IPV6 = r"[A-Za-z0-9._-]{1,253}", r"([0-9A-Fa-f]{0,4}:){2,7}[0-9A-Fa-f.]{0,15}"
_IN_URL = rf"({_NAMED}|\[{_IPV6}\])"

Name = Annotated[
    str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]{0,62}\Z", description="a name of up to 63 letters, digits, . _ or -")
]
Host = Annotated[
    str, Meta(pattern=rf"^({_NAMED}|{_IPV6})\Z", description="a host name or an IP address, without a port")
]
Address = Annotated[str, Meta(pattern=rf"^{_IN_URL}:[0-9]{{1,5}}\Z", description='"host:port"')]
HttpUrl = Annotated[
    str, Meta(pattern=rf"^https?://{_IN_URL}:[0-9]{{1,5}}/?\Z", description='a URL like "https://host:2379"')
]
PhoneUrl = Annotated[
    str,
    Meta(
        pattern=rf"^wss?://{_IN_URL}(:[1-9][0-9]{{0,4}})?(/[A-Za-z0-9._~%/-]{{0,200}})?\Z",
        description='a URL like "wss://help.example/kenton"',
    ),
]
StationName = Annotated[
    str,
    Meta(pattern=r"\S", max_length=MAX_STATION_CHARS, description=f"a name of up to {MAX_STATION_CHARS} characters"),
]
Origin = Annotated[
    str,
    Meta(pattern=r"^(\*|[a-z][a-z0-9+.-]*://[a-z0-9._:\[\]-]+)\Z", description='an origin like "https://app.example"'),
]
FileName = Annotated[str, Meta(pattern=r"^[^\x00-\x1f]+\Z", description="a path")]
Port = Annotated[int, Meta(ge=1, le=65_535)]
Milliseconds = Annotated[float, Meta(ge=0, le=60_000)]
Jitter = Annotated[float, Meta(ge=0, le=10)]  # a batch takes up to this fraction longer
TokenLimit = Annotated[int, Meta(ge=1, le=2**31)]
BatchTokens = Annotated[int, Meta(ge=2, le=2**31)]  # a sequence takes one, so one alone could never prefill
BatchSize = Annotated[int, Meta(ge=1, le=1024)]
Threads = Annotated[int, Meta(ge=1, le=256)]
CacheSize = Annotated[int, Meta(ge=1, le=1_000_000)]
Losses = Annotated[int, Meta(ge=1, le=2)]
Verifier = TypeVar("Verifier", bound=Struct)
LEAST_FLOOR_TOKENS_S = 2.0
ENOUGH_ZONES = 3  # for a primary, and the two servers that a takeover needs
PolicyName = Literal["flow", "lockstep", "loose", "cohorts", "fifo", "tetris", "naive", "verifier-only"]


class SettingsTable(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    pass


class ModelSettings(SettingsTable, frozen=True, kw_only=True):
    name: Annotated[str, Meta(min_length=1, description="a model name or folder")] = "hash"  # or from Hugging Face
    absent: bool = False  # the server has no verifier, and loads only the tokenizer
    max_batch: BatchSize = 64
    seed: Annotated[int, Meta(ge=0)] = 1  # this and the costs are the stand-in's
    replies: FileName | None = None  # recorded text, which it replays in place of the hash
    fixed_ms: Milliseconds = 30.0
    per_sequence_ms: Milliseconds = 0.0
    per_token_ms: Milliseconds = 0.0
    prefill_token_ms: Milliseconds = 0.0  # above 0, the stand-in has a cache and must prefill a text to check it
    jitter: Jitter = 0.0
    max_batch_tokens: BatchTokens | None = None  # sequences, drafted tokens and prefilled tokens together
    cache_tokens: TokenLimit | None = None
    threads: Threads = 8  # this and the rest are a real model's
    context_tokens: Annotated[int, Meta(ge=16, le=32_768)] = 8192  # prompt and reply together
    cache_mb: CacheSize = 4096
    exact: bool = True  # false serves a plug-in or vLLM without its trial, so asking again may give another reply
    vllm_python: FileName | None = None  # of vLLM's environment; left out, the one with the `vllm` command
    vllm_args: tuple[str, ...] = ()  # vLLM's engine arguments, as `vllm serve` takes them


class PilotSettings(SettingsTable, frozen=True, kw_only=True):
    """Another model, which only some stations give."""

    stations: tuple[StationName, ...]
    servers: tuple[Name, ...] = ()  # that run it; left out, each station's first two candidates that can
    model: ModelSettings


class OwnVerifier(SettingsTable, frozen=True, kw_only=True):
    """Where one server's verifier differs from `[model]`. None of these can change a reply."""

    absent: bool | None = None
    max_batch: BatchSize | None = None
    fixed_ms: Milliseconds | None = None
    per_sequence_ms: Milliseconds | None = None
    per_token_ms: Milliseconds | None = None
    prefill_token_ms: Milliseconds | None = None
    jitter: Jitter | None = None
    max_batch_tokens: BatchTokens | None = None
    cache_tokens: TokenLimit | None = None
    threads: Threads | None = None
    cache_mb: CacheSize | None = None

    def over(self, usual: Verifier) -> Verifier:
        given = {key: value for key, value in asdict(self).items() if value is not None and hasattr(usual, key)}
        return replace(usual, **given)

    def check(self, key: str, usual_prefill_token_ms: float) -> None:
        if self.prefill_token_ms is not None and bool(self.prefill_token_ms) != bool(usual_prefill_token_ms):
            raise ValueError(f"{key}.prefill_token_ms: must be 0 on every server or on none, as above 0 means a cache")


class ControlSettings(SettingsTable, frozen=True, kw_only=True):
    policy: PolicyName = "flow"
    draft_length: Annotated[int, Meta(ge=0, le=MAX_DRAFT_TOKENS)] = 4  # this and the next two are for fifo and tetris
    # Gains: trees give `fifo` 1.08 times the ceiling of chains on `ranked`. Off since `flow` sizes its own, and the
    # baselines as published use chains. Set it to compare them with ranked drafters. See journal/trees.md.
    tree_tokens: Annotated[int, Meta(ge=0, le=MAX_DRAFT_TOKENS)] = 0
    # Gains: `fifo` reaches 85% of the ceiling on random cells, not 77%. Off since the plain baseline does without. Turn
    # it on to compare `flow` with its best rival. See journal/figures-0.2.0.md and journal/starved-fillers.md.
    fill_slots: bool = False
    # Gains: `loose` reaches 57% of the ceiling on `rush-hour`, not 46%. Off since the rounds as published do without,
    # and on random cells it adds one point. Turn it on to compare with those at their best. See journal/rivals.md.
    draft_ahead: bool = False  # for lockstep and loose
    floor_tokens_s: Annotated[float, Meta(ge=0, le=1000)] | None = None  # left out, it rises while that is cheap
    # Gains: every seated rider has the floor; a small test cell seated 67 at 4.9 tokens/s. Off since the other riders
    # are refused. Turn it on where a slow reply is worse than none. See journal/rate-floor.md.
    admit_to_floor: bool = False
    # Gains nothing, and is off since it costs 4% on `heavy-drafts`. Turn it on only to measure what choosing shares is
    # worth. See journal/measurements.md.
    equal_shares: bool = False
    # Gains: a baseline runs without the deadlines, as it was published. Off since phones then wait 10 s and more with
    # heavy drafts. Only the bench turns it on, to compare. See journal/bugs/baseline-policy-drops-the-deadlines.md.
    as_published: bool = False

    @property
    def least_floor_tokens_s(self) -> float:
        return LEAST_FLOOR_TOKENS_S if self.floor_tokens_s is None else self.floor_tokens_s


class TlsSettings(SettingsTable, frozen=True, kw_only=True):
    ca: FileName | None = None  # the system's authorities if left out
    cert: FileName | None = None
    key: FileName | None = None


class RecordSettings(SettingsTable, frozen=True, kw_only=True):
    etcd: tuple[HttpUrl, ...] = ()  # client URLs; without any, the records are in the SQLite file
    prefix: str = "draftcell/"
    tls: TlsSettings | None = None
    user: str | None = None  # if etcd has authentication on
    password_file: FileName | None = None
    sqlite: FileName = "records.sqlite"

    def __post_init__(self) -> None:
        if (self.user is None) != (self.password_file is None):
            raise ValueError("user and password_file: give both, or neither")


SAFE_URL = re.compile(r"https://|http://(localhost|127\.0\.0\.1|\[::1\])(:[0-9]+)?/")  # nobody on the way can read it


class RiderSettings(SettingsTable, frozen=True, kw_only=True):
    """The identity provider that may sign riders' tokens."""

    jwks: FileName  # or a URL
    issuer: Annotated[str, Meta(min_length=1, description="the iss claim of riders' tokens")]
    audience: Annotated[str, Meta(min_length=1, description="the aud claim of riders' tokens")]
    ca: FileName | None = None  # for that URL; the system's authorities if left out

    def __post_init__(self) -> None:
        if self.is_url and not SAFE_URL.match(self.jwks):
            raise ValueError("jwks: must be a file or an https:// URL, or anybody on the way could add a key")

    @property
    def is_url(self) -> bool:
        return "://" in self.jwks


class ModerationSettings(SettingsTable, frozen=True, kw_only=True):
    """A service that takes OpenAI's `POST /v1/moderations`."""

    url: Annotated[str, Meta(pattern=r"^https?://[!-~]+\Z", description='a URL like "https://host/v1/moderations"')]
    model: str | None = None  # left out, the service chooses
    key_file: FileName | None = None  # of its API key
    ca: FileName | None = None  # the system's authorities if left out
    timeout_s: Annotated[float, Meta(gt=0, le=10)] = 2.0
    when_down: Literal["refuse", "allow"] = "refuse"

    def __post_init__(self) -> None:
        if not SAFE_URL.match(self.url):
            raise ValueError("url: must be an https:// URL, or anybody on the way could read riders' prompts")


class RuleSettings(SettingsTable, frozen=True, kw_only=True):
    """What the operator lets riders ask. A key that is left out sets no rule."""

    system_prompt: Name | None = None  # one of `prefixes`, with which every request must begin
    max_prompt_tokens: TokenLimit | None = None
    max_reply_tokens: Annotated[int, Meta(ge=1, le=MAX_REPLY_TOKENS)] | None = None
    requests_per_hour: TokenLimit | None = None  # this and the next are for each rider, in each cell
    tokens_per_hour: TokenLimit | None = None
    moderation: ModerationSettings | None = None

    @property
    def is_hourly(self) -> bool:
        return self.requests_per_hour is not None or self.tokens_per_hour is not None


class ServerSettings(SettingsTable, frozen=True, kw_only=True):
    name: Name
    host: Host = "127.0.0.1"
    port: Port = 7400  # for phones
    peer_port: Port = 7401  # for other servers
    admin_port: Port = 7402  # HTTP
    url: PhoneUrl | None = None  # where phones reach it, if not at its host and port
    zone: Name | None = None  # servers of one zone may fail together; left out, the zone has the server's name
    station: StationName | None = None  # for apps that name none; left out, the first whose home it was
    verifier: OwnVerifier = OwnVerifier()
    disk_only: bool = False  # it has no model, takes no phones, and holds only the cells whose `site_disk` it is

    def __post_init__(self) -> None:
        if ":" in self.host:
            IPv6Address(self.host)


def host_and_port(host: str, port: int) -> str:
    """As a URL has them."""
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


PORTS = ("port", "peer_port", "admin_port")


class CellSettings(SettingsTable, frozen=True, kw_only=True):
    id: Annotated[int, Meta(ge=0, lt=2**31)]
    home: Name
    station: StationName | None = None  # by which apps find it; a hub's cells share one
    capacity_mbit_s: Annotated[float, Meta(gt=0, le=1e6)] = 40.0
    bytes_per_draft_token: Annotated[int, Meta(ge=0, le=65_536)] = 0
    packet_overhead_bytes: Annotated[int, Meta(ge=0, le=1400)] = 52
    # Gains: shares bind even a hostile phone's packets; the effect on goodput was not measured. Off since it needs a
    # shaper on the radio's path. Set it if you have one. See journal/binding-shares.md.
    shaper: Address | None = None  # host:port of the shaper's control port
    # Gains: the cell serves on while its station is cut off. Off since a station that loses both machines then stays
    # dark until an operator acts. Set it where the backhaul fails more often than the power. See journal/site-disk.md.
    site_disk: Name | None = None  # a server beside the home, with `disk_only`

    @property
    def station_name(self) -> str:
        return self.station or self.home

    @property
    def site(self) -> tuple[str, ...]:
        """Its home and its site disk, if it has one."""
        return (self.home, self.site_disk) if self.site_disk else ()


def plain_name(station: str) -> str:
    """As any keyboard would type it."""
    return " ".join(unicodedata.normalize("NFKC", station).casefold().replace("\u2019", "'").split())


def first_station(server: str, homed: Sequence[str]) -> str:
    """Of the stations whose home a server is, the one that is its own if nothing else says."""
    return next((name for name in homed if plain_name(name) == plain_name(server)), homed[0])


class OwnSettings(SettingsTable, frozen=True, kw_only=True):
    """A machine's credentials, and its way to the record store. These never leave it."""

    secret_file: FileName | None = None
    other_secret_files: tuple[FileName, ...] = ()  # accepted but not signed with, during a rotation
    # Gains: no certificates; without TLS, phones whose links were all cut resumed in 0.93 s, not 1.65 s. Off since
    # prompts and tokens would be readable. Turn it on only on an encrypted network. See journal/figures-0.2.0.md.
    plaintext: bool = False  # whether a server may listen beyond loopback without TLS
    tls: TlsSettings | None = None
    records: RecordSettings = RecordSettings()


Own = TypeVar("Own", bound=OwnSettings)


def edition_number(edition: str) -> int:
    """Each is above those of all the editions that it follows."""
    number = edition.partition("-")[0]
    return int(number[:9]) if number.isdecimal() else 0


class Fleet(OwnSettings, frozen=True, kw_only=True, dict=True):
    """It never changes, so what follows from it is worked out once, and kept in the instance's dictionary."""

    edition: str = ""  # that these settings are, or that they are an edit of
    servers: Annotated[tuple[ServerSettings, ...], Meta(min_length=2)]
    cells: tuple[CellSettings, ...]
    standbys: Annotated[int, Meta(ge=1, le=4)] = 2
    losses: Losses = 1  # the zones for whose overlapping loss admission keeps room
    lend: bool = True
    retention_s: Annotated[int, Meta(ge=15, le=86_400)] = 900
    riders: RiderSettings | None = None
    revoked: tuple[str, ...] = ()  # names whose tokens are refused
    removed: tuple[str, ...] = ()  # servers that are gone for good. Each edition adds those that its edit took out.
    origins: tuple[Origin, ...] | None = None  # of the web pages that may be phones
    model: ModelSettings = ModelSettings()
    pilot: PilotSettings | None = None
    control: ControlSettings = ControlSettings()
    prefixes: dict[Name, str] = field(default_factory=dict)  # system prompts, by name
    rules: RuleSettings | None = None
    publish: dict[Name, FileName] = field(default_factory=dict)  # files for phones, such as a drafter's, by name
    download_mbit_s: Annotated[float, Meta(ge=0.1, le=10_000)] = 100.0  # for all phones of a server together
    # Gains: 14% to 38% more tokens on recorded travel questions. Off since it needs your own model's replies. Set it
    # when riders ask much the same things. See journal/server-guesses.md.
    corpus: FileName | None = None  # sample replies; without them the server makes no guesses

    def __post_init__(self) -> None:
        self._check_servers()
        self._check_zones()
        if self.other_secret_files and self.secret_file is None:
            raise ValueError("other_secret_files: needs secret_file")
        if self.riders and self.secret_file is None:
            raise ValueError("riders: needs secret_file, since a fleet without one checks no tokens")
        if self.control.as_published and self.model.name != ModelSettings().name:
            raise ValueError("control.as_published: it drops the deadlines, so it is only for the bench's stand-in")
        self._check_cells()
        self._check_prefixes()
        self._check_rules()

    def _check_servers(self) -> None:
        if len({server.name for server in self.servers}) < len(self.servers):
            raise ValueError("servers: each needs a name of its own")
        for index, server in enumerate(self.servers):
            server.verifier.check(f"servers[{index}].verifier", self.model.prefill_token_ms)
        if len(set(urls := [server.url for server in self.servers if server.url])) < len(urls):
            raise ValueError("servers: each url must lead to one server, so no two may be the same")

    def _check_zones(self) -> None:
        """Two spellings of one zone would pass for two zones, and a cell's copies would seem to be apart."""
        spellings: dict[str, str] = {}
        for zone in (server.zone for server in self.servers if server.zone):
            if (first := spellings.setdefault(zone.lower(), zone)) != zone:
                raise ValueError(f"servers: the zones {first} and {zone} differ only in case, so spell them alike")

    def _check_cells(self) -> None:
        names = {server.name for server in self.servers}
        if len({cell.id for cell in self.cells}) < len(self.cells):
            raise ValueError("cells: each needs an id of its own")
        ring, homes = dict.fromkeys(self.ring), {cell.site_disk: cell.home for cell in self.cells}
        for cell in self.cells:
            if cell.home not in ring:
                raise ValueError(f"cells: the home of cell {cell.id} must be one of {', '.join(ring)}")
            if cell.site_disk and (cell.site_disk in ring or cell.site_disk not in names):
                raise ValueError(f"cells: the site_disk of cell {cell.id} must be a server with disk_only = true")
            if cell.site_disk and homes[cell.site_disk] != cell.home:
                raise ValueError(f"cells: {cell.site_disk} can be the site_disk of only one home's cells")
            if len(ring) < 2 <= len(names) and not cell.site_disk:
                raise ValueError(f"cells: cell {cell.id} needs a second server, or a site_disk")

    def _check_prefixes(self) -> None:
        # A browser drops a leading byte-order mark, and would then name the prefix for a text that lacks it.
        self.prefixes.update({name: text.lstrip("\ufeff") for name, text in self.prefixes.items()})
        for name, text in self.prefixes.items():
            if not 0 < len(text.encode()) <= MAX_PROMPT_BYTES:
                raise ValueError(f"prefixes.{name}: must have from 1 to {MAX_PROMPT_BYTES} bytes")
        if sum(len(text.encode()) + len(name) for name, text in self.prefixes.items()) > MAX_NAMED_BYTES:
            raise ValueError(f"prefixes: may have {MAX_NAMED_BYTES} bytes in all")

    def _check_rules(self) -> None:
        if self.rules is None:
            return
        name = self.rules.system_prompt
        if name is not None and not self.prefixes.get(name, "").strip():
            raise ValueError(f"rules.system_prompt: must name one of [prefixes] that has text, and {name} is not one")

    @cached_property
    def ring(self) -> list[str]:
        """The servers that may lead or help any cell near them, in the file's order."""
        return [server.name for server in self.servers if not server.disk_only]

    @cached_property
    def _servers_by_name(self) -> dict[str, ServerSettings]:
        return {server.name: server for server in self.servers}

    def server(self, name: str) -> ServerSettings | None:
        return self._servers_by_name.get(name)

    def zone_of(self, name: str) -> str:
        """A server that names no zone, or has left the fleet, is a zone by itself."""
        server = self.server(name)
        if server is None or server.zone is None:
            return name
        return server.zone

    def has_verifier(self, name: str) -> bool:
        server = self.server(name)
        if server is None or server.disk_only:
            return False
        if server.verifier.absent is None:
            return not self.model.absent
        return not server.verifier.absent

    def model_of(self, name: str) -> ModelSettings:
        model = self.pilot.model if self.pilot and name in self.pilot_servers() else self.model
        return server.verifier.over(model) if (server := self.server(name)) else model

    def own_station(self, name: str) -> str | None:
        """The station that a server gives to apps which name none. One that was never a home gives the first."""
        server = self.server(name)
        if server is not None and server.station is not None:
            return server.station
        if homed := [cell.station_name for cell in self.cells if cell.home == name]:
            return first_station(name, homed)
        return self.cells[0].station_name if self.cells else None

    def pilot_cells(self) -> list[CellSettings]:
        return [cell for cell in self.cells if self.pilot and cell.station_name in self.pilot.stations]

    def pilot_servers(self) -> tuple[str, ...]:
        """A reply can fail over only to a verifier of its own model, so a station needs two."""
        if self.pilot and self.pilot.servers:
            return self.pilot.servers
        able = set(self.verifiers()) if self.pilot else set()
        pairs = ([name for name in self.candidates(cell) if name in able][:2] for cell in self.pilot_cells())
        return tuple(dict.fromkeys(name for pair in pairs for name in pair))

    def verifiers(self) -> list[str]:
        return [server.name for server in self.servers if self.has_verifier(server.name)]

    def url(self, address: str, scheme: Literal["ws", "http"] = "ws") -> str:
        return f"{scheme}{'s' if self.tls else ''}://{address}"

    def phone_url(self, server: ServerSettings) -> str:
        return server.url or self.url(host_and_port(server.host, server.port))

    def peer_url(self, server: ServerSettings) -> str:
        return self.url(host_and_port(server.host, server.peer_port))

    def admin_url(self, server: ServerSettings) -> str:
        return self.url(host_and_port(server.host, server.admin_port), "http")

    def candidates(self, cell: CellSettings) -> list[str]:
        """The servers that may hold a cell, in order of preference: its home, any site disk, then the ring's next.

        The list is short and of fixed length, so that no server's work grows with the fleet. A hub's cells have the
        same candidates in different orders.
        """
        siblings = self.cells_by_home.get(cell.home, [])
        orders = self._orders_after(cell.home)
        order = orders[siblings.index(cell.id)] if cell.id in siblings else orders[0]
        return [cell.home, *cell.site[1:], *order]

    @cached_property
    def cells_by_home(self) -> dict[str, list[int]]:
        cells: dict[str, list[int]] = {}
        for cell in self.cells:
            cells.setdefault(cell.home, []).append(cell.id)
        return cells

    @cached_property
    def has_zones(self) -> bool:
        return any(server.zone for server in self.servers if not server.disk_only)

    @cached_property
    def _known_orders(self) -> dict[str, list[list[str]]]:
        return {}

    def _orders_after(self, home: str) -> list[list[str]]:
        """For each cell of that home, the other servers that may lead it."""
        if home not in self._known_orders:
            ring = self._whole_ring if self.has_verifier(home) else self._ring_for_bare_homes
            self._known_orders[home] = self._dealt(home, ring.following(home, self.most_candidates - 1))
        return self._known_orders[home]

    def _dealt(self, home: str, nearest: list[str]) -> list[list[str]]:
        cells = len(self.cells_by_home.get(home, []))
        if cells <= 1:
            return [nearest]
        slots = {name: self._servers_by_name[name].verifier.over(self.model).max_batch for name in nearest}
        own_cells = {name: len(self.cells_by_home.get(name, [])) for name in nearest}
        return [spread(home, order, self.zone_of) for order in deal(cells, slots, own_cells, self.standbys + 1)]

    @cached_property
    def _whole_ring(self) -> Ring:
        return Ring(self.ring, self.zone_of)

    @cached_property
    def _ring_for_bare_homes(self) -> Ring:
        """For homes with no verifier: only their like, if those span enough zones, and are enough for a reserve too.

        The few servers that have a verifier are often in zones of their own, and would then stand by for every cell.
        Without lending they must, since only a cell's candidates may then see its prompts.
        """
        if self.has_zones and self.lend:
            names = [name for name in self.ring if not self.has_verifier(name)]
            bare = Ring(names, self.zone_of)
            if len(bare.zones) >= ENOUGH_ZONES and len(names) >= self.standbys + 2:
                return bare
        return self._whole_ring

    def standbys_of(self, cell: CellSettings) -> int:
        """A site disk cannot take over, so it comes on top of the others."""
        return min(self.standbys, len(self.ring) - 1) + bool(cell.site_disk)

    @property
    def most_candidates(self) -> int:
        return self.standbys + 6

    def neighbours(self, name: str) -> list[str]:
        """The servers that may lend to this one: the two before it in the file, and the two after."""
        names = self.ring
        at = names.index(name) if name in names else 0
        nearest = dict.fromkeys(names[(at + step) % len(names)] for step in (1, -1, 2, -2))
        return [other for other in nearest if other != name]


def check_addresses(fleet: Fleet) -> None:
    """For a fleet that is to run. One that is only planned needs no addresses."""
    check_verifiers(fleet)
    check_ports(fleet)


def check_ports(fleet: Fleet) -> None:
    taken: dict[tuple[str, int], str] = {}
    for server in fleet.servers:
        host = server.host.lower().removesuffix(".")
        for key in PORTS:
            port, use = getattr(server, key), f"the {key} of {server.name}"
            if (first := taken.setdefault(("127.0.0.1" if host == "localhost" else host, port), use)) != use:
                raise UserError(f"servers: {server.host}:{port} is both {first} and {use}")


def check_verifiers(fleet: Fleet) -> None:
    """And the stations that servers and the pilot name, so give it the names that its edition keeps."""
    if len(verifiers := fleet.verifiers()) < 2:
        raise UserError("verifier.absent: two servers must have a verifier, or no reply could survive the loss of one")
    stations = {plain_name(cell.station_name) for cell in fleet.cells}
    for server in fleet.servers:
        if server.station is not None and plain_name(server.station) not in stations:
            raise UserError(f"servers: {server.name} has the station {server.station}, but no cell is of that station")
    if fleet.pilot is None:
        return
    for station in sorted({*fleet.pilot.stations} - {cell.station_name for cell in fleet.cells}):
        raise UserError(f"pilot.stations: there is no station named {station}")
    for name in (name for name in fleet.pilot.servers if name not in verifiers):
        raise UserError(f"pilot.servers: no server named {name} has a verifier")
    if len({*fleet.pilot_servers()}) < 2:
        raise UserError("pilot: its model needs two servers, or no reply could survive the loss of one. Name them")


def cell_urls(fleet: Fleet, cell: int) -> list[str]:
    """Where a phone looks for a cell, its home first."""
    names = [name for settings in fleet.cells if settings.id == cell for name in fleet.candidates(settings)]
    return [fleet.phone_url(server) for name in names if (server := fleet.server(name)) and not server.disk_only]


def load_fleet(path: Path) -> Fleet:
    return placed(read_toml(path, Fleet), path)


def placed(fleet: Fleet, file: Path) -> Fleet:
    """The paths in a fleet file count from its folder, and come back absolute."""
    at, pilot = partial(_beside, file), fleet.pilot
    if (riders := fleet.riders) is not None:
        riders = replace(riders, jwks=riders.jwks if riders.is_url else at(riders.jwks), ca=at(riders.ca))
    rules = fleet.rules
    if rules is not None and (service := rules.moderation) is not None:
        rules = replace(rules, moderation=replace(service, key_file=at(service.key_file), ca=at(service.ca)))
    return replace(
        placed_own(fleet, file),
        rules=rules,
        riders=riders,
        publish={name: at(path) for name, path in fleet.publish.items()},
        model=replace(fleet.model, replies=at(fleet.model.replies)),
        pilot=pilot and replace(pilot, model=replace(pilot.model, replies=at(pilot.model.replies))),
        corpus=at(fleet.corpus),
    )


def placed_own(own: Own, file: Path) -> Own:
    def placed_tls(tls: TlsSettings | None) -> TlsSettings | None:
        return tls and TlsSettings(ca=at(tls.ca), cert=at(tls.cert), key=at(tls.key))

    at, store = partial(_beside, file), own.records
    store = replace(store, sqlite=at(store.sqlite), tls=placed_tls(store.tls), password_file=at(store.password_file))
    others, tls = tuple(map(at, own.other_secret_files)), placed_tls(own.tls)
    return replace(own, secret_file=at(own.secret_file), other_secret_files=others, tls=tls, records=store)


def _beside(file: Path, name: str | None) -> str | None:
    return name and str(file.absolute().parent / name)


def save_fleet(path: Path, fleet: Fleet) -> None:
    write_toml(path, fleet)
