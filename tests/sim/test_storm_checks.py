"""Each check that a storm rests on, shown to fail."""

import msgspec
import pytest
from msgspec.structs import replace
from simulated import Probe, events, flowing, running

from draftcell.cell.node import Node
from draftcell.engine.seating.board import Board
from draftcell.lab.sim.custody import Custody, texts_in
from draftcell.lab.sim.disk import ERASURES, CellContents, Replies
from draftcell.lab.sim.erasing import EraseCommand
from draftcell.lab.sim.findings import Excuse
from draftcell.lab.sim.lasting import Lasting
from draftcell.lab.sim.operations import retire
from draftcell.lab.sim.world import ViolationError
from draftcell.protocol.peer import Head, Piece, encode
from draftcell.protocol.phone import VERSION, Finish, Hello, Request, Wait
from draftcell.replication.claims import Poll
from draftcell.replication.doubt import Doubt
from draftcell.replication.session_log import SessionLog
from draftcell.sessions.erasures import Erasures

SHORT_REPLIES = {"count": 2, "reply_tokens": 10, "think_s": 100}


def in_custody(**keys):
    sim = running(SHORT_REPLIES, for_s=0, **keys)
    custody = Custody(sim, sound=True)
    sim.run_for(5)
    return sim, custody


def test_every_disk_is_wiped_but_the_last_copy():
    sim, custody = in_custody()
    repair = sim.faults.inject("power_cut")
    for machine in sim.machines.values():
        custody.spoil(machine, {})
    assert [bool(machine.folder.contents) for machine in sim.machines.values()] == [False, False, True]
    repair()
    sim.settle()
    sim.conclude()


def test_once_the_last_note_of_a_removed_cell_is_spoiled_its_riders_get_an_error_and_no_other_text():
    sim = running({"count": 3, "reply_tokens": 3000}, retention_s=15, for_s=0)
    custody, fleet = Custody(sim, sound=True), sim.fleet
    sim.run_for(5)
    sim.reload(replace(fleet, cells=()))
    sim.run_until(lambda: all(each.node.copies[0].removed for each in sim.machines.values()), 30, "the notes")
    sim.run_for(1)
    repair = sim.faults.inject("power_cut")
    for machine in sim.machines.values():
        assert not sim.excused[Excuse.REMOVAL_FORGOTTEN]
        custody.spoil(machine, custody.backups[machine.name][6])
    assert len(sim.excused[Excuse.REMOVAL_FORGOTTEN]) == 3
    sim.reload(fleet)
    repair()
    sim.settle()
    sim.conclude(waits_from_s=sim.now_s + 5)
    assert ["tokens are saved" in row["message"] for row in events(sim, "error")] == [True] * 3


def test_a_listed_server_that_has_dropped_a_tail_which_its_log_still_shows_is_caught():
    sim = running(SHORT_REPLIES, for_s=3)
    for machine in sim.members():
        next(iter(machine.node.copies[0].table.sessions.values())).tokens.pop()
    sim.faults.inject("kill")
    with pytest.raises(ViolationError, match="which lacks tokens shown"):
        sim.run_for(3)


@pytest.mark.parametrize("overlooked", [False, True])
def test_a_cell_in_doubt_must_have_merged_a_former_candidate_that_a_present_server_remembers(monkeypatch, overlooked):
    sim = running(SHORT_REPLIES, servers=9, for_s=3)
    sim.reload(replace(sim.fleet, cells=(replace(sim.fleet.cells[0], home="s1"),)))
    sim.run_until(lambda: "s0" not in sim.record(0).holders, 30, "the old home to be dropped")
    sim.faults.inject("kill", sim.machines["s7"])
    for start in [sim.faults.inject("wipe", sim.machines[f"s{number}"]) for number in range(1, 7)]:
        start()
    if not overlooked:
        sim.run_for(4)
        assert sim.record(0).unmerged == ("s7",) and len(sim.primary().node.stored(0)) == 2
        return
    monkeypatch.setattr(Poll, "former", ())
    monkeypatch.setattr("draftcell.protocol.peer.Record.all_candidates", [])
    monkeypatch.setattr("draftcell.replication.election.Election._offer", lambda *_: None)
    with pytest.raises(ViolationError, match="which lacks tokens shown"):
        sim.run_for(4)


