"""What becomes of a request that is drained, or whose caller half-closes, leaves or is slow."""

import http.client
import json
import socket
import time
from typing import ClassVar

from calling import LONG, Answer, Caller, WithGateway, refuses_connections
from running import eventually, get

# The cluster takes many steps to put so many in line, but they fit the usual limit on a body.
MANY = [f"{number:x}" for number in range(2000)]


class WithJob(WithGateway):
    def setUp(self) -> None:
        super().setUp()
        self.process, self.own = self.start_gateway("--threads", "1", "--timeout", "50s")
        self.job = self.own.must("acquire", name="job", ttl_ms=LONG)["handle"]

    def begin_drain(self) -> None:
        self.process.terminate()
        eventually(lambda: refuses_connections(self.own.address))


class Departures(WithJob):
    def test_a_caller_that_half_closes_is_granted_names_that_are_free(self) -> None:
        with self.paused("controllers", "sequencers"):
            connections = [
                self.own.send("acquire-gang", handle=self.job, names=MANY),
                self.own.send("acquire", name="printer", wait_ms=LONG),
            ]
            for connection in connections:
                self.addCleanup(connection.close)
                connection.sock.shutdown(socket.SHUT_WR)
        for connection in connections:
            self.assertEqual(connection.getresponse().status, 200)

    def test_a_drain_finishes_a_gang_that_need_not_wait(self) -> None:
        with self.paused("controllers", "sequencers"):
            gang = self.own.send("acquire-gang", handle=self.job, names=MANY, wait_ms=LONG)
            self.addCleanup(gang.close)
            for _ in range(10):  # Its thread reads more of the gang at each turn of its loop.
                self.assertEqual(get(self.own.url + "healthz")[0], 200)
            self.begin_drain()
        self.assertEqual(gang.getresponse().status, 200)

    def test_a_drain_does_not_tell_a_waiting_gang_that_its_wait_is_over(self) -> None:
        self.call.must("acquire", name="a", ttl_ms=LONG)
        gang = self.own.send("acquire-gang", handle=self.job, names=["a", "b"], wait_ms=LONG)
        self.call.await_waiters("a", 1)
        self.begin_drain()
        self.assertRaises(ConnectionError, gang.getresponse)
        self.assertEqual(self.process.wait(60), 0)

    def test_a_gangs_first_attempt_does_not_take_its_retry_out_of_line(self) -> None:
        held = self.call.must("acquire", name="a", ttl_ms=LONG)
        terms = {"handle": self.job, "names": ["a", "b"], "wait_ms": LONG}
        first = self.own.send("acquire-gang", **terms)
        self.call.await_waiters("a", 1)
        (before,) = self.call.must("waiters", name="a")["waiters"]
        self.addCleanup((retry := self.call.send("acquire-gang", **terms)).close)
        first.close()
        self.begin_drain()
        self.assertEqual(self.process.wait(60), 0)  # So the first attempt is over.
        (after,) = eventually(lambda: self.call.must("waiters", name="a").get("waiters"))
        self.assertEqual(after["place"], before["place"])
        self.call.must("release", handle=held["handle"])
        self.assertEqual(Answer(retry.getresponse()).status, 200)


class SlowReaders(WithJob):
    NAMES: ClassVar = [f"{number:0250}" for number in range(4000)]

    def begin_long_answer(self, call: Caller) -> http.client.HTTPResponse:
        """Small segments and a small window keep the kernel from taking the whole answer."""
        acquire = call.send("acquire-gang", handle=self.job, names=self.NAMES)
        self.assertEqual(len(json.load(acquire.getresponse())["members"]), len(self.NAMES))
        acquire.close()
        connection = http.client.HTTPConnection(*call.address)
        self.addCleanup(connection.close)
        connection.sock = socket.socket()
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1000)
        connection.sock.connect(call.address)
        headers = {"Authorization": f"Bearer {call.bearer}"}
        connection.request("GET", "/v1/gang?name=job", headers=headers)
        return connection.getresponse()

    def read_slowly_for(self, seconds: int, response: http.client.HTTPResponse) -> None:
        body = b""
        for _ in range(10 * seconds):
            body += response.read(1500)
            time.sleep(0.1)
        self.assertEqual(len(json.loads(body + response.read())["members"]), len(self.NAMES))

    def test_a_steady_reader_may_take_longer_than_the_timeout(self) -> None:
        self.read_slowly_for(6, self.begin_long_answer(self.own))

    def test_a_drain_finishes_an_answer_that_is_being_read(self) -> None:
        response = self.begin_long_answer(self.own)
        self.begin_drain()
        self.read_slowly_for(1, response)
