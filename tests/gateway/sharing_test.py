"""Whoever has the most of a gateway gives way to those who have little."""

import http.client
import socket
import time

from calling import LONG, Answer, Caller, WithGateway


class Sharing(WithGateway):
    def connect(self, call, host, text=b"", window=None):
        connection = self.enterContext(socket.socket())
        if window:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, window)
        connection.settimeout(60)
        connection.bind((host, 0))
        connection.connect(call.address)
        connection.sendall(text)
        return connection

    def status_on(self, connection):
        with http.client.HTTPResponse(connection) as response:
            response.begin()
            response.read()
            return response.status

    def principals(self, call, count):
        for name in (f"p{index}" for index in range(count)):
            self.caller_for(name, "--hold", "")
            caller = Caller(call.url, self.folder / f"{name}.key")
            caller.must("list")
            yield caller

    def watch_until_refused(self, caller):
        status = 200
        while status == 200:
            watch = caller.send("watch", prefix="")
            self.addCleanup(watch.close)
            status = self.enterContext(watch.getresponse()).status
        self.assertEqual(status, 503)

    def test_principals_that_have_taken_every_place_give_one_up(self):
        _, call = self.start_gateway("--threads", "1", "--max-connections", "16")
        call.must("list")
        for greedy in list(self.principals(call, 4)):
            self.watch_until_refused(greedy)
        call.must("acquire", name="a")

    def test_a_renewal_is_never_displaced(self):
        _, call = self.start_gateway("--threads", "1", "--max-connections", "8", "--timeout", "1m")
        (other,) = self.principals(call, 1)
        held = call.must("acquire", name="a", ttl_ms=LONG)
        with self.paused("controllers", "sequencers"):
            renewals = [call.send("renew", handle=held["handle"]) for _ in range(7)]
            self.assertEqual(other("list").status, 503)
        for renewal in renewals:
            self.addCleanup(renewal.close)
            self.assertEqual(Answer(renewal.getresponse()).status, 200)

    def test_slow_large_bodies_of_several_principals_leave_room_for_a_gang(self):
        _, call = self.start_gateway("--threads", "1")
        head = "POST /v1/acquire-gang HTTP/1.1\r\nAuthorization: Bearer {}\r\n"
        head += "Content-Length: 100000\r\nExpect: 100-continue\r\n\r\n"
        for slow in list(self.principals(call, 5)):
            text = head.format(slow.bearer).encode()
            while b" 100 " in self.connect(call, "127.0.0.1", text).recv(13):
                pass
        handle = call.must("acquire", name="job", ttl_ms=LONG)["handle"]
        call.must("acquire-gang", handle=handle, names=[f"{index:0100}" for index in range(200)])

    def test_an_unused_connection_of_any_host_goes_before_a_long_answer(self):
        _, call = self.start_gateway("--threads", "1", "--max-connections", "8")
        check, page = b"GET /healthz HTTP/1.1\r\n\r\n", b"GET /openapi.yaml HTTP/1.1\r\n\r\n"
        unused = self.connect(call, "127.0.0.2", check)
        self.assertEqual(self.status_on(unused), 200)
        for _ in range(7):  # Each asks for more than its socket holds.
            self.connect(call, "127.0.0.3", page * 400, window=4096).recv(1)
        time.sleep(1.5)
        self.assertEqual(self.status_on(self.connect(call, "127.0.0.4", check)), 200)
        unused.settimeout(10)
        self.assertEqual(unused.recv(1), b"")

    def test_forged_keys_from_one_host_delay_no_first_call_from_another(self):
        _, call = self.start_gateway("--threads", "1")
        read = "GET /v1/list HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n"
        forged = read.format("tidelock-forged").encode()
        crowd, modest = (self.connect(call, host) for host in ("127.0.0.2", "127.0.0.3"))
        answers = self.enterContext(crowd.makefile("rb"))
        statuses = []
        while b"503" not in statuses:
            crowd.sendall(forged * 200)
            lines = (line[9:12] for line in answers if line.startswith(b"HTTP/1.1"))
            statuses = [next(lines) for _ in range(200)]
        for _ in range(25):
            modest.sendall(forged)
            self.assertEqual(self.status_on(modest), 401)
        modest.sendall(read.format(call.bearer).encode())
        self.assertEqual(self.status_on(modest), 200)
