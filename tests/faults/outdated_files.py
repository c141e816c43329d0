"""M3, M4, D39: the log decides who the members are, whatever the file of a command or a server says."""
import json
import signal
import sys
import time

from lab import CONTROL, FOLDER, heal, last_line, need, shell, verdict, within
from machines import monitor_says
from separate_files import Machine, Site


def commands() -> None:
    """The file lists two of three replicas, and neither sequencer. Replica 3 was a spare."""
    site = Site(spares=1, max_ttl="1m")
    late = Machine().copy_from(site.desk)
    first_text, spare = late.config.read_text(), site.spares[0]
    site.replicas.pop(0).stop()
    need(spare.says("replacement finished"), "the spare did not step in")
    site.sequencers = [site.desk.add("sequencer").start() for _ in range(2)]
    for index in (0, 1):
        site.desk.must("remove-sequencer", index)
    key = late.folder / "scripts.key"
    for words in (
            ["status"], ["members"], ["members", "--save"], ["limits"], ["set-limit", "max_wait", "2h"], ["upgrade", "status"],
            ["upgrade", "finalize"], ["handover"], ["failover"], ["wait-healthy"], ["backup", late.folder / "backup"], ["move-in", 3],
            ["replace", 3], ["principals"], ["add-principal", "scripts", key, "--hold", "a/"], ["set-principal", "scripts", "--hold", "b/"],
            ["rotate-principal", "scripts", key], ["write-principal-key", "scripts", key], ["revoke-principal", "scripts"],
            ["cordon", "printer"], ["uncordon", "printer"], ["revoke", "printer"],
            ["add-proxy", "127.0.2.1:7401", "127.0.2.1:7400"], ["remove-proxy", 0],
            ["add-sequencer", "127.0.2.1:7401", "127.0.2.1:7400"], ["remove-sequencer", 0],
            ["add-replica", "127.0.2.1:7400"], ["remove-replica", 0]):
        if words[0] == "revoke":
            site.desk.must("acquire", "printer", "--ttl", "1m")
        late.config.write_text(first_text)
        if (run := late.persist(*words)).returncode:
            verdict(False, f"{words[0]} exited {run.returncode}: {last_line(run.stderr)}")
    for machine in site.servers():
        machine.stop()
    run = spare.cli("move-in", 3)
    verdict(run.returncode == 0, f"with every server down, move-in on the spare's machine exited {run.returncode} {last_line(run.stderr)}")


def monitor() -> None:
    site = Site()
    late = Machine().copy_from(site.desk)
    for old in site.replicas:
        site.desk.add("replica").start()
        site.desk.must("wait-healthy")
        site.desk.must("remove-replica", old.index)
        old.stop()
    late.spawn("monitor", "--listen", "127.0.0.1:7480")
    ready = bool(within(20, lambda: monitor_says("/readyz/all") == 200))
    verdict(ready, f"a monitor whose file lists none of the replicas finds all ready: {ready}")


def addresses() -> None:
    """An added replica moves and gets a zone. An operator whose file has neither then adds a proxy."""
    site = Site()
    earliest = Machine().copy_from(site.desk)
    site.replicas.append(site.desk.add("replica").start())
    site.desk.must("wait-healthy")
    late = Machine().copy_from(site.desk)
    new = site.replace(site.replicas[3])
    site.add_zones("abccab")
    site.desk.add("proxy", "--zone", "a")
    new.stop()  # The late file has its old address, so it must not lead.
    late.add("proxy", "--zone", "b")
    seen = earliest.members("replica")[3]
    verdict((seen["address"], seen.get("zone")) == (new.address, "c"), f"the log has {seen}")


def proxies() -> None:
    """Three machines have one index in turn. The second is removed with a file that lacks it."""
    site = Site(proxies=1)
    other = Machine().copy_from(site.desk)
    indexes = [site.desk.add("proxy").index, other.add("proxy").index]
    gone = []
    for remover in (site.desk, other):
        gone.append(site.desk.add("proxy"))
        remover.must("remove-proxy", gone[-1].index)
    present = site.desk.add("proxy").start()
    indexes += [machine.index for machine in (*gone, present)]
    codes = [machine.cli("proxy", machine.index, seconds=15).returncode for machine in gone] + [present.process.poll()]
    verdict(indexes == [1, 2, 3, 3, 3] and codes == [0, 0, None], f"the additions got the indexes {indexes}, and the last three exited {codes}")


