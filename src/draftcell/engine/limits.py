"""The tests by which a cell can be full."""

from enum import StrEnum

FULL = "the cell is full"


class Limit(StrEnum):
    """Each is what a refused phone is told."""

    TURNS = f"{FULL}; its verifier has no more turns"
    CPU = f"{FULL}; its server is short of CPU"
    UPLINK = f"{FULL}; its uplink has no more shares"
    SHAPER = f"{FULL}; its shaper is taking no shares"
    FLOOR = f"{FULL}; more riders would fall below the floor"
    CACHE = f"{FULL}; the verifier's cache has no room for this session yet"
    FAILOVER = f"{FULL}; with more, replies would resume late after a crash"
    MOVE = f"{FULL}; it must soon move to another server"
    PREFILL = f"{FULL}; prompts are waiting too long for prefill"
    RESUMES = f"{FULL}; the next free seat is for sessions that resume"
    STAFF = f"{FULL}; staff go first"
