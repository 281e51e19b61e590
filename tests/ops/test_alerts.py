"""Every alert, on series that real servers gave. A state lasts seconds here, and is replayed for minutes."""

import json
import re
import resource
import secrets
import signal
import socket
import time
from contextlib import ExitStack, suppress

import pytest
import trustme
from fuzz.sockets import RawLink, phone_link
from msgspec.structs import replace
from ops.test_concerns import issue, metric
from ops.test_deploy import DEPLOY, RULES, check
from prometheus_client.parser import text_string_to_metric_families
from real_fleet import front_of, real_fleet, riders, until

from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.protocol.phone import VERSION, Ask, Hello, Request
from draftcell.settings import CellSettings, ModelSettings, ModerationSettings, RuleSettings, save_fleet

pytestmark = pytest.mark.cluster
SCRAPE_S = 15
ALERTS = set(re.findall(r"alert: Draftcell(\w+)", RULES))
RESTARTS = {"Flapping", "CrashLoop"}


class Recording:
    def __init__(self, fleet):
        self.fleet, self.scrapes, self.expected = fleet, [], []

    def scrape(self):
        series = {}
        for name in self.fleet.servers:
            target, text = {"job": "draftcell", "instance": name}, ""
            with suppress(OSError):
                text = self.fleet.http(name, "/metrics")[1]
            samples = [sample[:3] for family in text_string_to_metric_families(text) for sample in family.samples]
            for named, labels, value in [("up", {}, int(bool(text))), *samples]:
                if named in RULES:
                    series[f"{named}{{{','.join(f'{k}={json.dumps(v)}' for k, v in (labels | target).items())}}}"] = (
                        value
                    )
        return series

    def wait_for(self, start, least=1):
        return until(lambda: any(name.startswith(start) and value >= least for name, value in self.scrape().items()))

    def hold(self, minutes, *alerts, edit=lambda series: series, quiet_at=None):
        """Counters go on rising as they did since the last state. By the end, these alerts must have begun to fire.

        They must not have fired in the last state, or else in the scrape `quiet_at`.
        """
        series, last = edit(self.scrape()), self.scrapes[-1] if self.scrapes else {}
        rises = {
            name: value - last.get(name, value) for name, value in series.items() if re.search("_total|_bucket", name)
        }
        before, steps = len(self.scrapes) - 1, max(int(minutes * 60 / SCRAPE_S), 1)
        for step in range(1 - steps, 1):
            self.scrapes.append(
                {name: value + max(rises.get(name, 0), 0) * step / steps for name, value in series.items()}
            )
        for alert in alerts:
            firing = f'group(ALERTS{{alertstate="firing",alertname="Draftcell{alert}"}})'
            quiet = firing, before if quiet_at is None else quiet_at, False
            self.expected += [quiet, (firing, len(self.scrapes) - 1, True)]

    def none_so_far(self):
        self.expected.append(('last_over_time(ALERTS{alertstate="firing"}[1d])', len(self.scrapes) - 1, False))

    def judge(self):
        names = {name for scrape in self.scrapes for name in scrape}
        inputs = [{"series": n, "values": " ".join(str(s.get(n, "stale")) for s in self.scrapes)} for n in names]
        questions = [
            {"expr": expr, "eval_time": f"{at * SCRAPE_S}s", "exp_samples": [{"labels": "{}", "value": 1}] * fires}
            for expr, at, fires in self.expected
        ]
        test = {"interval": f"{SCRAPE_S}s", "input_series": inputs, "promql_expr_test": questions}
        plan = {"rule_files": [str(DEPLOY / "alerts.yml")], "evaluation_interval": f"{SCRAPE_S}s", "tests": [test]}
        (self.fleet.folder / "plan.yml").write_text(json.dumps(plan))
        check("promtool", "test", "rules", self.fleet.folder / "plan.yml")
        return {name for expr, _, fires in self.expected if fires for name in re.findall(r'"Draftcell(\w+)', expr)}


def test_one_restart_in_a_fleet_of_eight_raises_no_alert_and_four_raise_two(tmp_path):
    with real_fleet(tmp_path, "abcdefgh") as fleet, riders(fleet, ["ada"]):
        recording = Recording(fleet)

        def restart():
            fleet.servers["a"].process.send_signal(signal.SIGTERM)
            fleet.servers["a"].process.wait()
            recording.hold(0.25)
            fleet.start("a")
            fleet.settled("a")
            recording.hold(0.25)

        # Servers that start seconds apart miss each other for a moment, which must not be replayed for minutes.
        until(lambda: not any(value for name, value in recording.scrape().items() if 'cause="peer"' in name))
        recording.hold(11)
        restart()
        assert fleet.cell("a")["epoch"] > 7
        recording.hold(1)
        recording.none_so_far()
        for _ in range(3):
            restart()
        recording.expected += [
            (f'group(ALERTS{{alertname="Draftcell{n}"}})', len(recording.scrapes) - 1, True) for n in RESTARTS
        ]
        assert recording.judge() == RESTARTS


