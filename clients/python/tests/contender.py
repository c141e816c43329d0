"""The Python client's part in tests/clients/contest.cc, which says what it must do."""

import contextlib
import math
import os
import random
import sys
import threading
import time

import tidelock

NAMES = 8
TTL = 0.3


def say(*words: object) -> None:
    os.write(1, (" ".join(map(str, words)) + "\n").encode())


def hold(name: str, lease: tidelock.Lease, to_the_end: bool = False) -> float:
    """Says what it believed, and returns how long it could have gone on."""
    since = tidelock.now()
    time.sleep(random.uniform(0, 0.2))
    if to_the_end:
        with contextlib.suppress(tidelock.Error):
            lease.renew()
        time.sleep(TTL)
    safe_until = lease.safe_until
    say("belief", name, lease.token, int(since * 1e9), int(min(safe_until, tidelock.now()) * 1e9))
    return safe_until


def contend(client: tidelock.Client, name: str) -> None:
    manner = random.choice(["release", "transfer", "let expire"])
    lease = client.acquire(name, ttl=TTL, wait=2, auto_renew=manner != "let expire")
    if manner == "let expire":
        hold(name, lease, to_the_end=True)
        return
    if manner == "transfer":
        hold(name, lease)
        lease = client.redeem(lease.transfer(), ttl=TTL)
    safe_until = hold(name, lease)
    try:
        lease.release()
    except tidelock.errors.GoneError:
        if tidelock.now() < safe_until:
            say("gone while safe")


def contend_for_ever(client: tidelock.Client, name: str) -> None:
    while True:
        with contextlib.suppress(tidelock.Error):
            contend(client, name)


def main() -> None:
    config = tidelock.Config.load(os.environ["TIDELOCK_CONFIG"])
    config.retry_for, config.resolve_for = 0.2, 0.4
    client = tidelock.Client(config)
    if len(sys.argv) > 1:
        hold(sys.argv[1], client.acquire(sys.argv[1], wait=math.inf))
        return
    for i in range(NAMES):
        threading.Thread(target=contend_for_ever, args=(client, f"contest/{i}")).start()
    watch = client.watch("contest/", after=0)
    while True:
        with contextlib.suppress(tidelock.Error):
            for change in watch.next():
                say("change", change.revision, change.kind.value, change.name, change.token)


if __name__ == "__main__":
    main()
