"""D45. The two sequencers cannot reach each other, so the standby's calls take a detour through a replica. Its clients must be served,
but `status` must name the fault, and `wait-healthy` must not return until the link is mended."""
from lab import CONTROL, shell, verdict
from machines import SpreadCluster

cluster = SpreadCluster()
first, second = (cluster.machines["sequencer", index] for index in range(2))
nft = " ".join(first.enter) + " nft"
shell(f"{nft} 'add table ip path'")
if not CONTROL:
    shell(f"{nft} 'add chain ip path in {{ type filter hook input priority 0; }}; "
          f"add rule ip path in ip saddr {second.host} udp dport 7406 drop'")
    if cluster.cli("wait-healthy", seconds=4).returncode == 0:
        verdict(False, "wait-healthy approves just after the fault")
    if not cluster.keeps_finding("take a detour"):
        verdict(False, f"status has no finding after 30 s, and wait-healthy exits with {cluster.cli('wait-healthy', seconds=3).returncode}")
    if cluster.cli("wait-healthy", seconds=4).returncode == 0:
        verdict(False, "wait-healthy approves")
shell(f"{nft} delete table ip path")
healthy = cluster.cli("wait-healthy", seconds=30)
verdict(healthy.returncode == 0, f"with the link mended, wait-healthy exits with {healthy.returncode}")
