"""Each mistake gets a short error that says what to do, and changes nothing."""

import re
import socket

from running import Configured, eventually, get


class Mistakes(Configured):
    def files(self):
        return {path: path.is_file() and (path.stat().st_mtime_ns, path.stat().st_size)
                for path in self.folder.rglob("*")}

    def refused(self, words, exit_code, *expected):
        before = self.files()
        ran = self.tidelock(*words.split())
        # Unless it runs as root, a server may also warn of the kernel's settings.
        said = re.sub(r".*event=.socket buffers are small.*\n", "", ran.stdout + ran.stderr)
        self.assertEqual(ran.returncode, exit_code, said)
        self.assertLessEqual(len(said.splitlines()), 3, said)
        self.assertLess(len(said), 300, said)
        for text in expected:
            self.assertIn(text, said)
        self.assertEqual(self.files(), before)

    def edit(self, old, new):
        self.config.write_text(self.config.read_text().replace(old, new))

    def occupy(self, kind, port):
        self.enterContext(socket.socket(type=kind)).bind((self.host, port))

    def test_a_stopped_cluster(self):
        self.refused("status", 3, "no server answers", "tidelock up")
        self.refused("failover", 3, "no server answers", "tidelock up")
        self.refused("acquire printer --timeout 300ms", 3, "nothing was done", "tidelock status")

    def test_a_monitor_waits_for_a_stopped_cluster_and_says_so(self):
        self.spawn("monitor", "--listen", f"{self.host}:7480")
        url = f"http://{self.host}:7480/"
        eventually(lambda: get(url + "healthz")[0] == 200)
        self.assertEqual(get(url + "readyz")[0], 503)
        metrics = get(url + "metrics", self.must("pass", "--metrics-only"))[1]
        self.assertIn('tidelock_serving{cluster_id="fleet"} 0', metrics)
        self.assertIn('why="no server answers', (self.folder / "monitor.log").read_text())

        # It cannot learn whether this principal has been revoked.
        self.assertEqual(get(url + "metrics", self.must("pass", "--key", "client.key"))[0], 401)

    def test_a_wrong_address(self):
        self.refused("monitor --listen localhost", 2, "use HOST:PORT")
        self.refused("monitor --listen 0.0.0.0:7480", 2, "in the clear", "--certificate")
        self.edit(f"{self.host}:7400", "192.0.2.1:7400")
        for words in ("replica 0", "up"):
            self.refused(words, 2, "192.0.2.1:7400", "use an address of this machine")

    def test_a_port_in_use(self):
        self.occupy(socket.SOCK_DGRAM, 7402)
        self.occupy(socket.SOCK_DGRAM, 7405)
        self.occupy(socket.SOCK_DGRAM, 7409)
        for words in ("replica 2", "sequencer 0", "controller 0", "up"):
            self.refused(words, 2, "already in use", "stop the process that has it")
        self.occupy(socket.SOCK_STREAM, 7480)
        self.refused(f"monitor --listen {self.host}:7480", 2, "stop the process that has it")

    def test_a_bad_configuration(self):
        commands = ("up", "init", "replica 0", "controller 0", "status", "get printer",
                    "monitor --listen 127.0.0.1:0")
        self.refused("monitor --certificate no.pem --certificate-key no.pem", 2, "no.pem", "PEM")
        self.edit("frontend_threads = 2", "frontend_threads = 200")
        for words in commands:
            self.refused(words, 2, "tidelock.toml", "tuning.frontend_threads", "32")
        self.edit("frontend_threads = 200", "frontend_threads = ")
        for words in commands:
            self.refused(words, 2, "tidelock.toml, line 10")

    def test_a_configuration_that_does_not_match_the_disk(self):
        self.edit('"fleet"', '"another"')
        self.refused("replica 0", 2, "replica-0")
