"""draftcell gateway"""

import asyncio
import contextlib
import signal
import sys
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec
import uvloop
from cyclopts import Parameter

from draftcell.cli.connection import ConnectionOptions, Phones
from draftcell.cli.options import ReplyTokens, within
from draftcell.errors import UserError
from draftcell.gateway.access import GatewayAccess
from draftcell.gateway.app import Gateway
from draftcell.gateway.pool import PhonePool
from draftcell.gateway.riders import Riders
from draftcell.models.load import for_many_users
from draftcell.net.credentials import is_loopback
from draftcell.net.process import prepare, stop_signal
from draftcell.net.tls import server_context
from draftcell.protocol.limits import MAX_ADMITTED
from draftcell.settings import Origin, TlsSettings

PHONES = 256
PHONES_WITH_REAL_DRAFTER = 2
RIDERS_SWITCH_S = 0.0005  # between threads, since every request's body is read on another


def _whole(kind: object, value: str) -> list[str]:
    return [value]


def gateway(
    *,
    connection: ConnectionOptions | None = None,
    host: str = "127.0.0.1",
    port: Annotated[int, within(0, 65_535)] = 8000,
    api_key: Annotated[list[str] | None, Parameter(env_var="DRAFTCELL_API_KEY", env_var_split=_whole)] = None,
    # Gains: a web page can call it; nothing was measured. Off since any page in the user's browser can reach loopback.
    # Name your own app's origin when it is a page. See journal/credentials.md.
    allow_origin: list[str] | None = None,
    # Gains: apps with only HTTP can ask, each as its own rider. Off since a gateway on a device is for that device's
    # apps. Turn it on at a station. See journal/station-gateway.md.
    riders: bool = False,
    model_alias: list[str] | None = None,
    cert: Path | None = None,
    key: Path | None = None,
    # Gains: no certificate; no speed was measured. Off since the API key and prompts would be readable. Turn it on only
    # on an encrypted network. journal/gateway.md has the gateway's design, and nothing on this switch.
    plaintext: bool = False,
    station: list[str] | None = None,
    phones: Annotated[int | None, within(1, MAX_ADMITTED)] = None,
    # Gains: service_tier "priority" goes ahead of riders. Off since any caller may ask for it. Turn it on for a gateway
    # that only staff can call. See journal/staff.md.
    staff_phones: Annotated[int, within(0, MAX_ADMITTED)] = 0,
    staff_token_file: Path | None = None,
    queue: Annotated[int, within(0)] = 256,
    max_tokens: ReplyTokens | None = None,
    drain_s: Annotated[float, within(0, 86_400)] = 60.0,
) -> None:
    """Serve an OpenAI-compatible endpoint that drafts on this device and hides failovers.

    Example: draftcell gateway, then OpenAI(base_url="http://127.0.0.1:8000/v1", api_key="unused")

    Parameters
    ----------
    host
        The address to listen on. Any but loopback needs an API key or --riders, and a certificate or --plaintext.
    port
        The port to listen on; 0 takes a free one.
    api_key
        A key that callers must present; may be repeated. Callers with different keys share no cached text.
    allow_origin
        Let web pages of this origin call it, such as https://app.example; may be repeated.
    riders
        Take a rider's own phone token as her API key, and ask under her name.
    model_alias
        Another name by which requests may ask for the cell's model, or * for any; may be repeated.
    cert
        Serve HTTPS with this certificate chain.
    key
        Its private key, if that is in a file of its own.
    plaintext
        Serve plain HTTP beyond loopback, on a network that is encrypted or your own.
    station
        A station that `PUT /station` may move to; may be repeated. With --url, its name, and the gateway starts at the
        first. Otherwise CELL=URL,URL. A fleet file gives them all.
    phones
        How many requests run at once. Default: one for each token, else 256, or 2 with a real drafter.
    staff_phones
        How many requests with `service_tier` "priority" run at once. It needs the fleet's secret.
    staff_token_file
        In place of that, a file of staff tokens, one for each such request.
    queue
        How many more may wait for a phone.
    max_tokens
        The length limit for requests that set none. Default: 1,024 for a chat's text, and 8,192 for JSON or thinking.
    drain_s
        How long replies under way are given to finish after SIGTERM.
    """
    options = connection or ConnectionOptions()
    source = Phones(options, station or [])
    api_key = list(filter(None, api_key or []))
    staff_phones = source.hire(staff_phones, staff_token_file)
    access = GatewayAccess(api_key, list(map(_origin, allow_origin or [])), riders)
    tls = server_context(TlsSettings(cert=str(cert), key=str(key) if key else None)) if cert else None
    if not is_loopback(host):
        if not (api_key or riders):
            raise UserError(f"--host {host}: must be a loopback address, unless --api-key or --riders is set")
        if not (tls or plaintext):
            raise UserError(f"--host {host}: keys and prompts would travel unencrypted; give --cert, or --plaintext")
    most = len(source.tokens) if source.tokens else MAX_ADMITTED
    usual = PHONES_WITH_REAL_DRAFTER if source.drafts_with_a_model else PHONES
    count = phones or (most if source.tokens else usual)
    if count > most:
        raise UserError(f"--phones {count}: each needs a token, and {options.token_file} has {most}")
    models = source.stations.models
    distinct = {id(model.text): model for model in models.values()}
    texts = {key: for_many_users(model.name, model.text) for key, model in distinct.items()}
    models |= {cell: model._replace(text=texts[id(model.text)]) for cell, model in models.items()}
    model = source.stations.model
    prepare()

    async def run() -> None:
        pool = PhonePool(source.client, count, queue, options.patience_s)
        stop, drain = stop_signal(signal.SIGINT), stop_signal(signal.SIGTERM)
        app = Gateway(
            pool,
            model.text,
            model.name,
            max_tokens,
            access,
            stations=source.stations,
            context_tokens=model.context_tokens,
            one_rider=source.tokens is not None and len(source.tokens) == 1 and not riders,
            riders=partial(Riders, source.riders_client, options.patience_s, linked=source.follow) if riders else None,
            aliases=model_alias or (),
            staff=PhonePool(partial(source.client, staff=True), staff_phones, queue, options.patience_s)
            if staff_phones
            else None,
        )
        async with app.listening(host, port, tls) as bound:
            if riders:
                sys.setswitchinterval(RIDERS_SWITCH_S)
            url = f"http{'s' if tls else ''}://{host}:{bound}/v1"
            print(f"Serving {source.model} at {url}, {count} at a time", flush=True)
            waits = asyncio.create_task(stop.wait()), asyncio.create_task(_drain_when(drain, app, drain_s))
            collecting = asyncio.create_task(app.collector.keep_collecting())
            await asyncio.wait([*waits, collecting], return_when=asyncio.FIRST_COMPLETED)

    uvloop.run(run())


async def _drain_when(asked: asyncio.Event, app: Gateway, within_s: float) -> None:
    await asked.wait()
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(app.drain(), within_s)


def _origin(text: str) -> str:
    try:
        return str(msgspec.convert(text, Origin))
    except msgspec.ValidationError:
        raise UserError(f"--allow-origin {text}: must be an origin like https://app.example, with no path") from None
