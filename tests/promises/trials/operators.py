"""What operators do to a cluster that has clients."""
import itertools
import json
import signal
import subprocess
import threading
import time

import lab


def rolling_restart(trial):
    servers = trial.servers
    trial.start_clients()
    with trial.fault("every server is restarted in turn", "failsNoCall", "backInTwoSeconds"):
        for server in [*servers.replicas, ("sequencer", 0), ("sequencer", 1), *servers.proxies]:
            servers.kill([server], signal.SIGTERM)
            time.sleep(1) if server[0] == "sequencer" else servers.start([server])
            trial.expect("becomesHealthy", servers.cli("wait-healthy").returncode == 0, f"not after {server}")


def failovers(trial):
    """A holder dies, and then the leader and the sequencer change twice a second. Its lease must still end."""
    servers, stop = trial.servers, threading.Event()
    trial.start_clients()
    with trial.fault("handovers and failovers", "failsNoCall"):
        orders = itertools.cycle(("failover", "handover"))
        operator = trial.repeat(lambda: servers.cli(next(orders)) and time.sleep(0.5), stop)
        trial.time_a_handover()
        trial.time_a_handover()
        stop.set()
        operator.join()


def commands_in_an_outage(trial):
    """Exit 3 says that nothing was done: not to a file, and not to the principals, now or later."""
    servers = trial.servers
    trial.start_clients()
    for name in ("to-set", "to-rotate", "to-revoke"):
        servers.must("add-principal", name, servers.folder / f"{name}.key", "--read", "public/")

    def principal(name):
        lines = map(json.loads, servers.must("principals", "--json").splitlines())
        return [(line["rights"], line["old_key_ms"] > 0) for line in lines if line["name"] == name]

    def files():
        return {file.name: file.read_bytes() for file in servers.folder.iterdir() if file.is_file()}

    def attempt(*words):
        before, code = files(), servers.cli(*words, "--timeout", "500ms").returncode
        trial.expect("exitThreeDidNothing", code != 3 or files() == before, f"{words[0]} exited 3, and changed a file")
        return code

    commands = [("add-principal", "to-add", servers.folder / "to-add.key", "--read", "public/"),
                ("set-principal", "to-set", "--hold", "jobs/"), ("revoke-principal", "to-revoke"),
                ("rotate-principal", "to-rotate", servers.folder / "to-rotate.key")]
    before = {words[1]: principal(words[1]) for words in commands}
    with trial.fault("three replicas are paused", outage=True):
        servers.send(servers.replicas[:3], signal.SIGSTOP)
        codes = [attempt(*words) for words in commands]
        attempt("rotate-cluster-key")
        servers.send(servers.replicas[:3], signal.SIGCONT)
    for (command, name, *_), code in zip(commands, codes):
        trial.expect("exitThreeDidNothing", code != 3 or principal(name) == before[name], f"{command} exited 3, and acted")


def crashes_of(servers, *words):
    """Runs a command again and again, and kills it at each call that changes a file. Yields after each run."""
    for call in ("write", "ftruncate", "fsync", "link", "linkat", "rename", "renameat", "renameat2", "unlink"):
        for count in itertools.count(1):
            strace = ["strace", "-f", "-o", "/dev/null", "-e", f"trace={call}", "-e", f"inject={call}:signal=KILL:when={count}"]
            run = subprocess.run([*strace, lab.BINARY, *words], env=servers.env, capture_output=True, timeout=60)
            yield f"{words[0]}, killed at {call} number {count}"
            if run.returncode >= 0 or count == 4:
                break


def killed_commands(trial):
    """No crash of a command leaves a key unusable, or harms a backup, or leaves half of one under its name."""
    servers, backup, second = trial.servers, lab.FOLDER / "backup", lab.FOLDER / "second"
    client_key = servers.folder / "client.key"

    def survives(holds, when, what):
        if not trial.expect("crashesDestroyNothing", holds, f"{what} after {when}"):
            trial.abandon()

    def keys_work(when):
        survives(servers.cli("principals").returncode == 0, when, "the cluster key does not work")
        survives(servers.cli("get", "anything").returncode == 0, when, "the client key does not work")

    servers.must("backup", backup)
    whole = backup.read_bytes()
    for when in crashes_of(servers, "backup", backup):
        survives(backup.read_bytes() == whole, when, "an earlier backup changed")
    for when in crashes_of(servers, "backup", second):
        survives(not second.exists() or servers.cli("check-backup", second).returncode == 0, when, "a backup is damaged")
        second.unlink(missing_ok=True)
    for when in crashes_of(servers, "rotate-principal", "default", client_key, "--force"):
        keys_work(when)
        servers.must("write-principal-key", "default", client_key)
    for when in crashes_of(servers, "rotate-cluster-key"):
        keys_work(when)
        if servers.cli("rotate-cluster-key").returncode != 0:  # It wants to be told to finish the last one.
            servers.cli("rotate-cluster-key", "--resume")
        servers.must("rotate-principal", "default", client_key, "--force")
        servers.cli("retire-cluster-key", "--unused-for", "0s")
    for when in crashes_of(servers, "init"):
        keys_work(when)
    trial.start_clients()
    with trial.fault("a power cut, after which the servers read their files again", outage=True):
        servers.cut_power()
        servers.start(servers.servers)
