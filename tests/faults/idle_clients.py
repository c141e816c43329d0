"""D19: idle clients are evicted after `client_idle`, and that costs no lease and no later call.

CONTROL=1 leaves the limit at five minutes, so that nobody is evicted.
"""
import dataclasses

from lab import *

cluster = Cluster()


def connect(principal: str) -> tidelock.Client:
    cluster.must("add-principal", principal, cluster.folder / f"{principal}.key", "--hold", "", "--max-clients", 1)
    return tidelock.Client(dataclasses.replace(config, key_file=cluster.folder / f"{principal}.key"))


def clients_of(principal: str) -> int:
    rows = map(json.loads, cluster.must("principals", "--json").splitlines())
    return next(row["clients"] for row in rows if row["name"] == principal)


config = tidelock.Config.load(cluster.config)
earlier, idler, holder = map(connect, ["earlier", "idler", "scripts"])
earlier.acquire("earlier", ttl=60).release()
if not CONTROL:
    cluster.must("set-limit", "client_idle", "3s")

# A running client keeps its identity until the longest TTL that it was granted has passed.
idler.renew(idler.acquire("brief", ttl=5, auto_renew=False).detach())

# The holder has the only place, so a script is a guest. This one is killed, and says no Goodbye.
lease = holder.acquire("kept", ttl=100).detach()
script = f"""import os, sys; sys.path.insert(0, {str(PACKAGES)!r}); import tidelock
client = tidelock.Client()
client.renew(tidelock.Handle.parse({lease.text()!r})); os.kill(os.getpid(), 9)"""
key = {"TIDELOCK_KEY": str(cluster.folder / "scripts.key")}
need(subprocess.run([sys.executable, "-c", script], env=cluster.env | key).returncode == -9, "the script failed")

evicted = within(1 if CONTROL else 60, lambda: clients_of("idler") == 0 and clients_of("scripts") <= 1)
kept = clients_of("earlier") == 1  # A present client keeps the longer time.
renewed = cluster.cli("renew", lease.text(), "--key", key["TIDELOCK_KEY"]).returncode == 0
idler.acquire("later", ttl=60).release()
verdict(bool(evicted) != CONTROL and kept and renewed, f"evicted={bool(evicted)} earlier_kept={kept} renewed={renewed}")