def test_a_moderation_service_that_fails_raises_its_alert(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        service = ModerationSettings(url=f"http://127.0.0.1:{silent.getsockname()[1]}/v1/moderations", timeout_s=0.2)
        with real_fleet(tmp_path, rules=RuleSettings(moderation=service)) as fleet, phone_link(fleet, "ada") as link:
            recording = Recording(fleet)
            recording.hold(1)
            recording.none_so_far()
            link.say(Ask(1, Request("Trains?", 0, 5)))
            recording.wait_for('draftcell_concern{cause="moderation"')
            recording.hold(2, "ModerationDown")
            assert recording.judge() == {"ModerationDown"}


def test_each_other_alert_fires_on_its_trouble(tmp_path):
    authority, slow = trustme.CA(), ModelSettings(max_batch=1, fixed_ms=300)
    with real_fleet(tmp_path, secure=True, model=slow) as fleet, ExitStack() as links:
        recording, home = Recording(fleet), fleet.settings.server("a")
        recording.hold(1)
        recording.none_so_far()

        # No server breaks this promise, so one real value is changed.
        recording.hold(0.25, "SharesBroken", edit=lambda real: {n: v + 2 * ("allotted" in n) for n, v in real.items()})
        recording.hold(0.25, "TextsDiffer", edit=lambda real: {n: v + ('"texts"' in n) for n, v in real.items()})

        for number in range(3):
            links.enter_context(RawLink(home.port, fleet.tls)).say(Hello(VERSION, 0, f"no token {number}"))
        recording.wait_for('draftcell_concern{cause="denials"')
        recording.hold(3, "PhonesDenied")

        for number in range(8):
            links.enter_context(phone_link(fleet, f"rider-{number}")).say(Ask(1, Request("?", number, 3000)))
        recording.wait_for('draftcell_refusals_total{cell="0",reason="full"')
        recording.wait_for("draftcell_late_requests", 5)
        recording.hold(6, "Full", "RidersLate")
        # These links never ask again, so their real wait is lengthened.
        recording.hold(2, "SlowFirstToken", edit=lambda real: {n: v + 11 * ("unansw" in n) for n, v in real.items()})

        front = front_of(fleet, "a")
        limit = front.rlimit(resource.RLIMIT_NOFILE)
        front.rlimit(resource.RLIMIT_NOFILE, (front.num_fds() + 2, limit[1]))
        recording.hold(2, "FewFilesLeft")
        front.rlimit(resource.RLIMIT_NOFILE, limit)

        with_standbys = len(recording.scrapes) - 1
        for name in "bc":
            fleet.kill(name)
        recording.wait_for('draftcell_concern{cause="waiting"')
        recording.wait_for('draftcell_concern{cause="peer"')
        recording.hold(3, "CellNotServed", "Unhealthy", "ServerDown", "ShortOfStandbys", "FailoverAtRisk")
        fleet.start("b")
        recording.wait_for("draftcell_longest_wait_seconds", 2)
        recording.wait_for("draftcell_serving")
        until(lambda: metric(fleet, "a", 'save_seconds_sum{cell="0"}') > 2)  # the held saves are counted a little later
        recording.hold(11, "SlowSaves")
        # A sample may already have caught a wait of over 2 s, just before the primary came to doubt that it still led.
        recording.hold(0.25, "LongWait", quiet_at=with_standbys)

        (tmp_path / "other").write_text(secrets.token_urlsafe(32))
        save_fleet(tmp_path / "other.toml", replace(fleet.settings, secret_file=str(tmp_path / "other")))
        options = "--fleet", tmp_path / "other.toml", "--name", "c", "--data", tmp_path / "c"
        stranger = fleet.children.start("c again", *DRAFTCELL, "serve", *options)
        del fleet.servers["c"]  # it refuses the scraper too
        recording.wait_for('draftcell_concern{cause="secrets"')
        recording.hold(2, "NoFailover")
        stranger.process.kill()

        # A shaper that is named and not running, a certificate near its end, and a drain with nowhere to go.
        tls = issue(authority, tmp_path / "soon", 5)
        shaped = CellSettings(id=0, home="a", shaper=f"127.0.0.1:{next(fleet.ports)}")
        fleet.write(replace(fleet.settings, tls=tls, cells=(shaped,)))
        for name in "ab":
            fleet.kill(name)
        recording.hold(1, "CellVanished")
        fleet.start("a")
        until(lambda: fleet.cell("a"))
        time.sleep(7)
        fleet.start("b")
        until(lambda: fleet.cell("a") and fleet.cell("b"))
        recording.wait_for('draftcell_concern{cause="doubt"')
        recording.wait_for("draftcell_outage_seconds", 5)
        recording.hold(3, "InDoubt", "CertificateEnding", "LateFailover")
        assert fleet.run("recover", "--without", "c").returncode == 0
        until(lambda: fleet.cell("a").get("serving") or fleet.cell("b").get("serving"))
        for name in "ab":
            fleet.http(name, "/drain", "POST")
        recording.wait_for('draftcell_concern{cause="handover"')
        recording.wait_for("draftcell_shaper_silence_seconds", 10)
        recording.hold(11, "ShaperSilent", "CannotMove")
        assert recording.judge() == ALERTS - RESTARTS - {"ModerationDown"}


def test_the_alert_for_late_requests_names_the_limit_that_held_them_most(tmp_path):
    values = {
        'recent_requests{cell="7"}': "200x20",
        'late_requests{cell="7"}': "50x20",
        'limit{cell="7",limit="cache"}': "1x19 stale",
        'limit{cell="7",limit="turns"}': "_x20 1",
        'recent_requests{cell="8"}': "10x20",
        'late_requests{cell="8"}': "4x20",
    }
    summary = "25% of the riders of cell 7 are not on time. Its limit is cache."
    fired = {"exp_labels": {"cell": "7", "severity": "page"}, "exp_annotations": {"summary": summary}}
    test = {
        "interval": f"{SCRAPE_S}s",
        "input_series": [{"series": f"draftcell_{name}", "values": each} for name, each in values.items()],
        "alert_rule_test": [{"eval_time": "5m", "alertname": "DraftcellRidersLate", "exp_alerts": [fired]}],
    }
    (tmp_path / "plan.yml").write_text(json.dumps({"rule_files": [str(DEPLOY / "alerts.yml")], "tests": [test]}))
    check("promtool", "test", "rules", tmp_path / "plan.yml")
