"""The record store's sealed copy of the settings, and the line that `apply` writes in the operator's file."""

import asyncio
import gzip
import json
import random
from base64 import urlsafe_b64encode
from hashlib import sha256

from cryptography.fernet import Fernet

from draftcell.editions.edition import Edition, FleetFile
from draftcell.editions.shelf import Shelf
from draftcell.lab.cluster.certificates import write_secret
from draftcell.net.credentials import Credentials
from draftcell.records.client import opened
from draftcell.records.lineage import Stamp, write_stamp
from draftcell.records.registry import Registry
from draftcell.records.store import EDITION
from draftcell.server.store_copy import StoreCopy
from draftcell.settings import Fleet, OwnSettings, RecordSettings, ServerSettings, save_fleet

FLEET = Fleet(servers=(ServerSettings(name="a"), ServerSettings(name="b")), cells=())


def with_secrets(folder, *names):
    for name in names:
        if not (folder / name).exists():
            write_secret(folder / name)
    first, *others = (str(folder / name) for name in names)
    return OwnSettings(secret_file=first, other_secret_files=tuple(others))


def on_a_store(folder, script):
    async def run():
        async with opened(RecordSettings(sqlite=str(folder / "records.sqlite"))) as store:
            write_stamp(folder, Stamp((await Registry(store, FLEET).join(None, patient=True))[0], store.place))
            await script(store)

    asyncio.run(run())


def test_large_settings_follow_a_rotation_and_the_retired_secret_opens_them_no_more(tmp_path):
    async def script(store):
        names = random.Random(1)
        edition = Edition({"revoked": [names.randbytes(16).hex() for _ in range(30_000)]}, "1-a")
        copy = StoreCopy("a", tmp_path, store, with_secrets(tmp_path, "old"))
        for secrets in [("old",), ("old", "new"), ("new", "old"), ("new",)]:
            copy.use(with_secrets(tmp_path, *secrets))
            await copy.mend(edition)
            for name, opens in [(secrets[0], True), ("old", "old" in secrets)]:
                assert ((await Shelf(store, with_secrets(tmp_path, name)).read()).edition == edition) == opens

    on_a_store(tmp_path, script)


def test_a_secret_that_was_removed_while_the_servers_were_stopped_is_retired_too(tmp_path):
    async def script(store):
        for secrets in [("new", "old"), ("new",)]:
            await StoreCopy("a", tmp_path, store, with_secrets(tmp_path, *secrets)).mend(Edition({}, "1-a"))
            assert bool((await Shelf(store, with_secrets(tmp_path, "old")).read()).edition) == ("old" in secrets)

    on_a_store(tmp_path, script)


def test_servers_with_no_secret_in_common_do_not_take_turns(tmp_path):
    async def script(store):
        shelves, edition = [Shelf(store, with_secrets(tmp_path, name)) for name in "xy"], Edition({}, "1-a")
        for shelf in shelves:
            await shelf.write(await shelf.read(), edition)
        assert [shelf.holds(await shelf.read(), edition) for shelf in shelves] == [True, True]

    on_a_store(tmp_path, script)


def test_settings_that_release_0_5_sealed_still_open(tmp_path):
    async def script(store):
        (key,) = Credentials((own := with_secrets(tmp_path, "old")).secret_file).derived()
        packed = gzip.compress(b'{"settings":{"lend":false},"id":"2-b","past":["1-a"],"made":"by ann"}')
        copies = {sha256(key).hexdigest()[:16]: Fernet(urlsafe_b64encode(key)).encrypt(packed).decode()}
        await store.swap(EDITION, None, json.dumps({"id": "2-b", "copies": copies}).encode())
        assert (await Shelf(store, own).read()).edition == Edition({"lend": False}, "2-b", ("1-a",), "by ann")

    on_a_store(tmp_path, script)


def test_an_older_copy_that_is_saved_during_an_apply_is_not_marked_as_an_edit_of_the_new_edition(tmp_path):
    save_fleet(path := tmp_path / "fleet.toml", FLEET)
    older = 'edition = "1-a"\n' + path.read_text()
    path.write_text('revoked = ["thief"]\n' + older)
    applying = FleetFile(path)
    path.write_text(older)
    assert "changed meanwhile" in applying.note_base("2-b") and path.read_text() == older
