"""Riders' tokens that an identity provider signs."""

import asyncio
import json
import time

import jwt
import pytest
from identity import AUDIENCE, ISSUER, Signer, key_set, provider, rider_settings
from msgspec.structs import replace
from real_fleet import real_fleet, until

from draftcell.client import Client, DeniedError, Request
from draftcell.errors import TokenError, UncheckedError, UserError
from draftcell.net.credentials import Credentials
from draftcell.net.rider_keys import read_keys
from draftcell.server.provider import FILE_NAME, LEAST_GAP_S, Provider

OLD, NEW = Signer("old"), Signer("new")


def trusting(folder, document, audience=AUDIENCE):
    (folder / "secret").write_text("s" * 40)
    (folder / "keys.json").write_text(document)
    credentials = Credentials(str(folder / "secret"), revoked=["eve"])
    Provider("a", credentials.riders, folder).start(rider_settings(folder / "keys.json", audience))
    return credentials


@pytest.mark.parametrize("kid", ["k", None])
@pytest.mark.parametrize("algorithm", ["RS256", "PS256", "ES256", "EdDSA"])
def test_each_kind_of_key_lets_a_rider_in_beside_the_fleets_own_tokens(tmp_path, algorithm, kid):
    signer = Signer(kid, algorithm)
    credentials = trusting(tmp_path, "\ufeff" + key_set(OLD, signer) + "\r\n")
    assert credentials.grant("phone", signer.token(aud=["other", AUDIENCE])).name == "ada"
    assert credentials.grant("phone", credentials.issue("phone", "bo")).name == "bo"


@pytest.mark.parametrize("audience", ["admin", "peer", "metrics", "reload"])
def test_the_provider_cannot_sign_for_any_other_audience(tmp_path, audience):
    credentials, token = trusting(tmp_path, key_set(OLD), audience), OLD.token(aud=audience)
    assert credentials.allows("phone", f"Bearer {token}")
    assert not credentials.allows(audience, f"Bearer {token}")


@pytest.mark.parametrize(
    ("changes", "reason"),
    [
        ({"iss": ISSUER[:-1]}, "another issuer"),
        ({"iss": None}, "no iss"),
        ({"aud": "phone"}, "another purpose"),
        ({"aud": None}, "no aud"),
        ({"exp": 1}, "expired"),
        ({"exp": None}, "no exp"),
        ({"sub": None}, "no sub"),
        ({"sub": 7}, "malformed"),
        ({"sub": "eve"}, "revoked"),
    ],
)
def test_claims_are_checked(tmp_path, changes, reason):
    with pytest.raises(TokenError, match=reason):
        trusting(tmp_path, key_set(OLD)).grant("phone", OLD.token(**changes))


def test_only_a_private_key_can_sign(tmp_path):
    shared = {"kty": "oct", "kid": "old", "k": jwt.utils.base64url_encode(b"k" * 40).decode()}
    credentials = trusting(tmp_path, json.dumps({"keys": [shared, {"kty": "newer"}, OLD.jwk]}))
    claims = jwt.decode(OLD.token(), options={"verify_signature": False})
    for token in (
        jwt.encode(claims, jwt.Key.load("k" * 40, "HS256")),
        jwt.encode(claims, None, "none"),
        Signer("old").token(),
        "ada",
    ):
        assert credentials.subject("phone", token) is None


@pytest.mark.parametrize(
    ("document", "cause"),
    [
        ("<html>", "must be a JSON Web Key Set"),
        (json.dumps(OLD.jwk), "must be a JSON Web Key Set"),
        (json.dumps({"keys": [OLD.jwk | {"d": "AA"}]}), "private key"),
        (json.dumps({"keys": [OLD.jwk | {"use": "enc"}, OLD.jwk | {"x": 5}]}), "no key for signatures"),
        (key_set(Signer("weak", "RS256", 1024)), "no key for signatures"),
    ],
    ids=range(5),
)
def test_a_bad_key_set_is_refused_with_its_cause(tmp_path, document, cause):
    with pytest.raises(UserError, match=cause):
        trusting(tmp_path, document)


def test_keys_never_come_over_plain_http():
    with pytest.raises(ValueError, match="https://"):
        rider_settings("http://localhost.example/keys")


