"""N61, N73: the memory that a backup takes, and the disk that a replica takes."""

import contextlib
import os
import re
import signal
import subprocess

from running import PROGRAM, Running, eventually

MIB = 2**20


class Filled(Running):
    def add_a_gang(self):
        """That logs a megabyte. Returns the gang's handle."""
        handle = self.acquire(os.urandom(8).hex())["handle"]
        self.must("acquire-gang", handle, "--timeout", "60s", *(os.urandom(125).hex() for _ in range(4000)))
        return handle

    def back_up(self, name):
        """Returns the size. An election can end an attempt."""
        eventually(lambda: self.tidelock("backup", name, "--rate", "1000").returncode == 0)
        return (self.folder / name).stat().st_size


class Backups(Filled):
    def peak_memory(self, *words):
        """A child's peak includes its parent's, so the parent must be a small program."""
        def attempt():
            status = subprocess.call(["/usr/bin/time", "--format=%M", "--output=peak", PROGRAM, *words],
                                     env=self.environment, cwd=self.folder)
            return status == 0 and int((self.folder / "peak").read_text()) * 1024

        return eventually(attempt)

    def peaks_of_a_backup(self, name):
        return self.peak_memory("backup", name, "--rate", "1000"), self.peak_memory("check-backup", name)

    def test_memory_does_not_grow_with_the_state(self):
        empty = self.peaks_of_a_backup("empty")
        for _ in range(14):
            self.add_a_gang()
        full = self.peaks_of_a_backup("full")
        self.assertGreater((self.folder / "full").stat().st_size, 45 * MIB)
        for before, after in zip(empty, full, strict=True):
            self.assertLess(after - before, 16 * MIB)

    def test_each_of_two_at_once_is_whole_or_leaves_no_file(self):
        self.add_a_gang()
        (copies := self.folder / "copies").mkdir()
        backups = {"first": self.spawn("backup", "copies/first", "--rate", "1")}
        eventually(lambda: backups["first"].poll() is not None or room_of(copies) > 0)
        self.acquire("later")
        backups["second"] = self.spawn("backup", "copies/second")
        made = {name for name, process in backups.items() if process.wait(120) == 0}
        self.assertTrue(made, (self.folder / "backup.log").read_text())
        self.assertEqual({file.name for file in copies.iterdir()}, made)
        for name in made:
            self.must("check-backup", f"copies/{name}")


def room_of(folder):
    total = 0
    for file in folder.iterdir():
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_blocks * 512
    return total


class Disks(Filled):
    def make_disks(self):
        """The default sizes over 128, so that 2 MiB is a large state."""
        sizes = "segment_bytes = 65536, snapshot_after_bytes = 2097152, log_tail_bytes = 524288"
        text = re.sub(r"segment_bytes.*4096", sizes, self.config.read_text())
        self.config.write_text(text + "limits = { max_changes = 100 }\n")  # Or the state would grow.
        super().make_disks()

    def test_fifteen_snapshots_are_room_enough_beside_a_laggard_and_a_slow_backup(self):
        held = self.add_a_gang()
        size, peak = self.back_up("sample"), 0
        laggard = self.reports("replicas")[(self.leader() + 1) % 5]["pid"]
        self.addCleanup(os.kill, laggard, signal.SIGCONT)
        os.kill(laggard, signal.SIGSTOP)
        for turn in range(20 * size // 10**6):  # An untrimmed log would be too much.
            if turn % 20 == 0:
                self.spawn("backup", f"slow-{turn}", "--rate", "1")
            self.must("release", held, "--timeout", "60s")
            held = self.add_a_gang()
            peak = max(peak, *(room_of(self.folder / f"replica-{index}") for index in range(5)))
        self.assertLessEqual(peak, 15 * size)
