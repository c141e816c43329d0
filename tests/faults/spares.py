"""Z6, N65: a spare replaces a dead replica and no other, whatever has happened since it started."""
import signal
import sys
import threading
import time

from lab import CONTROL, heal, last_line, need, shell, verdict, within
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


def rotation() -> None:
    """The servers share the operator's key file, and the spare has its own."""
    site = Site(spares=1)
    spare, key = site.spares[0], "cluster.key"
    for machine in site.replicas + site.sequencers:
        (machine.folder / "link").symlink_to(site.desk.folder / key)
        (machine.folder / "link").rename(machine.folder / key)
    first = site.desk.persist("rotate-cluster-key", "--timeout", "2s")
    if first.returncode != 4 or "spare 0" not in first.stderr:
        verdict(False, f"a rotation that left the spare out exited {first.returncode} {last_line(first.stderr)}")

    def goes_on() -> bool:
        spare.copy_from(site.desk, (key,))
        return site.desk.cli("rotate-cluster-key", "--resume", "--timeout", "2s").returncode == 0
    done = bool(within(30, goes_on))
    verdict(done, f"the rotation ended once the spare had the key: {done}")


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


{"after-replace": after_replace, "after-zones": after_zones, "emptied": emptied, "former-machine": former_machine, "rotation": rotation,
 "dies-as-it-votes": dies_as_it_votes}[sys.argv[1]]()
