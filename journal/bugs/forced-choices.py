"""Rules that were tried against bugs whose two histories look alike, and what each does to the other history.

Run it as `PYTHONPATH=tests python journal/bugs/forced-choices.py`. Each rule is planted in the real code.
"""

from functools import partial

from planted import BUGS, planted
from sim import test_forced_choices as pairs
from sim import test_notices_in_doubt as notices
from sim import test_outlasting as outlasting
from sim.test_notices import OPEN, publish
from simulated import running

from draftcell.lab.sim.world import ViolationError
from draftcell.replication import claims
from draftcell.replication.election import Election
from draftcell.replication.notice import NoticeRank
from draftcell.replication.primary import Primary

# A recovery supposes a later notice until every server that its record does not name has said that it has no copy.
NOTICE_WAITS_FOR_THE_FLEET = [
    (claims._latest_notice, "if in_doubt and restarted", "if (in_doubt or claimed.quorum) and restarted"),
    (
        NoticeRank.__init__,
        "self.lapsed = membership.record.lapsed",
        "record = membership.record; self.lapsed = record.lapsed + tuple("
        "name for name in membership._context.servers() if record.quorum and name not in record.candidates)",
    ),
]
# A primary acknowledges only while it has read the store within 10 s.
LEASE = [
    (
        Primary.release,
        "if not held:",
        "if not held or membership._asked_at > max(membership._found_at, self._began_at) + 10:",
    )
]
# A recovery needs all but one server of the fleet, as it does when no disk has a trace of the cell.
RECOVERY_WAITS_FOR_THE_FLEET = [
    (Election._poll, "if poll.blank and len", "if poll.record and not poll.listed and len"),
    (Election._poll, "if poll.forgotten:", "if True:"),
]
# A cell's seconds are counted only while the store answers, which is where waits and editions would come from.
NO_EXPIRY_WITHOUT_THE_STORE = [(Primary.tick, "and not paused:", "and not paused and not self.membership.trouble:")]
# A primary that wakes after a whole retention expires all from before its sleep.
SLEEP_EXPIRES = [
    (
        Primary.tick,
        "self._calm = self.calm(now)",
        "self._calm = self.calm(now); elapsed_s > self.retention_s and self.ageing.meet("
        "{line: (clock + 2, clock + 2) for line, (clock, *_) in self.table.lines.items()}, {})",
    ),
    (
        Primary.close,
        "self._held.clear()",
        "self._held.clear(); self._context.clock.time() - self._ticked_at > self.retention_s and self._copy.meet("
        "{line: (clock + 2, clock + 2) for line, (clock, *_) in self.table.lines.items()}, {})",
    ),
]


def notice_after_a_power_cut(dead: tuple[str, ...]) -> None:
    sim = running(1, servers=12, for_s=4)
    publish(sim, OPEN)
    starts = {name: sim.faults.kill(machine) for name, machine in sim.machines.items()}
    for name in sorted(starts.keys() - dead):
        starts[name]()
    sim.run_for(60 if dead else 3)
    assert notices.told(sim) == OPEN


def reply_after_a_sleep_with_no_removal() -> None:
    sim = running(1, 1, retention_s=15)
    outlasting.ask_and_leave(sim)
    wake = sim.faults.inject_into("pause", list(sim.machines.values()))
    sim.run_for(20)
    wake()
    sim.run_for(3)
    assert outlasting.resumable(sim)


TRIALS = {
    "the notice waits for the fleet": (
        NOTICE_WAITS_FOR_THE_FLEET,
        {
            "a forgotten notice": notices.test_they_wait_for_a_notice_on_a_server_that_every_list_has_forgotten,
            "a power cut, and all return": partial(notice_after_a_power_cut, ()),
            "a power cut, and a far server stays off": partial(notice_after_a_power_cut, ("s10",)),
        },
    ),
    "a lease": (
        LEASE,
        {
            "servers that were given up": pairs.test_two_servers_that_were_given_up_while_they_ran_stop_serving,
            "the store is down": pairs.test_they_serve_on_if_the_store_and_the_others_are_down,
        },
    ),
    "a recovery waits for the fleet": (
        RECOVERY_WAITS_FOR_THE_FLEET,
        {
            "a restore": partial(
                pairs.test_a_restore_gives_no_second_primary_beside_servers_that_it_has_forgotten, False
            ),
            "a power cut": pairs.test_a_power_cut_ends_although_servers_that_never_held_the_cell_stay_off,
        },
    ),
    "no expiry without the store": (
        NO_EXPIRY_WITHOUT_THE_STORE,
        {
            "she asks beyond the cut": pairs.test_a_reply_is_kept_while_its_rider_asks_beyond_a_whole_cut,
            "she has gone home": pairs.test_it_expires_if_she_has_gone_home,
            "a longer retention": pairs.test_a_cut_off_cell_keeps_text_for_a_retention_that_was_lengthened,
            "no edit": pairs.test_it_deletes_the_text_if_there_was_no_edit,
        },
    ),
    "a long sleep expires": (
        SLEEP_EXPIRES,
        {
            "the cell was removed": outlasting.test_servers_that_slept_through_a_removal_serve_none_of_its_sessions,
            "it was not": reply_after_a_sleep_with_no_removal,
        },
    ),
}


def verdict(history) -> str:
    try:
        history()
    except (AssertionError, ViolationError) as error:
        return f"WRONG {str(error)[:80]}".strip()
    return "right"


if __name__ == "__main__":
    for rule, (edits, histories) in TRIALS.items():
        print(rule)
        BUGS[rule] = edits
        for name, history in histories.items():
            before = verdict(history)
            with planted(rule):
                print(f"  {name}: {before}; with the rule: {verdict(history)}")
