"""A runner that is process 1 of its container forks a job into a PID namespace of its own."""

import ctypes
import os
import subprocess
import sys
from collections.abc import Callable

import pytest
from support import patient

from tidelock import Client

CLONE_NEWUSER, CLONE_NEWPID = 0x10000000, 0x20000000
FORBIDDEN = 77


def as_process_1(body: Callable[[], int]) -> int:
    unshare = ctypes.CDLL(None).unshare
    if unshare(CLONE_NEWPID) != 0 and unshare(CLONE_NEWUSER | CLONE_NEWPID) != 0:
        return FORBIDDEN
    if (child := os.fork()) == 0:
        code = 1
        try:
            assert os.getpid() == 1
            code = body()
        finally:
            os._exit(code)
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


def runner() -> int:
    lease = Client(patient()).acquire("python/pid-namespace", ttl=600)
    return as_process_1(lambda: int(lease.safe)) or int(not lease.safe)


def test_the_job_does_not_believe_though_it_has_its_parents_process_id() -> None:
    code = subprocess.run([sys.executable, __file__], check=False, timeout=120).returncode
    if code == FORBIDDEN:
        pytest.skip("this system forbids PID namespaces")
    assert code == 0


if __name__ == "__main__":
    sys.exit(as_process_1(runner))
