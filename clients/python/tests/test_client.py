"""Stories on a real cluster."""

import asyncio
import contextlib
import math
import os
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from support import Relay, eventually, patient, vectors

import tidelock
from tidelock import AsyncClient, ChangeKind, Client, Standing, errors

LONG = 600
MAX_IN_FLIGHT = 256
background = ThreadPoolExecutor(200).submit


@pytest.fixture
def client() -> Iterator[Client]:
    with Client(patient()) as client:
        yield client


@pytest.fixture
def name(request: pytest.FixtureRequest) -> str:
    return f"python/{request.node.name}"


def test_a_count_takes_the_first_free_names(client: Client, name: str) -> None:
    gpus = [f"{name}/{index}" for index in range(4)]

    async def take_one() -> str:
        async with AsyncClient(patient()) as other:
            (lease,) = await other.acquire_all(gpus, count=1)
            return lease.name

    with client.acquire(gpus[1]):
        two = client.acquire_all(gpus, count=2)
        assert [lease.name for lease in two] == [gpus[0], gpus[2]]
        with pytest.raises(errors.BusyError):
            client.acquire_all(gpus, count=2)
        assert asyncio.run(take_one()) == gpus[3]
    for count in 0, 5, -1:
        with pytest.raises(errors.InvalidError):
            client.acquire_all(gpus, count=count)


def await_counts(client: Client, name: str, holders: int, waiters: int = 0) -> None:
    eventually(lambda: ((i := client.get(name)).holder_count, i.waiter_count) == (holders, waiters))


def test_a_lease_is_held_for_a_with_block(client: Client, name: str) -> None:
    with client.acquire(name, ttl=LONG, value=b"ada") as lease:
        with pytest.raises(errors.BusyError) as busy:
            client.acquire(name)
        assert busy.value.info and busy.value.info.holders[0].value == b"ada"
        assert client.validate(name, lease.token) and not lease.wait_for_doubt(0.01)
    assert (lease.safe, lease.standing) == (False, Standing.GIVEN_UP)
    assert not client.validate(name, lease.token)


def test_a_with_block_that_outlasts_its_lease_says_so(client: Client, name: str) -> None:
    with (
        pytest.raises(errors.InDoubtError),
        client.acquire(name, ttl=1, wait=60, auto_renew=False),
    ):
        time.sleep(1)


def test_an_async_with_block_is_cancelled_by_doubt_alone(name: str) -> None:
    async def story() -> None:
        async with AsyncClient(patient()) as client:
            async with await client.acquire(name, ttl=LONG) as lease:
                ticket = await lease.transfer()
                await asyncio.sleep(0.05)
            with pytest.raises(TimeoutError):
                async with asyncio.timeout(None) as outer, await client.redeem(ticket, ttl=LONG):
                    outer.reschedule(0)
                    await asyncio.sleep(LONG)
            with pytest.raises(errors.InDoubtError):
                async with await client.acquire(name, ttl=2) as lease:
                    await client.revoke(name)
                    await asyncio.sleep(LONG)
            await client.acquire(name, ttl=LONG, wait=60)
            assert tidelock.now() >= lease._until

    asyncio.run(story())


def test_waiters_are_served_in_order_and_may_leave(client: Client, name: str) -> None:
    first, waits = client.acquire(name, ttl=LONG), []
    with Client(patient()) as leaver, Client(patient()) as ada, Client(patient()) as bob:
        for waiter in (leaver, ada, bob):
            waits.append(background(waiter.acquire, name, ttl=LONG, wait=math.inf))
            await_counts(client, name, 1, len(waits))
        leaver.close()
        assert isinstance(waits[0].exception(), errors.Error)
        await_counts(client, name, 1, 2)
        first.release()
        waits[1].result().release()
        assert waits[2].result().safe
        with pytest.raises(errors.BusyError):
            client.acquire(name, wait=0.3)
        await_counts(client, name, 1, 0)


