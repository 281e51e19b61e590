"""A phone token's size and the time to check it, by signature: python benchmarks/credentials.py"""

import secrets
import timeit
from functools import partial

import jwt
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa

CLAIMS = {"aud": "phone", "sub": "rider-123456", "exp": 4_000_000_000}
SLOWEST_BYTES_S = 250  # the floor share on the worst channel
PHONES = 1000

secret = secrets.token_bytes(43)
pairs = {
    "EdDSA": ed25519.Ed25519PrivateKey.generate(),
    "ES256": ec.generate_private_key(ec.SECP256R1()),
    "RS256": rsa.generate_private_key(65_537, 2048),
}
keys = {"HS256": (secret, secret)} | {name: (key, key.public_key()) for name, key in pairs.items()}
for name, (signing, checking) in keys.items():
    token = jwt.encode(CLAIMS, jwt.Key.load(signing, name), name, headers={"typ": None})
    check = partial(jwt.decode, token, jwt.Key.load(checking, name), [name], audience="phone")
    all_ms = min(timeit.repeat(check, number=PHONES)) * 1000
    print(f"{name}: {len(token)} bytes, {len(token) / SLOWEST_BYTES_S:.2f} s to upload, {all_ms:.0f} ms for {PHONES}")
