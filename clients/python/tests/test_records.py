import asyncio
import os
import secrets
import subprocess
from collections.abc import Iterator
from typing import Any

import pytest
from support import Relay, patient

from tidelock import AsyncClient, Client, Guard, Keys, Record, Space, errors


@pytest.fixture
def client() -> Iterator[Client]:
    with Client(patient()) as opened:
        yield opened


@pytest.fixture
def space(client: Client) -> Space:
    name = secrets.token_hex(8)
    subprocess.run([os.environ["TIDELOCK_PROGRAM"], "add-space", name, "--timeout=60s"], check=True)
    return client.space(name)


def keys_of(records: list[Record]) -> list[bytes]:
    return [record.key for record in records]


def test_a_record_is_swapped_only_at_its_revision(space: Space) -> None:
    assert space.get("é") is None
    first = space.put("é", "queued", if_revision=0).revision
    with pytest.raises(errors.ConflictError):
        space.put("é", "again", if_revision=0)
    second = space.put("é", b"", if_revision=first).revision
    assert space.get("é".encode()) == Record("é".encode(), b"", second, first, 2)
    with pytest.raises(errors.ConflictError):
        space.delete("é", if_revision=first)
    assert space.delete("é", if_revision=second).deleted == 1
    assert space.delete("é").deleted == 0


def test_a_deposed_leader_writes_nothing(client: Client, space: Space) -> None:
    value = os.urandom(1 << 16)
    with client.acquire(space.name) as lease:
        term = space.name, lease.token
        space.put(b"\0\xff", value, if_held=term)
    with pytest.raises(errors.ConditionFailedError):
        space.put(b"\0\xff", value[::-1], if_held=term)
    with pytest.raises(errors.ConditionFailedError):
        space.delete(b"\0\xff", if_held=term)
    assert [record.value for record in space.list().records] == [value]


def test_a_commit_is_all_or_nothing_and_a_list_is_of_one_revision(space: Space) -> None:
    first = space.commit(puts={"a/1": "", "a/2": "", "b": "", "c": ""}).revision
    with pytest.raises(errors.ConflictError):
        space.commit(guards=[Guard("b", first), Guard(Keys.prefix("a/"), first)], deletes=["c"])
    guards = [Guard(Keys.prefix("a/"), first, 2), Guard("d", 0)]
    assert space.commit(guards=guards, deletes=["a", Keys.between("a/2", "c")]).deleted == 2
    assert keys_of(space.list().records) == [b"a/1", b"c"]
    page = space.list("a/", limit=1, at=first)
    assert (keys_of(page.records), page.revision, page.more) == ([b"a/1"], first, True)
    assert space.list(Keys.only("a")).records == []


def test_a_watch_misses_nothing_after_a_list_or_an_outage(space: Space) -> None:
    listed, config, relay = space.list(), patient(), Relay()
    space.commit(puts={"a/1": "v" * 9000, "a/2": "", "b": ""})
    assert space.watch().next(wait=0.05) == []
    with pytest.raises(errors.HistoryGoneError):
        space.watch(after=1)
    config.retry_for = 2
    with relay.carrying(config) as watcher:
        watch = watcher.space(space.name).watch("a/", after=listed.revision)
        assert keys_of(watch.next()) == [b"a/1", b"a/2"]
        relay.lose_answers = True
        revision = space.delete("a/1").revision
        with pytest.raises(errors.NotExecutedError):
            watch.next()
        relay.lose_answers = False
        assert [(each.key, each.deleted) for each in watch.next()] == [(b"a/1", True)]
        assert watch.revision == revision


def test_racing_tasks_lose_no_increment_and_a_cancelled_watch_no_change(space: Space) -> None:
    async def main() -> None:
        async with AsyncClient(patient()) as client:
            counters = client.space(space.name)

            async def increment() -> None:
                while True:
                    old = await counters.get("count")
                    count, revision = (int(old.value), old.revision) if old else (0, 0)
                    try:
                        await counters.put("count", str(count + 1), if_revision=revision)
                    except errors.ConflictError:
                        continue
                    return

            watch = await counters.watch(Keys.only("count"))
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(watch.next(), 0.05)
            await asyncio.gather(*(increment() for _ in range(20)))
            seen: list[int] = []
            while len(seen) < 20:
                seen += [int(change.value) for change in await watch.next()]
            assert seen == list(range(1, 21))
            assert (await counters.delete("count")).deleted == 1
            assert (await counters.list()).records == []
            await watch.next()
            quiet = asyncio.create_task(watch.next())
            await asyncio.sleep(0)
        with pytest.raises(errors.NotExecutedError):
            await quiet

    asyncio.run(main())


def test_bad_arguments_are_invalid_and_change_nothing(client: Client, space: Space) -> None:
    revision = space.put("k", "v").revision
    loose: Any = space
    for call, words in [
        (lambda: space.put("", "v"), "empty"),
        (lambda: space.put("k" * 1025, "v"), "1024"),
        (lambda: space.put("k", "v" * 65537), "65536"),
        (lambda: space.put("k", "v", if_revision=-1), "range"),
        (lambda: space.put("\ud800", "v"), "range"),
        (lambda: loose.put("k", 7), "type"),
        (lambda: loose.delete(None), "type"),
        (lambda: loose.delete(Keys.prefix("")), "type"),
        (lambda: space.commit(deletes="k"), "list"),
        (lambda: space.commit(puts={"k": ""}, deletes=["k"]), "once"),
        (lambda: space.list(Keys.between("b", "a")), "before"),
        (lambda: client.space("none").get("k"), "add-space"),
    ]:
        with pytest.raises(errors.InvalidError, match=words):
            call()  # type: ignore[no-untyped-call]
    assert space.list().revision == revision
