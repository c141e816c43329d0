"""Links that flap, lose datagrams, or stay partly cut."""
import itertools
import signal
import time

import lab
from servers import firewall, flap, lose, proxy_ports, replica_ports, sequencer_ports

LASTING = 13  # Seconds. Longer than the 10 s in which service must go on.


def flapping_frontends(trial):
    """Whenever the service works at all, every client can reach it."""
    trial.start_clients()
    with trial.fault("the link of the sequencers and proxies flaps", outage=True):
        flap(sequencer_ports(0, 1) | proxy_ports(0, 1, 2), 20, trial.dice, down=(0.15, 0.45), up=0.03)


def flapping_leader(trial):
    trial.start_clients()
    with trial.fault("the leader's link flaps", "goesOn"):
        flap(replica_ports(trial.servers.leader()), LASTING, trial.dice, down=(0.02, 0.3), up=0.06)


def lossy(trial, what, choose, may_slow_time=False):
    trial.start_clients()
    with trial.fault(f"{what} loses 70% of its datagrams", "goesOn"):
        lose(choose(trial.servers), 70)
        end = time.monotonic() + LASTING
        time.sleep(2)
        if not may_slow_time:
            trial.time_a_handover()
        time.sleep(max(0, end - time.monotonic()))


def lossy_leader(trial):
    lossy(trial, "the leader", lambda servers: replica_ports(servers.leader()))


def lossy_proxy(trial):
    def busiest(servers):
        return {8100 + max(servers.status()["proxies"], key=lambda proxy: proxy["connections"])["index"]}
    lossy(trial, "a proxy's link to the sequencers", busiest)


def lossy_standby(trial):
    lossy(trial, "the standby's link to the servers", lambda servers: {7600 + 1 - servers.stamper()}, may_slow_time=True)


def lossy_sequencer(trial):
    lossy(trial, "the sequencer", lambda servers: sequencer_ports(servers.stamper()), may_slow_time=True)


def large_datagrams(trial):
    servers = trial.servers
    trial.start_clients()
    for what in ("to the leader", "from the sequencer", "to the sequencer"):
        leader, _, stamper, _ = servers.roles()
        ports = replica_ports(leader) if "leader" in what else sequencer_ports(stamper)
        with trial.fault(f"large datagrams {what} are lost", "backInTwoSeconds"):
            lab.drop(*((ports, ()) if "from" in what else ((), ports)), longer_than=700)
            time.sleep(6)
        time.sleep(3)


def large_requests(trial):
    """The replicas' large datagrams still arrive, so only the clients notice."""
    trial.start_clients()
    stamper = trial.servers.stamper()
    with trial.fault("large datagrams from clients and frontends to the sequencer are lost", "backInTwoSeconds"):
        firewall("th sport 7400-7404 accept")
        lab.drop((), sequencer_ports(stamper), longer_than=700)
        time.sleep(8)


def sequencer_cut_off(trial):
    trial.start_clients()
    _, _, stamper, standby = trial.servers.roles()
    with trial.fault("the sequencer reaches only the replicas", "goesOn"):
        lab.cut(sequencer_ports(stamper), sequencer_ports(standby))
        lab.cut({7500 + stamper})
        time.sleep(LASTING)


def partial_cuts(trial):
    """Three replicas and a sequencer reach each other. Each other link between servers is cut, one way or both, or not."""
    trial.start_clients()
    for _ in range(2):
        sound = replica_ports(*trial.dice.sample(range(5), 3)) | {7600 + trial.dice.randrange(2)}
        links = itertools.permutations(sorted(replica_ports(*range(5)) | {7600, 7601}), 2)
        cuts = [link for link in links if not sound.issuperset(link) and trial.dice.random() < 0.4]
        with trial.fault(f"cuts {cuts}", "goesOn", outage=True):
            for sender, receiver in cuts:
                lab.drop([sender], [receiver])
            time.sleep(LASTING)


def minority_side(trial):
    """The clients and both sequencers are left with the leader and one follower."""
    trial.start_clients()
    leader, (follower, *rest), _, _ = trial.servers.roles()
    with trial.fault("three replicas are cut off", outage=True):
        lab.cut(replica_ports(*rest), replica_ports(leader, follower) | sequencer_ports(0, 1))
        with trial.span("demand", name="silentWithoutMajority"):
            time.sleep(7)


def stop_if_healthy(trial, replica):
    """As in a rolling restart: once `wait-healthy` returns, any one server can be stopped."""
    servers = trial.servers
    if servers.cli("wait-healthy", seconds=4).returncode != 0:
        trial.expect("healthyMeansSpare", True, "")
        return
    servers.kill([("replica", replica)], signal.SIGTERM)
    served = servers.cli("acquire", "spare", "--ttl", "1s").returncode == 0
    trial.expect("healthyMeansSpare", served, f"wait-healthy returned, and stopping replica {replica} stopped the service")
    servers.start([("replica", replica)])


def followers_cut_apart(trial):
    trial.start_clients()
    leader, followers, _, _ = trial.servers.roles()
    with trial.fault("no follower reaches another", outage=True):
        lab.drop(replica_ports(*followers), replica_ports(*followers))
        time.sleep(5)
        stop_if_healthy(trial, leader)


def long_proxy_outage(trial):
    servers = trial.servers
    trial.start_clients()
    with trial.fault("clients may reach only the proxies, which are paused", outage=True):
        lab.drop(receivers={7500, 7501})
        servers.send(servers.proxies, signal.SIGSTOP)
        time.sleep(36)
        servers.send(servers.proxies, signal.SIGCONT)