def test_a_notice_that_is_published_before_it_is_saved_is_caught(monkeypatch):
    running(notice_bytes=300)
    monkeypatch.setattr(Board, "publish", lambda board, saved, done: done(""))
    with pytest.raises(ViolationError, match="a notice of cell 0 was published"):
        running(notice_bytes=300)


def test_tokens_that_a_deposed_primary_made_alone_do_not_pass_for_the_last_copy():
    sim = running({"count": 1, "reply_tokens": 3000}, for_s=0)
    custody = Custody(sim, sound=True)
    sim.run_for(5)
    old, *others = sim.members()
    ((session, debt),) = sim.ledger.debts[0].items()
    sim.ledger.debts[0][session] = debt._replace(epoch=debt.epoch + 1)  # as if a successor had sent those tokens
    others[0].folder.contents = {}
    assert debt.met_by(texts_in(old.folder.contents[0])[session])
    assert custody.needed(others[1], {}) == {0}


@pytest.mark.parametrize(("finish", "kept"), [(Finish.END_TOKEN, 5), (Finish.NOT_YET, 9)])
def test_a_disk_no_longer_counts_for_tokens_that_a_later_rank_has_cut_off(finish, kept):
    head, contents = Head("phone", Request("Which platform?", 1, 10)), CellContents()
    pieces = (
        Piece(b"id", 0, 0, bytes(4 * length), finish * (length == 5), head, rank=(term, 1))
        for term, length in [(1, 9), (2, 5), (2, 3)]
    )
    contents.logs = [list(map(encode, pieces))]
    assert texts_in(contents) == {b"id": [0] * kept}
    assert Replies(contents).lengths == {b"id": kept}


def test_nor_for_tokens_after_a_shorter_text_that_differs():
    replies, head = Replies(None), Head("phone", Request("Which platform?", 1, 10))
    replies.add([Piece(b"id", 0, 0, bytes(36), Finish.NOT_YET, head, rank=(1, 1))])
    replies.add([Piece(b"id", 0, 4, b"\1\0\0\0", Finish.NOT_YET, None, rank=(2, 1))])
    assert replies.lengths == {b"id": 5}


def test_a_primary_that_lacks_an_acknowledged_token_is_caught_though_no_phone_asks_for_it():
    sim, _ = in_custody()
    next(iter(sim.primary().node.copies[0].table.touched_since(0))).tokens.pop()
    with pytest.raises(ViolationError, match="with 9 of the 10 acknowledged tokens"):
        sim.run_for(1)


@pytest.mark.parametrize("waits_for_another", [False, True])
def test_an_expired_session_that_comes_back_is_caught(waits_for_another):
    sim, _ = in_custody(retention_s=15)
    table = sim.primary().node.copies[0].table
    piece = next(iter(table.touched_since(0))).piece(0)
    sim.run_for(25)
    for told in sim.watch.on_denied * waits_for_another:
        told(sim.primary(), Hello(VERSION, 0, piece.head.phone), Wait(999))
    piece.touched = table.clock
    table.merge(piece)
    with pytest.raises(ViolationError, match="which had expired"):
        sim.run_for(1)


def test_text_that_never_expires_is_caught(monkeypatch):
    _, custody = in_custody(retention_s=15)
    monkeypatch.setattr("draftcell.sessions.lines.marks_of", lambda lines: {})
    with pytest.raises(ViolationError, match="which nobody has used"):
        custody.await_expiry()


def test_expired_text_that_stays_in_a_file_is_caught(monkeypatch):
    def keep_all(contents, change):
        contents.archived |= {piece.session: piece for piece in change.added}

    sim, custody = in_custody(retention_s=15)
    folder = sim.members()[-1].folder
    folder.archive(0).archived = {each.id: each.piece(0) for each in sim.primary().node.copies[0].table.in_memory()}
    monkeypatch.setattr(CellContents, "change", keep_all)
    with pytest.raises(ViolationError, match="every session had expired a minute before"):
        custody.await_expiry()


