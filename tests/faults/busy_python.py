"""P7a: a Python process with 1,000 leases of 3 s stays safe while eight of its threads compute.

The cluster is healthy. In the control the threads sleep instead.
With the argument `native`, they call a C function that keeps the interpreter's lock for 4 s.
Without it, the verdict depends on the machine's speed, so `make promises` runs that case and cases.txt does not.
"""
import ctypes
import threading

from lab import *

LEASES, THREADS = 1000, 8
cluster = Cluster()
client, lapsed = cluster.client(), set()
leases = [client.acquire(f"machine/{index}", ttl=3, wait=60) for index in range(LEASES)]
end = time.monotonic() + 12


def work(mine):
    while time.monotonic() < end and not lapsed:
        if sys.argv[1:] == ["native"] and not CONTROL:
            ctypes.PyDLL(None).sleep(4)
        lapsed.update(lease for lease in mine if not lease.safe)
        time.sleep(0.01) if CONTROL else sum(number * number for number in range(400_000))


threads = [threading.Thread(target=work, args=(leases[index::THREADS],)) for index in range(THREADS)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
verdict(not lapsed, f"of {LEASES} leases, {len(lapsed)} stopped being safe")
