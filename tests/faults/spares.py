"""Z6, N65: a spare replaces a dead replica and no other, whatever has happened since it started."""
import re
import signal
import sys
import threading
import time
import tomllib

from lab import CONTROL, heal, kill_all, last_line, need, shell, verdict, within
from separate_files import Machine, Site


def after_replace() -> None:
    site = Site(spares=1)
    site.replace(site.replicas[2])
    site.desk.must("wait-healthy")
    site.replicas[0].stop()
    done = site.spares[0].says("replacement finished")
    verdict(done, f"the spare stepped in beside a replica's new machine: {done}")


def after_zones() -> None:
    site = Site(spares=1)
    site.add_zones("abcaba")
    site.replicas[2].stop()
    acted = site.spares[0].says("replacing a dead replica", seconds=6)
    verdict(not acted, f"the spare gave its zone two of three voters: {acted}")


def begin_a_slow_replacement() -> tuple[Site, Machine]:
    """The spare stays a learner until the firewall is healed."""
    site = Site(spares=1)
    spare = site.spares[0]
    shell(f"nft add rule inet lab input ip daddr {spare.host} udp dport 7400 drop")
    site.replicas[0].stop()
    need(spare.says("event=listening"), "the spare did not step in")
    return site, spare


def emptied() -> None:
    site, spare = begin_a_slow_replacement()
    spare.stop()
    spare.lose_disk()
    heal()
    spare.start()
    done = within(30, lambda: set(site.desk.members("replica")) == {1, 2, 3})
    verdict(done, f"the replicas are {list(site.desk.members('replica'))}")


def former_machine() -> None:
    """A supervisor keeps starting the machine that had the dead replica's index before."""
    def supervise() -> None:
        while True:
            old.start().process.wait()
            time.sleep(0.2)
    site = Site(replicas=5, spares=1)
    old, spare = site.replicas[0], site.spares[0]
    spare.stop(signal.SIGTERM)
    old.stop()
    site.desk.must("remove-replica", 0)
    new = site.desk.add("replica").start()
    site.desk.must("wait-healthy")
    threading.Thread(target=supervise, daemon=True).start()
    new.stop()
    done = spare.start().says("replacement finished")
    verdict(done, f"the spare stepped in: {done}")


def share_the_key_file() -> Site:
    """The servers share the operator's key file, and the spare has its own."""
    site = Site(spares=1)
    site.share_the_key_file()
    return site


def rotation() -> None:
    site = share_the_key_file()
    spare, key = site.spares[0], "cluster.key"
    need(spare.says("standing by"), "the spare did not start")
    first = site.desk.persist("rotate-cluster-key", "--timeout", "2s")
    if first.returncode != 4 or "spare 0" not in first.stderr:
        verdict(False, f"a rotation that left the spare out exited {first.returncode} {last_line(first.stderr)}")

    def goes_on() -> bool:
        spare.copy_from(site.desk, (key,))
        return site.desk.cli("rotate-cluster-key", "--resume", "--timeout", "2s").returncode == 0
    done = bool(within(30, goes_on))
    verdict(done, f"the rotation ended once the spare had the key: {done}")


def rotation_beside_a_silent_one() -> None:
    """A spare that was removed says as little about its keys as this one."""
    site = share_the_key_file()
    site.spares[0].stop()
    run = site.desk.persist("rotate-cluster-key", "--timeout", "20s")
    verdict(run.returncode == 0, f"the rotation exited {run.returncode} {last_line(run.stderr)}")


def down_for_a_rotation() -> None:
    site = share_the_key_file()
    site.spares[0].stop()
    run = site.desk.persist("rotate-cluster-key", "--timeout", "20s")
    verdict(run.returncode != 0 and "spare 0" in run.stderr, f"a rotation that left the spare out exited {run.returncode}")


def upgraded() -> None:
    """Release 0.3.0 left a note, and added the spare as `add-replica` does."""
    site = Site(spares=1)
    spare = site.spares[0]
    spare.stop()
    site.replicas[0].stop()
    (spare.data / "replaces-0-0").touch()
    site.desk.must("add-replica", spare.address, "--data", "data")
    spare.start()
    done = within(30, lambda: set(site.desk.members("replica")) == {1, 2, 3})
    verdict(done, f"the replicas are {list(site.desk.members('replica'))}")


