"""A child process that sends renewals, so that they do not need this interpreter's lock.

It renews only when it is asked to, so the leases of a program that is dead or stopped still expire.
"""

import asyncio
import contextlib
import dataclasses
import itertools
import json
import os
import socket
import struct
import subprocess
import sys
import threading
from collections.abc import Callable
from pathlib import Path

from ._config import Config
from ._connection import Connection
from ._messages import Handle

FORMAT = "1"  # Of the records below. The package may be upgraded while a program runs.
REQUEST = struct.Struct("<QQQ")  # An id, a token and a secret.
REPLY = struct.Struct("<Qd")  # That id, and the TTL that was granted or one of these:
NO_ANSWER, ASK_YOURSELF = 0.0, -1.0
READY = 0  # The id of the first reply. The service has answered the worker.

_MAIN = "import sys; sys.path[:] = sys.argv[3:]; import tidelock._worker_main as m; m.main()"


class Worker:
    """The program's end. If the child cannot be started, it is never ready."""

    def __init__(self, config: Config, connection: Connection) -> None:
        self.ready = False
        self._config = dataclasses.replace(config, key_file=str(Path(config.key_file).absolute()))
        self._connection, self._loop = connection, asyncio.get_running_loop()
        # In a frozen or embedded interpreter, `sys.executable` may be the program itself.
        is_python = Path(sys.executable or "").name.startswith("python")
        self._may_start = is_python and not hasattr(sys, "frozen")
        self._socket: socket.socket | None = None
        self._unsent, self._unread = bytearray(), b""
        self._asked: dict[int, Callable[[float], None]] = {}
        self._ids = itertools.count(READY + 1)

    def start(self) -> None:
        if not self._may_start:
            return
        self._may_start = False
        with contextlib.suppress(OSError, RuntimeError):  # No descriptor or thread is to be had.
            self._socket, theirs = socket.socketpair()
            self._socket.setblocking(False)
            self._loop.add_reader(self._socket, self._read, self._socket)
            threading.Thread(
                target=_run, args=(self._config, theirs), name="tidelock-worker", daemon=True
            ).start()

    def stop(self) -> None:
        """The child exits. Whatever it had been asked is handed back."""
        if self._socket:
            self._loop.remove_reader(self._socket)
            with contextlib.suppress(OSError), self._socket:
                self._socket.shutdown(socket.SHUT_RDWR)  # A fork of ours may have a copy.
        asked, self._asked = self._asked, {}
        self._socket, self.ready, self._unsent, self._unread = None, False, bytearray(), b""
        for on_reply in asked.values():
            on_reply(ASK_YOURSELF)

    def renew(self, lease: Handle, on_reply: Callable[[float], None]) -> None:
        """Call `flush` after the last one."""
        self._asked[id := next(self._ids)] = on_reply
        self._unsent += REQUEST.pack(id, lease.token, lease.secret)

    def flush(self) -> None:
        if self._socket and self._unsent:
            with contextlib.suppress(OSError):  # It is behind, or dead. Either way `_read` follows.
                del self._unsent[: self._socket.send(self._unsent, socket.MSG_NOSIGNAL)]

    def _read(self, ours: socket.socket) -> None:
        self._connection.require_same_process()
        try:
            data = ours.recv(1 << 16)
        except BlockingIOError:
            return
        except OSError:
            data = b""
        if not data:
            self._may_start = self.ready  # One that never worked is not tried again.
            return self.stop()
        data = self._unread + data
        whole = len(data) - len(data) % REPLY.size
        self._unread, self.ready = data[whole:], True
        for id, ttl in REPLY.iter_unpack(data[:whole]):
            if id != READY:
                self._asked.pop(id)(ttl)
        self.flush()


def _run(config: Config, theirs: socket.socket) -> None:
    """The child gets a session of its own, since Ctrl-C need not mean that the program ends."""
    with contextlib.suppress(OSError), theirs:
        try:
            paths = [*filter(os.path.isabs, sys.path), str(Path(__file__).parents[1])]
            settings = json.dumps(dataclasses.asdict(config))
            subprocess.call(
                [sys.executable, "-B", "-c", _MAIN, FORMAT, settings, *paths],
                stdin=theirs.fileno(),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                start_new_session=True,
            )
        finally:
            theirs.shutdown(socket.SHUT_RDWR)
