"""D27. Most proxies' machines on the monitor's subnet are off, so datagrams for them wait for ARP and take up the
sender's buffer. The monitor must go on hearing the live servers. It may not exceed the system's limit on buffers."""
import subprocess
import time

from lab import BINARY, CONTROL, need, shell, verdict, within
from machines import SpreadCluster, monitor_says

cluster = SpreadCluster()
entry = '[[proxies]]\nclient_address = "10.0.0.{0}:7405"\npeer_address = "10.0.0.{0}:7406"\n'
with open(cluster.config, "a") as file:
    file.writelines(entry.format(100 + index) for index in range(0 if CONTROL else 60))
shell("ip ntable change name arp_cache dev lan retrans 60000")  # So that the wait outlasts the test.
log = cluster.folder / "monitor.log"
with open(log, "w") as file:
    subprocess.Popen(["setpriv", "--bounding-set=-net_admin", BINARY, "monitor"], env=cluster.env, stderr=file)
need(within(20, lambda: monitor_says("/readyz/replica-0") == 200), "the monitor never saw replica 0")

time.sleep(25)
heard = within(20, lambda: monitor_says("/readyz/replica-0") == 200)
verdict(heard, "the monitor hears replica 0" if heard else "the monitor no longer hears replica 0")