def test_threads_of_one_client_take_turns(client: Client, name: str) -> None:
    with client.acquire(name, ttl=LONG) as first:
        second = background(client.acquire, name, ttl=LONG, wait=math.inf)
        time.sleep(0.1)
    assert second.result().token > first.token


@pytest.mark.parametrize(
    "bad",
    [
        *({"ttl": ttl} for ttl in (0.05, -1, math.inf, math.nan, "10")),
        *({"limit": limit} for limit in (0, 1001, 1.5)),
        *({"value": value} for value in (bytes(257), "text")),
    ],
)
def test_a_bad_wait_does_not_queue_behind_its_clients_other_waits(bad: dict[str, Any]) -> None:
    name = "python/bad-wait"

    async def story() -> None:
        async with AsyncClient(patient()) as client, await client.acquire(name, ttl=LONG):
            rival = asyncio.create_task(client.acquire(name, wait=math.inf))
            await asyncio.sleep(0)
            with pytest.raises(errors.InvalidError):
                await client.acquire(name, wait=30, **bad)
            rival.cancel()

    asyncio.run(story())


def test_a_wait_whose_grant_came_too_late_says_so(client: Client, name: str) -> None:
    with (network := Relay()).carrying(patient()) as remote:
        watch, network.lose_answers = client.watch(name), True
        acquired = background(remote.acquire, name, ttl=0.1, wait=2)
        watch.next()
        client.acquire(name, ttl=LONG, wait=60)
        network.lose_answers = False
        assert isinstance(acquired.exception(), errors.TooLateError)


def test_a_gang_is_handed_over_while_a_watcher_looks_on(client: Client, name: str) -> None:
    with Client(patient()) as runner:
        watch = runner.watch(name)
        assert watch.next(wait=0) == []
        _, claim = client.acquire_all([f"{name}/a", f"{name}/b"], ttl=LONG)
        with pytest.raises(errors.BusyError):
            runner.acquire_all([f"{name}/c", f"{name}/b"])
        ticket = tidelock.Handle.parse(claim.transfer().text())
        lease = runner.redeem(ticket, ttl=LONG)
        assert not claim.safe and lease.token > claim.token
        with pytest.raises(errors.GoneError):
            runner.redeem(ticket)
        assert runner.list(name, after=f"{name}/a").names[0].holders[0].token == lease.token
        assert client.renew(lease.detach()) > tidelock.now()

        kinds: list[ChangeKind] = []
        while len(kinds) < 4:
            kinds += [change.kind for change in watch.next()]
        assert [kind.name for kind in kinds] == ["GRANTED", "GRANTED", "TRANSFERRED", "GRANTED"]


def test_more_calls_than_fit_in_flight_all_end(name: str) -> None:
    async def story() -> set[int]:
        async with AsyncClient(patient()) as client:
            calls = [client.acquire(f"{name}/{i}", ttl=LONG) for i in range(3 * MAX_IN_FLIGHT)]
            return {lease.token for lease in await asyncio.gather(*calls)}

    assert len(asyncio.run(story())) == 3 * MAX_IN_FLIGHT


def test_a_lease_that_is_dropped_expires(client: Client, name: str) -> None:
    client.acquire(name, ttl=1, wait=60)
    await_counts(client, name, 0)


def test_a_lease_renews_itself_until_it_is_cut_off(client: Client, name: str) -> None:
    with (network := Relay()).carrying(patient()) as remote:
        lease = remote.acquire(name, ttl=2)
        granted = lease.safe_until
        eventually(lambda: lease.safe_until > granted)
        network.lose_requests = True
        assert lease.wait_for_doubt()
        client.acquire(name, ttl=LONG, wait=60)
        assert lease.standing is Standing.LAPSED
        network.lose_requests = False
        eventually(lambda: lease.standing is Standing.LOST)


