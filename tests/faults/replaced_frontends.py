"""M1: every frontend that quiet clients know is replaced, twice over, and they carry on.

usage: replaced_frontends.py sequencers|proxies|restarted|paused|gateways
"""
import http.client

from lab import *

CASE = sys.argv[1]
ROLE = "proxy" if CASE == "proxies" else "sequencer"
cluster = Cluster(with_proxies(2) if ROLE == "proxy" else None)
first_file = shutil.copy(cluster.config, cluster.folder / "first.toml")
present = dict(enumerate([8000, 8001] if ROLE == "proxy" else cluster.client_ports()))  # The oldest is first.


def replace(count: int) -> None:
    for port in range(7600, 7600 + (0 if CONTROL else count)):
        added = cluster.must(f"add-{ROLE}", f"127.0.0.1:{port}", f"127.0.0.1:{port + 100}")
        new = int(re.findall(rf"added {ROLE} (\d+)", added)[0])
        present[new] = port
        cluster.start([(ROLE, new)])
        cluster.must("wait-healthy")
        remove(next(iter(present)))


def remove(old: int) -> None:
    port = present.pop(old)
    need(within(30, lambda: cluster.cli(f"remove-{ROLE}", old).returncode == 0), "the removal failed")
    need(within(30, lambda: f"127.0.0.1:{port} " not in shell("ss -Huan")), "the removed server runs on")


def ask_gateway(port: int, path: str, key: str = "client.key") -> bool:
    bearer = (cluster.folder / key).read_text().strip()
    with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as link:
        link.request("GET", path, headers={"Authorization": f"Bearer {bearer}"})
        return link.getresponse().status == 200
    return False


if CASE == "gateways":
    # One has been called, but keeps the first file. The other has the new file, but has never been called.
    cluster.must("add-principal", "other", cluster.folder / "other.key", "--hold", "")
    for port, file in ((7481, first_file), (7482, cluster.config)):
        cluster.spawn("gateway", "--config", file, "--listen", f"127.0.0.1:{port}", log=f"gateway-{port}")
        need(within(30, lambda port=port: ask_gateway(port, "/readyz")), "a gateway is not ready")
    need(within(30, lambda: ask_gateway(7481, "/v1/get?name=x")), "the first key is not served")
    replace(2)
    served = [bool(within(10, lambda call=(port, path): ask_gateway(*call, "other.key")))
              for port in (7481, 7482) for path in ("/readyz", "/v1/get?name=x")]
    verdict(all(served), f"ready and serving: {served}")

if CASE == "cut-off-gateway":
    gateway = cluster.spawn("gateway", "--listen", "127.0.0.1:7481", "--threads", 1, "--timeout", "1s", log="gateway")
    need(within(30, lambda: ask_gateway(7481, "/v1/get?name=x")), "the key is not served")
    gateway.send_signal(signal.SIGSTOP)  # Or it would get around the cut with a new port.
    cut(need(re.findall(rf":(\d+) .*pid={gateway.pid},", shell("ss -Huanp")), "the gateway has no port"))
    replace(2)
    heal()
    gateway.send_signal(signal.SIGCONT)
    served = within(20, lambda: ask_gateway(7481, "/v1/get?name=x"))
    verdict(served, f"the key that was in use is {'served' if served else 'not served'}")

if CASE == "paused":
    holder = cluster.spawn("acquire", "printer", "--hold", "--ttl", "10m", "--config", first_file, log="holder")
    need(within(30, lambda: tidelock.Client(first_file).get("printer").holders), "no grant")
    holder.send_signal(signal.SIGSTOP)
    cut(need(re.findall(rf":(\d+) .*pid={holder.pid},", shell("ss -Huanp")), "the holder has no port"))  # As its machine would be.
    replace(2)
    heal()
    holder.send_signal(signal.SIGCONT)
    holder.send_signal(signal.SIGTERM)
    released = bool(within(5, lambda: not tidelock.Client(cluster.config).get("printer").holders))
    verdict(released, f"the holder's release reached the cluster: {released}")

quiet = tidelock.Client(first_file)
if ROLE == "proxy":
    own = re.findall(r":(\d+) .*pid=1,", shell("ss -Huanp"))  # A firewall keeps it from the sequencers.
    cut(need(own, "the client has no port"), cluster.client_ports())
lease = need(within(30, lambda: quiet.acquire("printer", ttl=600)), "no grant")
if CASE == "restarted":
    # The sequencers forget the client, and hear of it again only when it checks in.
    for pid in [cluster.pid("sequencer", index) for index in present]:
        os.kill(pid, signal.SIGKILL)
    need(within(30, lambda: cluster.cli("wait-healthy").returncode == 0), "the sequencers did not come back")
    time.sleep(12)
replace(2 if CASE == "restarted" else 4)
answered = [bool(within(10, lambda client=client: client.get("printer").holders))
            for client in (tidelock.Client(first_file), quiet)]
verdict(all(answered) and lease.safe, f"a new client and the quiet one are answered: {answered}")
