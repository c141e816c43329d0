"""A cluster of an earlier release is upgraded, while clients of every release that is served use it."""
import contextlib
import json
import shutil
import signal
import subprocess
import threading
import time

import lab
from catalog import OLD_CLIENTS
from clients import FRONTS, PYTHON, RECORDER, expect_every_call
from fleet import Fleet
from gateways import Gateways
from released import latest_version_of, source_of
from releases import NEW, label
from servers import AUDIT


def met_an_election(command: str, run: subprocess.CompletedProcess[str]) -> bool:
    """A released `handover` or `failover` looks at the cluster once, and does nothing if a role is changing just then."""
    refusals = ((3, "not serving"), (1, "no standby"))
    return command in ("handover", "failover") and any(run.returncode == code and words in run.stderr for code, words in refusals)


class Upgrade:
    """The operator's steps, as docs/runbook.md gives them. With `kills`, a server dies during each."""

    def __init__(self, trial, kills=False):
        self.trial, self.servers, self.dice, self.kills = trial, trial.servers, trial.dice, kills
        self.old = self.servers.old
        self.first_config = shutil.copy(self.servers.config, self.servers.folder / "first.toml")
        trial.start_clients()
        trial.clients.add_released()
        trial.await_holders()

    @contextlib.contextmanager
    def with_records(self):
        """If the old release has records, its Python library and our C++ one swap them. Anchors come through an etcd front of each."""
        if latest_version_of(self.old) < 4:
            yield
            return
        clients, seed, calls = self.trial.clients, self.dice.randrange(1 << 30), "put put_refused record_read"
        self.succeeds("add-space", "audit", "--max-bytes", 8 << 20, program=self.old)
        fronts = [clients.spawn([program, "etcd", "--space", "audit", "--threads", 1, "--listen", f"127.0.0.1:{port}"])
                  for program, port in zip((self.old, NEW), FRONTS, strict=True)]
        swapper = ["env", f"PYTHONPATH={self.old.with_name('python')}", *PYTHON, RECORDER / "swapper.py"]
        authors = {clients.record("cc-swapper", [AUDIT, "record"], "--records", "--seed", seed): calls,
                   clients.record("old-python-swapper", [*swapper, "python"], seed): f"{calls} record_change pair_read",
                   clients.record("etcd-swapper", [*swapper, "etcd-json"], seed): f"{calls} anchor_read"}
        yield
        clients.stop_recorders(authors)
        expect_every_call(self.trial, authors)
        for front in fronts:
            front.terminate()

    def stage(self, name):
        return self.trial.fault(name, "failsNoCall", "goesOn" if self.kills else "backInTwoSeconds")

    def succeeds(self, *words, program=NEW, unless=lambda: False):
        """If a server was killed meanwhile, the operator may have to repeat the command, `unless` it has taken effect."""
        end = time.monotonic() + 30
        while (run := self.servers.cli(*words, program=program, seconds=60)).returncode and time.monotonic() < end:
            if not self.kills and not (program == self.old and met_an_election(words[0], run)):
                break
            if unless():
                return None
            time.sleep(0.2)
        if not self.trial.expect("upgradeGoesThrough", run.returncode == 0, f"{program} {words}: {run.stdout} {run.stderr}"):
            self.trial.abandon()
        return run.stdout

    def expect_stage(self, stage: str) -> None:
        """One look can miss a server that is slow to answer."""
        def look() -> str:
            return self.servers.cli("upgrade", "status", "--json").stdout
        shown = lab.within(10, lambda: json.loads(look() or "{}").get("stage") == stage)
        self.trial.expect("upgradeGoesThrough", shown, f"the stage is not {stage}: {look()}")

    def expect_equal_fingerprints(self) -> None:
        differing = [log.stem for log in self.servers.logs.glob("replica-*.log") if "fingerprints=differ" in log.read_text()]
        self.trial.expect("releasesAgree", not differing, f"these saw another fingerprint than their own: {differing}")

    def is_refused(self, words, mentioning):
        run = self.servers.cli(*words)
        said = (run.stdout + run.stderr).replace("-", " ")
        self.trial.expect("prematureStepIsRefused", run.returncode == 1 and mentioning.replace("-", " ") in said,
                          f"{words} exited {run.returncode}, and should have mentioned {mentioning}: {said}")

    @contextlib.contextmanager
    def losing_a_server(self, sparing=None):
        """Kills the leader, the sequencer or a proxy soon after the block begins, and starts it again."""
        def strike():
            self.servers.kill([victim])
            time.sleep(1)
            if victim not in self.servers.sequencers:
                self.servers.start([victim])
        if self.kills:
            status = self.servers.status()
            victims = [("replica", status["leader"])] * 2 + [("sequencer", status["sequencer"]), self.dice.choice(self.servers.proxies)]
            # One of the two sequencers must run.
            victim = self.dice.choice([each for each in victims if each != sparing and {each, sparing} != {*self.servers.sequencers}])
            print(f"{time.strftime('%T')} killing {label(victim)}", flush=True)
            killer = threading.Timer(self.dice.uniform(0, 0.06), strike)
            killer.start()
        yield
        if self.kills:
            killer.join()
        self.succeeds("wait-healthy")

    def cut_power(self, name, meanwhile=lambda: None):
        with self.trial.fault(name, outage=True):
            self.servers.cut_power()
            meanwhile()
            time.sleep(3)
            self.servers.start(self.servers.servers)
            self.succeeds("wait-healthy")
        time.sleep(max(0, self.trial.settled_at - time.monotonic()))

    def roll(self, program, operates=True):
        order = self.servers.rolling_order(self.dice)
        unlucky = self.dice.choice(order)
        print("rolling", *map(label, order), "with a loss at", label(unlucky) if self.kills else "none", flush=True)
        for done, server in enumerate(order):
            # A sequencer that died after its controller's turn has the new program before its own.
            old = [each for each in order[done:] if self.servers.runs(each, self.old)] if program == NEW else []
            lab.need(old or done > 0 or program == self.old, "no server is seen to run the old program")
            if old and (done == 0 or len(old) == 1):
                self.expect_stage("rolling")
                self.is_refused(("upgrade", "finalize"), label(old[-1]))
            with self.losing_a_server(sparing=server) if server == unlucky else contextlib.nullcontext():
                self.trial.expect("upgradeGoesThrough", self.servers.restart(server, program), f"{label(server)} does not run {program}")
            self.succeeds("wait-healthy", program=(self.old, NEW)[done % 2])
            if operates and server == [each for each in order if each[0] == "replica"][2]:
                self.operate_mixed_cluster()

    def operate_mixed_cluster(self):
        for program in (self.old, NEW):
            backup = lab.FOLDER / f"backup-{time.monotonic_ns()}"
            for words in (("handover",), ("wait-healthy",), ("failover",), ("wait-healthy",), ("backup", backup)):
                self.succeeds(*words, program=program)
            self.succeeds("check-backup", backup, program=NEW if program == self.old else self.old)

    def forward_and_back(self):
        with self.stage("every server is rolled forward"):
            self.roll(NEW)
        with self.stage("every server is rolled back"):
            self.roll(self.old, operates=False)

    def forward_through_a_power_cut(self) -> None:
        """Replicas of both releases then elect a leader, each from a disk that the other release wrote last."""
        def reinstall():
            self.servers.installed = dict.fromkeys(self.servers.servers, NEW) | dict.fromkeys(first, self.old)
        first = self.dice.sample(self.servers.replicas, self.dice.choice((2, 3)))
        with self.stage("some replicas go forward again"):
            for replica in first:
                self.restart(replica, NEW)
        self.cut_power("a power cut, after which each server runs the other release", reinstall)
        with self.stage("the last replicas go forward"):
            for replica in first:
                self.restart(replica, NEW)

    def restart(self, server, program):
        self.trial.expect("upgradeGoesThrough", self.servers.restart(server, program), f"{label(server)} does not run {program}")
        self.succeeds("wait-healthy")

    def try_to_finalize_too_early(self) -> None:
        with self.stage("finalize is refused while a server is silent"):
            silent = self.dice.choice(self.servers.servers)
            self.servers.kill([silent], signal.SIGTERM)
            lab.within(10, lambda: "pid" not in self.servers.report_of(silent))
            self.is_refused(("upgrade", "finalize"), label(silent))
            self.servers.start([silent])
            self.succeeds("wait-healthy")

    def finalize(self):
        """If both releases have one cluster version, there is nothing to be ready for, and so nothing to refuse."""
        if json.loads(self.succeeds("upgrade", "status", "--json"))["cluster_version"] < latest_version_of(NEW):
            self.expect_stage("ready")
            self.try_to_finalize_too_early()
        with self.stage("the upgrade is finalized"), self.losing_a_server():
            self.succeeds("upgrade", "finalize")
        self.expect_stage("finalized")

    def raise_limit(self):
        self.succeeds("set-principal", "default", "--max-ttl", "48h")
        acquire = ("acquire", "long", "--ttl", "48h", "--shared")
        self.trial.expect("prematureStepIsRefused", self.servers.cli(*acquire).returncode == 2, "max_ttl was too high already")
        with self.stage("a limit is raised"), self.losing_a_server():
            self.succeeds("set-limit", "max_ttl", "48h")
        for program in (self.old, NEW):
            self.succeeds(*acquire, program=program)

    def replica_states(self):
        members = json.loads(self.succeeds("members", "--json"))["members"]
        return {("replica", each["index"]): each["state"] for each in members if each["role"] == "replica"}

    def expect_voters(self):
        voters = {replica for replica, state in self.replica_states().items() if state != "learner"}
        self.trial.expect("upgradeGoesThrough", voters == {*self.servers.replicas}, f"the voters are {voters}")

    def add_replica(self, replica):
        with self.losing_a_server():
            self.succeeds("add-replica", f"127.0.0.1:{7400 + replica[1]}", "--data", label(replica))
            (self.servers.folder / label(replica)).mkdir(mode=0o700)
            self.servers.installed[replica] = NEW
            self.servers.start([replica])
        self.servers.replicas.append(replica)
        self.expect_voters()

    def remove_replica(self, replica):
        with self.losing_a_server(sparing=replica):
            self.succeeds("remove-replica", replica[1], unless=lambda: replica not in self.replica_states())
        exited = lab.within(10, lambda: self.servers.processes[replica].poll() == 0)
        self.trial.expect("upgradeGoesThrough", exited, f"{label(replica)} did not exit after its removal")
        self.servers.replicas.remove(replica)
        self.expect_voters()

    def resize(self):
        with self.stage("the group grows to seven"):
            for index in (5, 6):
                self.add_replica(("replica", index))
        with self.stage("the group shrinks to three, the leader first"):
            self.remove_replica(("replica", self.servers.leader()))
            while len(self.servers.replicas) > 3:
                self.remove_replica(self.dice.choice(self.servers.replicas))
        self.succeeds("get", "anything", "--config", self.first_config, program=self.old)


