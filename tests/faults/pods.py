"""Runs the manifests in deploy/kubernetes, with namespaces in place of a kubelet, and NAT rules in place of kube-proxy."""
import contextlib
import itertools
import os
import re
import signal
import ssl
import subprocess
import tempfile
import urllib.request
from pathlib import Path

import yaml
from lab import BINARY, FOLDER, ROOT, need, shell, within

MANIFESTS = ROOT / "deploy/kubernetes"
OBJECTS = [each for file in yaml.safe_load((MANIFESTS / "kustomization.yaml").read_text())["resources"]
           for each in yaml.safe_load_all((MANIFESTS / file).read_text())]
NUMBERS = itertools.count(2)
WEB = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                  urllib.request.HTTPSHandler(context=ssl._create_unverified_context()))

os.umask(0o022)
(FOLDER / "nsswitch.conf").write_text("hosts: files\n")  # There is no name server to wait for.
shell(f"mount --bind {FOLDER}/nsswitch.conf /etc/nsswitch.conf")
shell("ip link add node type bridge && ip address add 10.1.0.1/8 dev node && ip link set node up")
Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
shell("nft 'add table ip kube; add map ip kube services { type ipv4_addr . inet_proto . inet_service : ipv4_addr; }'")
for hook in ("prerouting", "output"):
    shell(f"nft 'add chain ip kube {hook} {{ type nat hook {hook} priority -100; }};"
          f"add rule ip kube {hook} dnat to ip daddr . meta l4proto . th dport map @services'")
shell("nft 'add chain ip kube hairpin { type nat hook postrouting priority 100; }'")  # For a pod's own Service.


