"""B16, D35: the commands that write files work on FAT, and on a mount that fixes owners and modes, as network shares do."""
import os
import shutil
import subprocess
import sys
from pathlib import Path

from lab import CONTROL, expect, finish, last_line, need, shell, tidelock, verdict, within
from separate_files import Machine, Site

if not os.path.exists("/dev/fuse") or not all(map(shutil.which, ("bindfs", "fusefat", "mkfs.vfat"))):
    finish(77, "skipped: this needs /dev/fuse, and tools/install faults")

shell("mount -t tmpfs lab /mnt")
volume, beneath = Path("/mnt/volume"), Path("/mnt/beneath")
volume.mkdir()
mounts = {"fat": f"truncate -s 64m {beneath} && mkfs.vfat {beneath} && fusefat -o rw+ {beneath} {volume} >/dev/null 2>&1",
          "share": f"mkdir {beneath} && bindfs -u 1000 -g 1000 --chown-deny --chgrp-deny --chmod-deny {beneath} {volume}"}
shell("true" if CONTROL else mounts[sys.argv[1]])
site = Site()
desk, key = site.desk, volume / "scripts.key"


def works(machine: Machine, *words: object) -> str:
    run = machine.persist(*words)
    expect(run.returncode == 0, f"{words[0]} exited {run.returncode}: {last_line(run.stderr)}")
    return run.stdout


works(desk, "add-principal", "scripts", key, "--read", "printer")
works(desk, "rotate-principal", "scripts", key, "--grace", "0s")
works(desk, "get", "printer", "--key", key)

works(desk, "backup", volume / "monday")
expect(desk.cli("backup", volume / "monday").returncode == 2, "a backup has replaced another")
works(desk, "check-backup", volume / "monday")

# Another backup takes the name while this one is being copied.
client = tidelock.Client(desk.config)
lease = client.acquire("large", ttl=600)
lease.acquire_gang([os.urandom(50).hex() for _ in range(4000)])  # Their copy takes seconds.
slow = desk.spawn("backup", volume / "tuesday", "--rate", 0.1)
need(within(30, lambda: list(volume.glob("tuesday.draft*"))), "there is no draft")
with (volume / "tuesday").open("x") as other:
    other.write("another")
expect(slow.wait() == 2 and (volume / "tuesday").read_text() == "another", "a backup has replaced a file that was made meanwhile")

trail = desk.spawn("audit", volume / "trail")


def is_recorded() -> bool:
    desk.must("acquire", "printer", "--shared")
    expect(trail.poll() is None, f"audit exited: {last_line(desk.log.read_text())}")
    return subprocess.run(["grep", "-rqs", "printer", volume / "trail"]).returncode == 0  # A file may be in mid-rename.


expect(within(20, is_recorded), "the trail lacks the lease")

operator = Machine().copy_from(desk)
text = operator.config.read_text()
operator.config = volume / "tidelock.toml"
operator.config.write_text(text.replace('"cluster.key"', f'"{operator.folder}/cluster.key"'))
proxy = operator.add("proxy")
drafts = [file.name for file in volume.iterdir() if ".new" in file.name or "draft" in file.name]
has_it = proxy.address in operator.config.read_text()
verdict(has_it and not drafts, f"the file has the proxy: {has_it}; drafts that are left: {drafts}")
