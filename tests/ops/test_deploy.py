"""The files in deploy/, each checked by the program that will read it."""

import json
import re
import subprocess
import sys
from pathlib import Path

import pytest
from tools import need

from draftcell.protocol.admin import CAUSES
from draftcell.server.metrics.export import HELP
from draftcell.settings import load_fleet

DEPLOY = Path(__file__).parents[2] / "deploy"
RULES = (DEPLOY / "alerts.yml").read_text()

# Twenty minutes of a healthy cell, a minute to a value, with one failover and return that must alert nobody.
HEALTHY = {
    'up{job="draftcell",instance="a"}': "1x20",
    'process_start_time_seconds{job="draftcell",instance="a"}': "5x15 900x4",
    'process_open_fds{job="draftcell",instance="a"}': "2400x20",
    'process_max_fds{job="draftcell",instance="a"}': "65536x20",
    'draftcell_front_process_open_fds{instance="a"}': "2400x20",
    'draftcell_front_process_max_fds{instance="a"}': "65536x20",
    'draftcell_healthy{instance="a"}': "1x20",
    **{f'draftcell_concern{{cause="{cause}",instance="a"}}': "0x20" for cause in CAUSES},
    'draftcell_concern{cause="peer",instance="b"}': "0x14 1 0x4",
    'draftcell_serving{cell="7",instance="a"}': "1x14 0 1x4",
    'draftcell_serving{cell="7",instance="b"}': "0x14 1 0x4",
    'draftcell_epoch{cell="7",instance="a"}': "1x14 9 16x4",
    'draftcell_standbys{cell="7"}': "2x14 1 2x4",
    'draftcell_standbys_wanted{cell="7"}': "2x20",
    'draftcell_longest_wait_seconds{cell="7"}': "2x20",
    'draftcell_recent_requests{cell="7"}': "100x20",
    'draftcell_late_requests{cell="7"}': "9x14 60 9x4",
    'draftcell_outage_seconds{cell="7"}': "0x14 4 0x4",
    'draftcell_longest_unanswered_seconds{cell="7"}': "1x14 12 1x4",
    'draftcell_uplink_allotted_ratio{cell="7"}': "1x20",
    'draftcell_uplink_smallest_share_ratio{cell="7"}': "0.001x20",
    'draftcell_shaper_silence_seconds{cell="7"}': "0.5x20",
    'draftcell_refusals_total{cell="7",reason="full"}': "0x18 9 9",
    'draftcell_refusals_total{cell="7",reason="other"}': "0+100x20",
    'draftcell_save_seconds_bucket{cell="7",le="0.25"}': "0+1000x20",
    'draftcell_save_seconds_bucket{cell="7",le="0.5"}': "0+1001x20",
    'draftcell_save_seconds_bucket{cell="7",le="+Inf"}': "0+1001x20",
}
RISKS = ("stalls", "settings", "unreached", "peer", "shaper", "room", "spare_links", "round_trip", "disk_space")
RISKS += ("damage", "site")
# The alert, the start of the names of the series that differ, and their values.
TROUBLES = [
    ("CellNotServed", "draftcell_serving", "1x17 0x2"),
    ("CellVanished", "draftcell_serving", "1x17 stale"),
    ("LongWait", "draftcell_longest_wait_seconds", "1x19 2.1"),
    ("SharesBroken", "draftcell_uplink_allotted_ratio", "1x19 1.001"),
    ("SharesBroken", "draftcell_uplink_smallest_share_ratio", "0.001x19 0.0009"),
    ("LateFailover", "draftcell_outage_seconds", "0x19 5"),
    ("RidersLate", "draftcell_late_requests", "0x16 10x3"),
    ("TextsDiffer", 'draftcell_concern{cause="texts"', "0x19 1"),
    ("NoFailover", 'draftcell_concern{cause="engine"', "0x17 1x2"),
    ("Unhealthy", "draftcell_healthy", "1x18 0 0"),
    ("ServerDown", "up", "1x17 0x2"),
    ("CrashLoop", "process_start_time_seconds", "5x17 6 7 8"),
    ("ShortOfStandbys", "draftcell_standbys{", "2x16 1x3"),
    ("Flapping", "draftcell_epoch", "1+1x20"),
    ("SlowSaves", 'draftcell_save_seconds_bucket{cell="7",le="0.25"}', "0+900x20"),
    ("SlowFirstToken", "draftcell_longest_unanswered_seconds", "1x17 17x2"),
    ("Full", 'draftcell_refusals_total{cell="7",reason="full"}', "0+5x20"),
    ("ShaperSilent", "draftcell_shaper_silence_seconds", "0x19 30"),
    ("PhonesDenied", 'draftcell_concern{cause="denials"', "0x16 1x3"),
    ("NoFailover", 'draftcell_concern{cause="records"', "0x17 1x2"),
    ("NoFailover", 'draftcell_concern{cause="secrets"', "0x17 1x2"),
    *[("FailoverAtRisk", f'draftcell_concern{{cause="{cause}"', "0x16 1x3") for cause in RISKS],
    ("InDoubt", 'draftcell_concern{cause="doubt"', "0x9 1x10"),
    ("CertificateEnding", 'draftcell_concern{cause="certificate"', "0x19 1"),
    ("ModerationDown", 'draftcell_concern{cause="moderation"', "0x17 1x2"),
    ("CannotMove", 'draftcell_concern{cause="handover"', "0x5 1x14"),
    ("FewFilesLeft", "process_open_fds", "60000x20"),
    ("FewFilesLeft", "draftcell_front_process_open_fds", "60000x20"),
]


