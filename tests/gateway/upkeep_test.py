"""At each of a gateway's limits, new work is refused, and holders can still keep their leases."""

import http.client
import resource
import selectors
import socket

from calling import LONG, Answer, Caller, WithGateway, new_key

OVER_A_CLIENTS_LOAD = 2100


def setUpModule() -> None:
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


class Connections(WithGateway):
    def test_a_keys_waits_leave_room_for_its_renewals_and_releases(self) -> None:
        _, call = self.start_gateway("--threads", "1", "--max-connections", "16")
        held = call.must("acquire", name="a", ttl_ms=LONG)
        for _ in range(14):
            self.addCleanup(call.send("acquire", name="a", wait_ms=LONG).close)
        self.call.await_waiters("a", 14)
        self.assertEqual(call("acquire", name="b").status, 503)
        call.must("renew", handle=held["handle"])
        call.must("renew", new_key(), handle=held["handle"])
        call.must("release", handle=held["handle"])

    def test_stalled_uploads_leave_room_for_another_keys_large_gang(self) -> None:
        _, call = self.start_gateway("--threads", "1")
        job = self.call.must("acquire", name="job", ttl_ms=LONG)
        forged = f"{call.bearer[:45]}000000{call.bearer[51:]}"
        for bearer in ["", forged, self.caller_for("other", "--hold", "").bearer] * 40:
            stalled = self.enterContext(socket.create_connection(call.address))
            head = f"Authorization: Bearer {bearer}\r\nContent-Length: 1000000\r\n\r\n"
            stalled.sendall(b"POST /v1/acquire-gang HTTP/1.1\r\n" + head.encode())
        call.must("acquire-gang", handle=job["handle"], names=[f"{n:0100}" for n in range(200)])

    def test_a_large_body_is_not_read_for_a_key_that_no_frontend_accepts(self) -> None:
        forged = f"{self.call.bearer[:45]}000000{self.call.bearer[51:]}"
        for bearer in "", forged:
            connection = http.client.HTTPConnection(*self.call.address, timeout=60)
            self.addCleanup(connection.close)
            headers = {"Authorization": f"Bearer {bearer}", "Content-Length": "1000000"}
            connection.request("POST", "/v1/acquire-gang", headers=headers)
            self.assertEqual(Answer(connection.getresponse()).status, 401)


class OneClient(WithGateway):
    """The principal may have one client, which the gateway of `self.first` has."""

    def setUp(self) -> None:
        super().setUp()
        self.caller_for("runners", "--hold", "", "--max-clients", "1")
        self.first = self.new_gateway()
        self.handle = self.first.must("acquire", name="a", ttl_ms=LONG)["handle"]

    def new_gateway(self) -> Caller:
        _, call = self.start_gateway("--threads", "1", "--timeout", "50s")
        return Caller(call.url, self.folder / "runners.key")

    def crowd(
        self, call: Caller, operation: str, **fields: str
    ) -> list[http.client.HTTPConnection]:
        crowd = [call.send(operation, **fields) for _ in range(OVER_A_CLIENTS_LOAD)]
        for connection in crowd:
            self.addCleanup(connection.close)
        return crowd

    def test_a_backlog_of_new_calls_refuses_no_renewal(self) -> None:
        with self.paused("controllers", "sequencers"), selectors.DefaultSelector() as selector:
            for connection in self.crowd(self.first, "get", name="a"):
                selector.register(connection.sock, selectors.EVENT_READ, connection)
            refused = selector.select(60)[0][0].data
            self.assertIn("waiting for the cluster", Answer(refused.getresponse())["error"])
            self.addCleanup((renewal := self.first.send("renew", handle=self.handle)).close)
            self.assertEqual(self.first("get", name="a").status, 503)  # So it has read the renewal.
        self.assertEqual(Answer(renewal.getresponse()).status, 200)

    def test_a_keyed_renewal_works_through_another_gateway(self) -> None:
        self.new_gateway().must("renew", new_key(), handle=self.handle)

    def test_releases_of_ended_leases_refuse_no_renewal(self) -> None:
        second = self.new_gateway()
        for connection in self.crowd(second, "release", handle="1-0123456789abcdef"):
            self.assertEqual(connection.getresponse().status, 429)
        second.must("renew", handle=self.handle)
        second.must("release", handle=self.handle)
