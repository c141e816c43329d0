#!/usr/bin/python3
"""Applies deploy/kubernetes to a real API server, controller manager and scheduler, which it starts on loopback.

There is no kubelet, so no container runs: tests/faults/pod_life.py does that. `make test-kubernetes` runs this.
"""
import collections
import json
import secrets
import socket
import subprocess
import tempfile
import time
import tomllib
import unittest
from pathlib import Path

MANIFESTS = Path(__file__).resolve().parents[2] / "deploy/kubernetes"
ZONE = "topology.kubernetes.io/zone"


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


def eventually(attempt):
    for _ in range(240):
        if result := attempt():
            return result
        time.sleep(0.5)
    raise TimeoutError


class Manifests(unittest.TestCase):
    @classmethod
    def start(cls, command):
        log = cls.enterClassContext(open(cls.folder / f"{command.split()[0]}.log", "w"))
        process = subprocess.Popen(command.split(), cwd=cls.folder, stdout=log, stderr=log)
        cls.addClassCleanup(process.wait)
        cls.addClassCleanup(process.kill)

    @classmethod
    def kubectl(cls, *words, given=None, check=True):
        command = ["kubectl", "--kubeconfig=kubeconfig", "--cache-dir=cache", "--namespace=tidelock", *words]
        run = subprocess.run(command, cwd=cls.folder, input=json.dumps(given), capture_output=True, text=True)
        assert run.returncode == 0 or not check, run.stderr
        return run

    @classmethod
    def get(cls, *words):
        return json.loads(cls.kubectl("get", "--output=json", *words).stdout)["items"]

    @classmethod
    def start_control_plane(cls):
        store, peers, port, token = f"http://127.0.0.1:{free_port()}", free_port(), free_port(), secrets.token_hex()
        (cls.folder / "tokens").write_text(f"{token},admin,admin,system:masters\n")
        (cls.folder / "kubeconfig").write_text(json.dumps({
            "clusters": [{"name": "it", "cluster": {"server": f"https://127.0.0.1:{port}",
                                                    "certificate-authority": "apiserver.crt"}}],
            "users": [{"name": "it", "user": {"token": token}}],
            "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it"}}], "current-context": "it"}))
        subprocess.run(["openssl", "genrsa", "-out", cls.folder / "accounts.key"], check=True)
        cls.start(f"etcd --listen-client-urls={store} --advertise-client-urls={store}"
                  f" --listen-peer-urls=http://127.0.0.1:{peers}")
        cls.start(f"kube-apiserver --etcd-servers={store} --bind-address=127.0.0.1 --advertise-address=127.0.0.1"
                  f" --secure-port={port} --endpoint-reconciler-type=none --cert-dir=. --token-auth-file=tokens"
                  " --authorization-mode=RBAC --service-cluster-ip-range=10.96.0.0/16 --service-account-issuer=test"
                  " --service-account-key-file=accounts.key --service-account-signing-key-file=accounts.key"
                  " --disable-admission-plugins=TaintNodesByCondition")
        eventually(lambda: cls.kubectl("get", "--raw=/readyz", check=False).returncode == 0)
        common = "--kubeconfig=kubeconfig --secure-port=0 --leader-elect=false"
        cls.start(f"kube-controller-manager {common} --flex-volume-plugin-dir=plugins --controllers=*,-nodelifecycle")
        cls.start(f"kube-scheduler {common}")

    @classmethod
    def add_zones(cls):
        """Three nodes and three volumes in each, so that an uneven spread would fit."""
        cls.kubectl("create", "-f-", given={
            "apiVersion": "storage.k8s.io/v1", "kind": "StorageClass", "provisioner": "kubernetes.io/no-provisioner",
            "metadata": {"name": "zonal", "annotations": {"storageclass.kubernetes.io/is-default-class": "true"}},
            "volumeBindingMode": "WaitForFirstConsumer"})
        for name in (zone + number for zone in "abc" for number in "123"):
            room = {"cpu": "64" if name < "b" else "8", "memory": "64Gi", "pods": "100"}
            cls.kubectl("create", "-f-", given={
                "apiVersion": "v1", "kind": "Node", "status": {"capacity": room, "allocatable": room},
                "metadata": {"name": name, "labels": {ZONE: name[0], "kubernetes.io/hostname": name}}})
            in_zone = {"matchExpressions": [{"key": ZONE, "operator": "In", "values": [name[0]]}]}
            cls.kubectl("create", "-f-", given={
                "apiVersion": "v1", "kind": "PersistentVolume", "metadata": {"name": name},
                "spec": {"storageClassName": "zonal", "capacity": {"storage": "1Ti"}, "accessModes": ["ReadWriteOnce"],
                         "local": {"path": "/unused"}, "nodeAffinity": {"required": {"nodeSelectorTerms": [in_zone]}}}})

    @classmethod
    def setUpClass(cls):
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.start_control_plane()
        cls.add_zones()
        cls.kubectl("apply", "--validate=strict", "--warnings-as-errors", "--kustomize", MANIFESTS)
        eventually(lambda: sum("nodeName" in pod["spec"] for pod in cls.get("pods")) == 15)

    def pods(self, role):
        return self.get("pods", f"--selector=app.kubernetes.io/component={role}")

    def test_no_zone_has_a_majority_of_any_role(self):
        for role, spread in {"replica": [1, 2, 2], "sequencer": [1, 1, 1], "proxy": [1, 1, 1], "gateway": [1, 1, 1]}.items():
            zones = collections.Counter(pod["spec"]["nodeName"][0] for pod in self.pods(role))
            self.assertEqual(sorted(zones.values()), spread, role)

    def test_each_listed_address_leads_to_its_pod_before_that_is_ready(self):
        text = self.get("configmaps", "--field-selector=metadata.name=tidelock")[0]["data"]["tidelock.toml"]
        services = {each["metadata"]["name"]: each["spec"] for each in self.get("services")}
        for role, plural in {"replica": "replicas", "sequencer": "sequencers", "proxy": "proxies"}.items():
            for index, server in enumerate(tomllib.loads(text)[plural]):
                for host, port in (value.split(":") for key, value in server.items() if key.endswith("address")):
                    service = services[host]
                    self.assertTrue(service["publishNotReadyAddresses"])
                    self.assertIn(("UDP", int(port), int(port)),
                                  [(each["protocol"], each["port"], each["targetPort"]) for each in service["ports"]])
                    labels = [pod["metadata"]["labels"] for pod in self.pods(role)]
                    self.assertEqual([each["apps.kubernetes.io/pod-index"] for each in labels
                                      if service["selector"].items() <= each.items()], [str(index)])

    def test_only_one_pod_of_a_role_can_be_evicted(self):
        def evict(name):
            return self.kubectl("create", f"--raw=/api/v1/namespaces/tidelock/pods/{name}/eviction", "-f-", check=False,
                                given={"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}})

        ready = json.dumps({"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}})
        for role in ("replica", "sequencer", "proxy"):
            names = [pod["metadata"]["name"] for pod in self.pods(role)]
            for name in names:
                self.kubectl("patch", "pod", name, "--subresource=status", "--patch", ready)
            eventually(lambda: evict(names[0]).returncode == 0)
            self.assertIn("disruption budget", evict(names[1]).stderr)


unittest.main(verbosity=2)
