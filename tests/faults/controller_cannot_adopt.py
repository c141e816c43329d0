"""A controller starts again in another process namespace, so it cannot adopt its running sequencers, and each one that
it starts finds its port taken. That is no reason to replace the sequencer that works."""
import os
import signal
import subprocess

from lab import BINARY, CONTROL, Cluster, need, verdict, within

cluster = Cluster()
os.kill(cluster.pid("controller", 0), signal.SIGKILL)
os.wait()
log = cluster.folder / "successor.log"
with open(log, "w") as file:
    elsewhere = [] if CONTROL else ["unshare", "--pid", "--fork"]
    subprocess.Popen([*elsewhere, BINARY, "controller", "0"], env=cluster.env, stderr=file)

event, times = ("adopted sequencer", 2) if CONTROL else ('event="sequencer exited"', 20)
need(within(60, lambda: log.read_text().count(event) >= times), f"the log has too few of: {event}")
orders = log.read_text().count("reason=sequencer_exited")
verdict(orders == 0, f"the controller ordered {orders} takeovers for a sequencer that had not exited")
