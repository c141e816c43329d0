"""What the lease commands tell a script is still true when the script can act on it."""

import functools
import itertools
import json
import os
import select
import signal
import socket
import subprocess
import time
import unittest

from running import PROGRAM, SO_TIMESTAMPNS, Running, arrival_of, eventually, has_answers


class Holders(Running):
    def test_a_holder_whose_log_has_stalled_exits_when_it_is_no_longer_safe(self):
        holders = []
        for words in (["campaign", "scheduler"], ["acquire", "printer", "--hold"]):
            log, into_log = os.pipe()
            self.addCleanup(os.close, log)
            self.addCleanup(os.close, into_log)
            holder = self.spawn(*words, "--ttl", "5s", "--timeout", "60s", stdout=into_log)
            self.addCleanup(holder.kill)
            self.assertIn(b"token=", os.read(log, 4096))
            while select.select([], [into_log], [], 0)[1]:
                os.write(into_log, bytes(4096))
            holders.append(holder)

        for replica in self.reports("replicas"):
            os.kill(replica["pid"], signal.SIGSTOP)
            self.addCleanup(os.kill, replica["pid"], signal.SIGCONT)
        self.assertEqual([holder.wait(60) for holder in holders], [1, 1])

    def test_a_holder_whose_release_gets_no_answer_exits_when_it_is_no_longer_safe(self):
        holder = self.spawn("campaign", "scheduler", "--ttl", "8s", "--timeout", "10m",
                            stdout=subprocess.PIPE)
        self.addCleanup(holder.kill)
        self.assertIn(b"token=", holder.stdout.readline())
        for replica in self.reports("replicas"):
            os.kill(replica["pid"], signal.SIGSTOP)
            self.addCleanup(os.kill, replica["pid"], signal.SIGCONT)
        holder.terminate()
        self.assertIn(holder.wait(30), (1, 4))

    def script(self, text):
        """In `text`, $0 is the program. The script and all that it starts end with the test."""
        script = self.spawn("bash", "-c", text, PROGRAM, program="setsid", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.addCleanup(subprocess.run, f"kill -9 -{script.pid}", shell=True, capture_output=True)
        return script

    def remaining_ms(self, name):
        holders = json.loads(self.must("get", name, "--json", "--timeout", "60s"))["holders"]
        return holders[0]["remaining_ms"] if holders else 0

    def test_a_script_that_reads_only_the_first_line_keeps_its_lease(self):
        ways = ['read -r line < <(exec %s)', 'read -r line < <(timeout 1h %s; true)',
                'line=$(head -1 < <(%s))', 'line=$(read -r first < <(%s); echo "$first")',
                'line=$(sed 1q <(%s))', 'mkfifo out; %s >out & line=$(head -1 out)',
                'line=$(head -1 < <(%s | head -1))', 'line=$(sed 1q <(%s | head -1))', 'line=$(head -1 < <(%s &))']
        verbs = itertools.cycle(["acquire {} --hold", "campaign {}", "acquire-all {0} {0}/more --hold"])
        names = [f"job/{index}" for index in range(len(ways))]
        for way, verb, name in zip(ways, verbs, names):
            command = f'"$0" {verb.format(name)} --ttl 6s --timeout 60s'
            self.assertIn(b"token=", self.script(way % command + '; echo "$line"; read').stdout.readline())
        script = self.script('exec 3<&0; (read -r line < <("$0" campaign job/last --ttl 6s --timeout 60s);'
                             ' echo "$line"; read <&3) & wait')
        self.assertIn(b"token=", script.stdout.readline())
        script.kill()  # Its subshell works on.
        names.append("job/last")
        time.sleep(8)
        self.assertEqual([name for name in names if self.remaining_ms(name) > 0], names)

    def holders_end_only_with(self, program, *names, saying="left to expire"):
        log = self.folder / "bash.log"
        time.sleep(1)
        self.assertNotIn(saying, log.read_text())
        os.kill(program, signal.SIGKILL)
        eventually(lambda: log.read_text().count(saying) == len(names))

    def test_a_holder_ends_with_its_script_though_its_parent_exited_at_once(self):
        script = self.script('for name in one two; do read -r line < <(parent=$BASHPID;'
                             ' (while [ -e /proc/$parent/cwd ]; do sleep 0.1; done;'
                             ' exec "$0" campaign $name --ttl 10m --timeout 60s) &); done; echo "$line"; read')
        self.assertIn(b"token=", script.stdout.readline())
        self.holders_end_only_with(script.pid, "one", "two")

    def first_line_reader(self, prelude="", argument="", flags="[]"):
        """Returns the id of a Python program that has started a holder, read its grant and closed the pipe."""
        (self.folder / "reader.py").write_text(f"""import os, subprocess, sys, time
{prelude}
holder = subprocess.Popen([sys.argv[1], "campaign", "job", *{flags}, "--ttl", "10m", "--timeout", "60s"], stdout=subprocess.PIPE)
assert b"token=" in holder.stdout.readline()
holder.stdout.close()
print(os.getpid(), flush=True)
sys.stdin.read()
holder.kill()""")
        return int(self.script(f'python3 reader.py "$0" {argument}; read').stdout.readline())

    def test_a_holder_outlasts_a_detached_worker_that_passed_its_grant_up(self):
        (self.folder / "program.py").write_text("""import os, subprocess, sys
reading, writing = os.pipe()
if not os.fork():
    os.setsid()
    first = os.getpid()
    if not os.fork():
        while os.getppid() == first: pass
        holder = subprocess.Popen(sys.argv[1:], stdout=subprocess.PIPE)
        os.write(writing, b"%d " % holder.pid + holder.stdout.readline())
    os._exit(0)
os.close(writing)
print(os.fdopen(reading).read(), flush=True)
sys.stdin.read()""")
        line = self.script('python3 program.py "$0" campaign job --ttl 10m --timeout 60s').stdout.readline()
        self.assertIn(b"token=", line)
        time.sleep(3)
        self.assertNotIn("left to expire", (self.folder / "bash.log").read_text())
        os.kill(int(line.split()[0]), signal.SIGKILL)

    def test_a_holder_ends_with_a_daemon(self):
        daemonize = "first = os.getpid()\nif os.fork(): os._exit(0)\nos.setsid()\nwhile os.getppid() == first: time.sleep(0.01)"
        daemon = self.first_line_reader(prelude=daemonize, flags='["--while-pid", str(os.getpid())]')
        self.holders_end_only_with(daemon, "job")

    def test_a_holder_ends_with_a_program_that_names_an_open_file(self):
        self.holders_end_only_with(self.first_line_reader(argument="--log=/dev/fd/2"), "job")

    def test_a_waiter_ends_with_the_process_that_it_names(self):
        self.must("acquire", "printer", "--ttl", "10m", "--timeout", "60s")
        program = self.spawn("1h", program="sleep")
        self.addCleanup(program.kill)
        waiter = self.spawn("campaign", "printer", "--while-pid", str(program.pid), "--timeout", "60s")
        self.addCleanup(waiter.kill)
        eventually(lambda: self.shows("waiter_count=1"))
        program.kill()
        self.assertEqual(waiter.wait(30), 4)
        eventually(lambda: self.shows("waiter_count=0"))

    def test_a_lifeline_that_cannot_be_followed_is_refused(self):
        for flags, complaint in [("--while-pid $$", "need --hold"), ("--hold --while-pid 99999999", "is not running"),
                                 ("--hold --while-pid 0", "--while-pid"), ("--hold --while-read >file", "needs a pipe"),
                                 ("--hold --while-read --while-pid $$", "excludes")]:
            said = self.script(f'"$0" acquire printer 2>&1 {flags}; echo exit=$?').stdout.read().decode()
            self.assertIn(complaint, said)
            self.assertIn("exit=2", said)
        self.assertTrue(self.shows("holder_count=0"))

    @unittest.skipUnless(os.getuid() == 0, "only root can change its user")
    def test_a_holder_under_another_user_ends_with_its_script(self):
        words = "--ttl 10m --timeout 60s"
        script = self.script(f"""set -e; cp "$0" copy; chmod a+rx . copy tidelock.toml; chown nobody client.key
            read -r line < <(/sbin/runuser -u nobody -- ./copy campaign one {words})
            read -r line < <(su nobody -s /bin/sh -c "./copy campaign two {words}")
            line=$(head -1 < <(/sbin/runuser -u nobody -- ./copy campaign three {words})); echo "$line"; read""")
        self.assertIn(b"token=", script.stdout.readline())
        self.holders_end_only_with(script.pid, "one", "two", "three")

    @unittest.skipUnless(os.getuid() == 0, "only root can make a PID namespace")
    def test_a_holder_in_its_own_pid_namespace_ends_with_its_script(self):
        script = self.script('exec 3< <(unshare --pid --fork --mount-proc "$0" campaign job --while-read --ttl 10m --timeout 60s;'
                             ' echo "exit=$?" >&2); read -r line <&3; echo "$line"; read')
        self.assertIn(b"token=", script.stdout.readline())
        # Its exit ends the namespace, and so may cut off its last line.
        self.holders_end_only_with(script.pid, "job", saying="exit=4")
        self.assertGreater(self.remaining_ms("job"), 0)

    def test_a_holder_with_no_reader_outlives_its_next_line(self):
        holder = self.spawn("acquire", "printer", "--hold", "--ttl", "8s", "--timeout", "60s", stdout=subprocess.PIPE)
        self.addCleanup(holder.kill)
        self.assertIn(b"token=", holder.stdout.readline())
        holder.stdout.close()
        self.must("revoke", "printer", "--timeout", "60s")  # The holder prints that it is in doubt.
        self.assertEqual(holder.wait(60), 1)

    def read_by_cat(self, *words):
        command = self.spawn(*words, "--ttl", "10m", "--timeout", "60s", stdout=subprocess.PIPE)
        self.addCleanup(command.kill)
        reader = self.spawn("-u", program="cat", stdin=command.stdout, stdout=subprocess.PIPE)
        command.stdout.close()
        return command, reader

    def shows(self, text):
        return text in self.must("get", "printer", "--timeout", "60s")

    def test_a_waiter_ends_when_its_reader_is_killed(self):
        holder, holders_reader = self.read_by_cat("acquire", "printer", "--hold")
        self.assertIn(b"token=", holders_reader.stdout.readline())
        waiter, waiters_reader = self.read_by_cat("campaign", "printer")
        eventually(lambda: self.shows("waiter_count=1"))
        self.assertEqual([holder.poll(), waiter.poll()], [None, None])

        waiters_reader.kill()
        self.assertEqual(waiter.wait(30), 4)
        eventually(lambda: self.shows("waiter_count=0"))

    def test_a_holder_ends_when_its_reader_is_killed(self):
        holder, reader = self.read_by_cat("acquire", "printer", "--hold", "--while-read")
        self.assertIn(b"token=", reader.stdout.readline())
        reader.kill()
        self.assertEqual(holder.wait(30), 4)
        self.assertTrue(self.shows("holder_count=1"), "the safe_for_ms that it printed must stay true")

    def test_a_holder_and_a_waiter_end_when_the_program_that_reads_them_is_killed(self):
        def start(*words):
            """The subshell and `timeout` outlive the script, and the subshell tells the exit code."""
            exit_file = self.folder / f"{words[0]}.exit"
            command = f'timeout 1h "$0" {" ".join(words)} --ttl 10m --timeout 60s; echo $? >{exit_file}'
            reader = self.script(f'while read -r line; do echo "$line"; done < <({command})')
            return lambda: exit_file.exists() and exit_file.read_text(), reader

        def kill(reader, its_exit):
            reader.kill()
            killed_at = time.monotonic()
            self.assertEqual(eventually(its_exit), "4\n")
            self.assertLess(time.monotonic() - killed_at, 30)

        holders_exit, holders_reader = start("acquire", "printer", "--hold")
        self.assertIn(b"token=", holders_reader.stdout.readline())
        waiters_exit, waiters_reader = start("campaign", "printer")
        eventually(lambda: self.shows("waiter_count=1"))
        self.assertEqual([holders_exit(), waiters_exit()], [False, False])

        kill(waiters_reader, waiters_exit)
        eventually(lambda: self.shows("waiter_count=0"))
        kill(holders_reader, holders_exit)
        self.assertTrue(self.shows("holder_count=1"), "the safe_for_ms that it printed must stay true")

    def test_a_holder_releases_though_its_reader_closes_before_it_interrupts(self):
        holder = self.spawn("acquire", "printer", "--hold", "--ttl", "10m", "--timeout", "60s",
                            stdout=subprocess.PIPE)
        self.assertIn(b"token=", holder.stdout.readline())
        holder.stdout.close()
        time.sleep(1.5)
        holder.terminate()
        self.assertEqual(holder.wait(90), 0)
        self.assertIn("holder_count=0", self.must("get", "printer", "--timeout", "60s"))

    def test_an_interrupt_sends_every_release_though_none_is_answered(self):
        """A failover can lose a release, which a deaf client cannot repeat. So one success is the proof."""
        self.assertTrue(any(self.releases_unheard([f"job/{attempt}/{part}" for part in "abc"]) for attempt in range(6)))

    def releases_unheard(self, names):
        relay, config = self.relay()
        holder = self.spawn("acquire-all", *names, "--hold", "--ttl", "10m", "--timeout", "10m", "--config", config,
                            stdout=subprocess.PIPE)
        self.addCleanup(holder.kill)
        frontend, interrupted_at = (self.host, 7405), None
        while not interrupted_at or any(map(self.remaining_ms, names)):
            if interrupted_at and time.monotonic() > interrupted_at + 5:
                return False
            if not interrupted_at and select.select([holder.stdout], [], [], 0)[0]:
                holder.terminate()
                interrupted_at = time.monotonic()
            while select.select([relay], [], [], 0.01)[0]:
                datagram, source = relay.recvfrom(2000)
                if source != frontend:
                    asker = source
                    relay.sendto(datagram, frontend)
                elif not interrupted_at:
                    relay.sendto(datagram, asker)
        return b"token=" in holder.stdout.readline()

    def test_a_holder_reads_a_key_that_it_was_given_as_an_open_file(self):
        with open(self.folder / "client.key") as key:
            holder = self.spawn("campaign", "scheduler", "--key", "/dev/stdin", "--timeout", "60s",
                                stdin=key, stdout=subprocess.PIPE)
        self.addCleanup(holder.kill)
        self.assertIn(b"token=", holder.stdout.readline())

    def test_a_holder_follows_its_key_file_and_a_host_name(self):
        self.must("add-principal", "runners", "runners.key", "--hold", "scheduler", "--timeout", "60s")
        config = self.folder / "named.toml"
        # The resolver takes this spelling of an address, but to Tidelock it is a name.
        name = "0x" + socket.inet_aton(self.host).hex()
        config.write_text(f"""
            client_key = "runners.key"
            replicas = 5
            sequencers = [{{ client_address = "{name}:7405" }}, {{ client_address = "{name}:7407" }}]
            """)
        holder = self.spawn("campaign", "scheduler", "--ttl", "24s", "--timeout", "60s",
                            "--config", config, stdout=subprocess.PIPE)
        self.addCleanup(holder.kill)
        self.assertIn(b"token=", holder.stdout.readline())
        self.must("rotate-principal", "runners", "runners.key", "--grace", "0s", "--timeout", "60s")

        left = []

        def was_renewed():
            found = json.loads(self.must("get", "scheduler", "--json", "--timeout", "60s"))
            left.append(found["holders"][0]["remaining_ms"])
            return left[-1] > min(left)

        eventually(was_renewed)
        holder.terminate()
        self.assertEqual(holder.wait(60), 0)

    def test_ctrl_c_does_not_release_the_lease_of_a_scripts_background_job(self):
        keyboard, terminal = os.openpty()
        self.addCleanup(os.close, keyboard)
        self.addCleanup(os.close, terminal)
        holder = self.spawn("--ignore-signal=INT", "setsid", "--ctty", PROGRAM, "campaign", "scheduler",
                            "--ttl", "10m", "--timeout", "60s",
                            program="env", stdin=terminal, stdout=subprocess.PIPE)
        self.addCleanup(holder.kill)
        self.assertIn(b"token=", holder.stdout.readline())
        os.write(keyboard, b"\3")
        os.read(keyboard, 2)  # The echo follows the signal.
        time.sleep(1)
        self.assertIn("holder_count=1", self.must("get", "scheduler", "--timeout", "60s"))

        # The script itself can still interrupt it.
        eventually(lambda: holder.send_signal(signal.SIGINT) or holder.poll() is not None)
        self.assertEqual(holder.returncode, 0)

    def test_a_wait_that_begins_in_an_outage_outlasts_it(self):
        replicas = [replica["pid"] for replica in self.reports("replicas")]
        for pid in replicas:
            os.kill(pid, signal.SIGSTOP)
            self.addCleanup(os.kill, pid, signal.SIGCONT)
        waiters = [self.spawn(verb, verb, "--timeout", "1s", *rest, stdout=subprocess.PIPE)
                   for verb, *rest in (["run", "--", "echo", "ran"], ["campaign"],
                                       ["acquire", "--wait", "1h"])]
        time.sleep(4)
        self.assertEqual([waiter.poll() for waiter in waiters], [None] * 3)
        for pid in replicas:
            os.kill(pid, signal.SIGCONT)
        for waiter, word in zip(waiters, [b"ran", b"token=", b"token="]):
            self.assertIn(word, waiter.stdout.readline())

    def test_safe_for_ms_leaves_out_the_time_that_the_command_takes_to_close(self):
        ttl = 100
        longest_belief_ms = ttl * 990

        remaining_ms = functools.partial(self.remaining_ms, "printer")
        lease, closing_ms = self.behind_a_failing_relay(
            remaining_ms, "acquire", "printer", "--ttl", f"{ttl}s")
        self.assertLessEqual(lease["safe_for_ms"], longest_belief_ms - closing_ms)
        lease, closing_ms = self.behind_a_failing_relay(
            lambda: remaining_ms() > ttl * 1000, "renew", lease["handle"], "--ttl", f"{2 * ttl}s")
        self.assertLessEqual(lease["safe_for_ms"], 2 * longest_belief_ms - closing_ms)

    def relay(self):
        """A socket, and a configuration file that names it as the only frontend."""
        relay = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        relay.bind((self.host, 0))
        relay.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        config = self.folder / "relayed.toml"
        config.write_text(f"""
            client_key = "client.key"
            replicas = 5
            proxies = [{{ client_address = "{self.host}:{relay.getsockname()[1]}" }}]
            """)
        return relay, config

    def behind_a_failing_relay(self, took_effect, *words):
        """Loses all that the command sends once it has taken effect.

        Returns its output, and for how many milliseconds after that moment it went on sending.
        """
        frontend = (self.host, 7405)
        relay, config = self.relay()
        command = self.spawn(*words, "--json", "--timeout", "60s", "--config", config,
                             stdout=subprocess.PIPE)
        failed_at = last_sent = looked_at = 0
        while command.poll() is None:
            if not select.select([relay], [], [], 0.01)[0]:
                continue
            datagram, stamps, _, source = relay.recvmsg(2000, 64)
            if source == frontend:
                # One look does for all that came before it, or retries would outrun the relay.
                if not failed_at and has_answers(datagram) and arrival_of(stamps) >= looked_at:
                    looked_at = time.time_ns()
                    if took_effect():
                        failed_at = time.time_ns()
                relay.sendto(datagram, asker)
            elif failed_at:
                last_sent = arrival_of(stamps)
            else:
                asker = source
                relay.sendto(datagram, frontend)
        self.assertEqual(command.returncode, 0)
        return json.loads(command.stdout.read()), max(last_sent - failed_at, 0) // 10**6
