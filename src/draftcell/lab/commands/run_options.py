"""The options that `bench`, `compare` and `simulate` share."""

from dataclasses import dataclass
from typing import Annotated

from cyclopts import Parameter

from draftcell.cli.options import within
from draftcell.lab.cluster.runner import Setup
from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.settings import ControlSettings, PolicyName

_CONTROL = ControlSettings()
Length = Annotated[int, within(0, MAX_DRAFT_TOKENS)]


@Parameter(name="*")
@dataclass(frozen=True, kw_only=True)
class PolicyOptions:
    """
    Parameters
    ----------
    draft_length
        The one length that `fifo` and `tetris` use.
    tree_tokens
        Under those two and the rounds, ranked drafters work best first and send this many tokens. 0 asks for chains.
    fill_slots
        Under `fifo` and `tetris`, slots that would stay empty go to phones whose drafts are not in.
    draft_ahead
        Under `lockstep` and `loose`, a phone drafts for the next round while the others are verified.
    floor
        The tokens a second that `flow` tries to give every phone. Left out, it is from 2 to 6, as far as that is cheap.
    admit_to_floor
        Under `flow`, seat only as many phones as can have that floor, or 5 if it is left out.
    equal_shares
        Split the uplink equally, to see what choosing shares is worth.
    seed
        Use this in place of the scenario's seed.
    """

    draft_length: Length = _CONTROL.draft_length
    # Each switch here that is off by default is explained in `ControlSettings`, with its journal entry.
    tree_tokens: Length = 0
    fill_slots: bool = False
    draft_ahead: bool = False
    floor: Annotated[float | None, within(0, 1000)] = None
    admit_to_floor: bool = False
    equal_shares: bool = False
    seed: int | None = None

    def control(self, policy: PolicyName) -> ControlSettings:
        return ControlSettings(
            policy=policy,
            draft_length=self.draft_length,
            tree_tokens=self.tree_tokens,
            fill_slots=self.fill_slots,
            draft_ahead=self.draft_ahead,
            floor_tokens_s=self.floor,
            admit_to_floor=self.admit_to_floor,
            equal_shares=self.equal_shares,
        )


@Parameter(name="*")
@dataclass(frozen=True, kw_only=True)
class RunOptions(PolicyOptions):
    """
    Parameters
    ----------
    etcd
        Keep the cell records on three etcd members, not in SQLite.
    secure
        Use credentials and TLS on every link.
    load_processes
        Spread the phones over at most this many processes. Each takes 250 phones at a time, or more.
    """

    # Gains: the store that a real fleet has, at much the same failover times. Off since it needs the etcd program. Turn
    # it on to test faults of the store. See journal/record-stores.md and journal/figures-0.2.0.md.
    etcd: bool = False
    # Gains: a real fleet's handshakes, which took a power cut from 1.81 s to 2.64 s. Off since those need more cores.
    # Turn it on to time faults as they would be in a station. See journal/figures-0.2.0.md.
    secure: bool = False
    load_processes: Annotated[int, within(1)] = Setup().load_processes

    def setup(self, policy: PolicyName) -> Setup:
        return Setup(self.control(policy), self.etcd, self.secure, self.load_processes)


DEFAULTS = RunOptions()
