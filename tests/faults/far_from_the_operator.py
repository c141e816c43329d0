"""D33, D70. The operator's round trip to one replica takes this many milliseconds, and failure_timeout is over three
times that. `wait-healthy` and the monitor must hear the replica. usage: far_from_the_operator.py MILLISECONDS"""
import collections
import select
import socket
import sys
import threading
import time
import tomllib

from lab import CONTROL, Cluster, verdict, within
from machines import monitor_says

ROUND_TRIP = 0 if CONTROL else int(sys.argv[1]) / 1000


def relay(front, replica):
    """Holds up each inquiry, and gives each answer to whoever asked last."""
    held, asker = collections.deque(), None
    while True:
        if select.select([front], [], [], 0.005)[0]:
            datagram, sender = front.recvfrom(2000)
            if sender == replica:
                front.sendto(datagram, asker)
            else:
                asker = sender
                held.append((time.monotonic() + ROUND_TRIP, datagram))
        while held and held[0][0] <= time.monotonic():
            front.sendto(held.popleft()[1], replica)


cluster = Cluster(lambda text: text + '\n[tuning]\nfailure_timeout = "2s"\n')
text = cluster.config.read_text()
address = tomllib.loads(text)["replicas"][4]["address"]
host, _, port = address.rpartition(":")
front = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
front.bind((host, 9000))
threading.Thread(target=relay, args=(front, (host, int(port))), daemon=True).start()
far = cluster.folder / "far.toml"
far.write_text(text.replace(f'"{address}"', f'"{host}:9000"'))

code = cluster.cli("wait-healthy", "--config", far).returncode
cluster.spawn("monitor", "--config", far, log="monitor")
heard = code == 0 and within(20, lambda: monitor_says("/readyz/replica-4") == 200)
verdict(heard, f"wait-healthy exited {code}, and the monitor {'hears' if heard else 'was not seen to hear'} the replica")
