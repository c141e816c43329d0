"""Proxies, as an operator starts and watches them."""

import json
import re
import subprocess
import tomllib

from running import Configured, Running, eventually, get


class Up(Configured):
    def up(self, *flags):
        """Returns the proxies' states while it runs."""
        up = self.spawn("up", "--json", *flags, stdout=subprocess.PIPE)
        self.assertTrue(up.stdout.readline(), (self.folder / "up.log").read_text())
        self.must("wait-healthy")
        self.assertIn("stop that cluster first", self.tidelock("up", "--proxies", "9").stderr)
        self.must("acquire", f"lease/{up.pid}", "--ttl", "10m", "--timeout", "60s")
        proxies = json.loads(self.must("status", "--json"))["proxies"]
        up.terminate()
        up.wait()
        return proxies

    def test_it_changes_the_number_of_proxies_in_a_file_that_it_wrote_and_in_no_other(self):
        before = self.config.read_text()
        ran = self.tidelock("up", "--proxies", "2")
        self.assertEqual(ran.returncode, 2)
        self.assertIn("edited by hand", ran.stderr)
        self.assertEqual(self.config.read_text(), before)

        # The file that `init` writes, moved to an address that no other test uses.
        self.config = self.folder / "local/tidelock.toml"
        self.environment["TIDELOCK_CONFIG"] = str(self.config)
        self.must("init")
        self.config.write_text(self.config.read_text().replace("127.0.0.1", self.host))
        for replica in range(5):
            self.must("move-in", str(replica))

        self.assertEqual(len(self.up("--proxies", "2")), 2)
        self.assertEqual(len(self.up()), 2)
        self.assertEqual(self.up("--proxies", "0"), [])
        self.assertNotIn("proxies", tomllib.loads(self.config.read_text()))
        self.assertIn("exists already", self.tidelock("init").stderr)


class Watching(Running):
    proxies = 2

    def says(self, wanted):
        eventually(lambda: re.search(wanted, self.tidelock("status").stdout))

    def test_status_and_the_health_checks_follow_each_proxy(self):
        self.says(r"\nproxy +address +pid +state +connections +backlog +window +deferrals +refusals"
                  rf" +resends\n0 +{self.host}:7411 +\d+ +in-service +\d+ +0 +[1-9]")
        self.await_answer("readyz/proxy-1", 200)

        self.kill(1, role="proxies")
        self.says(r"^serving.*\n  ! proxy 1 at \S+ is silent\n.*tidelock proxy 1")
        for path, status in (("/proxy-1", 503), ("/all", 503), ("/proxy-0", 200), ("", 200)):
            self.await_answer("readyz" + path, status)

        self.spawn("proxy", "1")
        self.await_answer("readyz/all", 200)

    def test_only_an_operator_is_told_the_busiest_principals_and_hosts(self):
        reader = self.principal("reader", "--read", "")
        self.load("runners")
        self.says(r"\nbusiest principals +rate +limit\nrunners +\d+ +2000\n")
        self.says(r"\nbusiest hosts +principal +rate\n127\.[\d.]+ +runners +\d+")
        eventually(lambda: self.status()["busiest"]["hosts"])

        eventually(lambda: re.search(r'\ntidelock_busiest_host_rate\{.*principal="runners",host="127',
                                     get(self.url + "metrics", self.operator)[1]))
        for path in ("metrics", "api/overview"):
            self.assertNotIn("runners", self.await_answer(path, 200, reader))