def dies_as_it_votes() -> None:
    """The firewall keeps the spare's orders from the replicas once it is a learner, so it cannot remove the dead one."""
    site, spare = begin_a_slow_replacement()
    ports = {line.split()[3].rpartition(":")[2] for line in shell("ss -Huanp").splitlines() if f"pid={spare.process.pid}," in line}
    shell(f"nft 'flush chain inet lab input; add rule inet lab input udp sport {{ {', '.join(ports - {'7400'})} }} drop'")
    need(within(30, lambda: site.desk.members("replica")[3]["state"] != "learner"), "the spare was not promoted")
    if not CONTROL:
        spare.stop()
    code = site.desk.cli("acquire", "printer", "--timeout", "3s").returncode
    verdict(code == 0, f"with two of the first three replicas running, acquire exited {code}")


def site_with_a_voting_spare() -> Site:
    site = Site(spares=1)
    site.replicas[0].stop()
    need(site.spares[0].says("replacement finished"), "the spare did not step in")
    return site


def removed() -> None:
    """M4: a spare that had joined is removed while it is down, and comes back with its data."""
    site = site_with_a_voting_spare()
    spare = site.spares[0]
    site.desk.add("replica").start()
    site.desk.must("wait-healthy")
    spare.stop()
    site.desk.must("remove-replica", 3)
    code = spare.cli("spare", 0, seconds=15).returncode
    verdict(code == 0, f"the removed spare exited {code}")


def starts_first() -> None:
    """A replaced machine is listed as the next spare, and starts before the servers."""
    site = site_with_a_voting_spare()
    repaired = site.replicas.pop(0)
    repaired.lose_disk()
    repaired.role, repaired.index = "spare", 1
    with open(site.desk.config, "a") as file:
        file.write(f'[[spares]]\naddress = "{repaired.address}"\ndata = "data"\nreplace_after = "2s"\n')
    for machine in site.servers():
        machine.stop()
    need(repaired.copy_from(site.desk).start().says("standing by"), "the spare did not start")
    time.sleep(1)
    for machine in site.servers():
        machine.copy_from(site.desk).start()
    site.desk.must("wait-healthy")
    site.replicas[0].stop()
    done = repaired.says("replacement finished")
    verdict(done, f"the spare that had started first stepped in: {done}")


def beside_a_lost_disk() -> None:
    """D38: two of three voters are spares, and lose their disks. The third disk is rolled back."""
    site = Site(spares=2)
    site.spares[1].stop()
    site.replicas.pop(0).stop()
    need(site.spares[0].says("replacement finished"), "the first spare did not step in")
    site.replicas.pop(0).stop()
    need(site.spares[1].start().says("replacement finished"), "the second spare did not step in")
    last = site.replicas[0]
    site.restart([last])
    last.stop()
    shell(f"cp -a {last.data} {last.folder}/image")
    last.start()
    site.desk.must("wait-healthy")
    site.desk.must("acquire", "printer")
    for machine in (last, *site.spares):
        machine.stop()
    shell(f"cp -a {last.folder}/image/. {last.data}")
    for spare in site.spares:
        spare.lose_disk()
    for machine in (last, *site.spares):
        machine.start()
    started = within(20, lambda: all(spare.log.read_text().count("event=listening") == 2 for spare in site.spares))
    if started:
        site.accept_loss()
    verdict(started, f"the emptied spares started their replicas: {started}")


def before_zones() -> None:
    site = site_with_a_voting_spare()
    site.add_zones("abcbca")
    zone = site.desk.members("replica")[3].get("zone")
    verdict(zone == "a", f"the replica that a spare of zone a became is in zone {zone}")


def new_address() -> None:
    site = site_with_a_voting_spare()
    spare, address = site.spares[0], "127.0.2.1:7400"
    spare.stop(signal.SIGTERM)
    site.desk.edit(spare.address, address)
    if not spare.copy_from(site.desk).start().says("`tidelock members --save`, correct the address of replica 3"):
        verdict(False, last_line(spare.log.read_text()))
    site.desk.must("members", "--save")
    site.desk.edit(spare.address, address)
    for machine in site.servers():
        machine.copy_from(site.desk)
    run = site.desk.persist("replace", 3)
    verdict(run.returncode == 0, f"after the steps that the spare advised, replace exited {run.returncode} {last_line(run.stderr)}")


def new_address_alone() -> None:
    """Every file has the spare's new address, and none lists the replica that it became."""
    site = site_with_a_voting_spare()
    del site.replicas[0]
    site.desk.edit(site.spares[0].address, "127.0.2.1:7400")
    for machine in site.servers():
        machine.stop(signal.SIGTERM)
        machine.copy_from(site.desk).start()
    code = site.desk.cli("wait-healthy", seconds=8).returncode
    verdict(code == 0, f"wait-healthy exited {code}")


