"""U1, M1, M3, N5, Z6: no operator's step cuts off a server or a client of 0.2.0."""
import signal
import subprocess
import sys
import time
from pathlib import Path

from lab import BINARY, FOLDER, ROOT, finish, heal, last_line, need, shell, verdict, within
from separate_files import Machine, Site

OLD = ROOT / "build-released/build/tidelock"
NEXT = ROOT / "build-released-0.3.0/build/tidelock"
if not OLD.exists():
    finish(77, "skipped: run tests/released/build tidelock")


def old_holder(site: Site) -> subprocess.Popen[bytes]:
    machine = Machine(program=OLD).copy_from(site.desk)
    machine.config.write_text(machine.config.read_text().partition("[[spares]]")[0])
    holder = machine.spawn("acquire", "printer", "--hold", "--ttl", "10m")
    need(machine.says("token="), "the old client got no lease")
    return holder


def unlisted_proxy() -> None:
    site = Site(proxies=1, program=OLD)
    site.restart(site.replicas + site.sequencers)
    site.desk.config.write_text(site.desk.config.read_text().partition("[[proxies]]")[0])
    run = site.desk.cli("upgrade", "finalize")
    verdict(run.returncode == 1 and "proxy 0" in run.stderr, f"finalize exited {run.returncode} {last_line(run.stderr)}")


def going_back() -> None:
    """A sequencer goes back while `upgrade finalize` waits for a leader."""
    site = Site(program=OLD)
    site.restart(site.servers())
    hosts = ", ".join(machine.host for machine in site.replicas)
    shell(f"nft 'add rule inet lab input ip saddr {{ {hosts} }} ip daddr {{ {hosts} }} drop'")
    need(within(20, lambda: all(each["state"] != "leader" for each in site.desk.members("replica").values())), "there is a leader")
    finalize = site.desk.spawn("upgrade", "finalize")
    time.sleep(1)
    site.sequencers[0].stop()
    site.sequencers[0].program = OLD
    site.sequencers[0].start()
    heal()
    code = finalize.wait()
    verdict(code in (1, 3) and '"rolling"' in site.desk.must("upgrade", "status", "--json"),
            f"finalize exited {code} {last_line(site.desk.log.read_text())}")


def quiet_holder(first_release: Path) -> None:
    """No frontend that runs has heard the holder, which came when the servers ran `first_release`."""
    if not first_release.exists():
        finish(77, "skipped: run tests/released/build --release 0.3.0 tidelock")
    site = Site(program=first_release)
    holder = old_holder(site)
    holder.send_signal(signal.SIGSTOP)
    site.restart(site.servers())
    site.desk.must("upgrade", "finalize")
    run = need(within(20, lambda: (it := site.desk.cli("add-replica", "127.0.2.1:7400")).returncode != 3
                      and "under way" not in it.stderr and it), "the cluster takes no change")
    if run.returncode != 1 or "release 0.2" not in run.stderr:
        verdict(False, f"beside a quiet holder, add-replica exited {run.returncode} {last_line(run.stderr)}")
    holder.kill()
    code = site.desk.persist("add-replica", "127.0.2.1:7400", "--no-old-clients").returncode
    verdict(code == 0, f"it was refused, and on the operator's word exited {code}")


def refused_spare() -> None:
    """The replica that a spare was not allowed to replace returns. Later an operator adds the spare's machine."""
    site = Site(spares=1)
    spare, holder = site.spares[0], old_holder(site)
    site.replicas[0].stop()
    need(spare.says("release 0.2"), "the spare was not refused")
    spare.stop(signal.SIGTERM)
    site.replicas[0].start()
    holder.terminate()
    holder.wait()
    site.restart(site.sequencers)
    site.desk.must("add-replica", spare.address, "--data", "data")
    spare.start()
    site.desk.must("wait-healthy")
    shrank = within(2, lambda: len(site.desk.members("replica")) < 4)
    verdict(not shrank, f"the replicas are {list(site.desk.members('replica'))}")


def shared_file(role: str = "proxy") -> None:
    site = Site()
    site.desk.add(role).start()
    run = Machine(program=OLD).copy_from(site.desk).persist("acquire", "printer")
    verdict(run.returncode == 0, f"with the file that add-{role} wrote, the old command exited {run.returncode} {last_line(run.stderr)}")


def restored() -> None:
    """N2: the old release restores a backup, and this one is the first to run those disks."""
    site, backup = Site(program=OLD), FOLDER / "backup"
    old_desk = Machine(program=OLD).copy_from(site.desk)
    old_desk.must("add-principal", "scripts", FOLDER / "scripts.key", "--hold", "scripts/")
    old_desk.must("backup", backup)
    for server in site.servers():
        server.stop()
    machine = Machine(program=OLD)
    machine.must("restore", backup)
    machine.program = BINARY
    machine.spawn("up")
    run = machine.persist("principals")
    verdict("scripts" in run.stdout, f"principals exited {run.returncode} {last_line(run.stderr)}")


def empty_all_but_the_first(site: Site) -> None:
    for replica in site.replicas[1:]:
        replica.lose_power()
        replica.lose_disk()


def ended_keys() -> None:
    """This release ends two keys, and fails to end a third. The cluster goes back, and loses those writes."""
    site = Site(program=OLD)
    keys = {name: site.desk.folder / f"{name}.key" for name in ("revoked", "rotated", "refused")}
    for name, key in keys.items():
        site.desk.must("add-principal", name, key, "--read", "printer")
    site.restart(site.servers())
    site.replicas[0].stop()
    site.desk.must("revoke-principal", "revoked")
    site.desk.must("rotate-principal", "rotated", site.desk.folder / "next.key", "--grace", "0s")
    site.desk.must("rotate-principal", "refused", site.desk.folder / "other.key", "--grace", "1h")
    run = site.desk.persist("rotate-principal", "refused", site.desk.folder / "other.key", "--grace", "1s")
    need(run.returncode == 2, f"a rotation that would cut a grace short exited {run.returncode}")
    empty_all_but_the_first(site)
    for machine in [*site.replicas, site.desk]:
        machine.program = OLD
    for replica in site.replicas:
        replica.start()
    site.accept_loss()
    codes = {name: site.desk.persist("get", "printer", "--key", key).returncode for name, key in keys.items()}
    verdict(codes == {"revoked": 2, "rotated": 2, "refused": 0}, f"with the first keys, get exited {codes}")


def suspended_key(old_frontends: bool = False) -> None:
    site = Site(program=OLD)
    site.restart(site.replicas if old_frontends else site.servers())
    empty_all_but_the_first(site)
    for replica in site.replicas[1:]:
        replica.start()
    site.accept_loss()
    old = Machine(program=OLD).copy_from(site.desk)
    old.must("write-principal-key", "default", old.folder / "written.key")
    code = site.desk.persist("get", "printer", "--key", old.folder / "written.key").returncode
    verdict(code == 2, f"with the key that the old command wrote for a suspended principal, get exited {code}")


{"ended-keys": ended_keys, "suspended-key": suspended_key, "old-frontends": lambda: suspended_key(True),
 "unlisted-proxy": unlisted_proxy, "going-back": going_back, "early-holder": lambda: quiet_holder(OLD),
 "late-holder": lambda: quiet_holder(BINARY), "unmarked-holder": lambda: quiet_holder(NEXT), "refused-spare": refused_spare,
 "restored": restored, "shared-file": shared_file, "sequencers-file": lambda: shared_file("sequencer")}[sys.argv[1]]()
