"""draftcell gateway"""

from typing import Annotated

import uvloop
from cyclopts import Parameter, validators

from draftcell.cli.connection import Connection, Phones
from draftcell.errors import UserError
from draftcell.gateway.app import Gateway
from draftcell.gateway.pool import Pool
from draftcell.models.load import STAND_IN
from draftcell.net.credentials import Credentials
from draftcell.net.process import prepare, stop_signal
from draftcell.protocol.limits import MAX_REPLY_TOKENS, MAX_SEATS

PHONES = 256
PHONES_WITH_REAL_DRAFTER = 2


def gateway(
    *,
    connection: Connection | None = None,
    host: str = "127.0.0.1",
    port: Annotated[int, Parameter(validator=validators.Number(gte=0, lte=65_535))] = 8000,
    api_key: Annotated[str | None, Parameter(env_var="DRAFTCELL_API_KEY")] = None,
    phones: Annotated[int | None, Parameter(validator=validators.Number(gte=1, lte=MAX_SEATS))] = None,
    queue: Annotated[int, Parameter(validator=validators.Number(gte=0))] = 256,
    max_tokens: Annotated[int, Parameter(validator=validators.Number(gte=1, lte=MAX_REPLY_TOKENS))] = 256,
) -> None:
    """Serve an OpenAI-compatible endpoint that drafts on this device and hides failovers.

    Example: draftcell gateway, then OpenAI(base_url="http://127.0.0.1:8000/v1", api_key="unused")

    Parameters
    ----------
    host
        The address to listen on. Any but loopback needs an API key.
    port
        The port to listen on; 0 takes a free one.
    api_key
        The key that callers must present.
    phones
        How many requests run at once. Default: one for each token, else 256, or 2 with a real drafter.
    queue
        How many more may wait for a phone.
    max_tokens
        The length limit for requests that set none.
    """
    options = connection or Connection()
    source = Phones(options)
    if not api_key:
        try:
            Credentials(None).check_listening(host)
        except UserError:
            raise UserError(f"--host {host}: must be a loopback address, unless --api-key is set") from None
    most = len(source.tokens) if source.tokens else MAX_SEATS
    usual = PHONES if source.drafter in (STAND_IN, "none") else PHONES_WITH_REAL_DRAFTER
    count = phones or (most if source.tokens else usual)
    if count > most:
        raise UserError(f"--phones {count}: each needs a token, and {options.token_file} has {most}")
    prepare()

    async def run() -> None:
        pool = Pool(source.client, count, queue, options.patience_s)
        stop = stop_signal()
        async with Gateway(pool, source.text, source.model, max_tokens, api_key or None).listening(host, port) as bound:
            print(f"Serving {source.model} at http://{host}:{bound}/v1, {count} at a time", flush=True)
            await stop.wait()

    uvloop.run(run())
