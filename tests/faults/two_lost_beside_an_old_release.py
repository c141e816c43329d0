"""D26: after a power cut, two empty disks wait for `trust-disks`, though some replicas still run release 0.2.0.

The arguments name the replicas that run this code. With DEAF=1, those cannot hear the empty replica 3.
With INIT=1, a second `init` makes the disk of replica 3. With REPLACED=1, that disk is a copy from before it was rebuilt.
With MARKER=1, replica 2 keeps its marker.
"""
import lab
from lab import *

OLD, NEW = ROOT / "build-released/build/tidelock", BINARY
if not OLD.exists():
    finish(77, "skipped: run tests/released/build tidelock")
upgraded = range(5) if CONTROL else [*map(int, sys.argv[1:])]
lab.BINARY = Cluster.program = OLD
cluster = Cluster()
lease = json.loads(cluster.must("acquire", "printer", "--ttl", "10m", "--timeout", "15s", "--json"))
if os.environ.get("REPLACED"):
    kill_all()
    shell(f"cp -a {cluster.disks[3]} {FOLDER}/replaced && find {cluster.disks[3]} -mindepth 1 -delete")
    cluster.start(cluster.servers)
    cluster.must("wait-healthy")
ports = [cluster.ports(*replica) for replica in cluster.replicas]
kill_all()
if os.environ.get("MARKER"):
    shell("find /dev/shm -type f ! -name '*-replica-2-*' -delete")
else:
    forget_memory()
for disk in cluster.disks[3:]:
    shell(f"find {disk} -mindepth 1 -delete")
if os.environ.get("INIT"):
    for note in cluster.config.parent.glob("*.disks*"):
        note.unlink()
    cluster.must("init", "--replica", "3")
if os.environ.get("REPLACED"):
    shell(f"cp -a {FOLDER}/replaced/. {cluster.disks[3]}")
if os.environ.get("DEAF"):
    drop(ports[3], set().union(*(ports[index] for index in upgraded)))
for server in cluster.servers:
    lab.BINARY = OLD if server in cluster.replicas and server[1] not in upgraded else NEW
    cluster.start([server])
Cluster.program = NEW
if cluster.cli("get", "printer", "--timeout", "5s").returncode == 0:
    verdict(False, "the group resumed without the order")


def give_the_order() -> bool:
    code = re.search(r"--confirm (\w+)", cluster.cli("trust-disks").stderr)
    return code is not None and cluster.cli("trust-disks", "--confirm", code[1]).returncode == 0


kept = within(40, give_the_order) and cluster.cli("validate", "printer", lease["token"], "--timeout", "15s").returncode == 0
verdict(kept, f"the group waited, and had the lease after the order: {kept}")
