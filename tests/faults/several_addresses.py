"""Each server's name has several addresses, and it listens on one that is not the lowest. The others lead to a closed
port, to silence, or nowhere. Servers, commands and the gateway must find the right one, and say why they cannot."""
import json
import sys
import urllib.request

from lab import FOLDER, Cluster, expect, shell, verdict, within
from machines import Machine, SpreadCluster

IPV6 = sys.argv[1] == "ipv6"
shell("ip link add lan type bridge mcast_snooping 0 && ip address add 10.0.0.1/24 dev lan && ip link set lan up")
shell("ip address add fd00::1/64 dev lan nodad")
closed = Machine(2)  # It runs no server. Nobody has 10.0.0.3, and no route leads to 192.0.2.1 or 2001:db8::1.
closed.shell("sysctl -qw net.ipv4.icmp_ratelimit=0")
machines = {("replica", index): Machine(10 + index, IPV6) for index in range(3)}
machines |= {("sequencer", index): Machine(20 + index, IPV6) for index in range(2)}
hosts, sources = FOLDER / "hosts", FOLDER / "nsswitch.conf"
hosts.write_text("".join(f"{address} {role}{index}.test\n" for (role, index), machine in machines.items()
                         for address in ("192.0.2.1", "10.0.0.2", "10.0.0.3", "2001:db8::1", machine.host.strip("[]"))))
sources.write_text("hosts: files\n")
shell(f"mount --bind {hosts} /etc/hosts && mount --bind {sources} /etc/nsswitch.conf")


class NamedCluster(Cluster):
    def __init__(self):
        self.folder = FOLDER / "cluster"
        self.folder.mkdir()
        self.config = self.folder / "tidelock.toml"
        self.env = {"PATH": "/usr/bin:/bin", "TIDELOCK_CONFIG": str(self.config), "RESOLV_MULTI": "on"}
        self.config.write_text(
            'cluster_id = "lab"\ncluster_key = "cluster.key"\nclient_key = "client.key"\n'
            + "".join(f'[[replicas]]\naddress = "replica{index}.test:7400"\ndata = "replica-{index}"\n' for index in range(3))
            + "".join(f'[[sequencers]]\nclient_address = "sequencer{index}.test:7405"\npeer_address = "sequencer{index}.test:7406"\n'
                      for index in range(2)))

    run_on = SpreadCluster.run_on


cluster = NamedCluster()
cluster.machines = machines
for index in range(3):
    flags = ["--replica", index] if index else ["--first"]
    expect(cluster.run_on(("replica", index), "init", *flags).wait() == 0, "init failed")
wildcard = ["--listen", "[::]" if IPV6 else "0.0.0.0"]
running = {server: cluster.run_on(server, *server, *(wildcard if server == ("replica", 2) else [])) for server in machines}
expect(cluster.cli("wait-healthy", seconds=60).returncode == 0, f"the cluster is not healthy: {cluster.cli('status').stdout}")
token = json.loads(cluster.must("acquire", "printer", "--ttl", "10m", "--json"))["token"]

cluster.spawn("gateway", log="gateway")


def gateway_says(path):
    key = (cluster.folder / "client.key").read_text().strip()
    request = urllib.request.Request(f"http://127.0.0.1:7481{path}", headers={"Authorization": f"Bearer {key}"})
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30).status
    except OSError as error:
        return getattr(error, "code", None)


expect(within(30, lambda: gateway_says("/readyz") == 200), "the gateway is not ready")
expect(within(30, lambda: gateway_says("/v1/get?name=printer") == 200), "the gateway does not serve")

leader = cluster.status()["leader"]
running["replica", leader].kill()
expect(within(30, lambda: cluster.cli("validate", "printer", token).returncode == 0), "no other replica took over")
said = cluster.cli("status").stdout
own = f"{machines['replica', leader].host}:7400"
for words in (f"nothing listens at {own}", "no answer from 10.0.0.3:7400", "192.0.2.1: Network is unreachable"):
    expect(words in said or within(10, lambda words=words: words in cluster.cli("status").stdout), f"status lacks '{words}': {said}")

for index in range(2):
    running["sequencer", index].kill()
log = cluster.folder / "gateway.log"
complaints = log.read_text().count("no frontend answers")
gateway_says("/v1/get?name=printer")
expect(within(10, lambda: log.read_text().count("no frontend answers") > complaints), "the gateway logged no silence")
elsewhere = cluster.cli("replica", 0)
verdict("sequencer0.test:7405 at 10.0.0.2, 10.0.0.3" in log.read_text() and "none of its addresses, which are 10.0.0.2, 10.0.0.3" in elsewhere.stderr,
        f"{log.read_text().splitlines()[-1]} {elsewhere.stderr}")
