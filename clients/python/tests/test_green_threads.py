"""The blocking client in a program that gevent or eventlet has patched, on a real cluster."""

import subprocess
import sys

import pytest

PATCHES = {
    "gevent": "import gevent.monkey; gevent.monkey.patch_all(); from gevent import spawn",
    "eventlet": "import eventlet; eventlet.monkey_patch(); from eventlet import spawn",
}
# The waiters and the holder share one thread, so a call that blocked it would never end.
PROGRAM = """
import math, os, sys, threading, time, tidelock

def take_a_turn():
    with client.acquire(name, ttl=600, wait=math.inf) as lease:
        time.sleep(0.001)
        tokens.append(lease.token)

name, tokens = sys.argv[1], []
with tidelock.Client() as client, tidelock.Client() as holder:
    with holder.acquire(name, ttl=2, wait=60) as lease:
        waiters = [threading.Thread(target=take_a_turn) for _ in range(50)]
        for waiter in waiters:
            waiter.start()
        while not holder.get(name).waiter_count:
            time.sleep(0.01)
        assert not lease.wait_for_doubt(0.05)
        granted, limit = lease.safe_until, time.monotonic() + 60
        while lease.safe_until == granted:  # It is renewed though no other greenlet can run.
            assert time.monotonic() < limit
    for waiter in waiters:
        waiter.join()
    assert len(tokens) == 50 and tokens == sorted(set(tokens))

    with holder.acquire(name, ttl=600):
        killed = spawn(take_a_turn)
        while not holder.get(name).waiter_count:
            time.sleep(0.01)
        killed.kill()
        while holder.get(name).waiter_count:
            time.sleep(0.01)
        if (child := os.fork()) == 0:
            with tidelock.Client() as own:
                os._exit(own.get(name).holder_count - 1)
        assert os.waitpid(child, 0)[1] == 0
"""


@pytest.mark.parametrize("library", PATCHES)
def test_a_call_blocks_only_its_greenlet(library: str) -> None:
    command = [sys.executable, "-Wignore", "-c", PATCHES[library] + PROGRAM, f"python/{library}"]
    run = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert (run.returncode, run.stderr) == (0, "")  # A greenlet that fails only prints its error.


SUBCLASS = "; import socket; socket.socket = type('Proxied', (socket.socket,), {})"
ODD_PATCHES = {
    **{f"{library}-subclass": patch + SUBCLASS for library, patch in PATCHES.items()},
    "gevent-threads": PATCHES["gevent"].replace("()", "(socket=False)"),
    "gevent-sockets": PATCHES["gevent"].replace("()", "(thread=False)"),
    "eventlet-threads": PATCHES["eventlet"].replace("()", "(thread=True, time=True)"),
    "eventlet-sockets": PATCHES["eventlet"].replace("()", "(socket=True, time=True)"),
}
WATCHDOG = """
import resource, sys, time, tidelock

with tidelock.Client() as client:
    lease, doubts = client.acquire(sys.argv[1], ttl=600, wait=60), []
    time.sleep(0.01)
    if sys.argv[1].endswith("none"):
        resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))
    spawn(lambda: doubts.append(lease.wait_for_doubt()))
    time.sleep(0.05)
    assert not doubts
    lease.detach()
    limit = time.monotonic() + 20
    while doubts != [True]:
        assert time.monotonic() < limit
        time.sleep(0.01)
"""


@pytest.mark.parametrize("descriptors", ["some", "none"])
@pytest.mark.parametrize("patch", ODD_PATCHES)
def test_a_greenlet_hears_of_doubt_whatever_was_patched(patch: str, descriptors: str) -> None:
    name = f"python/{patch}/{descriptors}"
    command = [sys.executable, "-Wignore", "-c", ODD_PATCHES[patch] + WATCHDOG, name]
    run = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert (run.returncode, run.stderr) == (0, "")


OWN_THREAD = """
import sys, threading, time, tidelock

with tidelock.Client() as client:
    [thread] = [each for each in threading.enumerate() if each.name == "tidelock"]
    while (code := sys._current_frames()[thread.ident].f_code).co_name != "wait_in_own_thread":
        assert "hub" not in code.co_filename, code
        time.sleep(0.01)
"""


@pytest.mark.parametrize("patch", ["gevent-sockets", "eventlet-sockets"])
def test_the_librarys_own_thread_runs_no_hub(patch: str) -> None:
    command = [sys.executable, "-Wignore", "-c", ODD_PATCHES[patch] + OWN_THREAD]
    run = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert (run.returncode, run.stderr) == (0, "")
