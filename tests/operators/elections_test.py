"""An operator's command that meets an election waits for its end."""

import os
import signal
import subprocess
import time

from running import Running


class Elections(Running):
    def test_handover_and_failover_wait_for_a_leader(self):
        for verb in ("handover", "failover"):
            with self.subTest(verb):
                self.must("wait-healthy")
                majority = [replica["pid"] for replica in self.reports("replicas")[:3]]
                for pid in majority:
                    os.kill(pid, signal.SIGSTOP)
                    self.addCleanup(os.kill, pid, signal.SIGCONT)
                command = self.spawn(verb, stdout=subprocess.PIPE)
                time.sleep(3)
                for pid in majority:
                    os.kill(pid, signal.SIGCONT)
                self.assertEqual(command.wait(60), 0, (self.folder / f"{verb}.log").read_text())
                self.assertIn(b"has taken over", command.stdout.read())
