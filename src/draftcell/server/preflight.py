"""What a server finds out before it agrees to a restart, or to settings that it will use only after one."""

import sys

import msgspec

from draftcell import __version__
from draftcell.errors import UserError
from draftcell.models.load import check_weights, load_text
from draftcell.models.names import VLLM
from draftcell.models.plugin.find import loading
from draftcell.models.standin.recording import load_recording
from draftcell.models.vllm.process import check_python, find_python
from draftcell.net.gate import listening_socket
from draftcell.records.client import opened
from draftcell.records.etcd_member import NO_ROLE
from draftcell.records.store import Identity, Store, StoreError
from draftcell.server.config import Config, check_config
from draftcell.server.errands import run_errand
from draftcell.server.reload import check_rotation
from draftcell.settings import PORTS, Fleet, ModelSettings

STORE_TRIES = 5  # since a distant etcd may need several for a new connection and a login


async def check_program() -> None:
    """A server of a newer release would shut all the others out of the store."""
    if (said := (await run_errand("draftcell", "--version")).decode().strip()) != __version__:
        raise UserError(f"it runs {__version__}, but what is installed says: {said}. A new release needs `upgrade`")


async def check_credentials(config: Config, fleet: Fleet) -> None:
    """A restart takes the files on disk, even those that a reload has refused. The others must still accept it."""
    check_rotation(
        config.security, config.security.read_again(fleet, (fleet.server(config.server.name) or config.server).host)
    )
    if not fleet.records.etcd:
        return
    async with opened(fleet.records) as store:
        for _ in range(STORE_TRIES):
            found = await store.survey(patient=False)
            if any(isinstance(each, Identity) for each in found.values()):
                await _check_writes(store)
                return
    raise UserError(f"with the files on its disk, it would not reach etcd: {found.popitem()[1]}")


async def _check_writes(store: Store) -> None:
    try:
        await store.probe()
    except StoreError as error:  # any other failure is etcd's own, and no worse after a restart
        if NO_ROLE in str(error):
            raise UserError(f"with the files on its disk, it could not write to etcd: {NO_ROLE}") from None


async def check_start(config: Config, fleet: Fleet) -> None:
    """Raises `UserError` if this server could not start again on those settings, as far as it can tell."""
    me, old = check_config(config.launch, fleet), config.server
    held, model = {getattr(old, key) for key in PORTS}, fleet.model_of(me.name)
    for key in PORTS[me.disk_only :]:
        port = getattr(me, key)
        listening_socket(config.launch.listen or me.host, 0 if port in held else port).close()
    if not me.disk_only and (old.disk_only or _files(model) != _files(config.model)):
        await check_model(model)


def _files(model: ModelSettings) -> object:
    return model.name, model.replies, model.absent, model.vllm_python


async def check_model(model: ModelSettings) -> None:
    """Only its tokenizer is loaded, since the weights may not fit beside those in use. Their files are looked over."""
    await run_errand(__name__, msgspec.json.encode(model))


if __name__ == "__main__":
    settings = msgspec.json.decode(sys.argv[1], type=ModelSettings)
    try:
        load_recording(settings.replies) if settings.replies else load_text(settings.name)
        if not settings.absent:
            check_weights(settings.name)
        if not settings.absent and settings.name.startswith(VLLM):
            with loading(settings.name):
                check_python(find_python(settings))
    except UserError as error:
        print(*str(error).split(), file=sys.stderr)
        sys.exit(2)
