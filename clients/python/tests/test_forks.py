"""A child must inherit no lock from the library's threads."""

import dataclasses
import ipaddress
import os
import socket
import subprocess
import sys
import threading
import time
from typing import Any

import pytest
from support import patient

from tidelock import Client, _fork, _resolver


def imports_of_other_threads() -> list[str]:
    found: list[str] = []

    def note(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "import" and threading.current_thread() is not threading.main_thread():
            found.append(arguments[0])

    sys.addaudithook(note)
    config = patient()
    # The library takes an address that is written as one number for a name, and looks it up.
    addresses = map(_resolver.parse_address, config.sequencers)
    names = [f"{int(ipaddress.ip_address(host))}:{port}" for host, port in addresses]
    with Client(dataclasses.replace(config, proxies=[], sequencers=names)) as client:
        client.acquire(f"forks/{os.getpid()}").release()
    return found


def test_the_librarys_threads_take_no_import_lock() -> None:
    subprocess.run([sys.executable, __file__], check=True, timeout=120)


@pytest.mark.parametrize("silent", [False, True])
def test_a_fork_waits_for_a_lookup_unless_the_name_server_is_silent(
    monkeypatch: pytest.MonkeyPatch, silent: bool
) -> None:
    libc, began, forked = threading.Lock(), threading.Event(), threading.Event()

    def getaddrinfo(*_: object, **__: object) -> list[Any]:
        with libc:
            began.set()
            forked.wait() if silent else time.sleep(0.1)
        return []

    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    if not silent:
        monkeypatch.setattr(_fork, "_PATIENCE", 60, raising=False)
    threading.Thread(target=_resolver._look_up, args=[("a.test", 7)]).start()
    began.wait()
    if (child := os.fork()) == 0:
        os._exit(libc.locked())
    forked.set()
    assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == silent


if __name__ == "__main__":
    sys.exit(", ".join(imports_of_other_threads()) or 0)
