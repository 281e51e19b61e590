"""An identity provider that signs riders' tokens, and publishes its keys over HTTPS."""

import secrets
import ssl
import time

import jwt
import trustme
from aiohttp import web
from cryptography.hazmat.primitives.asymmetric import ec

ISSUER, AUDIENCE, ALGORITHM = "https://id.example", "trip-help", "ES256"


class Provider:
    def __init__(self, folder, host, port):
        self._address, self._tls, self.keys = (host, port), ssl.create_default_context(ssl.Purpose.CLIENT_AUTH), {}
        authority = trustme.CA()
        authority.issue_cert(host).configure_cert(self._tls)
        authority.cert_pem.write_to_path(folder / "provider.pem")
        self.settings = {
            "jwks": f"https://{host}:{port}/",
            "issuer": ISSUER,
            "audience": AUDIENCE,
            "ca": "provider.pem",
        }
        self.add_key()

    def add_key(self):
        self.newest = secrets.token_hex(4)
        self.keys[self.newest] = ec.generate_private_key(ec.SECP256R1())

    def token(self, name, key=None, **changes):
        claims = {"iss": ISSUER, "aud": AUDIENCE, "sub": name, "exp": int(time.time()) + 3600} | changes
        return jwt.encode(claims, jwt.Key.load(key or self.keys[self.newest], ALGORITHM), headers={"kid": self.newest})

    def bad_tokens(self):
        return {
            "another issuer's token": self.token("eve", iss="https://other.example"),
            "another audience's token": self.token("eve", aud="shop"),
            "an expired token": self.token("eve", exp=int(time.time()) - 300),
            "a forged token": self.token("eve", ec.generate_private_key(ec.SECP256R1())),
        }

    async def start(self):
        self._runner = web.ServerRunner(web.Server(self._answer), shutdown_timeout=0.1)
        await self._runner.setup()
        await web.TCPSite(self._runner, *self._address, ssl_context=self._tls).start()

    async def stop(self):
        await self._runner.cleanup()

    async def _answer(self, request):
        to_jwk = jwt.get_algorithm_by_name(ALGORITHM).to_jwk
        keys = [to_jwk(key.public_key(), as_dict=True) | {"kid": kid} for kid, key in self.keys.items()]
        return web.json_response({"keys": keys})