def test_an_erasure_that_leaves_text_in_a_file_is_caught(monkeypatch):
    sim, custody = in_custody()
    said = []
    EraseCommand(sim, custody, 0, said.append)
    sim.run_for(3)
    assert said == ["* phone 0 is erased"]
    monkeypatch.setattr(SessionLog, "erase", lambda copy, erasures: copy.table.erase(erasures))
    EraseCommand(sim, custody, 1, said.append)
    with pytest.raises(ViolationError, match="phone 1 was said to be erased"):
        sim.run_for(3)


def erased_and_rolled_back(remembered_by):
    """Two disks go back to before an erasure. The third keeps either its file of erasures or its copy of the cell."""
    sim, custody = in_custody()
    backups, records = {each: each.folder.copy() for each in sim.machines.values()}, dict(sim.store.values)
    EraseCommand(sim, custody, 0, len)
    sim.run_for(3)
    repair, last = sim.faults.inject("power_cut"), sim.machines["s0"]
    for machine, backup in backups.items():
        machine.folder.contents = machine.folder.contents if machine is last else backup
    del last.folder.contents[0 if remembered_by == "a file" else ERASURES]
    sim.store.restore(sim.store.values if remembered_by == "the store" else records)
    return sim, repair


@pytest.mark.parametrize("remembered_by", ["a file", "the store"])
def test_a_server_that_overlooks_the_last_trace_of_an_erasure_is_caught(monkeypatch, remembered_by):
    sim, repair = erased_and_rolled_back(remembered_by)
    repair()
    sim.run_for(8)
    assert sim.serving() and not sim.excused[Excuse.ERASURE_FORGOTTEN]

    sim, repair = erased_and_rolled_back(remembered_by)
    monkeypatch.setattr(Erasures, "add", lambda erasures, packed: b"")
    repair()
    with pytest.raises(ViolationError, match="but phone 0 was erased"):
        sim.run_for(8)


def test_a_copy_of_a_cell_is_not_taken_to_remember_an_erasure_whose_file_is_lost():
    sim, repair = erased_and_rolled_back("nothing")
    repair()
    sim.run_for(8)
    assert sim.excused[Excuse.ERASURE_FORGOTTEN]


def site_alone_after_an_erasure(disk_remembers):
    """The store and the other servers remember it, but the site is cut off, and its copies are from before."""
    sim, custody = in_custody(servers=5, stations=[{"server": 0, "site_disk": True}])
    home, disk = site = [sim.machines["s0"], sim.machines["s0-disk"]]
    backups = [each.folder.copy() for each in site]
    EraseCommand(sim, custody, 0, len)
    sim.run_for(3)
    heal, restart = sim.faults.inject_into("backhaul_cut", [home]), sim.faults.inject_into("power_loss", site)
    backups[1] |= {ERASURES: disk.folder.contents[ERASURES]} if disk_remembers else {}
    home.folder.contents, disk.folder.contents = backups
    restart()
    return sim, heal


def test_a_cut_off_site_that_overlooks_an_erasure_on_its_own_disk_is_caught(monkeypatch):
    sim, _ = site_alone_after_an_erasure(disk_remembers=True)
    sim.run_for(8)
    assert sim.serving() and not sim.excused[Excuse.ERASURE_FORGOTTEN]

    sim, _ = site_alone_after_an_erasure(disk_remembers=True)
    monkeypatch.setattr(Erasures, "add", lambda erasures, packed: b"")
    with pytest.raises(ViolationError, match="but phone 0 was erased"):
        sim.run_for(8)


@pytest.mark.parametrize("deaf", [False, True])
def test_a_site_that_has_forgotten_an_erasure_is_excused_only_while_it_is_cut_off(monkeypatch, deaf):
    sim, heal = site_alone_after_an_erasure(disk_remembers=False)
    sim.run_for(12)
    assert sim.excused[Excuse.ERASURE_FORGOTTEN]
    sim.faults.cut([(one, other) for one in ("s0", "s0-disk") for other in ("s1", "s2", "s3", "s4")])  # so doubt stays
    heal()
    if not deaf:
        sim.run_for(6)
        assert sim.serving() and len(sim.primary().node.stored(0)) == 1
        return
    monkeypatch.setattr(Erasures, "add", lambda erasures, packed: b"")
    with pytest.raises(ViolationError, match="but phone 0 was erased"):
        sim.run_for(6)


