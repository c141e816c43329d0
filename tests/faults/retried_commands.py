"""P5b: a script that retries a command through an outage is served when that is over.

Its principal has room for three clients, and the script runs one at a time. The control has no outage.
"""
from lab import *

cluster = Cluster()
cluster.must("set-principal", "default", "--max-clients", 3)
leader = cluster.leader()
paused = [] if CONTROL else [cluster.pid("replica", index) for index in range(5) if index != leader][:3]
for pid in paused:
    os.kill(pid, signal.SIGSTOP)
for _ in range(6):
    cluster.cli("acquire", "job", "--timeout", "500ms")
for pid in paused:
    os.kill(pid, signal.SIGCONT)
served = within(15, lambda: cluster.cli("acquire", "other").returncode == 0)
verdict(served, f"the next command is {'served' if served else 'refused for 15 s'}")
