"""Calls of several steps, beside the commands and the examples."""

import dataclasses
import math
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import ROOT, eventually, patient

from tidelock import Client, errors, now

LONG = 600


def command(*words: str | Path) -> None:
    subprocess.run([os.environ["TIDELOCK_PROGRAM"], *words], check=True)


def test_waits_follow_a_key_that_is_rotated_without_grace(tmp_path: Path) -> None:
    key, names = tmp_path / "key", [f"python/steps/rotated/{i}" for i in range(2)]
    command("add-principal", "waiters", key, "--hold", "")
    with (
        ThreadPoolExecutor() as pool,
        Client(patient()) as holder,
        Client(dataclasses.replace(patient(), key_file=key)) as waiter,
    ):
        held = holder.acquire_all(names, ttl=LONG)
        job = waiter.acquire("python/steps/job", ttl=LONG)
        alone = pool.submit(waiter.acquire, names[0], wait=math.inf)
        gang = pool.submit(job.acquire_gang, names[1:], wait=math.inf)
        for _ in range(5):
            eventually(lambda: all(holder.get(name).waiter_count for name in names))
            command("rotate-principal", "waiters", key, "--grace", "0s")
            waiter.acquire("python/steps/free", wait=60).release()
        for lease in held:
            lease.release()
        assert alone.result(60).safe
        assert gang.result(60).members


def test_resign_outwaits_a_leader_whose_term_is_being_adopted() -> None:
    name = "python/steps/resign"
    with ThreadPoolExecutor() as pool, Client(patient()) as old, Client(patient()) as heir:
        term = old.acquire(name, ttl=6)
        safe_until = term.safe_until
        adoption = pool.submit(heir.adopt, term.handle)
        eventually(lambda: not old.validate(name, term.token))
        command("resign", name)
        assert now() >= safe_until
        assert isinstance(adoption.exception(60), errors.UnknownError)


def test_the_example_scheduler_ignores_a_job_that_is_no_runners() -> None:
    with (
        Client(patient()) as client,
        client.acquire("job/42", ttl=LONG),
        client.acquire("job/43", ttl=LONG, value=b'{"pending":true,"urgent":false,"machines":1}'),
        subprocess.Popen([sys.executable, ROOT / "examples/scheduler.py"]) as scheduler,
    ):
        try:
            eventually(lambda: scheduler.poll() or client.get("plan/43").holders)
            assert scheduler.poll() is None
        finally:
            scheduler.kill()
