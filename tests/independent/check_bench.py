"""A second opinion on what `draftcell bench` wrote: the formats, the promises, the batches and the goodput."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from .check_cache import check_cache
from .record import Violation
from .shares import Shares
from .target import reply
from .waits import PROGRESS_S, Wait, judge_waits, outage, primary_fault

FAULT = {"kind": str, "target": str, "cell": int, "server": int}
FORMATS = {
    "prefix": {"name": str, "text": str},
    "ask": {"phone": int, "cell": int, "session": str, "prompt": str, "seed": int, "max_tokens": int},
    "admit": {"phone": int, "session": str},
    "refuse": {"phone": int, "session": str},
    "ack": {"phone": int, "session": str, "position": int, "tokens": list, "epoch": int},
    "leave": {"phone": int},
    "shares": {"cell": int, "epoch": int, "set": dict},
    "batch": {"server": int, "end": float | int, "sequences": int, "drafted": int},
    "fault": FAULT,
    "repair": FAULT,
    "stored": {"session": str, "tokens": list},
}
PHONE_KEYS = ("draft_tokens_s", "agreement", "channel", "round_trip_ms")
FROM_REPAIR = ("power_cut", "drop_phones")
HARMLESS = ("drain", "clock_jump", "etcd_down")
SEATS = 1000
CLOCK_S = 1e-4


@dataclass
class Session:
    phone: int
    cell: int
    answer: list = field(repr=False)
    held: int = 0
    epoch: int = 0
    waiting_since: float | None = None
    admitted: bool = False
    stored: bool = False


class BenchCheck:
    def __init__(self, scenario, history, report):
        self.violations, self.counts = [], Counter()
        self.shares = Shares()
        self._scenario = scenario
        self._sessions, self._seeds, self._current, self._seats = {}, set(), {}, Counter()
        self._goodput, self._batch_ends, self._slots = Counter(), {}, 0
        self._waits, self._allowances, self._faults = [], [], defaultdict(list)
        self._t, self._prefixes = float("-inf"), {None: ""}
        self._epochs = Counter()
        for event in history:
            if self._well_formed(event) and event["event"] in FORMATS:
                getattr(self, f"_on_{event['event']}")(event)
        self._finish()
        self._check_report(report)
        if scenario["verifier"].get("prefill_token_ms"):
            self.violations += check_cache(scenario, history)

    def _broken(self, check, detail):
        self.violations.append(Violation(check, self._t, detail))

    def _well_formed(self, event):
        if event["t"] < self._t:
            self._broken("order", f"time goes back to {event['t']}")
        self._t = event["t"]
        wrong = [key for key, kind in FORMATS.get(event["event"], {}).items() if not isinstance(event.get(key), kind)]
        if event["event"] in ("admit", "refuse", "ack", "stored") and event.get("session") not in self._sessions:
            wrong.append("session")
        if wrong:
            self._broken("format", f"{event['event']} has a missing or wrong {wrong}")
        return not wrong

    def _on_prefix(self, event):
        self._prefixes[event["name"]] = event["text"]
        if len(event["text"].encode()) != self._scenario["prefix_bytes"][event["name"]]:
            self._broken("format", f"the prefix {event['name']} is not of the scenario's length")

    def _on_ask(self, event):
        if event["seed"] in self._seeds or event["session"] in self._sessions:
            self._broken("seed", f"the session seed {event['seed']} is used again")
        self._seeds.add(event["seed"])
        text = self._prefixes[event.get("prefix")] + event["prompt"]
        answer = reply(self._scenario["seed"], text, event["seed"], event["max_tokens"])
        self._on_leave(event)
        self._sessions[event["session"]] = Session(event["phone"], event["cell"], answer)
        self._current[event["phone"]] = self._sessions[event["session"]]

    def _on_admit(self, event):
        session = self._sessions[event["session"]]
        if not session.admitted:
            session.admitted, session.waiting_since = True, self._t
            self.shares.admit(session.phone, session.cell, self._t)
            self._seats[session.cell] += 1
            self.counts["most_seats"] = max(self.counts["most_seats"], self._seats[session.cell])
            if self._seats[session.cell] > SEATS:
                self._broken("seats", f"cell {session.cell} has {self._seats[session.cell]} phones admitted")

    def _on_refuse(self, event):
        self.counts["refusals"] += 1

    def _on_ack(self, event):
        session, position, tokens = self._sessions[event["session"]], event["position"], event["tokens"]
        end = position + len(tokens)
        if tokens != session.answer[position:end]:
            self._broken("exact", f"{session} got {tokens[:8]} at {position}")
        if not session.admitted or event["phone"] != session.phone:
            self._broken("owner", f"phone {event['phone']} got an ack of {session}")
        if position > session.held:
            self._broken("gap", f"{session} got position {position}")
        elif end > session.held:
            self.counts["tokens"] += end - session.held
            if self._scenario["warmup_s"] <= self._t <= self._scenario["duration_s"]:
                self._goodput[session.cell] += end - session.held
            session.held = end
            self._end_wait(session, done=end >= len(session.answer), epoch=event["epoch"])
            session.epoch = max(session.epoch, event["epoch"])
            self._epochs[session.cell] = max(self._epochs[session.cell], event["epoch"])

    def _on_leave(self, event):
        if session := self._current.get(event["phone"]):
            self._end_wait(session, done=True)

    def _end_wait(self, session, done, epoch=0):
        if session.waiting_since is None:
            return
        if self._t - session.waiting_since > PROGRESS_S:
            epochs = session.epoch, epoch
            self._waits.append(Wait(session.waiting_since, self._t, PROGRESS_S, (session.cell,), str(session), epochs))
        waited_ms = round((self._t - session.waiting_since) * 1000)
        self.counts["longest_wait_ms"] = max(self.counts["longest_wait_ms"], waited_ms)
        session.waiting_since = None if done else self._t
        if done:
            self._seats[session.cell] -= 1
            self.shares.release(session.phone, self._t)

    def _on_shares(self, event):
        self.shares.apply(event)
        self._epochs[event["cell"]] = max(self._epochs[event["cell"]], event["epoch"])

    def _on_batch(self, event):
        verifier, server, sequences = self._scenario["verifier"], event["server"], event["sequences"]
        self.counts["batches"] += 1
        self._slots += sequences + event["drafted"]
        cost_ms = verifier["fixed_ms"] + verifier["per_sequence_ms"] * sequences
        cost_ms += verifier["per_token_ms"] * (event["drafted"] + sequences)
        prefilled = sum(job[1] for job in event.get("jobs") or ())
        cost_ms += verifier.get("prefill_token_ms", 0) * prefilled
        self.counts["prefilled"] += prefilled
        tokens = sequences + event["drafted"] + prefilled
        if not 1 <= sequences <= verifier["max_batch"] or tokens > verifier.get("max_batch_tokens", tokens):
            self._broken("batch_size", f"server {server} ran {sequences} sequences of {tokens} tokens")
        if event["end"] - self._t < cost_ms / 1000 - CLOCK_S:
            self._broken("batch_time", f"server {server} ran a batch of {cost_ms} ms in {event['end'] - self._t} s")
        if self._t < self._batch_ends.get(server, self._t) - CLOCK_S:
            self._broken("batch_overlap", f"server {server} started a batch before the last one ended")
        self._batch_ends[server] = event["end"]

    def _on_fault(self, event):
        self._faults[event["kind"], event["cell"], event["target"]].append(self._t)
        if event["target"] == "primary" and event["kind"] not in FROM_REPAIR + HARMLESS:
            self._allowances.append(primary_fault(event["cell"], self._t, self._epochs[event["cell"]]))
        self._allowances += [primary_fault(cell, self._t, self._epochs[cell]) for cell in event.get("leads", ())]

    def _on_repair(self, event):
        if event["kind"] in FROM_REPAIR:
            cells = {event["cell"]} if event["kind"] == "drop_phones" else set(self._seats)
            began_at = self._faults[event["kind"], event["cell"], event["target"]][-1]
            self._allowances += [outage(cell, began_at, self._t) for cell in cells]

    def _on_stored(self, event):
        session, tokens = self._sessions[event["session"]], event["tokens"]
        session.stored = True
        if tokens != session.answer[: len(tokens)]:
            self._broken("exact", f"{session} is stored with wrong tokens")
        if len(tokens) < session.held:
            self._broken("lost", f"{session} is stored with {len(tokens)} tokens")

    def _finish(self):
        self._t = min(self._t, self._scenario["duration_s"])
        for session in self._sessions.values():
            self._end_wait(session, done=True)
            if session.held and not session.stored:
                self._broken("lost", f"{session} is not stored")
        if self.counts["tokens"] > self._slots:
            self._broken("unverified", f"{self.counts['tokens']} tokens came from batches with room for {self._slots}")
        for fault in self._scenario.get("faults", []):
            times = self._faults[fault["kind"], fault.get("cell", 0), fault.get("target", "primary")]
            if not any(abs(t - fault["at_s"]) < 1 for t in times):
                self._broken("fault_missing", f"{fault} did not happen")
        self.violations += [*judge_waits(self._waits, self._allowances), *self.shares.violations]
        self.counts["sessions"] = len(self._sessions)

    def _check_report(self, report):
        span_s = self._scenario["duration_s"] - self._scenario["warmup_s"]
        self.counts["goodput_tokens_s"] = round(self._goodput.total() / span_s)
        groups = self._scenario["phones"]
        claims = {cell["cell"]: cell["goodput_tokens_s"] for cell in report["cells"]}
        figures = [(f"cell {g['cell']}", claims.get(g["cell"], -1), self._goodput[g["cell"]]) for g in groups]
        for name, claimed, tokens in [("the run", report["goodput_tokens_s"], self._goodput.total()), *figures]:
            if abs(claimed - tokens / span_s) > 0.01:
                self._broken("goodput", f"{name} reports {claimed} tokens/s, and its acks give {tokens / span_s}")
        wanted = Counter(group["cell"] for group in groups for _ in range(group["count"]))
        if Counter(phone["cell"] for phone in report["phones"]) != wanted:
            self._broken("phones", "the report's phones are not the scenario's")
        for phone in report["phones"]:
            if not any(g["cell"] == phone["cell"] and all(within(phone[k], g[k]) for k in PHONE_KEYS) for g in groups):
                self._broken("phones", f"phone {phone['phone']} is outside its scenario's spreads")


def within(value, spread):
    points = spread if isinstance(spread, list) else [spread]
    values = [point[1] if isinstance(point, list) else point for point in points]
    return min(values) <= value <= max(values)
