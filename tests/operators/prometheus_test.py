"""The files in deploy/, against a real Prometheus that scrapes a real cluster."""

import json
import re
import shutil
import subprocess
import unittest
from urllib.parse import urlencode

from running import ROOT, Running, eventually, get

RULES = ROOT / "deploy/prometheus"


class Rules(unittest.TestCase):
    def test_each_alert_passes_its_story_and_has_an_entry_in_the_runbook(self):
        subprocess.run(["promtool", "test", "rules", RULES / "alerts_test.yml"], check=True)
        alerts = sorted(re.findall(r"- alert: (\w+)", (RULES / "alerts.yml").read_text()))
        stories = re.findall(r'alertname="(\w+)"', (RULES / "alerts_test.yml").read_text())
        entries = re.findall(r"### (Tidelock\w+)", (ROOT / "docs/runbook.md").read_text())
        self.assertEqual(sorted(stories), alerts)
        self.assertEqual(sorted(entries), alerts)


class Scraped(Running):
    proxies = 2
    zoned = True

    def setUp(self):
        super().setUp()
        shutil.copy(RULES / "alerts.yml", self.folder)
        (self.folder / "tidelock.pass").write_text(self.must("pass", "--metrics-only") + "\n")
        settings = (RULES / "prometheus.yml").read_text().replace(": 5s", ": 1s")
        (self.folder / "prometheus.yml").write_text(
            settings.replace("127.0.0.1:7480", self.url.split("/")[2]))
        self.spawn("--config.file=prometheus.yml", "--storage.tsdb.path=tsdb",
                   f"--web.listen-address={self.host}:9090", program="prometheus")
        eventually(lambda: self.query('up{job="tidelock"} == 1'))

    def query(self, expression):
        status, body = get(f"http://{self.host}:9090/api/v1/query?{urlencode({'query': expression})}")
        self.assertNotEqual(status, 400, body)
        return json.loads(body)["data"]["result"] if status == 200 else []

    def test_the_metrics_are_well_formed_and_tell_the_truth(self):
        subprocess.run(["promtool", "check", "metrics"], check=True, text=True,
                       input=self.await_answer("metrics", 200, self.operator))
        for name in "abc":
            self.acquire(name)
        eventually(lambda: self.query('tidelock_table_entries{table="leases"} == 3'))
        eventually(lambda: self.query("sum(tidelock_request_duration_seconds_count) >= 3"))
        eventually(lambda: self.query("count(tidelock_replica_sync_duration_seconds_count > 0) == 5"))
        eventually(lambda: self.query("sum(tidelock_up) == 10"))
        eventually(lambda: self.query(
            f'tidelock_replica_leading{{server="replica-{self.status()["leader"]}"}} == 1'))

    def test_every_panel_has_data_and_every_rule_reads_series_that_exist(self):
        self.load("runners")
        for panel in json.loads((ROOT / "deploy/grafana/tidelock.json").read_text())["panels"]:
            for target in panel["targets"]:
                asked = target["expr"].replace("$cluster", "fleet").replace("$__rate_interval", "1m")
                with self.subTest(asked):
                    eventually(lambda: self.query(asked))
        for series in re.findall(r"tidelock_\w+(?:\{.*?\})?", (RULES / "alerts.yml").read_text()):
            self.assertTrue(self.query(series), series)

    def test_an_outage_fires_its_alert_and_recovery_ends_it(self):
        self.assertEqual(self.query('ALERTS{alertstate="firing"}'), [])
        self.kill(0, 1, 2)
        eventually(lambda: self.query('ALERTS{alertname="TidelockNotServing",alertstate="firing"}'))
        self.assertEqual(len(self.query('ALERTS{alertname="TidelockServerSilent",server=~"r.*"}')), 3)

        self.spawn("replica", "1")
        eventually(lambda: self.query('ALERTS{alertname="TidelockNoVoteToSpare"}'))
        eventually(lambda: not self.query('ALERTS{alertname="TidelockNotServing"}'))
