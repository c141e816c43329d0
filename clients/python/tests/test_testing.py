import subprocess
import sys
import time
from pathlib import Path

import pytest

import tidelock
from tidelock.testing import Cluster


def test_two_clusters_share_nothing_and_leave_nothing(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TIDELOCK_KEY", "/the/key/of/production")
    with (
        Cluster() as one,
        Cluster() as other,
        tidelock.Client(one.config) as ada,
        tidelock.Client(other.config) as bob,
        ada.acquire("printer", ttl=300) as hers,
        bob.acquire("printer", ttl=300) as his,
    ):
        assert hers.safe and his.safe
    assert not Path(one.config.key_file).parent.exists()


def test_a_cluster_ends_with_a_test_that_is_killed() -> None:
    program = """import os, tidelock.testing
cluster = tidelock.testing.Cluster()
print(cluster.config.key_file, end="", flush=True)
os.kill(os.getpid(), 9)"""
    key = subprocess.run([sys.executable, "-c", program], stdout=subprocess.PIPE, text=True).stdout
    assert key.endswith("client.key")
    deadline = time.monotonic() + 60
    while Path(key).parent.exists():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def test_a_failed_start_is_an_error(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TMPDIR", "/no/such/folder")
    with pytest.raises(subprocess.CalledProcessError):
        Cluster()
