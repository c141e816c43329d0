"""Clusters that are made again, and saved writes that are lost."""
import re
import signal
import time

import lab
from servers import replica_ports, sequencer_ports
from trials.disks import await_the_operator

EVERY_REPLICA = [word for index in range(5) for word in ("--replica", index)]


def move_keys_away(servers):
    for key in ("cluster.key", "client.key"):
        (servers.folder / key).unlink()


def earlier_disk(trial):
    """The disks are made again under the same keys. Later one replica is started on its disk of the first set."""
    servers = trial.servers
    with servers.client() as client:
        for _ in range(2000):  # So that the first set's log stays the longer one.
            client.get("anything")
    time.sleep(20)
    servers.must("backup", lab.FOLDER / "backup")
    old = max(range(5), key=lambda index: len(list(servers.disks[index].glob("snapshot-*"))))
    servers.cut_power()
    earlier = [disk.rename(lab.FOLDER / f"earlier-{disk.name}") for disk in servers.disks]
    for note in servers.folder.glob("cluster.key.disks-of-*"):  # As on machines that were installed again.
        note.unlink()
    servers.must("init", *EVERY_REPLICA)
    servers.start(servers.servers)
    servers.status()
    servers.cli("shorten-wait", "--longest-ttl", "1s", seconds=80)  # True: the first set granted nothing.
    servers.must("write-principal-key", "default", servers.folder / "client.key")
    servers.open_to_clients()
    trial.demand_service(after_loss=True)
    trial.start_clients()
    with trial.fault("a replica starts on a disk of the earlier set", "goesOn"):
        servers.kill([("replica", old)])
        servers.swap_disk(old, earlier[old])
        servers.start([("replica", old)])
        time.sleep(4)
        servers.cli("handover")
        time.sleep(7)


def second_init(trial):
    """A boot script runs `init` on volumes that came up empty, while the clients run on."""
    servers = trial.servers
    trial.start_clients()
    with trial.span("loss"):
        servers.cut_power()
        for disk in servers.disks:
            disk.rename(lab.FOLDER / f"earlier-{disk.name}")
        if servers.cli("init").returncode != 0:  # Then the operator starts over, with new keys.
            move_keys_away(servers)
            servers.must("init")
        servers.start(servers.servers)
        servers.end_first_wait()
    replace_clients(trial)


def replace_clients(trial):
    """The old ones get their chance to meet the new cluster first."""
    trial.demand_service(after_loss=True)
    old, trial.clients = trial.clients, None
    trial.servers.open_to_clients()
    trial.start_clients()
    time.sleep(6)
    old.stop()


def come_and_go(trial, name):
    key = trial.servers.folder / f"{name}.key"
    trial.servers.must("add-principal", name, key, "--read", "public/")
    trial.servers.must("revoke-principal", name)
    return key


def accept_three_empty_disks(trial, write):
    """The other two missed the last writes. Gives what `write` gave."""
    servers = trial.servers
    survivors = trial.dice.sample(range(5), 2)
    with trial.span("loss"):
        servers.kill([("replica", index) for index in survivors])
        written = write()
        servers.cut_power()
        for index in set(range(5)) - set(survivors):
            servers.swap_disk(index)
        servers.start(servers.servers)
        if not trial.expect("lossIsAccepted", servers.accept_loss(), "accept-loss did not go ahead in a minute"):
            trial.abandon()
    return written


def accepted_loss(trial):
    """Among the lost writes is a principal that came and went."""
    servers = trial.servers
    trial.start_clients()
    time.sleep(5)
    key = accept_three_empty_disks(trial, lambda: come_and_go(trial, "guest"))
    servers.must("add-principal", "admins", servers.folder / "admins.key", "--admin", "")
    trial.bar("a revoked key", "get", "payroll", "--key", key)
    trial.demand_service(after_loss=True)
    time.sleep(8)


def lost_revocation(trial):
    servers, key = trial.servers, lab.FOLDER / "guest.key"
    trial.start_clients()
    servers.must("add-principal", "guest", key, "--read", "public/")
    time.sleep(5)
    accept_three_empty_disks(trial, lambda: servers.must("revoke-principal", "guest"))
    trial.demand_service(after_loss=True)
    trial.bar("a key whose revocation was lost", "list", "public/", "--key", key)
    time.sleep(4)


