"""The options that `bench` and `compare` share."""

from dataclasses import dataclass
from typing import Annotated

from cyclopts import Parameter, validators

from draftcell.lab.cluster.runner import Setup
from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.settings import ControlSettings, PolicyName

_CONTROL = ControlSettings()


@Parameter(name="*", negative=())
@dataclass(frozen=True, kw_only=True)
class RunOptions:
    """
    Parameters
    ----------
    draft_length
        The one length that `fifo` uses.
    floor
        The tokens a second that `flow` tries to give every phone.
    equal_shares
        Split the uplink equally, to see what choosing shares is worth.
    seed
        Use this in place of the scenario's seed.
    etcd
        Keep the cell records on three etcd members, not in SQLite.
    secure
        Use credentials and TLS on every link.
    load_processes
        Spread the phones over at most this many processes. Each takes 250 phones or more.
    """

    draft_length: Annotated[int, Parameter(validator=validators.Number(gte=0, lte=MAX_DRAFT_TOKENS))] = (
        _CONTROL.draft_length
    )
    floor: Annotated[float, Parameter(validator=validators.Number(gte=0, lte=1000))] = _CONTROL.floor_tokens_s
    equal_shares: bool = False
    seed: int | None = None
    etcd: bool = False
    secure: bool = False
    load_processes: Annotated[int, Parameter(validator=validators.Number(gte=1))] = Setup().load_processes

    def setup(self, policy: PolicyName) -> Setup:
        control = ControlSettings(
            policy=policy, draft_length=self.draft_length, floor_tokens_s=self.floor, equal_shares=self.equal_shares
        )
        return Setup(control, self.etcd, self.secure, self.load_processes)


DEFAULTS = RunOptions()
