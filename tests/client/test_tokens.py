"""Tokens that expire, and their renewal, on real servers."""

import asyncio
import time

import jwt
import pytest
from client.stub_cell import in_loop
from real_fleet import real_fleet

from draftcell.client import Client, DeniedError, Request
from draftcell.lab.check.target import target_reply

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with real_fleet(tmp_path_factory.mktemp("cell"), secure=True) as fleet:
        yield fleet


def client(fleet, credential, **options):
    return Client([fleet.settings.phone_url(s) for s in fleet.settings.servers], credential, tls=fleet.tls, **options)


def signed(fleet, **claims):
    key = jwt.Key.load((fleet.folder / "secret").read_bytes(), "HS256")
    return jwt.encode({"aud": "phone", "sub": "ann"} | claims, key, "HS256")


async def whole(phone, request):
    assert [token async for token in phone.ask(request)] == target_reply(1, request)


@pytest.mark.parametrize(
    ("claims", "reason"),
    [
        (lambda now: {}, "has no exp"),
        (lambda now: {"exp": (now + 60) * 1000}, "must be in seconds"),
        (lambda now: {"exp": now - 5}, "has expired"),
        (lambda now: {"exp": now - 5000}, "has expired"),
        (lambda now: {"exp": now + 9000, "iat": now + 3600}, "ahead of this server's clock"),
        (lambda now: {"exp": now + 600, "aud": "admin"}, 'aud must be "phone"'),
        (lambda now: {"exp": now + 600, "sub": "x" * 65}, "1 to 64 characters"),
        (lambda now: {"exp": float("inf")}, "malformed"),
        (lambda now: {"exp": [1]}, "malformed"),
    ],
)
@in_loop
async def test_each_denial_gives_its_own_reason(fleet, claims, reason):
    async with client(fleet, signed(fleet, **claims(int(time.time())))) as phone:
        with pytest.raises(DeniedError, match=reason):
            await whole(phone, Request("Next train?", 1, 3))


@in_loop
async def test_an_issuers_clock_may_be_a_little_ahead(fleet):
    now = int(time.time())
    async with client(fleet, signed(fleet, iat=now + 20, nbf=now + 20, exp=now + 600)) as phone:
        await whole(phone, Request("Next train?", 2, 3))


@in_loop
async def test_an_open_link_starts_no_reply_once_its_token_has_expired(fleet):
    expires = int(time.time()) + 8
    tokens = [signed(fleet, exp=expires, sub="bob")]
    async with client(fleet, signed(fleet, exp=expires)) as fixed, client(fleet, lambda: tokens[-1]) as renewed:
        await asyncio.gather(*(whole(phone, Request("Next train?", 3, 3)) for phone in (fixed, renewed)))
        await asyncio.sleep(expires + 0.1 - time.time())
        tokens.append(signed(fleet, exp=expires + 600, sub="bob"))
        with pytest.raises(DeniedError, match="has expired"):
            await whole(fixed, Request("Next train?", 4, 3))
        await whole(renewed, Request("Next train?", 4, 3))


@in_loop
async def test_a_reply_waits_for_a_renewed_token_when_it_must_dial_again(fleet):
    given = [fleet.credentials.issue("phone", "cat"), OSError("no signal"), fleet.credentials.issue("phone", "cat", -1)]
    fresh = fleet.credentials.issue("phone", "cat")
    losing = False

    async def current():
        token = given[0] if not losing else given.pop() if len(given) > 1 else fresh
        if isinstance(token, OSError):
            raise token
        return token

    request, tokens = Request("Next train?", 5, 60), []
    async with client(fleet, current) as phone:
        async for token in phone.ask(request):
            tokens.append(token)
            if len(tokens) == 3:
                losing = True
                phone.move([phone.primary], 0)  # which closes every link
    assert (tokens, len(given)) == (target_reply(1, request), 1)