def new_address_beside_a_spare() -> None:
    """The other spare became a voter later, and so began with the first one's old address. Only the first restarts."""
    site = Site(spares=2)
    first, second = site.spares
    second.stop()
    site.replicas.pop(0).stop()
    need(first.says("replacement finished"), "the first spare did not step in")
    site.replicas.pop(0).stop()
    need(second.start().says("replacement finished"), "the second spare did not step in")
    site.desk.must("wait-healthy")
    site.desk.must("acquire", "printer", "--ttl", "5m")
    first.stop(signal.SIGTERM)
    first.edit(first.address, "127.0.2.1:7400")
    first.start()
    moved = within(30, lambda: site.desk.members("replica")[3]["address"] == "127.0.2.1:7400")
    codes = [site.desk.cli("wait-healthy").returncode, site.desk.cli("acquire", "printer").returncode]
    verdict(moved and codes == [0, 1], f"it moved: {bool(moved)}; wait-healthy and a rival's acquire exited {codes}")


def copy_at_a_new_address() -> None:
    """A copy of a voting spare's machine takes nothing from the original, which runs."""
    site = site_with_a_voting_spare()
    original, copy = site.spares[0], Machine("spare", 0)
    shell(f"cp -a {original.data}/. {copy.data}")
    copy.copy_from(original).edit(original.address, copy.address)
    need(copy.start().says("holds data of replica 3"), "the copy did not find its data")
    moved = copy.says("at a new address", seconds=5)
    seen = site.desk.members("replica")[3]
    verdict(not moved and seen["address"] == original.address, f"the copy moved the replica: {moved}; the members have {seen}")


def replaced_spare() -> None:
    """D34: a spare that had become a replica is replaced, and boots again with its old file. Its successor then dies."""
    site = Site(spares=2)
    old, other = site.spares
    other.stop()
    site.replicas.pop(0).stop()
    need(old.says("replacement finished"), "the first spare did not step in")
    site.desk.must("members", "--save")
    site.spares.remove(old)
    old.index = 3
    site.replicas.append(old)
    successor = site.replace(old)
    site.desk.must("wait-healthy")
    old.index = 0
    need(old.start().says("the spare cannot act"), "the old machine did not start")
    successor.stop()
    moved = old.says("at a new address", seconds=5)
    done = not moved and other.start().says("replacement finished")
    verdict(done, f"the old machine took the replica back: {moved}; the other spare stepped in: {done}")


def replaced_founder() -> None:
    """D34: a replaced machine runs its replica again, and sends to its peers. Its successor is dead."""
    site = Site(spares=1)
    old, spare = site.replicas[2], site.spares[0]
    spare.stop()
    successor = site.replace(old)
    site.desk.must("wait-healthy")
    old.start()
    successor.stop()
    done = spare.start().says("replacement finished")
    verdict(done, f"the spare stepped in: {done}")


def founders() -> None:
    """N51: max_ttl is raised between `init` and the first start, at which every replica runs as a spare."""
    home = Machine()
    home.must("init", "--first")
    first_text = home.config.read_text()
    replicas = tomllib.loads(first_text)["replicas"]
    spares = "".join(f'[[spares]]\naddress = "{each["address"]}"\ndata = "{each["data"]}"\n' for each in replicas)
    home.config.write_text(first_text + '[limits]\nmax_ttl = "1h"\n' + spares)
    for index in range(len(replicas)):
        home.spawn("spare", index)
    home.spawn("controller", 0)
    home.must("acquire", "printer", "--ttl", "1h")
    kill_all()
    shell(f"cd {home.folder} && rm -r *.key replica-* && find {home.memory} -mindepth 1 -delete")
    home.config.write_text(first_text)
    home.must("init")
    home.spawn("up")
    wait = need(within(30, lambda: re.search(r"granted for another (\d+)h", home.cli("status").stdout)), "it does not wait for hours")
    verdict(int(wait[1]) > 1, f"with the shorter max_ttl, a second cluster waits for {wait[1]} h")


{"replaced-spare": replaced_spare, "replaced-founder": replaced_founder,
 "founders": founders, "before-zones": before_zones, "new-address": new_address, "new-address-alone": new_address_alone,
 "new-address-beside-a-spare": new_address_beside_a_spare, "copy-at-a-new-address": copy_at_a_new_address,
 "after-replace": after_replace, "after-zones": after_zones, "emptied": emptied, "former-machine": former_machine, "rotation": rotation,
 "silent": rotation_beside_a_silent_one, "down-for-a-rotation": down_for_a_rotation, "upgraded": upgraded,
 "dies-as-it-votes": dies_as_it_votes, "removed": removed, "starts-first": starts_first, "beside-a-lost-disk": beside_a_lost_disk}[sys.argv[1]]()
