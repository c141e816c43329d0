"""Observers report a leader's new value, though its token stays the same. The command uses the C++ observer."""
from lab import *

cluster = Cluster()
client = cluster.client()
term = client.campaign("leader", ttl=600, value=b"first")
observation = client.observe("leader")
need(observation.next().value == b"first", "Python does not see the leader")
cluster.spawn("observe", "leader", log="observer")
log = cluster.folder / "observer.log"
need(within(30, lambda: "first" in log.read_text()), "the command does not see the leader")
if CONTROL:
    term.release()
    term = client.campaign("leader", ttl=600, value=b"second")
else:
    term.set_value(b"second")

command = bool(within(15, lambda: "second" in log.read_text()))
began = time.monotonic()
leader = observation.next(wait=15)  # At the end of its wait it gives the present leader, news or not.
python = leader.value == b"second" and time.monotonic() - began < 14
verdict(command and python, f"the new value was reported by: command={command} python={python}")
