"""An identity provider on loopback, whose keys and health a test sets."""

import json
import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import jwt
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa

from draftcell.settings import RiderSettings

ISSUER, AUDIENCE = "https://id.example", "trip-help"


def rider_settings(jwks, audience=AUDIENCE):
    return RiderSettings(jwks=str(jwks), issuer=ISSUER, audience=audience)


class Signer:
    def __init__(self, kid, algorithm="ES256", bits=2048):
        makers = {"ES": lambda: ec.generate_private_key(ec.SECP256R1()), "Ed": ed25519.Ed25519PrivateKey.generate}
        self.key = makers.get(algorithm[:2], lambda: rsa.generate_private_key(65537, bits))()
        self.named, self.algorithm = {"kid": kid} if kid else {}, algorithm
        self.jwk = jwt.get_algorithm_by_name(algorithm).to_jwk(self.key.public_key(), as_dict=True) | self.named

    def token(self, sub="ada", **changes):
        claims = {"iss": ISSUER, "aud": AUDIENCE, "sub": sub, "exp": int(time.time()) + 600} | changes
        given = {name: value for name, value in claims.items() if value is not None}
        return jwt.encode(given, jwt.Key.load(self.key, self.algorithm), headers=self.named)


def key_set(*signers):
    return json.dumps({"keys": [signer.jwk for signer in signers]})


class Answer(BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.calls += 1
        self.send_response(self.server.status)
        self.send_header("Location", "/elsewhere")
        self.end_headers()
        self.wfile.write(self.server.document.encode())


@contextmanager
def provider(*signers):
    with ThreadingHTTPServer(("127.0.0.1", 0), Answer) as server:
        server.status, server.document, server.calls = 200, key_set(*signers), 0
        server.settings = rider_settings(f"http://127.0.0.1:{server.server_port}/keys")
        threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        try:
            yield server
        finally:
            server.shutdown()