def rolling_upgrade(trial):
    upgrade = Upgrade(trial)
    with upgrade.with_records():
        upgrade.forward_and_back()
        with upgrade.stage("every server is rolled forward again"):
            upgrade.roll(NEW, operates=False)
        upgrade.finalize()
    upgrade.expect_equal_fingerprints()


def upgrade_with_kills(trial):
    """Replicas of both releases execute gangs, preemptions, adoptions and keyed calls, which come through a gateway of each."""
    upgrade = Upgrade(trial, kills=True)
    recorders = [AUDIT, *(source_of(release) / "build" / AUDIT.name for release in OLD_CLIENTS[trial.servers.layout])]
    fleet = Fleet(trial, Gateways(trial, (upgrade.old, NEW)), recorders)
    upgrade.forward_and_back()
    upgrade.forward_through_a_power_cut()
    upgrade.finalize()
    with upgrade.stage("every replica replays its log across the finalizing"):
        for replica in trial.servers.replicas:
            upgrade.restart(replica, NEW)
    fleet.stop()
    upgrade.expect_equal_fingerprints()


def upgrade_in_a_power_cut(trial):
    """Every server comes back with the new program. The holders' leases and the census show that nothing was lost."""
    upgrade, servers = Upgrade(trial), trial.servers
    key = ("--key", servers.folder / "scripts.key")
    upgrade.succeeds("add-principal", "scripts", key[1], "--hold", "scripts/", program=servers.old)
    lease = json.loads(upgrade.succeeds("acquire", "scripts/one", "--ttl", "10m", "--json", *key, program=servers.old))

    def cut_power(name):
        upgrade.cut_power(name, lambda: servers.installed.update(dict.fromkeys(servers.servers, NEW)))
        upgrade.succeeds("renew", lease["handle"], *key)
        upgrade.succeeds("validate", "scripts/one", lease["token"], *key)

    cut_power("a power cut, during which the new release is installed")
    upgrade.finalize()
    cut_power("a power cut after finalize")
    upgrade.kills = servers.layout == "lifted"  # So these changes are tried both with kills and without.
    upgrade.raise_limit()
    upgrade.resize()
    upgrade.expect_equal_fingerprints()
