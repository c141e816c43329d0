"""A registration that is retried takes effect once."""

import asyncio
import contextlib
import dataclasses
import os
import subprocess
from pathlib import Path

import pytest
from support import Relay, patient

from tidelock import Client, errors
from tidelock._messages import Goodbye
from tidelock._window import Job


def test_registrations_that_get_no_answer_make_one_identity(tmp_path: Path) -> None:
    name, key = "python/retries", tmp_path / "key"
    add = [os.environ["TIDELOCK_PROGRAM"], "add-principal", "python-retries", str(key)]
    rights = ["--hold", name, "--admin", "nothing"]  # The relay's client begins with a revocation.
    subprocess.run([*add, *rights, "--max-clients", "4", "--timeout", "60s"], check=True)
    config = dataclasses.replace(patient(), key_file=key)
    with (network := Relay()).carrying(dataclasses.replace(config)) as client:
        session = client._client._session
        evicted = session._identity
        assert evicted
        client._loop.run(session.connection.call(Goodbye(evicted.client), Job()))
        with pytest.raises(errors.UnknownError):
            client.acquire(name)

        network.lose_answers = True
        for _ in range(10):
            with contextlib.suppress(TimeoutError):
                client._loop.run(asyncio.wait_for(client._client.acquire(name), 0.1))
        network.lose_answers = False
        client.acquire(name, ttl=600)
        with Client(config) as other, pytest.raises(errors.BusyError):
            other.acquire(name)
        assert session._identity and session._identity.client != evicted.client