def seven() -> None:
    """The record of proxies lies in the seat of replica 6, which here is a founder's."""
    site = Site(replicas=7)
    gone = site.desk.add("proxy")
    site.desk.must("remove-proxy", gone.index)
    reused = site.desk.add("proxy").index == gone.index
    site.desk.add("sequencer")
    code = gone.cli("proxy", gone.index, seconds=15).returncode
    verdict(reused and code == 0, f"the index was reused: {reused}; the removed proxy exited {code}")


def added_again(first_run_dies: bool = False) -> None:
    """A sequencer that has not heard of the addition still tells the proxy that it is removed."""
    site = Site()
    proxy = site.desk.add("proxy")
    site.desk.must("remove-proxy", 0)
    time.sleep(0.5)
    standby = 1 - json.loads(site.desk.must("status", "--json"))["sequencer"]
    deaf, other = site.sequencers[standby], site.sequencers[1 - standby]
    for sender, receiver in [(machine, deaf) for machine in site.servers()] + [(other, proxy)]:
        shell(f"nft add rule inet lab input ip saddr {sender.host} ip daddr {receiver.host} drop")
    if first_run_dies:  # Before it writes the desk's file.
        Machine().copy_from(site.desk).must("add-proxy", proxy.client_address, proxy.address)
    site.desk.must("add-proxy", proxy.client_address, proxy.address)
    need(proxy.copy_from(site.desk).start().says("event=listening"), "the proxy did not start")
    time.sleep(2)
    verdict(proxy.process.poll() is None, f"the proxy that was added again exited {proxy.process.poll()}")


def added_during_a_wait() -> None:
    """D45: a replica is added, and not started, while `wait-healthy` waits for another."""
    site = Site()
    site.replicas[2].stop()
    waiter = Machine().copy_from(site.desk)
    waiting = waiter.spawn("wait-healthy")
    need(waiter.says("replica 2"), "wait-healthy did not miss replica 2")
    new = site.desk.add("replica")
    site.replicas[2].start()
    early = within(4, lambda: waiting.poll() is not None)
    new.start()
    verdict(not early and waiting.wait(60) == 0, f"wait-healthy ended before the new replica ran: {bool(early)}")


def run_until_heard(proxy: Machine, site: Site, host: str) -> None:
    proxy.start()
    need(all(each.says(f"address={host}:7400") for each in site.sequencers), "the sequencers did not hear the proxy")


def remove_and_succeed(index: int, site: Site) -> Machine:
    """No index is reused while a sequencer hears its proxy."""
    site.desk.must("remove-proxy", index)
    need(within(20, lambda: "not in this configuration" not in site.desk.must("status")), "the removed proxy is still heard")
    return site.desk.add("proxy")


def moved_proxy(has_run: bool) -> None:
    """Only the proxy's own file has the addresses that it had when it was removed."""
    site = Site()
    old = site.desk.add("proxy")
    old.edit(f'"{old.host}:', '"127.0.2.1:')
    if has_run:
        run_until_heard(old, site, "127.0.2.1")
        old.stop()
    remove_and_succeed(0, site).start()
    code = old.cli("proxy", 0, seconds=15 if has_run else 5).returncode
    verdict(code == 0, f"the removed proxy exited {code}")


def unmoved_proxies() -> None:
    """A dead proxy and a running one are removed at the addresses in the operator's file."""
    site = Site()
    dead = site.desk.add("proxy")
    run_until_heard(dead, site, dead.host)
    dead.stop()
    running = remove_and_succeed(0, site).start()
    site.desk.must("wait-healthy")
    indexes = [running.index, remove_and_succeed(running.index, site).index]
    verdict(indexes == [0, 0], f"their successors got the indexes {indexes}")


