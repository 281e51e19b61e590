"""When a start pays for the engine's trial, counted in the batches that the engine runs."""

import asyncio

import pytest
from msgspec.structs import replace

from draftcell.errors import UserError
from draftcell.models.base import Job
from draftcell.models.conformance import verify
from draftcell.models.names import is_exact
from draftcell.models.plugin.verifier import PluginVerifier
from draftcell.net.clock import RealClock
from draftcell.protocol.phone import Request
from draftcell.server.trial import FILE_NAME, WITH_REPLIES, TrialRecord
from draftcell.settings import ModelSettings

WHOLE_TRIAL = range(100, 150)


class Server:
    def __init__(self, folder, monkeypatch):
        self.folder, self.setenv = folder, monkeypatch.setenv
        self.record, self.batches, self.weights = folder / FILE_NAME, folder / "batches", folder / "model" / "layers"
        self.weights.parent.mkdir()
        self.weights.write_text("exact")
        self.setenv("PLANTED_BATCHES", str(self.batches))
        self.settings = ModelSettings(name=f"plugin:weighted:{self.weights}", fixed_ms=0)
        self.verifiers = []

        def keep(*arguments):
            self.verifiers.append(PluginVerifier(*arguments))
            return self.verifiers[-1]

        monkeypatch.setattr("draftcell.models.plugin.verifier.PluginVerifier", keep)

    def change(self, **settings):
        self.settings = replace(self.settings, **settings)

    def install(self, package):
        (record := self.folder / "site" / f"{package}.dist-info").mkdir()
        (record / "METADATA").write_text("Name: {}\nVersion: {}\n".format(*package.split("-")))

    def start(self, then=None):
        """The number of batches that it took."""

        async def run():
            try:
                verifier = await (trial := TrialRecord(self.folder)).load_verifier(self.settings, RealClock(), "a")
                trial.save()
                if then is not None:
                    await then(verifier)
            finally:
                self.verifiers.pop().close()

        self.batches.write_text("")
        asyncio.run(run())
        return self.batches.stat().st_size


@pytest.fixture
def server(tmp_path, monkeypatch):
    server = Server(tmp_path, monkeypatch)
    assert server.start() in WHOLE_TRIAL
    return server


CHANGES = {
    "no record": lambda server: server.record.unlink(),
    "a torn record": lambda server: server.record.write_bytes(server.record.read_bytes()[:30]),
    "a garbled record": lambda server: server.record.write_bytes(b"\xff\0" * 40),
    "the fingerprint": lambda server: server.setenv("PLANTED_FINGERPRINT", "another"),
    "a setting": lambda server: server.change(threads=3),
    "the weights": lambda server: server.weights.write_text("newer"),
    "a library": lambda server: server.install("kernels-2.0"),
    "the plug-in's version": lambda server: (server.folder / "site/announcer-0.1.0.dist-info/METADATA").write_text(
        "Name: announcer\nVersion: 0.2.0\n"
    ),
}


@pytest.mark.parametrize("change", CHANGES)
def test_any_change_costs_one_whole_trial(server, change):
    CHANGES[change](server)
    assert server.start() in WHOLE_TRIAL
    assert server.start() == 1


@pytest.mark.parametrize("in_folder", [False, True])
def test_quantised_weights_under_the_same_name_and_fingerprint_are_refused_at_every_start(server, in_folder):
    server.change(name=f"plugin:weighted:{server.weights.parent if in_folder else server.weights}")
    server.start()
    record = server.record.read_bytes()
    server.weights.write_text("quantised")
    for _ in range(2):
        with pytest.raises(UserError, match="fails its trial"):
            server.start()
    assert server.record.read_bytes() == record


def test_an_engine_that_has_passed_must_still_answer(server):
    server.setenv("PLANTED_DEAD", "1")
    with pytest.raises(UserError, match="fails a harmless request: the accelerator is gone"):
        server.start()


def test_a_record_that_cannot_be_read_or_written_costs_only_the_trial(server, caplog):
    server.record.unlink()
    server.record.mkdir()
    assert server.start() in WHOLE_TRIAL
    assert "the next start tries the engine again" in caplog.text


def test_the_engines_own_restarts_after_a_hang_run_no_trial(server, caplog):
    async def hang(verifier):
        for prompt, tokens in [("fine", 1), ("hang", 0)]:
            job = Job(prompt.encode(), Request(prompt, 0, 1), (), 0, [], prefill=len(prompt))
            assert len((await verify(verifier, [job]))[0].tokens) == tokens

    assert server.start(hang) < 10
    assert caplog.text.count("the engine is starting again") == 2


def test_with_exact_false_quantised_weights_serve_and_their_replies_are_no_part_of_the_fingerprint(server):
    async def says_so(verifier):
        assert not is_exact(verifier.fingerprint) and WITH_REPLIES not in verifier.fingerprint

    server.weights.write_text("quantised")
    server.change(exact=False)
    assert server.start(says_so) == 0
    server.change(exact=True)
    with pytest.raises(UserError, match="fails its trial"):
        server.start()
