"""Signals and terminals work for the command of `tidelock run` as they would without it."""

import ctypes
import os
import select
import signal
import subprocess
import sys
import time
import unittest
from pathlib import Path

from running import PROGRAM, Running, eventually

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207

# Names each signal that it gets, and repeats each line that it reads from the terminal. The kernel
# delivers lower numbers first, so once it has named TERM, no INT or HUP is pending.
REPORTER = """
import os, signal, sys, threading
watched = [signal.SIGHUP, signal.SIGINT, signal.SIGTERM]
signal.pthread_sigmask(signal.SIG_BLOCK, watched)
who = "child" if "fork" in sys.argv and os.fork() == 0 else "command"
def say(text): os.write(1, f"<{who} {text}>\\n".encode())
def repeat():
    for line in open("/dev/tty"): say("read " + line.strip())
if "read" in sys.argv: threading.Thread(target=repeat, daemon=True).start()
say("ready")
while (got := signal.sigwait(watched)) != signal.SIGTERM: say(got.name)
if "fork" in sys.argv and who == "command": os.wait()
say("done")
"""


def children(pid):
    return Path(f"/proc/{pid}/task/{pid}/children").read_text().split()


def ptrace(request, pid):
    assert ctypes.CDLL(None).ptrace(request, pid, None, None) == 0


class Terminal:
    def __init__(self, test, *command):
        self.keyboard, terminal = os.openpty()
        self.screen = ""
        self.leader = subprocess.Popen(
            ["env", "--default-signal", "TERM=dumb", "HISTFILE=", "setsid", "--ctty", *command],
            env=test.environment, cwd=test.folder, stdin=terminal, stdout=terminal, stderr=terminal)
        test.addCleanup(self.leader.wait)
        test.addCleanup(self.leader.kill)
        test.addCleanup(os.close, terminal)
        test.addCleanup(os.close, self.keyboard)

    def type(self, keys, until=""):
        """Returns what is shown before `until`."""
        os.write(self.keyboard, keys.encode())
        while until not in self.screen:
            assert select.select([self.keyboard], [], [], 60)[0], f"no {until!r} in {self.screen!r}"
            self.screen += os.read(self.keyboard, 4096).decode()
        at = self.screen.index(until)
        shown, self.screen = self.screen[:at], self.screen[at + len(until):]
        return shown


