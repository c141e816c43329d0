"""Malformed, oversized and slow requests get a clear refusal, and hold up nobody else."""

import http.client
import re
import select
import socket

from calling import LONG, Answer, Caller, WithGateway
from running import get


class Refusals(WithGateway):
    def connect(self, text, call=None):
        connection = self.enterContext(socket.create_connection((call or self.call).address, 60))
        connection.sendall(text)
        return connection

    def answer_on(self, connection):
        response = http.client.HTTPResponse(connection)
        response.begin()
        return Answer(response)

    def statuses_for(self, text: bytes) -> list[int]:
        with self.connect(text).makefile("rb") as answers:
            return [int(status) for status in re.findall(rb"HTTP/1.1 (\d+)", answers.read())]

    def request(self, line, body=b"", headers=None):
        headers = f"Content-Length: {len(body)}" if headers is None else headers
        head = f"{line} HTTP/1.1\r\nAuthorization: Bearer {self.call.bearer}\r\n{headers}\r\n\r\n"
        return head.encode() + body

    def test_each_mistake_is_named_and_changes_nothing(self):
        post, chunked = "POST /v1/acquire", "Transfer-Encoding: chunked"
        bodies = {
            b"": "not JSON",
            b"[]": "JSON object",
            b'{"name": "\xff"}': "UTF-8",
            b'{"name": ' + b"[" * 8000 + b"]" * 8000 + b"}": "name must be a string",
            b'{"name": "a"}\0junk': "not JSON",
            b'{"name": "a", "name": "b"}': "twice",
            b'{"name": [' + b"{}," * 5000 + b"{}]}": "may hold a JSON object",
            b"{}": "name is missing",
            b'{"name": "a b"}': "without spaces",
            b'{"name": "a", "ttl": 5}': 'no "ttl"',
            b'{"name": "a", "ttl_ms": -1}': "whole number",
            b'{"name": "a", "ttl_ms": 1e999}': "too large",
            b'{"name": "a", "ttl_ms": 18446744073709551615}': "at most",
            b'{"name": "a", "ttl_ms": 3000000}': "TTL",
            b'{"name": "a", "limit": 65537}': "at most 1000",
            b'{"name": "a", "value": "' + b"v" * 257 + b'"}': "at most 256",
            b'{"name": "a", "value_base64": "!"}': "base64",
        }
        cases = [(self.request(post, body), 400, words) for body, words in bodies.items()] + [
            (b"\x16\x03\x01 hello\r\n\r\n", 400, "not an HTTP"),
            (self.request("POST /v1/renew", b'{"handle": "1-2"}'), 400, "must look like"),
            (self.request("POST /v1/revoke", b'{"name": "a", "token": 5}'), 400, "a string"),
            (self.request(post + "?ttl_ms=5", b'{"name": "a"}'), 400, "in the body"),
            (self.request("GET /v1/get?name=%zz"), 400, "percent-encode"),
            (self.request("GET /v1/get?name=a&%ff=1"), 400, "has no"),
            (self.request("GET /v1/get?name=a&name=b"), 400, "twice"),
            (self.request("GET /v1/validate?name=a&token=-1"), 400, "digits"),
            (self.request("GET /v2/get"), 404, "openapi"),
            (self.request("GET /v1/acquire"), 405, "POST"),
            (
                self.request(post, b"0\r\n\r\n", f"Content-Length: 5\r\n{chunked}"),
                400,
                "not an HTTP",
            ),
            (self.request(post, b"", "Content-Length: 99999999999"), 413, "at most 16384"),
            (self.request(post, b"x" * 100_000), 413, "at most 16384"),
            (self.request(post, b"1\r\nx\r\n" * 20_000, chunked), 413, "at most 16384"),
            (self.request(post, b"1;" + b"x" * 50_000, chunked), 413, "at most 16384"),
            (self.request(post, b"", "A: b\r\n" * 5000), 431, "at most 16384"),
        ]
        for text, status, words in cases:
            with self.subTest(text[:20] + text[-40:]):
                answer = self.answer_on(self.connect(text))
                self.assertEqual(answer.verdict, (status, "invalid", "not_executed"))
                self.assertIn(words, answer["error"])
        self.assertEqual(self.call.must("list")["names"], [])

    def test_a_large_body_is_parsed_no_further_than_a_valid_one_could_go(self) -> None:
        bodies = {  # Each would turn out not to be JSON, at its end.
            b"{" + b"".join(b'"%d":0,' % n for n in range(90_000)): "too many fields",
            b'{"names": [' + b"[]," * 300_000: "too many values",
            b"[" * 1_000_000: "too many values",
        }
        for body, words in bodies.items():
            answer = self.answer_on(self.connect(self.request("POST /v1/acquire-gang", body)))
            self.assertIn(words, answer["error"])

    def test_null_is_refused_where_an_absent_field_would_widen_a_write(self) -> None:
        admin = self.caller_for("admin", "--admin", "")
        held = admin.must("acquire", name="a", ttl_ms=LONG)
        for answer in (
            admin("revoke", name="a", token=None),
            admin("preempt", name="a", token=None, wait_ms=1),
            admin("release", handle=held["handle"], if_held_name=None, if_held_token=None),
        ):
            self.assertEqual(answer.verdict, (400, "invalid", "not_executed"))
        admin.must("renew", handle=held["handle"])

    def test_a_body_in_an_unknown_coding_is_not_run_as_the_next_request(self):
        body = self.request(
            "POST /v1/acquire", b'{"name": "a"}', "Content-Length: 13\r\nConnection: close"
        )
        for coding in ("gzip", "chunked, gzip", "identity"):
            text = self.request("POST /v1/acquire", body, f"Transfer-Encoding: {coding}")
            with self.connect(text).makefile("rb") as answers:
                self.assertTrue(answers.read().endswith(b'may only be chunked"}\n'))
        self.assertEqual(self.call.must("list")["names"], [])

    def test_a_long_trailer_ends_only_its_own_connection(self) -> None:
        body = b"2\r\n{}\r\n0\r\nChecksum: " + b"a" * 70_000 + b"\r\n\r\n"
        text = self.request("POST /v1/acquire-gang", body, "Transfer-Encoding: chunked")
        answer = self.answer_on(self.connect(text))
        self.assertEqual(answer.verdict, (413, "invalid", "not_executed"))
        self.call.must("acquire", name="a")

    def test_trailers_supply_no_headers(self) -> None:
        body = b'd\r\n{"name": "a"}\r\n0\r\n%s\r\n\r\n'
        head = b"POST /v1/acquire HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
        text = head + body % f"Authorization: Bearer {self.call.bearer}".encode()
        self.assertEqual(self.answer_on(self.connect(text)).status, 401)
        body %= b"Idempotency-Key: malformed\r\nConnection: close"
        text = self.request("POST /v1/acquire", body, "Transfer-Encoding: chunked")
        text += self.request("GET /v1/get?name=a", headers="Connection: close")
        self.assertEqual(self.statuses_for(text), [200, 200])

    def test_a_spare_line_ending_after_a_body_is_ignored(self) -> None:
        first = self.request("POST /v1/acquire", b'{"name": "a"}')
        second = self.request("GET /v1/get?name=a", headers="Connection: close")
        self.assertEqual(self.statuses_for(first + b"\r\n" + second), [200, 200])
        self.assertEqual(self.statuses_for(b"\r\n" * 10_000), [431])

    def test_slow_requests_time_out_and_displace_only_each_other(self):
        _, call = self.start_gateway("--threads", "1", "--max-connections", "16")
        read = self.request("GET /v1/get?name=a")
        regular = self.connect(read, call)
        self.assertEqual(self.answer_on(regular).status, 200)
        slow = [self.connect(read[:30], call) for _ in range(100)]
        slow.append(self.connect(self.request("POST /v1/acquire", b'{"name": "a"}')[:-1], call))
        call.must("acquire", name="b")
        for connection in slow[-2:]:
            self.assertEqual(self.answer_on(connection).status, 408)
        regular.sendall(read)
        self.assertEqual(self.answer_on(regular)["holders"], [])

    def test_a_full_gateway_refuses_newcomers_and_keeps_its_waiters(self):
        _, call = self.start_gateway("--threads", "1", "--max-connections", "8")
        held = self.call.must("acquire", name="a", ttl_ms=LONG)
        terms = {"name": "a", "limit": 7, "wait_ms": LONG}
        waiters = [self.background.submit(call, "acquire", **terms) for _ in range(7)]
        self.call.await_waiters("a", 7)
        self.assertEqual(call("get", name="a").verdict[:2], (503, "unavailable"))
        self.call.must("release", handle=held["handle"])
        self.assertEqual([waiter.result().status for waiter in waiters], [200] * 7)

    def test_a_principal_that_fills_a_gateway_leaves_room_for_others(self):
        _, call = self.start_gateway("--threads", "1", "--max-connections", "16")
        self.caller_for("other", "--hold", "")
        self.call.must("acquire", name="a", ttl_ms=LONG)
        for _ in range(14):
            self.addCleanup(call.send("acquire", name="a", wait_ms=LONG).close)
        self.call.await_waiters("a", 14)
        Caller(call.url, self.folder / "other.key").must("acquire", name="b")
        self.assertEqual(get(call.url + "healthz")[0], 200)
        self.assertEqual(call("acquire", name="c").verdict, (503, "unavailable", "not_executed"))

    def test_eight_principals_that_take_all_they_can_leave_room_for_another(self) -> None:
        _, call = self.start_gateway("--threads", "1", "--max-connections", "256")
        for name in "abcdefgh":
            self.caller_for(name, "--hold", "")
            greedy = Caller(call.url, self.folder / f"{name}.key")
            greedy.must("list")
            status = 200
            while status == 200:
                watch = greedy.send("watch", prefix="")
                self.addCleanup(watch.close)
                status = self.enterContext(watch.getresponse()).status
            self.assertEqual(status, 503)
        call.must("acquire", name="b")

    def test_keys_that_are_yet_to_be_checked_have_one_share_between_them(self):
        _, call = self.start_gateway("--threads", "1", "--max-connections", "16", "--timeout", "1m")
        held = call.must("acquire", name="a", ttl_ms=LONG)
        with self.paused("controllers", "sequencers"):  # So that no key is refused yet.
            forged = [f"Bearer {call.bearer[:45]}{n:06}{call.bearer[51:]}" for n in range(15)]
            crowd = [call.send("list", headers={"Authorization": key}) for key in forged]
            (one_too_many,), _, _ = select.select([each.sock for each in crowd], [], [], 60)
            self.assertIn("keys to be checked", self.answer_on(one_too_many)["error"])
            renewal = call.send("renew", handle=held["handle"])
        for connection in [*crowd, renewal]:
            self.addCleanup(connection.close)
        self.assertEqual(Answer(renewal.getresponse()).status, 200)

    def test_pipelined_requests_are_answered_in_order(self):
        first = self.request("POST /v1/acquire", b'{"name": "a", "ttl_ms": 600000}')
        second = self.request("GET /v1/get?name=a", headers="Connection: close")
        with self.connect(first + second).makefile("rb") as answers:
            self.assertRegex(answers.read(), rb'(?s)"handle".*"holder_count":1')