def check(*command):
    result = subprocess.run([need(command[0]), *command[1:]], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result


def rule_test(series, expression, fired):
    inputs = [{"series": name, "values": values} for name, values in series.items()]
    samples = [{"labels": f'{{alertname="Draftcell{name}"}}', "value": 1} for name in fired]
    expected = {"expr": f"group by (alertname) ({expression})", "eval_time": "20m", "exp_samples": samples}
    return {"interval": "1m", "input_series": inputs, "promql_expr_test": [expected]}


def test_each_trouble_raises_its_own_alert_and_a_failover_raises_none(tmp_path):
    ever = 'last_over_time(ALERTS{alertstate="firing"}[20m])'
    tests = [rule_test(HEALTHY, ever, [])]
    for alert, start, values in TROUBLES:
        changed = {name: values for name in HEALTHY if name.startswith(start)}
        tests.append(rule_test(HEALTHY | changed, ever, [alert]))
    plan = {"rule_files": [str(DEPLOY / "alerts.yml")], "evaluation_interval": "1m", "tests": tests}
    (tmp_path / "plan.yml").write_text(json.dumps(plan))
    check("promtool", "test", "rules", tmp_path / "plan.yml")
    assert {alert for alert, _, _ in TROUBLES} == set(re.findall(r"alert: Draftcell(\w+)", RULES))


def test_the_rules_use_only_metrics_that_exist():
    assert {name.removesuffix("_bucket") for name in re.findall(r"draftcell_(?!front)(\w+)", RULES)} <= set(HELP)


def test_the_scrape_example_covers_the_fleet_example():
    check("promtool", "check", "config", "--syntax-only", DEPLOY / "prometheus.yml")
    for server in load_fleet(DEPLOY / "fleet.toml").servers:
        assert f"{server.host}:{server.admin_port}" in (DEPLOY / "prometheus.yml").read_text()


@pytest.mark.parametrize(("typo", "complaint"), [("", ""), ("Restrat=always\n", "Restrat")])
def test_systemd_accepts_the_unit(tmp_path, typo, complaint):
    text = (DEPLOY / "draftcell@.service").read_text().replace("/opt/draftcell/bin", str(Path(sys.executable).parent))
    (tmp_path / "draftcell@north.service").write_text(text.replace("[Install]", f"{typo}[Install]"))
    said = check("systemd-analyze", "verify", tmp_path / "draftcell@north.service").stderr
    about_ours = "".join(line for line in said.splitlines() if "draftcell@" in line)
    assert complaint in about_ours if typo else not about_ours


def test_systemd_accepts_the_gateways_unit(tmp_path):
    name = "draftcell-gateway.service"
    (tmp_path / name).write_text(
        (DEPLOY / name).read_text().replace("/opt/draftcell/bin", str(Path(sys.executable).parent))
    )
    assert name not in check("systemd-analyze", "verify", tmp_path / name).stderr


def test_the_gateways_unit_may_listen_on_port_443_and_has_no_other_capability():
    lines = [line for line in (DEPLOY / "draftcell-gateway.service").read_text().splitlines() if "Capabilit" in line]
    assert lines == ["CapabilityBoundingSet=CAP_NET_BIND_SERVICE", "AmbientCapabilities=CAP_NET_BIND_SERVICE"]


def test_the_service_owns_the_folder_of_the_documented_records_file():
    """systemd creates the parents of a state directory for root."""
    (owned,) = re.findall(r"^StateDirectory=(.*)", (DEPLOY / "draftcell@.service").read_text(), re.MULTILINE)
    (records,) = re.findall(r'records.sqlite = "(.*?)"', (DEPLOY.parent / "docs" / "operations.md").read_text())
    assert Path(records).parent in [Path("/var/lib", name) for name in owned.split()]


def test_the_dashboards_queries_parse_and_use_only_metrics_that_exist(tmp_path):
    text = (DEPLOY / "grafana.json").read_text()
    queries = [target["expr"] for panel in json.loads(text)["panels"] for target in panel["targets"]]
    rules = [{"record": f"query{number}", "expr": query} for number, query in enumerate(queries)]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    check("promtool", "check", "rules", tmp_path / "rules.yml")
    assert queries and {name.removesuffix("_bucket") for name in re.findall(r"draftcell_(\w+)", text)} <= set(HELP)
