"""Keys that are rotated, revoked and stolen."""
import os
import shutil
import time
from pathlib import Path

import lab
from servers import AUDIT
from wire import Wire


def copy_of(servers, name, **keys):
    """Another machine's configuration, with these key files."""
    folder = lab.FOLDER / name
    folder.mkdir()
    for kind, file in keys.items():
        shutil.copy(file, folder / f"{kind}.key")
    return Path(shutil.copy(servers.config, folder))


def rotate_all(trial, name):
    """The three steps of docs/security.md, after a theft. Gives False if one of them refused."""
    servers, client_key = trial.servers, trial.servers.folder / "client.key"
    thief = copy_of(servers, name, cluster=servers.folder / "cluster.key", client=client_key)
    if any(servers.cli(*words).returncode for words in
           (["rotate-cluster-key"], ["rotate-principal", "default", client_key, "--force"])):
        return False
    if not lab.within(20, lambda: time.sleep(1) or servers.cli("retire-cluster-key", "--unused-for", "2s").returncode == 0):
        return False
    trial.bar("a retired cluster key", "principals", "--config", thief)
    trial.bar("a client key from a retired cluster key", "get", "payroll", "--config", thief)
    return True


def rotations(trial):
    servers = trial.servers
    trial.start_clients()
    trial.clients.hold_many_in_python()
    with trial.fault("every key is rotated", "failsNoCall", "goesOn"):
        old = copy_of(servers, "old", client=servers.folder / "client.key")
        servers.must("rotate-principal", "default", servers.folder / "client.key", "--grace", "2s")
        time.sleep(4)
        trial.bar("a key whose grace has ended", "get", "payroll", "--config", old)
        time.sleep(2)
        trial.dead_keys.clear()  # Its calls would count as a use of the old cluster key, which could then not be retired.
        trial.expect("rotationsFinish", rotate_all(trial, "thief"), "a step of the rotation refused")
        time.sleep(3)
    with trial.fault("a power cut", outage=True):
        servers.cut_power()
        servers.start(servers.servers)


def proxies_with_role_keys(trial):
    """Each proxy's folder has only `proxy.key`, which the operator copies there whenever a step asks for that."""
    def take_step(first, again):
        code = lab.within(20, lambda: time.sleep(1) or (run := servers.cli(*first)).returncode != 1 and [run.returncode])
        trial.expect("rotationsAwaitProxies", code == [4], f"{first[0]} gave {code}, though no proxy had its file")
        for _ in range(3):
            for config in servers.own_configs.values():
                Path(shutil.copy(key, config.with_name("incoming"))).rename(config.with_name(key.name))
            if (run := servers.cli(*again)).returncode == 0:
                break
        trial.expect("rotationsFinish", run.returncode == 0, f"{again[0]} said: {run.stderr}")

    def kill_a_proxy_and(other):
        with trial.fault(f"a proxy and {other} are killed", "goesOn", outage=True):
            servers.kill([trial.dice.choice(servers.proxies), other])
            time.sleep(2)
            servers.start_missing()
        trial.expect("becomesHealthy", servers.cli("wait-healthy").returncode == 0, "wait-healthy did not return in 20 s")

    servers = trial.servers
    key, client_key = servers.folder / "proxy.key", servers.folder / "client.key"
    thief = copy_of(servers, "thief", proxy=key, client=client_key)
    servers.own_configs = {proxy: copy_of(servers, f"proxy-{proxy[1]}", proxy=key) for proxy in servers.proxies}
    servers.kill(servers.proxies)
    servers.start_missing()
    servers.must("wait-healthy")
    trial.start_clients()
    kill_a_proxy_and(("replica", servers.leader()))
    with trial.fault("the cluster key and the clients' are rotated", "failsNoCall", "goesOn"):
        take_step(["rotate-cluster-key"], ["rotate-cluster-key", "--resume"])
        servers.must("rotate-principal", "default", client_key)
    kill_a_proxy_and(("sequencer", servers.stamper()))
    with trial.fault("the old cluster key is retired", "failsNoCall", "goesOn"):
        take_step(*[["retire-cluster-key", "--unused-for", "2s"]] * 2)
    trial.bar("a client key from a retired cluster key", "list", "held/", "--config", thief)
    with trial.fault("a proxy runs on its retired key", "goesOn"):
        for config in (thief, servers.own_configs["proxy", 0]):
            servers.own_configs["proxy", 0] = config
            servers.kill([("proxy", 0)])
            servers.start_missing()
            time.sleep(3)
    with trial.fault("a power cut", outage=True):
        servers.cut_power()
        servers.start(servers.servers)
    trial.expect("becomesHealthy", servers.cli("wait-healthy").returncode == 0, "wait-healthy did not return in 20 s")
    with trial.fault("clients reach only the proxies", "goesOn"):
        lab.cut({7500, 7501})
        trial.demand_service()


