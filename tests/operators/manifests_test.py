"""The Kubernetes manifests request the memory that the defaults allow."""
import os
import re
import subprocess
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def requested(manifest):
    count, unit = re.search(r"memory: (\d+)([MG])i", (ROOT / "deploy/kubernetes" / manifest).read_text()).groups()
    return int(count) << {"M": 20, "G": 30}[unit]


def default_of(limit):
    return int(re.search(rf"\| `{limit}` \| (\d+) \|", (ROOT / "docs/settings.md").read_text())[1])


class Manifests(unittest.TestCase):
    def test_a_replica_has_room_for_the_default_limits(self):
        self.assertGreaterEqual(requested("replicas.yaml"), 250 * default_of("max_leases") + 160 * default_of("max_clients") + 3e9)

    def test_a_gateway_has_room_for_the_default_connections(self):
        usage = subprocess.check_output([os.environ["TIDELOCK_PROGRAM"], "gateway", "--help"], text=True)
        self.assertGreaterEqual(requested("gateway.yaml"), 73_000 * int(re.search(r"--max-connections .*=(\d+)", usage)[1]))