def moved_back() -> None:
    """M1: a proxy moves, as docs/runbook.md says, to the machine that had its index before. The members then change."""
    site = Site()
    first = site.desk.add("proxy")
    first_text = first.config.read_text()
    second = remove_and_succeed(0, site)
    need(second.index == 0, "the index was not reused")
    site.desk.edit(f'"{second.host}:', f'"{first.host}:')
    other = Machine().copy_from(site.desk)
    first.copy_from(site.desk).start()
    site.desk.must("wait-healthy")
    other.add("proxy")
    exited = within(2, lambda: first.process.poll() is not None)
    listed = 0 in site.desk.members("proxy")
    first.stop()
    first.config.write_text(first_text)
    code = first.cli("proxy", 0, seconds=15).returncode
    verdict(not exited and listed and code == 0, f"it exited: {bool(exited)}; it is listed: {listed}; with its first file it exited {code}")


def moved_back_by_hand() -> None:
    """M1: as in moved_back, but the proxy's entry is written by hand, into a file with no version of the members."""
    site = Site()
    kept_by_hand = site.desk.config.read_text()
    first = site.desk.add("proxy")
    second = remove_and_succeed(0, site)
    need(second.index == 0, "the index was not reused")
    site.desk.edit(f'"{second.host}:', f'"{first.host}:')
    first.copy_from(site.desk)
    if not CONTROL:
        first.config.write_text(f'{kept_by_hand}[[proxies]]\nclient_address = "{first.client_address}"\npeer_address = "{first.address}"\n')
    run = first.cli("proxy", 0, seconds=15)
    need(run.returncode in (0, 124), f"the proxy exited {run.returncode}: {last_line(run.stderr)}")
    verdict(run.returncode == 124, f"the successor at its predecessor's addresses: {last_line(run.stderr)}")


def rotation_after_a_removal() -> None:
    """D27: the other servers have just heard the removed replica."""
    site = Site(replicas=5)
    site.desk.must("remove-replica", site.replicas.pop().index)
    site.share_the_key_file()
    run = site.desk.cli("rotate-cluster-key", "--timeout", "15s", seconds=60)
    verdict(run.returncode == 0, f"rotate-cluster-key exited {run.returncode} {last_line(run.stderr)}")


def old_address() -> None:
    site = Site()
    late = Machine().copy_from(site.desk)
    site.replace(site.replicas[2])
    seen = late.members("replica")[2]
    verdict(seen["answers"], f"a command with the file from before `replace` sees {seen}")


def old_addresses() -> None:
    """Every replica has moved. A monitor, the commands and a spare keep the first file, and one old machine runs again."""
    site = Site(spares=1)
    late, spare, first = Machine().copy_from(site.desk), site.spares.pop(), list(site.replicas)
    first_text = late.config.read_text()
    late.spawn("monitor", "--listen", "127.0.0.1:7480")
    spare.stop(signal.SIGTERM)
    for old in first:
        site.replace(old)
        site.desk.must("wait-healthy")
    first[1].start()
    for words in (["wait-healthy"], ["handover"], ["set-limit", "max_wait", "2h"], ["add-proxy", "127.0.2.1:7401", "127.0.2.1:7400"],
                  ["remove-proxy", 0], ["members", "--save"]):
        late.config.write_text(first_text)
        if (run := late.persist(*words)).returncode:
            verdict(False, f"{words[0]} exited {run.returncode}: {last_line(run.stderr)}")
    if not within(20, lambda: monitor_says("/readyz/all") == 200):
        verdict(False, "the monitor does not find all ready")
    first[1].stop()
    spare.start()
    site.replicas[0].stop()
    stepped_in = spare.says("replacement finished")
    code = site.desk.cli("wait-healthy").returncode
    verdict(stepped_in and code == 0, f"the spare stepped in: {stepped_in}; wait-healthy then exited {code}")


def added_with_old_address(role: str) -> None:
    """A server gets the file of an operator who has missed `replace`. The replaced machine runs again."""
    site = Site()
    late, old = Machine().copy_from(site.desk), site.replicas[2]
    successor = site.replace(old)
    old.start()
    moved = late.add(role).start().says(f"address={successor.address}")
    code = site.desk.cli("wait-healthy").returncode
    verdict(moved and code == 0, f"the new {role} took the successor's address: {moved}; wait-healthy exited {code}")