class Pod:
    """One life of a pod: its own address, memory, process ids and root directory."""

    def __init__(self, namespace, name):
        workload, index = namespace.wanted[name]
        template, number = workload["spec"]["template"], next(NUMBERS)
        self.name, self.ip, self.spec = name, f"10.1.0.{number}", template["spec"]
        self.log = namespace.folder / f"{name}.log"
        self.labels = template["metadata"]["labels"] | {"statefulset.kubernetes.io/pod-name": name,
                                                        "apps.kubernetes.io/pod-index": str(index)}
        self.sandbox = subprocess.Popen(["unshare", "--net", "--mount", "sh", "-c", "echo && exec sleep 3600"],
                                        stdout=subprocess.PIPE)
        need(self.sandbox.stdout.readline(), "no namespace")
        self.enter = f"nsenter --target {self.sandbox.pid} --net --mount"
        shell(f"ip link add pod{number} type veth peer eth0 netns {self.sandbox.pid} && ip link set pod{number} up"
              f" && ip route add {self.ip} dev pod{number} src 10.1.0.1"
              f" && nft add rule ip kube hairpin ip saddr {self.ip} ip daddr {self.ip} masquerade")
        self.root = Path(tempfile.mkdtemp(dir=namespace.folder))
        self.root.chmod(0o755)
        for folder in ("usr", "dev", "proc", "etc"):
            (self.root / folder).mkdir()
        self.write_hosts(namespace)
        steps = ["ip link set lo up", f"ip address add {self.ip} dev eth0", "ip link set eth0 up",
                 "ip route add default via 10.1.0.1 dev eth0 onlink", f"cd {self.root}", "ln -s usr/lib usr/lib64 .",
                 "touch tidelock dev/null", f"mount -r --bind {BINARY} tidelock", "mount --bind /dev/null dev/null",
                 "cp /etc/nsswitch.conf etc", "mount -r --bind /usr usr", "mount -m -t tmpfs shm dev/shm"]
        for mount in self.spec["containers"][0]["volumeMounts"]:
            steps.append(f"mount -m --bind {self.volume(namespace, mount['name'])} .{mount['mountPath']}")
        shell(f"{self.enter} sh -c '{' && '.join(steps)}'")

    def write_hosts(self, namespace):
        with open(os.open(self.root / "etc/hosts", os.O_WRONLY | os.O_CREAT, 0o644), "w") as hosts:  # Never empty.
            hosts.write("".join(f"{ip:15} {name}\n" for name, ip in [(self.name, self.ip), *namespace.names.items()]))

    def volume(self, namespace, name):
        group = self.spec["securityContext"]["fsGroup"]
        projected = next((each["projected"] for each in self.spec["volumes"] if each["name"] == name), None)
        folder = Path(f"{self.root}-{name}") if projected else namespace.folder / f"{name}-{self.name}"
        (folder / ("..1" if projected else "lost+found")).mkdir(parents=True, exist_ok=True)
        os.chown(folder, 0, group)
        if not projected:
            folder.chmod(0o2775)
            return folder
        (folder / "..data").symlink_to("..1")
        for source in projected["sources"]:
            origin, = source.values()
            if origin.get("optional") and origin["name"] not in namespace.files:
                continue
            for file in namespace.files[origin["name"]]:
                (copy := folder / "..1" / file.name).write_bytes(file.read_bytes())
                os.chown(copy, 0, group)
                copy.chmod(projected["defaultMode"])
                (folder / file.name).symlink_to(f"..data/{file.name}")
        return folder

    def command(self, *words):
        user = "{runAsUser}:{runAsGroup}".format(**self.spec["securityContext"])
        return [*self.enter.split(), "unshare", "--pid", "--kill-child", f"--mount-proc={self.root}/proc",
                "chroot", f"--userspec={user}", self.root, "/tidelock", *words]

    def launch(self, container):
        fields = {"status.podIP": self.ip} | {f"metadata.labels['{key}']": value for key, value in self.labels.items()}
        env = {each["name"]: fields[each["valueFrom"]["fieldRef"]["fieldPath"]] for each in container["env"]}
        words = [re.sub(r"\$\((\w+)\)", lambda found: env[found[1]], word) for word in container["args"]]
        with self.log.open("a") as log:
            self.process = subprocess.Popen(self.command(*words), env=env | {"PATH": os.environ["PATH"]},
                                            stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def execute(self, *words):
        return subprocess.run(self.command(*words), env={"PATH": os.environ["PATH"]}, capture_output=True, text=True)

    def passes(self, probe):
        get = self.spec["containers"][0][probe]["httpGet"]
        with contextlib.suppress(OSError):
            return WEB.open(f"{get.get('scheme', 'http')}://{self.ip}:{get['port']}{get['path']}", timeout=5).status == 200

    def signal(self, number):
        for pid in Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text().split():
            os.kill(int(pid), number)


class Namespace:
    """`secrets` gives the files of each Secret. If it is `headless`, a Service's name means its pod's own address."""

    def __init__(self, secrets, headless=False):
        self.folder, self.headless, self.pods = Path(tempfile.mkdtemp(dir=FOLDER)), headless, {}
        self.files = secrets | {"tidelock": [MANIFESTS / "tidelock.toml"]}
        self.wanted = {f"{each['metadata']['name']}-{index}": (each, index) for each in OBJECTS
                       if each["kind"] in ("StatefulSet", "Deployment") for index in range(each["spec"]["replicas"])}
        self.services = {each["metadata"]["name"]: each["spec"] for each in OBJECTS if each["kind"] == "Service"}
        subnet = next(NUMBERS)
        self.names = {name: f"10.96.{subnet}.{host}" for host, name in enumerate(self.services, 1)}

    def create(self, *names, publish=True):
        pods = [Pod(self, name) for name in names]
        self.pods |= {pod.name: pod for pod in pods}
        for pod in pods if publish else []:
            self.publish(pod)
        initializing = [pod for pod in pods if "initContainers" in pod.spec]
        for pod in initializing:
            pod.launch(*pod.spec["initContainers"])
        for pod in initializing:
            need(pod.process.wait() == 0, f"the init container of {pod.name} failed")
        for pod in pods:
            pod.launch(*pod.spec["containers"])

    def publish(self, pod):
        """A Service leads to the newest of its pods."""
        for name, service in self.services.items():
            if not service["selector"].items() <= pod.labels.items():
                continue
            if self.headless:
                self.names[name] = pod.ip
                for each in self.pods.values():
                    each.write_hosts(self)
                continue
            for port in service["ports"]:
                entry = f"element ip kube services {{ {self.names[name]} . {port.get('protocol', 'TCP').lower()} . {port['port']}"
                shell(f"nft 'delete {entry} }}'; nft 'add {entry} : {pod.ip} }}'")
            # conntrack gives up half way if an entry that it has listed ends by itself.
            shell(f"until conntrack --delete --orig-dst {self.names[name]} 2>&1 | grep 'have been deleted'; do :; done")

    def delete(self, *names, how=signal.SIGTERM):
        pods = [self.pods.pop(name) for name in names]
        for pod in pods:
            pod.signal(how)
        for pod in pods:
            need(pod.process.wait() == 0 or how == signal.SIGKILL, f"{pod.name} did not stop cleanly")
            pod.sandbox.kill()
            pod.sandbox.wait()

    def unready(self):
        """Waits for all pods to be ready, and gives those that are not."""
        def look():
            return [name for name, pod in self.pods.items() if not pod.passes("readinessProbe")]
        return [] if within(40, lambda: not look()) else look()
