"""A replica touches only the directory that it locked, and stops when its path names another.

The mounts are real. They are made in a mount namespace of this process's own.
"""

import ctypes
import hashlib
import json
import os
import shutil
import unittest
from pathlib import Path

from running import Configured, eventually

CLONE_NEWNS, CLONE_NEWUSER = 0x20000, 0x10000000
MS_BIND, MS_REC, MS_PRIVATE, MNT_DETACH = 0x1000, 0x4000, 0x40000, 2
libc = ctypes.CDLL(None, use_errno=True)


def require(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def enter_mount_namespace():
    user, group = os.geteuid(), os.getegid()
    if libc.unshare(CLONE_NEWNS) != 0:
        require(libc.unshare(CLONE_NEWNS | CLONE_NEWUSER))
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"{user} {user} 1")
        Path("/proc/self/gid_map").write_text(f"{group} {group} 1")
    require(libc.mount(None, b"/", None, MS_REC | MS_PRIVATE, None))


def contents(directory):
    return {file.name: hashlib.sha1(file.read_bytes()).hexdigest() for file in directory.iterdir()}


class Served(Configured):
    """Each replica is started by hand, and none is restarted unless the test does it."""

    def setUp(self):
        super().setUp()
        self.data = [self.folder / f"replica-{index}" for index in range(5)]
        self.replicas = {}
        self.start(*range(5))
        for index in "01":
            self.spawn("sequencer", index)
        self.addCleanup(lambda: self.crash(*range(5)))
        self.await_voters()
        self.printer = self.acquire("printer")

    def start(self, *indexes):
        for index in indexes:
            self.replicas[index] = self.spawn("replica", str(index))

    def crash(self, *indexes):
        for index in indexes:
            self.replicas[index].kill()
            self.replicas[index].wait()

    def reboot(self, *indexes):
        self.crash(*indexes)
        for index in indexes:
            for marker in self.markers.glob(f"*-replica-{index}-*"):
                marker.unlink()

    def await_voters(self):
        eventually(lambda: all(replica.get("voting") and replica["trust"] == "verified"
                               for replica in self.status()["replicas"]))

    def take_volume(self, index):
        """Leaves an empty mount point."""
        volume = self.data[index].rename(self.folder / f"volume-{index}")
        self.data[index].mkdir(mode=0o700)
        return volume

    def assert_stops(self, index):
        self.assertEqual(self.replicas[index].wait(60), 2)
        self.assertIn(f"{self.data[index]} is no longer the directory",
                      (self.folder / "replica.log").read_text())

    def assert_nothing_was_lost(self):
        self.await_voters()
        holders = json.loads(self.must("get", "printer", "--json", "--timeout", "60s"))["holders"]
        self.assertEqual([holder["token"] for holder in holders], [self.printer["token"]])


class Renames(Served):
    def test_a_directory_that_is_moved_away(self):
        moved = self.data[0].rename(self.folder / "moved")
        self.assert_stops(0)
        self.assertFalse(self.data[0].exists())
        moved.rename(self.data[0])
        self.start(0)
        self.assert_nothing_was_lost()

    def test_a_directory_that_is_replaced_by_a_copy(self):
        copy = shutil.copytree(self.data[0], self.folder / "copy")
        before = contents(copy)
        exchange, here = 2, -100
        require(libc.renameat2(here, bytes(copy), here, bytes(self.data[0]), exchange))
        self.assert_stops(0)
        self.assertEqual(contents(self.data[0]), before)

    def test_a_symbolic_link_that_is_pointed_elsewhere(self):
        self.crash(0)
        volume = self.data[0].rename(self.folder / "volume")
        self.data[0].symlink_to(volume)
        self.start(0)
        self.await_voters()
        (self.folder / "link").symlink_to(self.markers)
        (self.folder / "link").rename(self.data[0])
        self.assert_stops(0)


class Mounts(Served):
    @classmethod
    def setUpClass(cls):
        try:
            enter_mount_namespace()
        except OSError as error:
            raise unittest.SkipTest(f"this system forbids a private mount namespace: {error}")

    def mount(self, volume, index):
        require(libc.mount(bytes(volume), bytes(self.data[index]), None, MS_BIND, None))
        self.addCleanup(libc.umount2, bytes(self.data[index]), MNT_DETACH)

    def test_volumes_that_arrive_while_their_replicas_start_after_a_power_cut(self):
        self.reboot(*range(5))
        for index in range(5):
            volume = self.take_volume(index)
            before = contents(volume)
            self.start(index)
            while not os.listdir(self.data[index]) and self.replicas[index].poll() is None:
                pass  # It has its lock, and is about to fill its spare segments with zeros.
            self.mount(volume, index)
            self.assert_stops(index)
            self.assertEqual(contents(volume), before)
        self.start(*range(5))
        self.assert_nothing_was_lost()

    def test_volumes_that_arrive_before_a_view_change(self):
        self.reboot(*range(5))
        volumes = {index: self.take_volume(index) for index in (3, 4)}
        before = {index: contents(volume) for index, volume in volumes.items()}
        self.start(3, 4)
        eventually(lambda: all(replica.get("pid") for replica in self.status()["replicas"][3:]))
        for index, volume in volumes.items():
            self.mount(volume, index)
        self.start(0, 1, 2)
        for index, volume in volumes.items():
            self.assert_stops(index)
            self.assertEqual(contents(volume), before[index])
        self.start(3, 4)
        self.assert_nothing_was_lost()

    def test_a_rolling_reboot_in_which_each_volume_arrives_after_its_replica_votes(self):
        for index in range(5):
            self.reboot(index)
            volume = self.take_volume(index)
            self.start(index)
            self.await_voters()
            self.mount(volume, index)
            self.assert_stops(index)
            self.start(index)
            self.await_voters()
        self.crash(*range(5))
        self.start(*range(5))
        self.assert_nothing_was_lost()

    def test_three_volumes_that_arrive_together_hide_the_newest_disks_until_they_are_unmounted(self):
        volumes = {}
        for index in range(3):
            self.reboot(index)
            volumes[index] = self.take_volume(index)
            self.start(index)
            self.await_voters()
        self.crash(3, 4)
        self.must("release", self.printer["handle"], "--timeout", "60s")
        self.printer = self.acquire("printer")  # Only the directories under the mounts know of it.
        self.crash(*volumes)
        for index, volume in volumes.items():
            self.mount(volume, index)
        self.start(*range(5))
        eventually(lambda: [replica.get("trust") for replica in self.status()["replicas"]]
                   == ["lost"] * 3 + ["verified"] * 2)
        self.assertEqual(self.tidelock("status").returncode, 3)

        self.crash(*volumes)  # From here on, it is the runbook.
        for index in volumes:
            require(libc.umount2(bytes(self.data[index]), MNT_DETACH))
        self.start(*volumes)
        self.assert_nothing_was_lost()

    def test_a_volume_that_is_unmounted(self):
        self.crash(0)
        volume = self.take_volume(0)
        self.mount(volume, 0)
        self.start(0)
        self.await_voters()
        require(libc.umount2(bytes(self.data[0]), MNT_DETACH))
        self.assert_stops(0)
        self.assertEqual(os.listdir(self.data[0]), [])
        self.mount(volume, 0)
        self.start(0)
        self.assert_nothing_was_lost()