def test_belief_counts_from_the_first_copy_and_one_takes_effect(client: Client, name: str) -> None:
    with (network := Relay()).carrying(patient()) as remote:
        network.lose_answers = True
        acquired = background(remote.acquire, name, ttl=LONG)
        await_counts(client, name, 1)
        executed, copies = tidelock.now(), network.requests
        eventually(lambda: network.requests > copies + 4)
        network.lose_answers = False
        assert acquired.result().safe_until < executed + LONG - (LONG / 100 + 0.001)


def test_a_write_that_never_arrived_is_resolved_as_not_executed(client: Client, name: str) -> None:
    config = patient()
    config.retry_for, config.resolve_for = 0.1, 60
    with (network := Relay()).carrying(config) as remote:
        network.lose_requests = True
        threading.Timer(1, setattr, (network, "lose_requests", False)).start()
        with pytest.raises(errors.NotExecutedError):
            remote.acquire(name, ttl=LONG)
        assert client.get(name).holder_count == 0


def test_what_an_unknown_write_won_is_given_back(client: Client, name: str) -> None:
    config = patient()
    config.retry_for, config.resolve_for = 2, 0.1
    with (network := Relay()).carrying(config) as remote:
        network.lose_answers = True
        with pytest.raises(errors.UnknownError):
            remote.acquire(name, ttl=LONG)
        await_counts(client, name, 1)
        network.lose_answers = False
        await_counts(client, name, 0)


def test_a_cancelled_waiter_leaves_the_line(client: Client, name: str) -> None:
    async def story() -> None:
        async with AsyncClient(patient()) as impatient:
            waiter = asyncio.create_task(impatient.acquire(name, wait=math.inf))
            await asyncio.to_thread(await_counts, client, name, 1, 1)
            waiter.cancel()
            await asyncio.to_thread(await_counts, client, name, 1, 0)

    with client.acquire(name, ttl=LONG):
        asyncio.run(story())


@pytest.mark.parametrize("blocking", [False, True])
def test_a_wait_may_be_longer_than_the_clusters_limit(
    client: Client, name: str, blocking: bool
) -> None:
    async def wait(seconds: float) -> int:
        async with AsyncClient(config) as waiter:
            return (await waiter.acquire(name, wait=seconds)).token

    def token_within(seconds: float) -> int:
        if not blocking:
            return asyncio.run(wait(seconds))
        with Client(config) as waiter:
            return waiter.acquire(name, wait=seconds).token

    config = patient()
    config.max_wait = 0.3
    with client.acquire(name, ttl=LONG) as first:
        began = tidelock.now()
        with pytest.raises(errors.BusyError):
            token_within(1)
        assert tidelock.now() - began >= 1
        await_counts(client, name, 1, 0)
        second = background(token_within, 1e9)
        await_counts(client, name, 1, 1)
    assert second.result() > first.token


def test_an_outage_causes_no_storm() -> None:
    with (network := Relay()).carrying(patient()) as remote:
        network.lose_requests = True
        for _ in range(200):
            background(remote.get, "n" * 255)
        time.sleep(1)
        before, since = network.requests, time.monotonic()
        time.sleep(1)
        assert (network.requests - before) / (time.monotonic() - since) < 100


def test_a_forked_child_cannot_use_its_parents_client(client: Client, name: str) -> None:
    if (child := os.fork()) == 0:
        with contextlib.suppress(RuntimeError):
            client.get(name)
            os._exit(1)
        os._exit(0)
    assert os.waitpid(child, 0)[1] == 0