def spare_starts_first() -> None:
    """A spare whose file has missed `replace` becomes a voter. After a power cut it starts while nobody can tell it of the move."""
    site = Site(spares=1)
    spare = site.spares.pop()
    site.replace(site.replicas[2])
    site.desk.must("wait-healthy")
    site.replicas.pop(0).stop()
    need(spare.says("replacement finished"), "the spare did not step in")
    site.desk.must("wait-healthy")
    for machine in (spare, *site.servers()):
        machine.lose_power()
    spare.log.write_text("")
    need(spare.start().says("event=listening"), "the spare did not start its replica")
    for machine in site.servers():
        machine.start()
    run = site.desk.cli("wait-healthy")
    verdict(run.returncode == 0, f"wait-healthy exited {run.returncode}")


def pending_move() -> None:
    """The operator's file has a new address at which nothing runs yet. No command may undo that edit."""
    site = Site()
    site.desk.edit(site.replicas[2].address, "127.0.2.1:7400")
    site.desk.add("sequencer")
    run = site.desk.cli("replace", 2)
    kept = "127.0.2.1:7400" in site.desk.config.read_text()
    verdict(kept and "nothing answers at 127.0.2.1" in run.stderr, f"the edit is kept: {kept}; replace said: {last_line(run.stderr)}")


def repeated() -> None:
    """The first run may have ended before it could write its file."""
    site = Site()
    late = Machine().copy_from(site.desk)
    for role in ("proxy", "sequencer"):
        new = site.desk.add(role)
        for desk in (site.desk, late):
            run = desk.persist(f"add-{role}", new.client_address, new.address)
            if f"added {role} {new.index}" not in run.stdout or new.address not in desk.config.read_text():
                verdict(False, f"a second add-{role} exited {run.returncode}: {last_line(run.stderr or run.stdout)}")
    verdict(True, "each repeated addition named the server that the first had added")


def removed() -> None:
    """Removed servers come back with the file that their removal wrote."""
    site = Site(replicas=5, proxies=1)
    gone = [site.desk.add("sequencer"), site.desk.add("replica"), site.replicas[2], site.proxies[0]]
    for machine in gone[2:]:
        machine.stop()
    for machine in (gone[1], gone[0], *gone[2:]):
        site.desk.must(f"remove-{machine.role}", machine.index)
    codes = [machine.copy_from(site.desk).cli(machine.role, machine.index).returncode for machine in gone]
    mistyped = [site.desk.cli(*words).returncode for words in (("replica", 6), ("sequencer", 3), ("proxy", 1), ("proxy", 200))]
    verdict(set(codes) == {0} and set(mistyped) == {2}, f"removed servers exited {codes}, and mistyped ones {mistyped}")


def cut_power(site: Site, destroying: list[Machine], keeping_down: list[Machine]) -> None:
    for machine in site.servers() + keeping_down:
        machine.lose_power()
    for machine in destroying:
        machine.lose_disk()
    for machine in site.servers():
        if machine not in keeping_down:
            machine.start()


def loss() -> None:
    site = Site(proxies=1, max_ttl="1s")
    old = site.proxies.pop()
    old.stop()
    site.desk.must("remove-proxy", 0)
    site.desk.must("wait-healthy")
    site.restart(site.replicas[:1])  # So its disk says that the removal was saved.
    cut_power(site, destroying=site.replicas[1:], keeping_down=[])
    site.accept_loss()
    code = old.cli("proxy", 0, seconds=15).returncode
    verdict(code == 0, f"after an accepted loss, a removed proxy exited {code}")


def lost_change() -> None:
    """An accepted loss undoes the replacement of both sequencers. A replica that knows of it returns, and at first reaches only them."""
    site = Site(replicas=5, max_ttl="1s")
    early, missing = Machine().copy_from(site.desk), site.replicas[0]
    site.restart(site.replicas[4:])  # So its disk knows of saved writes.
    site.replicas[4].lose_power()
    added = [early.add("sequencer").start() for _ in range(2)]
    for index in (0, 1):
        early.must("remove-sequencer", index)
    cut_power(site, destroying=site.replicas[1:4], keeping_down=[missing, *added])
    site.accept_loss("--destroyed", "replica-0")
    site.desk.must("shorten-wait", "--longest-ttl", "1s")
    others = ", ".join(machine.host for machine in site.replicas[1:])
    shell(f"nft 'add rule inet lab input ip saddr {{ {others} }} ip daddr {missing.host} drop'")
    need(missing.start().says("listening"), "the missing replica did not start")
    time.sleep(1)
    heal()
    healthy = site.desk.cli("wait-healthy").returncode
    change = early.persist("add-replica", "127.0.2.1:7400")
    verdict(healthy == change.returncode == 0,
            f"wait-healthy exited {healthy}, and a change with the lost file {change.returncode} {last_line(change.stderr)}")


