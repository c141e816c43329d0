"""D27: `status`, `wait-healthy` and the metrics warn of a volume that another program fills, before the replica needs the room."""
import http.client
import re
import signal

from lab import CONTROL, expect, need, shell, verdict, within
from separate_files import Site

site = Site()
desk, replica = site.desk, site.replicas[1]
replica.stop(signal.SIGTERM)
shell(f"mount -t tmpfs -o size=4g volume {replica.data}")
replica.start()
desk.spawn("monitor", "--listen", "127.0.0.1:7480")
need(desk.says("listening"), "the monitor did not start")
bearer = desk.must("pass", "--metrics-only").strip()


def scrape() -> str:
    link = http.client.HTTPConnection("127.0.0.1", 7480, timeout=20)
    link.request("GET", "/metrics", headers={"Authorization": f"Bearer {bearer}"})
    return link.getresponse().read().decode()


def gauge(kind: str) -> float:
    found = within(20, lambda: re.search(rf'volume_{kind}_bytes{{.*"replica-1"}} (\S+)', scrape()))
    return float(need(found, f"there is no metric of {kind} bytes")[1])


def warnings() -> list[bool]:
    health = desk.cli("wait-healthy")
    need(health.returncode == 0, f"wait-healthy exited {health.returncode}")
    words = "replica 1 is short of disk space"
    return [words in desk.must("status"), words in health.stderr, gauge("free") < gauge("wanted")]


expect(not any(warnings()), "there is a warning about 4 GiB")
shell(f"mount -o remount,size={'4g' if CONTROL else '1g'} {replica.data}")
expect(CONTROL or within(20, lambda: all(warnings())), f"status, wait-healthy and the metrics warn: {warnings()}")
shell(f"mount -o remount,size=4g {replica.data}")
verdict(within(20, lambda: not any(warnings())), f"with room again, they warn: {warnings()}")