def test_mistakes_are_explained(client: Client, tmp_path: Path) -> None:
    with pytest.raises(errors.InvalidError, match="without spaces"):
        client.acquire("a b")
    with pytest.raises(errors.InvalidError, match="negative"):
        client.acquire("a", ttl=-1)
    with pytest.raises(errors.InvalidError, match="at most 255"):
        client.get("n" * 2000)
    for bad in "a\0b", "\ud800", b"a", None:
        with pytest.raises(errors.InvalidError):
            client.acquire_all(["a", bad])  # type: ignore[list-item]
    client.close()
    with pytest.raises(errors.NotExecutedError, match="the client is closed"):
        client.acquire("a")

    config = patient()
    config.key_file = key_file = tmp_path / "key"
    key_file.write_text(vectors("seal")["key_file"])
    key_file.chmod(0o644)
    with pytest.raises(errors.ConfigError, match="chmod 600"):
        Client(config)
    key_file.chmod(0o600)
    with Client(config) as stranger, pytest.raises(errors.RejectedError):
        stranger.acquire("a")
    config.proxies, config.sequencers, config.retry_for = ["127.0.0.1:7"], ["127.0.0.1:9"], 0.05
    with Client(config) as lost, pytest.raises(errors.NotExecutedError, match=":7 or 127.0.0.1:9"):
        lost.acquire("a")


def test_a_client_follows_its_key_file(name: str, tmp_path: Path) -> None:
    config, program = patient(), os.environ["TIDELOCK_PROGRAM"]
    config.key_file = key = tmp_path / "key"
    subprocess.run([program, "add-principal", "python", key, "--hold", name], check=True)
    with Client(config) as client, client.acquire(name, ttl=LONG) as lease:
        with pytest.raises(errors.DeniedError):
            client.acquire("other")
        subprocess.run([program, "rotate-principal", "python", key, "--grace", "0s"], check=True)

        def has_the_new_key() -> bool:
            with contextlib.suppress(errors.DeniedError, errors.RejectedError):
                return client.get(name).holder_count == 1
            return False

        eventually(has_the_new_key)
        lease.renew()


def test_a_clients_own_file_needs_only_a_key_and_one_proxy(name: str, tmp_path: Path) -> None:
    cluster, file = patient(), tmp_path / "own.toml"
    text = f'client_key = "{cluster.key_file}"\n'
    text += f'proxies = [{{ client_address = "{cluster.sequencers[0]}" }}]\n'
    file.write_text(text)
    config = tidelock.Config.load(file)
    config.retry_for = cluster.retry_for
    with Client(config) as client:
        assert client.acquire(name, ttl=LONG).safe


def test_a_detached_lease_answers_only_to_its_handle(client: Client, name: str) -> None:
    with client.acquire(name, ttl=LONG) as lease:
        handle = lease.detach()
        for call in lease.release, lease.transfer:
            with pytest.raises(errors.InvalidError, match="detached"):
                call()
    client.release(handle)


def test_a_client_follows_its_key_file_after_a_change_of_directory(tmp_path: Path) -> None:
    config, key = patient(), tmp_path / "key"
    good, config.key_file = Path(config.key_file).read_text(), "key"
    key.touch(0o600)
    key.write_text(vectors("seal")["key_file"])
    with contextlib.chdir(tmp_path):
        client = Client(config)

    def is_served() -> bool:
        with contextlib.suppress(errors.RejectedError):
            return client.get("a").holder_count == 0
        return False

    with client:
        assert not is_served()
        key.write_text(good)
        eventually(is_served)


def test_a_client_finds_its_cluster_in_the_environment(name: str) -> None:
    with Client() as client:
        assert client.acquire(name, ttl=LONG, wait=60).safe


def test_an_empty_file_name_is_explained() -> None:
    config = patient()
    config.key_file = ""
    with pytest.raises(errors.ConfigError, match="key file is empty"):
        Client(config)
    with pytest.raises(errors.ConfigError, match="configuration file is empty"):
        Client("")


@pytest.mark.parametrize("replicas", [0, 3, 7])
def test_a_wrong_number_of_replicas_does_not_matter(name: str, replicas: int) -> None:
    config = patient()
    config.replicas = replicas
    with Client(config) as told:
        told.acquire(name, ttl=LONG).release()