def running_monitor() -> None:
    """The monitor sees a replica added, and then moved."""
    site = Site()
    Machine().copy_from(site.desk).spawn("monitor", "--listen", "127.0.0.1:7480")
    need(within(20, lambda: monitor_says("/readyz/all") == 200), "the monitor is not ready")
    site.replicas.append(site.desk.add("replica").start())
    site.desk.must("wait-healthy")
    site.desk.must("remove-replica", 0)
    site.replicas[3].stop(signal.SIGTERM)
    time.sleep(2)
    need(within(20, lambda: monitor_says("/readyz/all") == 503), "the monitor does not miss the added replica")
    site.replace(site.replicas[3])
    ready = bool(within(20, lambda: monitor_says("/readyz/all") == 200))
    verdict(ready, f"the monitor finds all ready: {ready}")


def shorter_names() -> None:
    """One change logs the founders' long names. The next is refused until the file has shorter ones."""
    site = Site()
    names = {machine.host: f"m{machine.index}" + f".{'x' * 50}" * 4 for machine in site.replicas}
    (FOLDER / "hosts").write_text("".join(f"{host} {name}\n" for host, name in names.items()))
    shell(f"mount --bind {FOLDER}/hosts /etc/hosts")

    def rename(new_names: dict[str, str]) -> None:
        for old, new in new_names.items():
            site.desk.edit(f'"{old}:', f'"{new}:')
    rename(names)
    site.desk.add("proxy")
    words = ("add-replica", "m3" + f".{'x' * 50}" * 4 + ":7400")
    need(within(20, lambda: "use shorter names" in site.desk.cli(*words).stderr), "the addition was not refused")
    rename({name: host for host, name in names.items()})
    run = site.desk.persist(*words)
    verdict(run.returncode == 0, f"with shorter names, add-replica exited {run.returncode} {last_line(run.stderr)}")


def replaced_machine() -> None:
    """D34: a replaced machine boots again with its old file. Another replica then loses its disk."""
    site = Site()
    old, emptied = site.replicas[2], site.replicas[0]
    site.replace(old)
    for step in ("wait-healthy", "handover", "wait-healthy"):
        site.desk.must(step)
    old.lose_power()
    old.start()
    for _ in range(3):
        emptied.lose_power()
        emptied.lose_disk()
        emptied.start()
        if not within(25, lambda: site.desk.cli("status").stdout.count("verified  yes") == 3):
            verdict(False, "the emptied replica does not vote")
        site.desk.must("wait-healthy")
    verdict(True, "the emptied replica votes again")


{"running-monitor": running_monitor, "shorter-names": shorter_names, "replaced-machine": replaced_machine,
 "repeated": repeated, "old-address": old_address, "old-addresses": old_addresses, "pending-move": pending_move,
 "moved-proxy": lambda: moved_proxy(False), "heard-elsewhere": lambda: moved_proxy(True), "unmoved-proxies": unmoved_proxies,
 "moved-back-by-hand": moved_back_by_hand, "spare-starts-first": spare_starts_first,
 "added-replica": lambda: added_with_old_address("replica"), "added-sequencer": lambda: added_with_old_address("sequencer"),
 "moved-back": moved_back, "added-again-twice": lambda: added_again(True), "rotation-after-a-removal": rotation_after_a_removal,
 "commands": commands, "monitor": monitor, "addresses": addresses, "proxies": proxies, "removed": removed, "loss": loss,
 "lost-change": lost_change, "seven": seven, "added-again": added_again, "added-during-a-wait": added_during_a_wait}[sys.argv[1]]()
