"""D45. The path between the standby and the replicas loses datagrams of the full size, as with a wrong MTU. It could not stamp
a large batch, so `wait-healthy` must not return until the path is mended. usage: standby_large_datagrams.py output|input [patient]"""
import sys

from lab import CONTROL, shell, verdict
from machines import SpreadCluster

cluster = SpreadCluster('tuning = { failure_timeout = "500ms" }' if "patient" in sys.argv else "")
nft = " ".join(cluster.machines["sequencer", cluster.standby()].enter) + " nft"
hook = sys.argv[1]
shell(f"{nft} 'add table ip path; add chain ip path big {{ type filter hook {hook} priority 0; }}'")
if not CONTROL:
    shell(f"{nft} add rule ip path big udp {'dport' if hook == 'output' else 'sport'} 7400 meta length gt 1200 drop")
    if cluster.cli("wait-healthy", seconds=4).returncode == 0:
        verdict(False, "wait-healthy approves just after the fault")
    if not cluster.keeps_finding("has no two-way link"):
        verdict(False, "status has no finding after 30 s")
    if cluster.cli("wait-healthy", seconds=4).returncode == 0:
        verdict(False, "wait-healthy approves")
shell(f"{nft} delete table ip path")
healthy = cluster.cli("wait-healthy", seconds=30)
verdict(healthy.returncode == 0, f"with the path mended, wait-healthy exits with {healthy.returncode}")
