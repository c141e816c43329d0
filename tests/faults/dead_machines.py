"""P5b. Two followers' machines are off, on the other servers' subnet, and the servers have the socket buffers of a stock
kernel. Datagrams for those machines wait for ARP: here for 30 s instead of 3, and as many as for ten machines. Every call
must still be answered, and `status` must hear every server that runs. usage: dead_machines.py [ipv6]"""
import asyncio
import os
import signal
import sys

from lab import CONTROL, FOLDER, need, shell, tidelock, verdict
from machines import SpreadCluster

# net.core.wmem_max is not a namespace's own.
(FOLDER / "stock.c").write_text("""
#include <errno.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
int setsockopt(int fd, int level, int name, const void* value, socklen_t size) {
  const int most = 212992;
  if (level == SOL_SOCKET && name == SO_SNDBUFFORCE) return errno = EPERM, -1;
  if (level == SOL_SOCKET && name == SO_SNDBUF && *(const int*)value > most) value = &most;
  return syscall(SYS_setsockopt, fd, level, name, value, size);
}
""")
shell(f"cc -shared -fPIC -o {FOLDER}/stock.so {FOLDER}/stock.c")


class StockCluster(SpreadCluster):
    def run_on(self, server, *words):
        self.env["LD_PRELOAD"] = "" if CONTROL else f"{FOLDER}/stock.so"
        return super().run_on(server, *words)


FAMILY = "ipv6" if "ipv6" in sys.argv else "ipv4"
cluster = StockCluster('tuning = { failure_timeout = "200ms" }', ipv6=FAMILY == "ipv6")
leader = cluster.leader()
dead = {index: cluster.pid("replica", index) for index in [index for index in range(5) if index != leader][:2]}
for index, pid in dead.items():
    os.kill(pid, signal.SIGKILL)
    shell(f"ip link set port{10 + index} down")
for machine in cluster.machines.values():
    machine.shell(f"echo 10000 > /proc/sys/net/{FAMILY}/neigh/eth0/retrans_time_ms")
    machine.shell(f"echo 1000000 > /proc/sys/net/{FAMILY}/neigh/eth0/unres_qlen_bytes")
    for index in dead:  # As happens by itself within a minute.
        machine.shell(f"ip -{FAMILY[-1]} neigh flush {cluster.machines['replica', index].host.strip('[]')}")


async def work():
    async with tidelock.AsyncClient(cluster.config) as client:
        for turn in range(100):
            await asyncio.gather(*(client.acquire(f"job/{turn}/{each}", ttl=60, value=b"v" * 200, auto_renew=False)
                                   for each in range(20)))
            await asyncio.sleep(0.03)


try:
    asyncio.run(work())
except tidelock.Error as error:
    verdict(False, str(error))
counters = "Udp6SndbufErrors" if FAMILY == "ipv6" else "UdpSndbufErrors"
full = sum(int(machine.shell(f"nstat -asz {counters}").split()[-2]) for machine in cluster.machines.values())
need(full > 0 or CONTROL, "no buffer was ever full")
heard = sum("pid" in each for role in ("replicas", "sequencers") for each in cluster.status()[role])
verdict(heard == 5, f"every call was answered, though a buffer was full {full} times, and status hears {heard} servers")