def test_an_unknown_key_is_denied_only_once_the_provider_has_been_asked_since(tmp_path):
    credentials = trusting(tmp_path, key_set(OLD))
    riders, earlier = credentials.riders, credentials.grant("phone", OLD.token())
    with pytest.raises(UncheckedError):
        credentials.grant("phone", forged := Signer("other").token())
    riders.use(riders.settings, read_keys(key_set(NEW), riders.settings), time.monotonic())
    with pytest.raises(TokenError, match="not signed"):
        credentials.grant("phone", forged)
    with pytest.raises(TokenError):
        credentials.confirm(earlier)  # so an open link starts no new reply on a withdrawn key


@pytest.mark.parametrize("kid", ["signing", None])
def test_the_provider_is_asked_at_every_change_of_a_key_that_keeps_its_name(tmp_path, kid):
    riders = (credentials := trusting(tmp_path, key_set(Signer(kid)))).riders
    for signer in (Signer(kid), Signer(kid)):
        with pytest.raises(UncheckedError):
            credentials.grant("phone", token := signer.token())
        riders.use(riders.settings, read_keys(key_set(signer), riders.settings), time.monotonic())
        assert credentials.subject("phone", token) == "ada"


@pytest.mark.parametrize(("status", "document"), [(503, key_set()), (302, key_set()), (200, "<html>")])
def test_a_failing_provider_costs_no_key_and_unknown_keys_do_not_flood_it(tmp_path, status, document):
    async def run():
        credentials = trusting(tmp_path, key_set(OLD))
        keeper = Provider("a", credentials.riders, tmp_path)
        (await keeper.prepare(source.settings))()
        source.status, source.document, source.calls = status, document, 0
        began, following = time.monotonic(), asyncio.create_task(keeper.follow())
        for number in range(5000):
            assert credentials.subject("phone", Signer(str(number)).token()) is None
            await asyncio.sleep(0.005)
            if number > 50 and list(keeper.concerns()):
                break
        following.cancel()
        assert 0 < source.calls <= 1 + (time.monotonic() - began) / LEAST_GAP_S
        assert "the 1 keys that it had" in next(keeper.concerns()).text
        assert credentials.subject("phone", OLD.token()) == "ada"

    with provider(OLD) as source:
        asyncio.run(run())


def test_a_reload_has_withdrawn_a_key_from_memory_and_disk_when_it_returns(tmp_path):
    async def run():
        credentials = trusting(tmp_path, key_set(OLD))
        keeper = Provider("a", credentials.riders, tmp_path)
        (await keeper.prepare(source.settings))()
        source.document = key_set(NEW)
        (await keeper.prepare(source.settings))()
        assert credentials.subject("phone", OLD.token()) is None
        assert NEW.jwk["x"] in (tmp_path / FILE_NAME).read_text()
        source.status = 429
        (await keeper.prepare(source.settings))()
        assert ["status 429" in each.text and each.undone for each in keeper.concerns()] == [True]

    with provider(OLD) as source:
        asyncio.run(run())


@pytest.mark.cluster
def test_keys_are_rotated_and_outlast_an_outage_with_a_power_cut(tmp_path):
    def ask(token):
        async def run():
            urls = list(map(fleet.settings.phone_url, fleet.settings.servers))
            async with Client(urls, token, tls=fleet.tls) as client:
                return len([token async for token in client.ask(Request("Next train?", 1, 5))])

        return asyncio.run(run())

    with provider(OLD) as source, real_fleet(tmp_path, "ab", secure=True, riders=source.settings) as fleet:
        assert ask(OLD.token(groups=["a long claim"] * 200)) == 5
        assert fleet.http("a", "/status", headers={"Authorization": f"Bearer {OLD.token(aud='admin')}"})[0] == 401
        source.document = key_set(NEW)
        assert ask(NEW.token()) == 5
        assert fleet.run("reload").returncode == 0
        until(lambda: all(NEW.jwk["x"] in (tmp_path / name / FILE_NAME).read_text() for name in "ab"))
        with pytest.raises(DeniedError, match="identity provider's keys"):
            ask(OLD.token())

        source.status = 503
        for step in (fleet.kill, fleet.start):
            for name in "ab":
                step(name)
        fleet.opened()
        assert ask(NEW.token()) == 5
        until(lambda: "status 503" in fleet.http("a", "/status")[1])
        unsure = fleet.run("reload")  # since a key may have been withdrawn
        assert (unsure.returncode, unsure.stdout) == (1, "2 of 2 servers reloaded\n") and "status 503" in unsure.stderr
        fleet.write(replace(fleet.settings, riders=rider_settings(f"{source.settings.jwks}/mistyped")))
        refused = fleet.run("reload")
        assert "nothing was reloaded" in refused.stdout + refused.stderr
        assert ask(NEW.token()) == 5
