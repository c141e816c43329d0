"""N49: a gateway lets go of a host that vanishes, reads nothing or stays idle."""

import ctypes
import socket
import struct
import time
from pathlib import Path

from calling import LONG, WithGateway

SO_ATTACH_FILTER = 26
SLACK = 2.5  # Seconds, for a busy machine.


def vanish(caller):
    """Its kernel drops all that arrives, and so acknowledges nothing."""
    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(drop_all))
    caller.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)


class Connections(WithGateway):
    def is_open(self, caller):
        """Whether the gateway still has its end. One reading of that table can miss a row."""
        ports = [f"{address[1]:04X}" for address in (self.call.address, caller.getsockname())]
        table = "".join(Path("/proc/net/tcp").read_text() for _ in range(3))
        rows = map(str.split, table.splitlines())
        return any([row[1][-4:], row[2][-4:]] == ports and row[9] != "0" for row in rows)

    def expect_closed(self, caller, began, earliest, latest):
        """`began` is before the caller's last sign of life, and now is after it."""
        limit = time.monotonic() + latest + SLACK
        while (looked_at := time.monotonic()) and self.is_open(caller):
            self.assertLess(looked_at, limit, "it is still open")
            time.sleep(0.1)
        self.assertGreaterEqual(time.monotonic() - began, earliest)

    def test_a_vanished_waiter_leaves_the_line_within_eight_seconds(self):
        self.call.must("acquire", name="a", ttl_ms=LONG)
        began = time.monotonic()
        self.addCleanup((waiter := self.call.send("acquire", name="a", wait_ms=LONG)).close)
        self.call.await_waiters("a", 1)
        vanish(waiter.sock)
        self.expect_closed(waiter.sock, began, 5, 8)
        self.call.await_waiters("a", 0)

    def test_a_caller_that_reads_nothing_is_closed_after_five_seconds(self):
        caller = self.enterContext(socket.socket())
        caller.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
        caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 256)
        began = time.monotonic()
        caller.connect(self.call.address)
        caller.sendall(b"GET /openapi.yaml HTTP/1.1\r\nHost: a\r\n\r\n" * 200)
        self.assertEqual(caller.recv(12), b"HTTP/1.1 200")
        self.expect_closed(caller, began, 5, 5)

    def test_an_idle_caller_is_closed_after_two_minutes(self):
        began = time.monotonic()
        self.addCleanup((idler := self.call.send("get", name="a")).close)
        idler.getresponse().read()
        self.expect_closed(idler.sock, began, 120, 120)
