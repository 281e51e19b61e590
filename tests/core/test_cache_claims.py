"""What a cache owes to other cells, against the plain definition."""

import random

from draftcell.engine.prefill.claims import Claim, Claims
from draftcell.replication.timing import AUDIT_S


def test_what_is_owed_is_the_most_that_one_claim_or_one_claimed_loss_would_bring():
    draw, claims, noted, now = random.Random(1), Claims(), {}, 0.0
    for _ in range(2000):
        now += draw.expovariate(4 / AUDIT_S)
        brings = {server: draw.randrange(60) for server in draw.sample("abcd", draw.randrange(3))}
        cell, claim = draw.randrange(6), Claim(draw.choice([0, draw.randrange(100)]), 0, brings, None)
        claims.note(cell, claim, now)
        noted[cell] = claim, now + AUDIT_S
        live, but = {cell: claim for cell, (claim, until) in noted.items() if until > now}, draw.randrange(7)
        others = [claim for cell, claim in live.items() if cell != but and claim.tokens]
        lost = {server for claim in others for server in claim.brings}
        brought = [sum(claim.brings.get(server, 0) for claim in live.values()) for server in lost]
        assert claims.owed(now, but) == max([0, *brought, *(claim.tokens for claim in others)])
