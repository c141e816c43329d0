"""D34, D71: with `multicast`, a sequencer counts a replica only if that is the machine at the replica's address."""
import signal
import sys
import time

from lab import need, verdict, within
from machines import Machine, SpreadCluster
from separate_files import Site

GROUP = 'multicast = "239.1.1.1:7399"'
CALM = 'failure_timeout = "200ms"'


def replaced() -> None:
    """A replaced machine runs again, and its successor is down. Another replica then stops cleanly, and reboots."""
    site = Site()
    for machine in (*site.servers(), site.desk):
        machine.edit("[limits]", f"{GROUP}\n[limits]")
    site.retune(CALM)
    site.desk.edit("[tuning]\n", f"[tuning]\n{CALM}\n")
    site.desk.must("wait-healthy")
    old, rebooted = site.replicas[2], site.replicas[0]
    successor = site.replace(old)
    site.desk.must("wait-healthy")
    old.log.write_text("")
    need(old.start().says("event=listening"), "the old machine did not start")
    site.desk.must("wait-healthy")
    successor.stop()
    time.sleep(4)  # A replica counts as up for about ten timeouts after its last word, and nothing tells when they end.
    site.desk.must("acquire", "printer")
    rebooted.stop(signal.SIGTERM)
    rebooted.lose_power()
    rebooted.start()
    served = within(30, lambda: site.desk.cli("get", "printer", "--timeout", "1s").returncode == 0)
    verdict(bool(served), f"the disk was parked: {rebooted.says('disk parked', seconds=0.1)}; the group served again: {bool(served)}")


def other_source() -> None:
    """Each replica listens on 0.0.0.0, and sends from another address than the listed one."""
    def send_from_another_address(machine: Machine) -> None:
        if machine.number < 20:
            other = f"10.0.0.{100 + machine.number}"
            machine.shell(f"ip address add {other}/24 dev eth0 && ip route replace 10.0.0.0/24 dev eth0 src {other}")
    cluster = SpreadCluster(GROUP, prepare=send_from_another_address, serve_flags=["--listen", "0.0.0.0"])
    code = cluster.cli("acquire", "printer").returncode
    verdict(code == 0, f"acquire exited {code}")


{"replaced": replaced, "other-source": other_source}[sys.argv[1]]()
