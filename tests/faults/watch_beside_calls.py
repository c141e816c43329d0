"""W1: a client's watch goes on while the client's own calls use up its connection's rate."""
import threading

from lab import *

cluster = Cluster()
cluster.must("set-principal", "default", "--connection-rate", 200)
busy, other = cluster.client(), cluster.client()
watch = busy.watch("machine/")
seen: list[str] = []


def read_for_ever() -> None:
    while True:
        with contextlib.suppress(tidelock.Error):
            busy.get("x")


def watch_for_ever() -> None:
    while True:
        with contextlib.suppress(tidelock.Error):
            seen.extend(change.name for change in watch.next())


def is_seen(name: str) -> bool:
    with other.acquire(name, ttl=600):
        return bool(within(15, lambda: name in seen))


threading.Thread(target=watch_for_ever, daemon=True).start()
need(is_seen("machine/first"), "the watch does not work")
for _ in range(0 if CONTROL else 16):
    threading.Thread(target=read_for_ever, daemon=True).start()
time.sleep(2)
verdict(all(is_seen(f"machine/{number}") for number in range(5)), f"the watch saw {sorted(set(seen))}")
