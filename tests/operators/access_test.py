"""Who may see what the monitor knows."""

import base64
import json
import shutil
import socket
import ssl
import subprocess
import time
import unittest
import urllib.parse
import urllib.request

from running import Configured, Running, eventually, get

GUARDED = ("metrics", "api/overview", "api/leases")


class Outage(Configured):
    def status_of_a_pass(self, forge):
        """No server runs, and a stranger gets what the monitor sends to a replica."""
        url, bearer = f"http://{self.host}:7480/api/overview", self.must("pass")
        stranger = self.enterContext(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        stranger.bind((self.host, 7400))
        stranger.settimeout(60)
        self.spawn("monitor", "--listen", f"{self.host}:7480")
        eventually(lambda: get(url, bearer)[0] == 200)
        limit = time.monotonic() + (60 if forge else 3)
        while (status := get(url, bearer)[0]) == 200 and time.monotonic() < limit:
            order, sender = stranger.recvfrom(2000)
            if forge:  # The order's version and id, as a rejection for an unknown key.
                stranger.sendto(order[:3] + b"\0" + order[4:12] + b"\2", sender)
        return status

    @unittest.expectedFailure  # A known issue. The test below is its control.
    def test_a_forged_rejection_ends_no_pass(self):
        self.assertEqual(self.status_of_a_pass(forge=True), 200)

    def test_a_pass_works_while_no_server_answers(self):
        self.assertEqual(self.status_of_a_pass(forge=False), 200)

    def rotate_and_stop(self):
        up = self.spawn("up", "--json", stdout=subprocess.PIPE)
        up.stdout.readline()
        eventually(lambda: self.tidelock("wait-healthy").returncode == 0)
        self.must("rotate-cluster-key", "--timeout", "60s")
        self.must("write-principal-key", "default", "valid.key", "--timeout", "60s")
        self.must("retire-cluster-key", "--force", "--timeout", "60s")
        up.terminate()
        up.wait()

    def test_servers_that_all_start_on_an_old_key_file_blame_no_valid_key(self) -> None:
        old = (self.folder / "cluster.key").read_bytes()
        shutil.copy(self.folder / "client.key", self.folder / "retired.key")
        self.rotate_and_stop()
        new = (self.folder / "cluster.key").read_bytes()
        (self.folder / "cluster.key").write_bytes(old)
        self.assertIn("is an old copy", self.tidelock("replica", "0").stderr)
        for index in "01":
            self.spawn("sequencer", index)
        eventually(lambda: all("pid" in each for each in self.status()["sequencers"]))

        def exit_code(key: str) -> int:
            return self.tidelock("list", "--key", key, "--timeout", "2s").returncode

        self.assertEqual(exit_code("valid.key"), 3)
        self.assertEqual(exit_code("retired.key"), 3)

        (self.folder / "cluster.key").write_bytes(new)
        self.spawn("controller", "0")
        for index in "01234":
            self.spawn("replica", index)
        eventually(lambda: exit_code("valid.key") == 0)
        eventually(lambda: exit_code("retired.key") not in (0, 3))

    def monitor_a_sequencer_with(self, key_file):
        """No other server runs. Returns a function that gives the status of a pass."""
        (self.folder / "other.toml").write_text(
            self.config.read_text().replace("cluster.key", key_file))
        self.spawn("sequencer", "0", "--config", "other.toml")
        eventually(lambda: "turned us away" in self.tidelock("status").stdout)
        url, bearer = f"http://{self.host}:7480/", self.must("pass")
        self.spawn("monitor", "--listen", f"{self.host}:7480")
        eventually(lambda: get(url + "healthz")[0] == 200)
        return lambda: get(url + "api/overview", bearer)[0]

    def test_a_server_with_an_old_key_file_ends_no_pass(self):
        shutil.copy(self.folder / "cluster.key", self.folder / "old.key")
        self.rotate_and_stop()
        status = self.monitor_a_sequencer_with("old.key")
        for _ in range(3):
            time.sleep(1)
            self.assertEqual(status(), 200)

    def test_a_cluster_under_new_keys_ends_old_passes(self):
        """Its epoch is lower too, and it shares no secret with the monitor."""
        (self.folder / "new").mkdir()
        (self.markers / "new").mkdir()
        (self.folder / "new/tidelock.toml").write_text(
            self.config.read_text().replace(str(self.markers), str(self.markers / "new")))
        self.must("init", "--first", "--config", "new/tidelock.toml")
        self.rotate_and_stop()
        status = self.monitor_a_sequencer_with("new/cluster.key")
        eventually(lambda: status() == 401)


class Access(Running):
    def names(self, prefix, bearer):
        found = json.loads(self.await_answer(f"api/leases?prefix={prefix}", 200, bearer))
        return [lease["name"] for lease in found["names"]], found["more"]

    def assert_requests_are_bounded(self, url, tls=None):
        parts = urllib.parse.urlsplit(url)

        def visit():
            plain = socket.create_connection((parts.hostname, parts.port), timeout=60)
            return tls.wrap_socket(plain, server_hostname=parts.hostname) if tls else plain

        start, header = b"GET /healthz HTTP/1.1\r\n", b"Padding: " + b"x" * 989 + b"\r\n"
        endless = ((b"GET /", b"x" * 1000), (start + b"Padding: ", b"x" * 1000), (start, header))
        for opening, more in endless:
            with visit() as visitor, self.assertRaises((ConnectionError, ssl.SSLError)):
                visitor.sendall(opening)
                for _ in range(64):  # Megabytes: more than the sockets can hold.
                    visitor.sendall(more * 1000)
        with visit() as visitor:
            visitor.sendall(start + header * 30 + b"\r\n")
            self.assertIn(b" 200 ", visitor.recv(100))

    def test_it_hangs_up_on_an_endless_request(self):
        self.assert_requests_are_bounded(self.url)

    def test_only_a_good_pass_opens_it(self):
        expired = self.must("pass", "--for", "1s")
        time.sleep(2)
        key = (self.folder / "client.key").read_text().strip()
        for path in GUARDED:
            for bearer in (None, "junk", expired, key):
                self.assertEqual(get(self.url + path, bearer)[0], 401)
            self.await_answer(path, 200, self.operator)
        self.assertEqual(get(self.url + "api/leases", self.operator, "DELETE")[0], 405)

        scraper = self.must("pass", "--metrics-only")
        self.assertEqual([get(self.url + path, scraper)[0] for path in GUARDED], [200, 401, 401])

    def test_no_byte_of_a_pass_can_be_changed(self):
        genuine = base64.urlsafe_b64decode(self.principal("runners", "--read", "a") + "==")
        for place in range(len(genuine)):
            for bit in (1, 2):
                forged = bytearray(genuine)
                forged[place] ^= bit
                bearer = base64.urlsafe_b64encode(forged).decode()
                self.assertEqual(get(self.url + "metrics", bearer)[0], 401)

    def test_a_viewer_finds_only_what_their_key_may_read(self):
        for name in ("lock/a", "machine/1", "machine/2", "payroll/x"):
            self.acquire(name)
        runners = self.principal("runners", "--hold", "machine/", "--read", "machine/1",
                                 "--read", "lock/")

        self.assertEqual(self.names("", runners), (["lock/a", "machine/1", "machine/2"], False))
        self.assertEqual(self.names("machine/2", runners), (["machine/2"], False))
        self.assertIn("no right to read", self.await_answer("api/leases?prefix=pay", 403, runners))
        self.assertEqual(self.names("pay", self.operator), (["payroll/x"], False))

        self.must("revoke-principal", "runners")
        self.assertNotEqual(get(self.url + "api/leases?prefix=lock/", runners)[0], 200)
        self.await_answer("metrics", 401, runners)

    def pass_at_a_monitor_of_its_own(self):
        shutil.copy(self.config, self.folder / "copy.toml")
        self.spawn("monitor", "--listen", f"{self.host}:7480", "--config", "copy.toml")
        self.url = f"http://{self.host}:7480/"
        return self.principal("runners", "--read", "a")

    def test_a_revoked_pass_ends_at_a_monitor_that_reaches_no_client_port(self):
        runners, text = self.pass_at_a_monitor_of_its_own(), self.config.read_text()
        (self.folder / "copy.toml").write_text(
            text.replace(":7405", ":7425").replace(":7407", ":7427"))
        eventually(lambda: "configuration changed" in (self.folder / "monitor.log").read_text())
        self.must("revoke-principal", "runners", "--timeout", "60s")
        self.await_answer("metrics", 401, runners)
        self.await_answer("metrics", 200, self.operator)

    def test_a_principals_pass_outlasts_an_outage(self):
        runners = self.pass_at_a_monitor_of_its_own()
        self.up.terminate()
        self.up.wait()
        time.sleep(10)
        self.await_answer("metrics", 200, runners)

    def test_asking_for_a_range_past_the_end_gets_the_whole_and_no_more(self):
        request = urllib.request.Request(self.url + "healthz", headers={"Range": "bytes=1-99999"})
        with urllib.request.urlopen(request) as response:
            self.assertEqual(response.read(), b"ok\n")

    def test_it_follows_the_configuration_but_not_into_a_mistake(self):
        text = self.config.read_text()
        self.spawn("monitor", "--listen", f"{self.host}:7480")
        self.url = f"http://{self.host}:7480/"
        self.await_answer("readyz/all", 200)

        self.config.write_text("replicas = oops")
        eventually(lambda: "configuration ignored" in (self.folder / "monitor.log").read_text())
        self.await_answer("readyz/all", 200)
        self.config.write_text(text.replace(":7404", ":7414"))
        self.await_answer("readyz/replica-4", 503)

    def test_a_search_is_bounded(self):
        for row in range(4):
            self.must("acquire-all", *(f"rack/{row}/{i:02}" for i in range(16)), "--ttl", "10m")
        names, more = self.names("rack/", self.operator)
        self.assertEqual((len(names), names[0], more), (50, "rack/0/00", True))

    def test_it_follows_a_new_cluster_key_and_old_passes_end_with_the_old_one(self):
        self.must("rotate-cluster-key")
        newer = self.must("pass")
        self.await_answer("api/leases", 200, newer)
        self.await_answer("api/leases", 200, self.operator)

        self.must("retire-cluster-key", "--force")
        self.await_answer("metrics", 401, self.operator)
        self.await_answer("api/leases", 200, newer)
        self.await_answer("readyz", 200)

    def test_old_passes_end_even_at_a_monitor_whose_file_still_has_the_old_key(self):
        self.must("rotate-cluster-key", "--timeout", "60s")
        shutil.copy(self.folder / "cluster.key", self.folder / "copy.key")
        (self.folder / "copy.toml").write_text(
            self.config.read_text().replace("cluster.key", "copy.key"))
        self.spawn("monitor", "--listen", f"{self.host}:7480", "--config", "copy.toml")
        self.url = f"http://{self.host}:7480/"
        self.await_answer("api/leases", 200, self.operator)

        self.must("retire-cluster-key", "--force", "--timeout", "60s")
        self.await_answer("api/leases", 401, self.operator)
        self.await_answer("api/leases", 200, self.must("pass"))

    def start_monitor_on_the_first_rotations_file(self, begin_the_next):
        self.must("rotate-cluster-key", "--timeout", "60s")
        shutil.copy(self.folder / "cluster.key", self.folder / "copy.key")
        (self.folder / "copy.toml").write_text(
            self.config.read_text().replace("cluster.key", "copy.key"))
        self.must("retire-cluster-key", "--force", "--timeout", "60s")
        begin_the_next()
        self.spawn("monitor", "--listen", f"{self.host}:7480", "--config", "copy.toml")
        self.url = f"http://{self.host}:7480/"

    def test_old_passes_stay_ended_at_a_monitor_that_starts_during_the_next_rotation(self):
        def add_a_key():  # The command stops there, since no server has its file.
            ahead = self.folder / "ahead.key"
            shutil.copy(self.folder / "cluster.key", ahead)
            (self.folder / "ahead.toml").write_text(
                self.config.read_text().replace("cluster.key", "ahead.key"))
            command = ("rotate-cluster-key", "--timeout", "1s", "--config", "ahead.toml")
            eventually(lambda: self.tidelock(*command).returncode == 4)
            ahead.rename(self.folder / "cluster.key")
            eventually(lambda: all(
                "oldest_epoch=2 newest_epoch=3" in log.read_text()
                for log in self.folder.glob("*.log") if "keys changed" in log.read_text()))

        self.start_monitor_on_the_first_rotations_file(add_a_key)
        self.await_answer("api/leases", 401, self.operator)
        self.await_answer("api/leases", 200, self.must("pass"))

    def test_old_passes_stay_ended_at_a_monitor_that_starts_after_the_next_rotation(self):
        self.start_monitor_on_the_first_rotations_file(
            lambda: self.must("rotate-cluster-key", "--timeout", "60s"))
        self.await_answer("api/overview", 401, self.operator)

    def test_old_passes_end_even_at_a_monitor_that_missed_the_whole_rotation(self):
        shutil.copy(self.folder / "cluster.key", self.folder / "copy.key")
        (self.folder / "copy.toml").write_text(
            self.config.read_text().replace("cluster.key", "copy.key"))
        self.spawn("monitor", "--listen", f"{self.host}:7480", "--config", "copy.toml")
        self.url = f"http://{self.host}:7480/"
        self.await_answer("api/overview", 200, self.operator)

        self.must("rotate-cluster-key", "--timeout", "60s")
        self.must("retire-cluster-key", "--force", "--timeout", "60s")
        self.await_answer("api/overview", 401, self.operator)
        shutil.copy(self.folder / "cluster.key", self.folder / "copy.key")
        self.await_answer("api/overview", 200, self.must("pass"))

    def test_nothing_shows_a_handle_or_a_key(self):
        runners = self.principal("runners", "--hold", "machine/")
        handle = self.acquire("machine/1", "--key", "runners.key")["handle"]
        ticket = json.loads(self.must("transfer", self.acquire("machine/2")["handle"], "--json"))
        self.must("rotate-cluster-key")
        self.fail_over()
        self.kill(self.leader())

        shown = "".join(self.await_answer(path, 200, self.operator) for path in GUARDED)
        shown += self.tidelock("status", "--json").stdout
        shown += "".join(log.read_text() for log in self.folder.glob("*.log"))
        self.assertIn("machine/2", shown)
        self.assertIn('event="keys changed"', shown)
        secrets = [runners, self.operator]
        secrets += [file.read_text().split(":")[1].strip()[8:32] for file in self.folder.glob("*.key")]
        for secret in (text.split("-")[1] for text in (handle, ticket["ticket"])):
            secrets += [secret, str(int(secret, 16))]
        for secret in secrets:
            self.assertNotIn(secret, shown)

    def test_it_speaks_tls(self):
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=t",
                        "-addext", f"subjectAltName=IP:{self.host}", "-keyout", "tls.pem",
                        "-out", "chain.pem"], cwd=self.folder, check=True, capture_output=True)
        self.spawn("monitor", "--listen", f"{self.host}:7480", "--certificate", "chain.pem",
                   "--certificate-key", "tls.pem")
        tls = ssl.create_default_context(cafile=self.folder / "chain.pem")
        url = f"https://{self.host}:7480/metrics"
        eventually(lambda: "tidelock_serving" in get(url, self.operator, tls=tls)[1])
        self.assert_requests_are_bounded(url, tls)