def test_such_a_site_also_hears_of_it_from_another_server_though_the_judge_asks_only_for_the_store():
    sim, heal = site_alone_after_an_erasure(disk_remembers=False)
    sim.run_until(lambda: sim.excused[Excuse.ERASURE_FORGOTTEN], 12, "the site to serve the erased text")
    for name in "s0", "s0-disk":
        sim.faults.cut_from_records(sim.machines[name])
    heal()
    sim.run_until(lambda: len(sim.machines["s0"].node.stored(0) or ()) == 1, 5, "the erasure")


@pytest.mark.parametrize("succeeds", [True, False])
def test_a_session_that_an_erased_phone_begins_later_is_checked_like_any_other(succeeds):
    sim, custody = in_custody()
    repair = (lambda: None) if succeeds else sim.faults.inject("pause", sim.members()[-1])
    said = []
    EraseCommand(sim, custody, "probe", said.append)
    sim.run_for(40)
    assert bool(said) == succeeds
    repair()
    probe, checks = Probe(sim), sim.watch.checks
    session = probe.ask(Request("And the first train?", 1, 10))
    probe.finish()
    assert sim.watch.checks > checks
    sim.primary().node.copies[0].table.get(session).tokens.pop()
    with pytest.raises(ViolationError, match="with 9 of the 10 acknowledged tokens"):
        sim.run_for(1)


def test_a_server_that_gives_up_a_last_copy_on_the_word_of_a_rolled_back_record_is_not_spared(monkeypatch):
    sim, custody = in_custody()
    machine, record, discarded = sim.members()[-1], sim.record(0), []
    sim.store.versions[0].append(msgspec.json.encode(replace(record, standbys=record.standbys[:-1])))
    monkeypatch.setattr(custody, "needed", lambda *_: {0})
    monkeypatch.setattr(Node, "drained", lambda _: True)
    monkeypatch.setattr(Node, "discard", lambda node: discarded.append(node))
    retire(sim, machine, custody)
    sim.run_for(0.1)
    assert discarded == [machine.node]


@pytest.mark.parametrize("completes", [True, False])
def test_a_cell_that_is_changing_primaries_has_the_usual_wait_to_serve_again(completes):
    sim = running(servers=4)
    lasting = Lasting(sim, "full_disk", sim.machines["s3"], print)
    old = sim.primary().node
    old.drain()
    sim.run_until(lambda: not old.cells[0].serving, 5, "the handover", step_s=0.0005)
    assert not sim.serving()
    if completes:
        lasting.judge_waiting()
        return
    for machine in sim.machines.values():
        sim.faults.partition(machine)
    with pytest.raises(ViolationError, match="stood still"):
        lasting.judge_waiting()


def test_a_cell_that_lacks_one_server_must_be_served(monkeypatch):
    sim = running()
    lasting = Lasting(sim, "kill", sim.machines["s2"], print)
    lasting.hold()
    assert lasting.leaves_a_way(store_troubled=False)
    sim.faults.inject("power_cut")()
    sim.run_for(5)
    assert not lasting.leaves_a_way(store_troubled=False)
    lasting.judge_waiting()
    monkeypatch.setattr(Poll, "short", Poll.awaited)
    sim.faults.inject("power_cut")()
    sim.run_for(5)
    with pytest.raises(ViolationError, match="lacked only s2"):
        lasting.judge_waiting()


@pytest.mark.parametrize("saved", [True, False])
def test_text_is_owed_to_a_rider_who_was_told_to_wait(saved, monkeypatch):
    sim = running({"count": 2, "reply_tokens": 3000, "vouches": False}, retention_s=15, for_s=0)
    Custody(sim, sound=True)
    sim.run_for(3)
    Lasting(sim, "kill", sim.machines["s2"], print).hold()
    sim.faults.inject("power_cut")()
    assert not flowing(sim, 15)
    if saved:
        assert flowing(sim, 8) == {0, 1}
        return
    monkeypatch.setattr(Doubt, "hold", lambda *request: None)
    sim.primary().node.copies[0].table.waits.clear()
    with pytest.raises(ViolationError, match="had waited"):
        sim.run_for(8)
