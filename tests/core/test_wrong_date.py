"""A server that has booted with no date, as after a power cut with a flat battery."""

import time
from unittest.mock import Mock

import pytest

from draftcell.engine.seating.connections import PhoneListener
from draftcell.models.standin.hashed import HashVerifier
from draftcell.net.clock import RealClock
from draftcell.net.credentials import Credentials
from draftcell.protocol.phone import DENIED, VERSION, Hello, encode
from draftcell.settings import ModelSettings


@pytest.mark.parametrize("good", [True, False])
def test_a_server_whose_date_is_too_early_to_be_true_denies_no_good_token(tmp_path, monkeypatch, good):
    (secret := tmp_path / "secret").write_text("s" * 32)
    credentials, clock, link = Credentials(str(secret)), Mock(RealClock, time=lambda: 0.0), Mock(address="here")
    token = credentials.issue("phone", "ada") if good else "not a token"
    listener = PhoneListener(clock, credentials, HashVerifier(ModelSettings(), clock), lambda cell: None)
    monkeypatch.setattr(time, "time", lambda: 5.0)
    listener.accept(link).received(encode(Hello(VERSION, 0, token, 0)))
    (reason,) = link.close.call_args.args
    assert ("clock says 1970" in reason, reason.startswith(DENIED)) == (good, not good)
