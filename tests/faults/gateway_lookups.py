"""A gateway that the cluster routes asks its name server seldom, and asks again as soon as its frontends fall silent."""
import re
import socket
import threading
import time
import urllib.request

from lab import FOLDER, Cluster, drop, expect, need, shell, verdict, within

queries = []


def serve_names():
    """Every name has the IPv4 address 127.0.0.1, and no other."""
    while True:
        query, sender = name_server.recvfrom(512)
        end = query.index(b"\0", 12) + 5
        wants_ipv4 = query[end - 4:end - 2] == b"\0\1"
        queries.extend([time.monotonic()] * wants_ipv4)
        record = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4\x7f\0\0\1" * wants_ipv4
        name_server.sendto(query[:2] + b"\x81\x80\0\1\0" + bytes([wants_ipv4]) + b"\0\0\0\0" + query[12:end] + record, sender)


def get():
    key = (cluster.folder / "client.key").read_text().strip()
    request = urllib.request.Request("http://127.0.0.1:7481/v1/get?name=printer", headers={"Authorization": f"Bearer {key}"})
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30).status == 200
    except OSError:
        return False


name_server = socket.socket(type=socket.SOCK_DGRAM)
name_server.bind(("127.0.0.1", 53))
threading.Thread(target=serve_names, daemon=True).start()
for name, text in (("resolv.conf", "nameserver 127.0.0.1\n"), ("nsswitch.conf", "hosts: dns\n")):
    (FOLDER / name).write_text(text)
    shell(f"mount --bind {FOLDER / name} /etc/{name}")
cluster = Cluster()
named = cluster.folder / "named.toml"
named.write_text(cluster.config.read_text().replace('client_address = "127.0.0.1', 'client_address = "frontends.test'))
cluster.spawn("gateway", "--config", named, "--threads", 1, "--timeout", "2s", log="gateway")
need(within(30, get) and queries, "the gateway does not serve under a name")

time.sleep(3)
queries.clear()
time.sleep(30)  # It is idle, and would ask every 10 s.
expect(not queries, f"the gateway made {len(queries)} lookups in 30 s")
expect("no frontend answers" not in (cluster.folder / "gateway.log").read_text(), "an idle gateway complained")
drop(receivers=re.findall(r"frontends.test:(\d+)", named.read_text()))
get()
verdict(within(10, lambda: queries), f"in a silence, the gateway made {len(queries)} lookups")
