"""D70. There are 990 principals, and each read takes 200 ms, as with slow disks. The monitor must not say that it has
stopped looking at the cluster."""
import select
import signal
import socket
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from lab import CONTROL, Cluster, need, verdict, within
from machines import monitor_says

DELAY = 0 if CONTROL else 0.2


def relay(front, sequencer):
    """Holds up each answer. Each of the monitor's clients gets a socket of its own."""
    backs, held = {}, []
    while True:
        for ready in select.select([front, *backs.values()], [], [], 0.005)[0]:
            datagram, sender = ready.recvfrom(2000)
            if ready is front:
                if sender not in backs:
                    backs[sender] = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
                backs[sender].sendto(datagram, sequencer)
            else:
                client = next(client for client, back in backs.items() if back is ready)
                held.append((time.monotonic() + DELAY, datagram, client))
        while held and held[0][0] <= time.monotonic():
            front.sendto(*held.pop(0)[1:])


def add(index):
    return cluster.cli("add-principal", f"scheduler-{index}", f"/dev/shm/key-{index}", "--hold", f"queue/{index}/").returncode


signal.alarm(400)  # Adding them takes long on a loaded machine.
cluster = Cluster()
with ThreadPoolExecutor(12) as pool:
    need(list(pool.map(add, range(990))).count(0) > 900, "too few principals were added")
text = cluster.config.read_text()
for index, entry in enumerate(tomllib.loads(text)["sequencers"]):
    host, _, port = entry["client_address"].rpartition(":")
    front = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    front.bind((host, 9000 + index))
    threading.Thread(target=relay, args=(front, (host, int(port))), daemon=True).start()
    text = text.replace(f'"{host}:{port}"', f'"{host}:{9000 + index}"')
slow = cluster.folder / "slow.toml"
slow.write_text(text)

cluster.spawn("monitor", "--config", slow, log="monitor")
stale = within(45, lambda: monitor_says("/healthz") == 503)
verdict(not stale, "the monitor says that it has stopped looking" if stale else "the monitor kept looking")
