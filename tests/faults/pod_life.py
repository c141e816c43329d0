"""The manifests' pods start as docs/kubernetes.md says, and a lease survives what Kubernetes does to them, with no operator.
usage: pod_life.py STORY..."""
import json
import shutil
import signal
import sys
import urllib.request

from lab import BINARY, FOLDER, need, shell, tidelock, verdict, within
from pods import MANIFESTS, WEB, Namespace

REPLICAS = [f"tidelock-replica-{index}" for index in range(5)]


def expect(holds, complaint):
    return holds or verdict(False, complaint)


def expect_service(after):
    expect(not (unready := home.unready()), f"after {after}, {unready} are not ready")
    expect(within(30, lambda: client.validate("printer", lease.token)), f"after {after}, the lease is not valid")


def recreate(name):
    home.delete(name)
    home.create(name)
    expect_service(f"a new {name}")


def upgrade():
    for name in reversed(home.wanted):
        recreate(name)
    expect(home.pods[REPLICAS[0]].execute("wait-healthy").returncode == 0, "the cluster is not healthy")
    expect(all(pod.passes("livenessProbe") for pod in home.pods.values()), "a pod is not live")

    def ask(url, **headers):
        try:
            return WEB.open(urllib.request.Request(url, headers=headers), timeout=30).read()
        except OSError:
            return None
    bearer = "Bearer " + (keys / "client.key").read_text().strip()
    seen = within(30, lambda: ask(f"https://{home.names['gateway']}:7481/v1/get?name=printer", Authorization=bearer))
    expect(seen and json.loads(seen)["holders"][0]["token"] == str(lease.token), f"the gateway says {seen}")
    expect(within(30, lambda: ask(f"https://{home.names['monitor']}:7480/readyz/all")), "the monitor sees a fault")


def outages():
    zone = [*REPLICAS[:2], "tidelock-sequencer-0", "tidelock-proxy-0", "tidelock-gateway-0"]
    home.delete(*zone, how=signal.SIGKILL)
    expect_service("the loss of a zone")
    home.create(*zone)
    expect_service("the zone's return")

    home.delete(REPLICAS[3])
    shutil.rmtree(home.folder / f"data-{REPLICAS[3]}")
    home.create(REPLICAS[3])
    expect_service("the loss of a volume")

    home.delete(*home.wanted, how=signal.SIGKILL)
    home.create(*home.wanted)
    expect_service("a power cut")


def clones():
    other = Namespace(secrets)
    home.delete(*REPLICAS, how=signal.SIGKILL)
    shell(f"cp -a {home.folder}/data-* {other.folder}")
    home.create(*REPLICAS)
    other.create(*REPLICAS, "tidelock-sequencer-0", "tidelock-proxy-0")
    expect_service("its volumes were cloned")
    copy = other.pods[REPLICAS[0]]
    expect(within(30, lambda: copy.execute("status").stdout.count(" away ") == 5), "the clones are not away")
    expect(not within(3, lambda: any(pod.passes("readinessProbe") for pod in other.pods.values())), "a clone is ready")
    expect(copy.passes("livenessProbe"), "a replica that only waits would be killed")


def wipe():
    """A second set of disks would know of no revoked key, and of no longer max_ttl."""
    other = Namespace(secrets)
    other.create(*REPLICAS)
    empty = other.pods[REPLICAS[0]]
    expect(within(30, lambda: empty.execute("status").stdout.count(" lost ") >= 5), "empty volumes became new disks")


def addresses():
    """The names follow the pods, and are still stale when each pod starts."""
    for name in REPLICAS[:3]:
        home.delete(name)
        home.create(name, publish=False)
        pod = home.pods[name]
        need(within(30, lambda: f"address={pod.ip}:7400" in pod.log.read_text()), "it does not listen")
        home.publish(pod)
        expect(pod.process.wait() == 2, "it went on advertising its old address")
        pod.launch(*pod.spec["containers"])
        expect_service(f"{name} moved")


(keys := FOLDER / "keys").mkdir()
shell(f"cd {keys} && cp {MANIFESTS}/tidelock.toml . && {BINARY} init --config tidelock.toml")
shell(f"cd {keys} && openssl req -x509 -newkey ed25519 -nodes -subj /CN=t -keyout tls.key -out tls.crt")
secrets = {f"tidelock-{role}-key": [keys / f"{role}.key"] for role in ("cluster", "proxy", "monitor")}
secrets["tidelock-tls"] = [keys / "tls.crt", keys / "tls.key"]
(keys / "first-start").touch()
home = Namespace(secrets | {"tidelock-first-start": [keys / "first-start"]}, headless=sys.argv[1] == "addresses")
home.create(*home.wanted)
expect(not (unready := home.unready()), f"{unready} did not become ready")
del home.files["tidelock-first-start"]
need((run := home.pods[REPLICAS[0]].execute("shorten-wait", "--longest-ttl", "1s")).returncode == 0, run.stderr)
first = home.pods[REPLICAS[0]]
need((run := first.execute("write-principal-key", "default", "/dev/shm/client.key")).returncode == 0, run.stderr)
shell(f"{first.enter} cp {first.root}/dev/shm/client.key {keys}")
proxies = ",".join(f"{home.names[f'proxy-{index}']}:7410" for index in range(3))
with tidelock.Client(tidelock.Config.at(proxies, keys / "client.key")) as client:
    lease = client.acquire("printer", ttl=300, wait=60)
    for story in sys.argv[1:]:
        globals()[story]()
    expect(lease.safe, "the lease was lost")
verdict(True, "the lease is held")
