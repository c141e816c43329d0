"""Keys, certificates, configuration and data directories, as platforms and editors leave them."""

import os
import shutil
import ssl
import stat
import subprocess
import tempfile
import unittest
from pathlib import Path

from running import ROOT, Configured, Running, eventually, get


class BeforeInit(Configured):
    def setUp(self):
        super().setUp()
        shutil.rmtree(self.markers)
        for made in self.folder.iterdir():
            if made != self.config:
                shutil.rmtree(made) if made.is_dir() else made.unlink()
        self.markers.mkdir()

    def assert_refused(self, words, cause):
        ran = self.tidelock(*words.split())
        self.assertEqual(ran.returncode, 2, ran.stdout)
        self.assertIn(cause, ran.stderr)

    def test_a_volumes_own_files_are_not_taken_for_a_replicas_data(self):
        for index, name in enumerate([".keep", "aquota.user", "README.txt", ".DS_Store", "lock"]):
            (self.folder / f"replica-{index}/lost+found").mkdir(parents=True)
            (self.folder / f"replica-{index}/{name}").write_text("not ours")
        self.assertEqual(self.must("init", "--first").count("replica-"), 5)
        self.spawn("up")
        self.acquire("printer")
        self.assertEqual((self.folder / "replica-2/README.txt").read_text(), "not ours")

    def test_what_is_left_of_a_used_disk_still_counts_as_data(self):
        (self.folder / "replica-0").mkdir()
        for name in ("damaged-journal-000-001", "numbers-above-7", "cluster-0f-oldest-key-2"):
            (left := self.folder / "replica-0" / name).touch()
            self.assert_refused("init --first", "this cluster exists already")
            left.unlink()

    def test_a_link_to_a_key_that_is_not_mounted_yet_is_not_replaced(self):
        (self.folder / "cluster.key").symlink_to("secret/cluster.key")
        self.assert_refused("init --first", "mount its volume")
        self.assertTrue((self.folder / "cluster.key").is_symlink())

    def test_a_link_to_a_missing_data_directory_is_explained(self):
        (self.folder / "replica-0").symlink_to("volume/data")
        self.assert_refused("init --first", "mount its volume")

    def test_a_directory_in_place_of_the_configuration_is_named(self):
        self.assert_refused(f"status --config {self.markers}", "is a directory")

    def test_a_configuration_in_utf_16_is_named_without_its_byte_order_mark_too(self):
        self.config.write_text(self.config.read_text(), "utf-16-le")
        self.assert_refused("init --first", "save the configuration as UTF-8")


class WhileServing(Running):
    def test_a_rotation_changes_the_cluster_key_behind_its_link(self):
        (self.folder / "secret").mkdir()
        link, kept = self.folder / "cluster.key", self.folder / "secret/cluster.key"
        before = link.read_text()
        shutil.copy(link, kept)
        (self.folder / "link").symlink_to(kept)
        os.replace(self.folder / "link", link)
        self.must("rotate-cluster-key", "--timeout", "60s")
        self.assertTrue(link.is_symlink())
        self.assertNotEqual(kept.read_text(), before)

    def test_a_rewritten_configuration_keeps_its_owner_and_mode(self):
        owner = (4242, 4243) if os.geteuid() == 0 else (os.geteuid(), os.getegid())
        os.chown(self.config, *owner)
        self.config.chmod(0o640)
        self.addCleanup(os.umask, os.umask(0o077))
        before = self.config.stat()
        self.must("add-replica", f"{self.host}:7420", "--data", "replica-5")
        after = self.config.stat()
        self.assertNotEqual(after.st_ino, before.st_ino)
        self.assertEqual((after.st_uid, after.st_gid, stat.S_IMODE(after.st_mode)), (*owner, 0o640))

    def deliver_certificate(self, version, encoding="ascii", newline="\n"):
        """As the kubelet does. Returns the settings of a client that trusts only it."""
        (folder := self.folder / f"..{version}").mkdir()
        make = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=t -keyout tls.key -out tls.crt"
        subprocess.run([*make.split(), "-addext", f"subjectAltName=IP:{self.host}"], cwd=folder,
                       check=True, capture_output=True)
        trust = ssl.create_default_context(cafile=folder / "tls.crt")
        for file in folder.iterdir():
            file.write_text(file.read_text(), encoding, newline=newline)
        (self.folder / "..next").symlink_to(folder)
        os.replace(self.folder / "..next", self.folder / "..data")
        return trust

    def test_the_monitor_follows_a_swapped_certificate_or_says_why_not(self):
        flags = ("monitor", "--listen", f"{self.host}:7480", "--certificate", "..data/tls.crt",
                 "--certificate-key", "..data/tls.key")
        self.assertIn("..data/tls.crt: No such file", self.tidelock(*flags).stderr)
        first, url = self.deliver_certificate(1), f"https://{self.host}:7480/healthz"
        self.spawn(*flags)
        eventually(lambda: get(url, tls=first)[0] == 200)
        self.deliver_certificate(2, "utf-16")
        eventually(lambda: "is not UTF-8 text" in (self.folder / "monitor.log").read_text())
        eventually(lambda: get(url, tls=first)[0] == 200)
        third = self.deliver_certificate(3, "utf-8-sig", "\r\n")
        eventually(lambda: get(url, tls=third)[0] == 200)


@unittest.skipUnless(shutil.which("systemd-analyze"), "it needs systemd")
class Units(unittest.TestCase):
    def test_every_unit_has_the_common_settings_and_an_operators_own_has_none(self):
        ours = ROOT / "deploy/systemd"
        for unit in ours.glob("*.service"):
            # Operators may have units of these names, which a folder of ours would also capture.
            stands_alone = unit.stem in ("tidelock-audit", "tidelock-backup")
            self.assertEqual(Path(f"{unit}.d").exists(), not stands_alone)
            self.assertIn("User=tidelock", (unit if stands_alone else Path(f"{unit}.d/common.conf")).read_text())
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (folder / "tidelock-backup.service").write_text(
            "[Service]\nType=oneshot\nExecStart=/bin/true\n")
        ran = subprocess.run(["systemd-analyze", "verify", "--man=no", "tidelock-backup.service"],
                             env=os.environ | {"SYSTEMD_UNIT_PATH": f"{folder}:{ours}:"},
                             text=True, capture_output=True)
        self.assertEqual(ran.returncode, 0, ran.stderr)
