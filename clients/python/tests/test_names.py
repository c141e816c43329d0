"""Host names that are missing, slow, shared by several machines, or moving."""

import socket
import threading
from collections.abc import Iterator
from typing import Any

import pytest
from support import eventually, patient

import tidelock
from tidelock import Client, _resolver
from tidelock._config import check

Records = dict[str, list[str]]


@pytest.fixture
def records(monkeypatch: pytest.MonkeyPatch) -> Iterator[Records]:
    """Serves the names that end in .test from this dictionary. It never answers for hung.test."""
    known: Records = {}
    real, ended = socket.getaddrinfo, threading.Event()

    def getaddrinfo(host: str, port: int, type: int) -> list[Any]:
        if host == "hung.test":
            ended.wait()
        if not (ips := known.get(host) if host.endswith(".test") else [host]):
            raise socket.gaierror("no such host")
        return [entry for ip in ips for entry in real(ip, port, type=type)]

    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    monkeypatch.setattr(_resolver, "LOOKUP_INTERVAL", 0.016)
    yield known
    ended.set()


def named() -> tuple[tidelock.Config, str]:
    """The cluster with its sequencers under the name cluster.test, and their IP address."""
    config = patient()
    addresses, config.proxies = check(config).sequencers, []
    config.sequencers = [f"cluster.test:{port}" for _, port in addresses]
    return config, addresses[0][0]


def test_a_client_tries_every_address_of_a_name_and_needs_no_other_name(records: Records) -> None:
    config, ip = named()
    records["cluster.test"] = ["127.0.0.2", "::1", "127.0.0.3", ip]
    config.sequencers = ["hung.test:1", "missing.test:1", *config.sequencers]
    with Client(config) as client:
        assert client.acquire("python/every-address", ttl=600).safe


def test_a_client_follows_a_name_as_it_appears_and_moves_and_keeps_it_when_it_goes(
    records: Records,
) -> None:
    config, ip = named()

    def says_missing(client: Client) -> bool:
        explanation = client._client._session.connection.silence(may_have_effect=False)
        return "cannot resolve the host 'cluster.test'" in str(explanation)

    with Client(config) as client:
        eventually(lambda: says_missing(client))
        records["cluster.test"] = ["127.0.0.2"]  # Where nothing listens.
        eventually(lambda: not says_missing(client))

        records["cluster.test"] = [ip]
        lease = client.acquire("python/moving-name", ttl=600)
        del records["cluster.test"]
        eventually(lambda: says_missing(client))
        lease.release()