def unfinished_rotation(trial):
    """The theft comes after a rotation whose last step was forgotten. A step may refuse, but must not mislead."""
    servers = trial.servers
    trial.start_clients()
    with trial.fault("the cluster key is rotated twice", "failsNoCall"):
        servers.must("rotate-cluster-key")
        servers.must("rotate-principal", "default", servers.folder / "client.key")
        time.sleep(2)
        rotate_all(trial, "thief")
        time.sleep(2)


def rotation_at_a_rate(trial):
    """The holders' renewals are a fifth of their principal's rate."""
    servers, key = trial.servers, lab.FOLDER / "limited.key"
    trial.start_clients()
    servers.must("add-principal", "limited", key, "--hold", "held/")
    config = copy_of(servers, "limited", client=key)
    trial.clients.hold("cc-limited", 200, [AUDIT, "hold"], "--clients", 200, config=config)
    trial.await_holders()
    servers.must("set-principal", "limited", "--rate", 1000)
    time.sleep(2)
    with trial.fault("a principal with a rate is rotated", "failsNoCall"):
        servers.must("rotate-principal", "limited", config.with_name("client.key"))
        time.sleep(10)


def revoked_flood(trial):
    """A revoked key sends a few thousand datagrams a second, full of the costliest calls, from 250 addresses."""
    servers, key = trial.servers, lab.FOLDER / "leaked.key"
    servers.must("add-principal", "leaked", key, "--read", "public/")
    servers.must("revoke-principal", "leaked")
    trial.bar("a revoked key", "get", "public/1", "--key", key)
    ports = [8000, 8001, 8002] if servers.proxies else [7500, 7501]

    def connect(host, port):
        try:
            return Wire(key, port, f"127.0.1.{host}")
        except (Wire.Refused, OSError):  # A service that turns the key away has nothing to fear from it.
            return None

    lab.shell("nft 'insert rule inet lab weather ip saddr 127.0.1.0/24 accept; "
              "insert rule inet lab weather ip daddr 127.0.1.0/24 accept'")
    wires, give_up = [], time.monotonic() + 20
    for host in range(1, 251):
        wires += filter(None, (connect(host, port) for port in ports if time.monotonic() < give_up))
    trial.start_clients()
    with trial.fault(f"a flood on {len(wires)} connections of a revoked key", "goesOn"):
        end = time.monotonic() + 10
        calls = wires and [b"".join(wires[0].call(first + id, urgent=urgent) for id in range(count))
                           for first, count, urgent in ((1, 64, True), (101, 64, True), (201, 64, False))]
        if (flooder := os.fork()) == 0:
            try:
                while time.monotonic() < end:
                    for batch in calls:
                        for wire in wires:
                            wire.send(batch)
                    time.sleep(0.3)
            finally:
                os._exit(0)
        time.sleep(1)
        trial.time_a_handover()
        os.waitpid(flooder, 0)


def old_cluster_key(trial):
    servers = trial.servers
    trial.start_clients()
    old = shutil.copy(servers.folder / "cluster.key", lab.FOLDER / "old.key")
    with trial.fault("every key is rotated", "goesOn"):
        lab.need(rotate_all(trial, "thief"), "a step of the rotation refused")
    new = shutil.copy(servers.folder / "cluster.key", lab.FOLDER / "new.key")
    with trial.fault("all servers start on the old key file, and then on the new", outage=True):
        for file in (old, new):
            servers.cut_power()
            shutil.copy(file, servers.folder / "cluster.key")
            servers.start(servers.servers)
            time.sleep(6)
