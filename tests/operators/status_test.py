"""What `tidelock status`, the health checks and the logs say, in good times and bad."""

import re
import shlex
import subprocess

from running import PROGRAM, ROOT, Running, eventually, get


class Status(Running):
    def glance(self, wanted):
        """Returns the first run of `tidelock status` whose output matches."""
        return eventually(lambda: re.search(wanted, (ran := self.tidelock("status")).stdout) and ran)

    def test_the_first_line_says_who_leads_and_the_table_each_replicas_state_and_lag(self):
        ran = self.glance(r"(?s)^serving: replica .*(following.*){4}")
        said = re.match(r"serving: replica (\d) leads view \d+; sequencer \d stamps session \d+\n",
                        ran.stdout)
        self.assertRegex(ran.stdout, r"\nreplica +address +pid +state +trust +voting +lag ")
        self.assertRegex(ran.stdout, rf"\n{said[1]} +{self.host}:\d+ +\d+ +leading +verified +yes +0 ")

    def test_it_serves_while_its_leader_is_at_an_address_that_the_file_no_longer_has(self):
        """The file has other members than the servers, so their addresses are of no use to it."""
        def seen_without_the_leader():
            self.config.write_text(whole)
            leader = eventually(lambda: (seen := self.status())["healthy"] and seen)["leader"]
            self.config.write_text(whole.replace(f":740{leader}", ":7420")
                                   + "\n[members]\nversion = 1\nfounders = 5\n")
            ran = self.tidelock("status")
            return "leading" not in ran.stdout and ran.returncode == 0 and ran  # Or it failed over.

        whole = self.config.read_text()
        self.assertRegex(eventually(seen_without_the_leader).stdout, r"^serving: a read was answered")
        self.await_answer("readyz/all", 503)
        self.await_answer("readyz", 200)

    def test_it_finds_a_replica_whose_address_in_the_file_is_outdated(self):
        eventually(lambda: self.status()["healthy"])
        self.config.write_text(self.config.read_text().replace(":7402", ":7420"))
        self.glance(rf"\n2 +{self.host}:7402 +\d+ +(leading|following) +verified +yes ")

    def test_as_replicas_fail_it_says_why_and_following_its_advice_helps(self):
        self.kill(3)
        ran = self.glance(r"^serving.*\n  ! replica 3 at \S+ is silent\n.*tidelock replica 3")
        self.assertEqual(ran.returncode, 0)
        self.await_answer("readyz/replica-3", 503)
        self.await_answer("readyz/all", 503)
        self.await_answer("readyz/replica-2", 200)
        self.await_answer("readyz", 200)

        self.kill(0, 4)
        ran = self.glance(r"^NOT SERVING\n  ! 3 replicas are needed, so the group waits for "
                          r"replicas 0, 3, 4\n    bring back 1 of them")
        self.assertEqual(ran.returncode, 3)
        self.await_answer("readyz", 503)
        self.assertEqual(get(self.url + "healthz")[0], 200)

        self.spawn("replica", "3")
        self.await_answer("readyz", 200)
        self.await_answer("readyz/replica-3", 200)

    def test_it_says_why_the_group_failed_over_and_so_do_the_logs_and_the_metrics(self):
        self.fail_over()
        self.glance(r"(?s)session_changes, summed.*1  failover")
        self.assertRegex(self.await_answer("metrics", 200, self.operator),
                         r'tidelock_view_changes_total\{.*reason="failover"\}')
        logs = [self.folder / f"replica-{i}.log" for i in range(5)]
        eventually(lambda: any(re.search(r'"session changed" .*reason=failover', log.read_text())
                               for log in logs))

    def test_every_line_of_every_servers_log_is_structured(self):
        self.fail_over()
        self.kill(self.leader())
        for name in ["controller-0"] + [f"replica-{i}" for i in range(5)]:
            lines = (self.folder / f"{name}.log").read_text().splitlines()
            self.assertTrue(lines)
            for line in lines:
                fields = dict(word.split("=", 1) for word in shlex.split(line))
                self.assertEqual(list(fields)[:4], ["time", "level", "server", "event"])

    def test_the_shell_completes_commands_and_flags(self):
        def complete(*words):
            script = (f"source {ROOT}/deploy/completion.bash; COMP_WORDS=({PROGRAM} {' '.join(words)});"
                      f' COMP_CWORD={len(words)}; _tidelock; echo "${{COMPREPLY[@]}}"')
            return subprocess.check_output(["bash", "-c", script], text=True).split()

        self.assertEqual(complete("stat"), ["status"])
        self.assertEqual(complete("prox"), ["proxy"])
        self.assertEqual(complete("up", "--p"), ["--proxies"])
        self.assertEqual(complete("acq"), ["acquire", "acquire-all", "acquire-gang"])
        self.assertEqual(complete("monitor", "--c"), ["--config", "--certificate", "--certificate-key"])
