"""Exit 0 means that it was done and said, and exit 3 that nothing was done."""

import json
import os
import resource
import select
import signal
import socket
import subprocess
import time

from running import PROGRAM, SO_TIMESTAMPNS, Running, arrival_of, eventually, has_answers


class ExitCodes(Running):
    def code(self, *words, **streams):
        return subprocess.run([PROGRAM, *words], env=self.environment, cwd=self.folder, timeout=60,
                              **streams).returncode

    def test_a_result_that_cannot_be_written_is_no_success(self):
        full = self.enterContext(open("/dev/full", "w"))
        lease, patient = self.acquire("printer"), ["--timeout", "60s"]
        for words in (["acquire", "scanner", *patient], ["campaign", "chief", *patient],
                      ["get", "printer", *patient], ["watch", *patient], ["observe", "chief", *patient],
                      ["transfer", lease["handle"], *patient], ["principals", *patient], ["pass"],
                      ["--version"], ["get", "--help"]):
            self.assertEqual(self.code(*words, stdout=full), 4, words)

        self.assertEqual(self.code("acquire", "printer", "--json", *patient, stdout=full, stderr=full), 1)
        self.assertEqual(self.code("validate", "nothing", "1", *patient, stdout=full), 1)
        self.assertEqual(self.code("get", "printer", *patient, preexec_fn=lambda: os.close(1)), 0)

    def test_a_write_that_raises_a_signal_exits_4_too(self):
        reader, pipe = os.pipe()
        os.close(reader)
        self.addCleanup(os.close, pipe)
        patient = ["--timeout", "60s"]
        for words in (["acquire", "printer", "--ttl", "10m", *patient], ["watch", *patient], ["--version"]):
            self.assertEqual(self.code(*words, stdout=pipe, stderr=pipe), 4, words)
        self.assertEqual(self.code("acquire", "printer", *patient, stderr=pipe), 1)
        self.assertEqual(self.code("--version", stdout=self.enterContext(open(self.folder / "log", "w")),
                                   stderr=pipe,
                                   preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))), 4)

        # The command of `run` gets the signal as it would have without us.
        job = ["run", "job", "--no-namespace", "--ttl", "60s", *patient, "--", "yes"]
        self.assertEqual(self.code(*job, stdout=pipe), 128 + signal.SIGPIPE)
        self.assertEqual(self.code(*job, stdout=pipe, stderr=pipe, restore_signals=False), 1)

    def test_a_watch_ends_rather_than_skip_a_change(self):
        def leave_room_for_one_line():
            signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
            resource.setrlimit(resource.RLIMIT_FSIZE, (80, 80))

        log = self.folder / "watch.log"
        with log.open("w") as output:
            watch = self.enterContext(subprocess.Popen(
                [PROGRAM, "watch", "--timeout", "60s"], env=self.environment, stdout=output,
                stderr=subprocess.DEVNULL, preexec_fn=leave_room_for_one_line))
        self.addCleanup(watch.kill)
        eventually(log.read_text)
        self.acquire("machine/" + "7" * 80)
        self.assertEqual(watch.wait(30), 4)

    def test_resign_reports_no_failure_once_it_has_revoked(self):
        self.must("acquire", "chief", "--ttl", "66s", "--timeout", "60s")
        own = self.folder / "own.toml"
        own.write_text(self.config.read_text())
        resign = self.spawn("resign", "chief", "--timeout", "60s", "--config", own)
        eventually(lambda: "revoked=true" in self.must("get", "chief", "--timeout", "60s"))
        own.unlink()  # A second revocation would fail.
        self.assertEqual(resign.wait(180), 0)

    def test_a_ticket_that_was_spent_is_not_reported_as_unused(self):
        handle = self.acquire("machine/7")["handle"]
        ticket = json.loads(self.must("transfer", handle, "--json", "--timeout", "60s"))["ticket"]
        self.assertEqual(self.code_of_a_late_grant("redeem", ticket, before="in_transfer=true"), 4)

    def test_a_grant_that_came_too_late_is_not_reported_as_nothing_done(self):
        self.acquire("machine/8")  # The cluster grants by now.
        self.assertEqual(self.code_of_a_late_grant("acquire", "machine/7", before="holder_count=0"), 4)

    def code_of_a_late_grant(self, *words, before):
        def state():
            return self.must("get", "machine/7", "--timeout", "60s")

        # The relay holds back all answers from the grant until its lease has run out.
        frontend = (self.host, 7405)
        relay = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        relay.bind((self.host, 0))
        relay.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        config = self.folder / "relayed.toml"
        config.write_text(f"""
            client_key = "client.key"
            replicas = 5
            proxies = [{{ client_address = "{self.host}:{relay.getsockname()[1]}" }}]
            """)
        command = self.spawn(*words, "--ttl", "1s", "--timeout", "60s", "--config", config)
        spent, looked_at = False, 0
        while command.poll() is None:
            if not select.select([relay], [], [], 0.01)[0]:
                continue
            datagram, stamps, _, source = relay.recvmsg(2000, 64)
            if source != frontend:
                asker = source
                relay.sendto(datagram, frontend)
                continue
            # One look does for all that came before it, or retries would outrun the relay.
            if not spent and has_answers(datagram) and arrival_of(stamps) >= looked_at:
                looked_at = time.time_ns()
                spent = before not in state()
                while spent and "holder_count=0" not in state():
                    time.sleep(0.1)
            relay.sendto(datagram, asker)
        self.assertTrue(spent)
        return command.returncode