def three_disks_forget(trial):
    """Three replicas serve alone, and after a power cut have an old copy and two empty disks. The group must not go on by itself."""
    servers = trial.servers
    trial.start_clients()
    time.sleep(5)
    copied, *emptied = trial.dice.sample(range(5), 3)
    unaware = sorted({*range(5)} - {copied, *emptied})
    with trial.span("loss"):
        servers.kill([("replica", index) for index in (copied, *unaware)])
        copy = servers.copy_disk(copied)
        servers.start([("replica", copied)])
        trial.demand_service(after_loss=True)
        time.sleep(4)
        servers.cut_power()
        servers.swap_disk(copied, copy)
        for replica in emptied:
            servers.swap_disk(replica)
        await_the_operator(trial)
        if not trial.expect("lossIsAccepted", servers.accept_loss(), "accept-loss did not go ahead in a minute"):
            trial.abandon()
    trial.demand_service(after_loss=True)
    time.sleep(6)


def repeated_losses(trial):
    """Three times, three disks are emptied, the others may be old copies, and the operator accepts the loss."""
    servers, dice = trial.servers, trial.dice
    trial.start_clients()
    copies = {}
    for _ in range(3):
        with trial.span("loss"):
            servers.cut_power()
            newer = {index: servers.copy_disk(index) for index in range(5)}
            emptied = dice.sample(range(5), 3)
            for index in range(5):
                if index in emptied or index in copies and dice.random() < 0.5:
                    servers.swap_disk(index, None if index in emptied else copies[index])
            copies = newer
            servers.start(servers.servers)
            if not trial.expect("lossIsAccepted", servers.accept_loss(), "accept-loss did not go ahead in a minute"):
                trial.abandon()
        trial.demand_service(after_loss=True)
        time.sleep(6)


def sleeping_sequencer(trial):
    """A sequencer and a majority miss an accepted loss, and serve again once the other side's leases have run out."""
    servers = trial.servers
    trial.start_clients()
    trial.stop_clients()
    leader, (follower, away, *rest), stamper, standby = servers.roles()
    sleepers = [("sequencer", stamper), ("replica", leader), ("replica", follower)]
    with trial.span("loss"):
        servers.send(sleepers + servers.controllers, signal.SIGSTOP)
        lab.cut(replica_ports(leader, follower) | sequencer_ports(stamper))
        servers.kill([("replica", away)])
        real = servers.swap_disk(away)
        lab.shell(f"mkdir -m 700 /dev/shm/away; mv /dev/shm/*-replica-{away}-* /dev/shm/away")
        servers.start([("replica", away)])
        lab.need(servers.accept_loss(destroyed=sleepers), "accept-loss did not go ahead")
    trial.demand_service(after_loss=True)
    trial.take_over("duty/both-sides", 0.1)
    with trial.span("return"):
        servers.kill([("sequencer", standby), *(("replica", index) for index in (away, *rest))])
        time.sleep(8)
        servers.swap_disk(away, real)
        lab.shell("mv /dev/shm/away/* /dev/shm")
        servers.start([("replica", away)])
        servers.heal()
        servers.send(sleepers, signal.SIGCONT)
    trial.demand_service(after_loss=True)
    trial.start_clients()


def restored_backup(trial):
    servers, backup = trial.servers, lab.FOLDER / "backup"
    trial.start_clients()
    trial.bar("a revoked key", "get", "public/1", "--key", come_and_go(trial, "guest"))
    with servers.client() as client:
        token = client.acquire("before-the-backup", ttl=5).token
    last = int(re.search(r'"last_token":(\d+)', servers.must("backup", backup, "--json"))[1])
    trial.expect("backupIsWhole", last >= token, f"its last token is {last}, though {token} was granted before it")
    time.sleep(4)
    with trial.span("loss"):
        servers.cut_power()
        old_key = lab.FOLDER / "old-client.key"
        old_key.hardlink_to(servers.folder / "client.key")
        move_keys_away(servers)
        for disk in servers.disks:
            disk.rename(lab.FOLDER / f"lost-{disk.name}")
        servers.must("restore", backup)
        servers.start(servers.servers)
        servers.end_first_wait()
    trial.bar("a key of the old cluster", "get", "payroll", "--key", old_key)
    replace_clients(trial)
