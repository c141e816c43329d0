"""Each machine's /etc/hosts maps its own name to loopback, as installers write it, and the configuration
lists the servers by name. The cluster must serve clients on other machines, and on a server's own."""
import os
import subprocess
import sys
from pathlib import Path

from lab import BINARY, CONTROL, FOLDER, need, shell, verdict, within
from machines import Machine

shell("ip link add lan type bridge && ip address add 10.0.0.1/24 dev lan && ip link set lan up")
machines = [Machine(10 + index) for index in range(3)]
(folder := FOLDER / "cluster").mkdir()
lines = [f"{machine.host} host{index}\n" for index, machine in enumerate(machines)]
(folder / "hosts").write_text("".join(lines))
shell(f"mount --bind {folder}/hosts /etc/hosts")
for index in range(3):
    own = lines[index] if CONTROL else f"{sys.argv[1]} host{index}\n"
    (folder / f"hosts-{index}").write_text("".join([own, *lines[:index], *lines[index + 1:]]))

os.environ["TIDELOCK_CONFIG"] = str(config := folder / "tidelock.toml")
replicas = "".join(f'{{ address = "host{index}:7400", data = "disk-{index}" }},' for index in range(3))
config.write_text(f"""
    cluster_id = "named"
    cluster_key = "cluster.key"
    client_key = "client.key"
    replicas = [{replicas}]
    sequencers = [{{ client_address = "host0:7405", peer_address = "host0:7406" }},
                  {{ client_address = "host1:7405", peer_address = "host1:7406" }}]
    controllers = [{{ address = "host0:7409", sequencers = [0] }}, {{ address = "host1:7409", sequencers = [1] }}]
    tuning = {{ failure_timeout = "500ms" }}
    """)


def run_on(index, *words):
    inside = f'mount --bind {folder}/hosts-{index} /etc/hosts && exec "$@"'
    with Path(folder / f"{words[0]}-{index}.log").open("a") as log:
        return subprocess.Popen([*machines[index].enter, "unshare", "--mount", "sh", "-c", inside, "-", BINARY,
                                 *map(str, words)], stdout=log, stderr=log)


for index in range(3):
    need(run_on(index, "init", *(["--replica", index] if index else ["--first"])).wait() == 0, "init failed")
for index in range(3):
    run_on(index, "replica", index)
run_on(0, "controller", 0)
shell(f"cd {folder} && openssl req -x509 -newkey ed25519 -nodes -subj /CN=t -keyout tls.key -out tls.crt")
run_on(1, "gateway", "--listen", "host1:7481", "--certificate", folder / "tls.crt", "--certificate-key", folder / "tls.key")

if subprocess.run([BINARY, "acquire", "far", "--timeout", "15s"], capture_output=True).returncode:
    verdict(False, "a client on another machine is not served")
if run_on(0, "acquire", "near", "--timeout", "15s").wait():
    verdict(False, "a client on the sequencer's machine is not served")
run_on(1, "controller", 1)
if run_on(0, "wait-healthy").wait():
    verdict(False, "the cluster is not healthy")
listens = within(15, lambda: f"{machines[1].host}:7481" in machines[1].shell("ss -Htln"))
verdict(listens, "all is served" if listens else "the gateway listens on loopback")