class RunSignals(Running):
    def setUp(self):
        super().setUp()
        (self.folder / "reporter.py").write_text(REPORTER)

    def each_way(self):
        """Makes ./job, which becomes the wrapper of the reporter: with a namespace and without."""
        allowed = subprocess.run("unshare -Urpf --mount-proc true".split()).returncode == 0
        for flag in ["--no-namespace"] + [""] * allowed:
            (self.folder / "job").write_text(
                f"#!/bin/sh\necho $$ >pid; exec '{PROGRAM}' run job/$$ --ttl ${{TTL:-10m}}"
                f' --timeout 60s {flag} -- {sys.executable} reporter.py "$@"\n')
            (self.folder / "job").chmod(0o755)
            yield flag

    def wrapper(self):
        return int((self.folder / "pid").read_text())

    def end_job(self, terminal):
        os.kill(self.wrapper(), signal.SIGTERM)
        self.assertNotIn("<command SIG", terminal.type("", until="<command done>"))

    def test_without_a_terminal(self):
        def start(ttl="10m"):
            wrapper = self.spawn("--default-signal", f"TTL={ttl}", "setsid", "./job", "fork",
                                 program="env", stdout=subprocess.PIPE)
            self.addCleanup(wrapper.kill)
            for _ in range(2):
                self.assertIn(b"ready", wrapper.stdout.readline())
            return wrapper

        for _ in self.each_way():
            wrapper = start()
            wrapper.send_signal(signal.SIGINT)
            self.assertEqual(wrapper.stdout.readline(), b"<command SIGINT>\n")
            # Two pending signals count as one, so a direct one is given time to show.
            wrapper.send_signal(signal.SIGSTOP)
            os.waitpid(wrapper.pid, os.WUNTRACED)
            os.killpg(wrapper.pid, signal.SIGHUP)
            select.select([wrapper.stdout], [], [], 0.2)
            wrapper.send_signal(signal.SIGCONT)
            lines = [wrapper.stdout.readline() for _ in range(2)]
            select.select([wrapper.stdout], [], [], 0.2)
            os.killpg(wrapper.pid, signal.SIGTERM)
            self.assertCountEqual(lines + wrapper.stdout.readlines(), [
                b"<command SIGHUP>\n", b"<child SIGHUP>\n", b"<child done>\n", b"<command done>\n"])

            for harm in signal.SIGKILL, signal.SIGSTOP:
                wrapper = start(ttl="4s")
                os.killpg(wrapper.pid, harm)
                self.acquire(f"job/{wrapper.pid}", "--wait", "1m")
                self.assertTrue(select.select([wrapper.stdout], [], [], 0)[0], "the command lives")
                self.assertEqual(wrapper.stdout.read(), b"")

    def test_job_control_without_a_terminal(self):
        """timeout(1), for one, follows its SIGTERM with a SIGCONT for the group."""
        for _ in self.each_way():
            wrapper = self.spawn("--default-signal", "setsid", "./job", program="env",
                                 stdout=subprocess.PIPE)
            self.addCleanup(wrapper.kill)
            self.assertIn(b"ready", wrapper.stdout.readline())
            os.killpg(wrapper.pid, signal.SIGTSTP)
            self.await_stop()
            os.killpg(wrapper.pid, signal.SIGTERM)
            os.killpg(wrapper.pid, signal.SIGCONT)
            self.assertEqual(wrapper.wait(60), 0)

    @unittest.expectedFailure  # A known issue: the terminal goes to the command's group alone.
    def test_a_session_leaders_earlier_child_keeps_the_terminal(self):
        next(self.each_way())
        terminal = Terminal(self, "bash", "-c", "exec ./job > >(echo $BASHPID >pager; exec cat)")
        terminal.type("", until="<command ready>")
        pager = int((self.folder / "pager").read_text())
        self.assertEqual(os.tcgetpgrp(terminal.keyboard), os.getpgid(pager))

    def test_on_a_terminal(self):
        for _ in self.each_way():
            shell = Terminal(self, "bash", "--norc", "--noediting", "-i")
            self.check_job_control(shell)
            self.check_pipeline(shell)
            self.check_script(shell)
            self.check_session_leader(Terminal(self, "./job", "read"))
            self.check_session_leader(Terminal(self, "sh", "-c", "trap : INT; ./job read; true"))

    def test_ctrl_z_leaves_no_member_of_a_session_leaders_group_stopped(self):
        """The sleepers make the kernel's way from the relay to the leader a long one."""
        next(self.each_way())
        script = "for _ in $(seq 300); do sleep 600 & done; ./job read; true"
        terminal = Terminal(self, "sh", "-c", script)
        terminal.type("", until="<command ready>")
        for _ in range(40):
            terminal.type("\x1a", until="^Z")
            terminal.type("one\n", until="<command read one>")
            time.sleep(0.05)
            members = [terminal.leader.pid, *children(terminal.leader.pid)]
            eventually(lambda pids=members: all(") T " not in Path(f"/proc/{pid}/stat").read_text() for pid in pids))
        self.end_job(terminal)
        self.assertEqual(terminal.leader.wait(60), 0)

    def await_stop(self):
        """The shell reports the wrapper's stop. Until its own, the command may still read a line."""
        threads = Path(f"/proc/{children(children(self.wrapper())[0])[-1]}/task")
        eventually(lambda: all("state:\tt" in status.read_text().lower()
                               for status in threads.glob("*/status")))

    def await_prompt(self, shell):
        shell.type("echo code=$?.\n", until="code=0.")

    def check_job_control(self, shell):
        shell.type("set -b; ./job read &\n", until="Stopped")  # It reads from the background.
        self.await_stop()
        shell.type("fg\none\n", until="<command read one>")
        shell.type("\x03", until="<command SIGINT>")
        self.assertNotIn("SIGINT", shell.type("\x1a", until="Stopped"))
        self.await_stop()
        self.assertNotIn("SIGINT", shell.type("fg\ntwo\n", until="<command read two>"))
        self.check_a_stop_that_overtakes_fg(shell)
        os.killpg(os.tcgetpgrp(shell.keyboard), signal.SIGHUP)  # As `kill -HUP %1` does.
        self.assertNotIn("SIGINT", shell.type("", until="<command SIGHUP>"))
        self.end_job(shell)
        eventually(lambda: not Path(f"/proc/{self.wrapper()}").exists())
        self.await_prompt(shell)

    def check_a_stop_that_overtakes_fg(self, shell):
        """The process that relays both signals to the wrapper gets no turn between them."""
        self.assertNotIn("SIGINT", shell.type("\x1a", until="Stopped"))
        self.await_stop()
        relay = int(children(self.wrapper())[-1])
        ptrace(PTRACE_SEIZE, relay)
        ptrace(PTRACE_INTERRUPT, relay)
        os.waitpid(relay, 0)
        self.assertNotIn("SIGINT", shell.type("fg\nthree\n", until="<command read three>"))
        shell.type("\x1a")
        self.await_stop()
        ptrace(PTRACE_DETACH, relay)
        shell.type("", until="Stopped")
        shell.type("fg\nfour\n", until="<command read four>")

    def check_pipeline(self, shell):
        pager = "(read line; echo $line; read key </dev/tty; echo pager-$key; cat)"
        shell.type(f"./job | {pager}\n", until="<command ready>")
        shell.type("q\n", until="pager-q")
        self.end_job(shell)
        self.await_prompt(shell)

    def check_script(self, shell):
        shell.type("""sh -c 'trap "echo script-\\$0" INT; ./job; true' too\n""", until="<command ready>")
        shell.type("\x03", until="<command SIGINT>")
        self.end_job(shell)
        shell.type("", until="script-too")
        self.await_prompt(shell)

    def check_session_leader(self, terminal):
        """As under `ssh -t`, where no shell could continue a job, so Ctrl-Z must not stop it."""
        terminal.type("", until="<command ready>")
        terminal.type("\x1a", until="^Z")
        terminal.type("one\n", until="<command read one>")
        terminal.type("\x03", until="<command SIGINT>")
        self.end_job(terminal)
        self.assertEqual(terminal.leader.wait(60), 0)
