"""Records over HTTP."""

import base64
import http.client
import json
import os

from calling import LONG, Answer, WithGateway, described_arguments, new_key


def encoded(data):
    return base64.b64encode(data if isinstance(data, bytes) else data.encode()).decode()


def as_base64(**fields):
    return {f"{name}_base64": encoded(text) for name, text in fields.items()}


class Records(WithGateway):
    def setUp(self):
        super().setUp()
        self.must("set-principal", "default", "--admin", "")
        self.must("add-space", "s")

    def do(self, operation, key=None, /, **arguments):
        return self.call.must(operation, key, space="s", **arguments)

    def keys(self, **arguments):
        return [record["key"] for record in self.do("list-records", **arguments)["records"]]

    def test_every_operation_and_argument_works_as_the_openapi_file_says(self):
        term = self.call.must("acquire", name="leader", ttl_ms=LONG)["token"]
        led = {"if_held_name": "leader", "if_held_token": term}
        for form in (dict, as_base64):
            first = self.do("put-record", if_revision="0", **form(key="a/1", value="é\n"), **led)
            record = self.do("get-record", **form(key="a/1"))
            revisions = {"revision": first["revision"], "created": first["revision"]}
            self.assertEqual(
                record, {"key": "a/1", "value": "é\n", "exists": True, "version": 1} | revisions
            )
            guards = [
                form(key="a/1") | {"revision": first["revision"]},
                form(prefix="b") | {"revision": "0"},
                form(**{"from": "a", "end": "b"}) | {"revision": first["revision"], "count": 1},
            ]
            puts = [form(key=key, value="v") for key in ("a/2", "b", "c")]
            second = self.do("commit-records", guards=guards, puts=puts, **led)
            again = self.call("commit-records", space="s", guards=guards, puts=puts)
            self.assertEqual(
                (again.verdict, again["guard"]), ((409, "conflict", "not_executed"), 1)
            )

            self.assertEqual(self.keys(), ["a/1", "a/2", "b", "c"])
            self.assertEqual(self.keys(at=first["revision"]), ["a/1"])
            self.assertEqual(self.keys(**form(key="b")), ["b"])
            self.assertEqual(self.keys(**form(prefix="a/", after="a/1")), ["a/2"])
            self.assertEqual(self.keys(**form(**{"from": "a/2", "end": "c"})), ["a/2", "b"])
            self.assertTrue(self.do("list-records", limit=3)["more"])
            self.assertFalse(self.do("list-records", limit=4)["more"])

            stale = self.call("delete-record", space="s", key="b", if_revision=first["revision"])
            self.assertEqual(stale["code"], "conflict")
            gone = self.do("delete-record", if_revision=second["revision"], **form(key="b"), **led)
            self.assertEqual(gone["deleted"], 1)
            deletes = [form(prefix="a/"), form(**{"from": "c"})]
            self.assertEqual(self.do("commit-records", deletes=deletes)["deleted"], 3)
            absent = self.do("get-record", key="b")
            self.assertEqual((absent["exists"], absent["revision"]), (False, "0"))
            self.assertEqual(self.keys(), [])
        used = {each for each in self.call.used if "record" in each[0]}
        self.assertEqual(used, {each for each in described_arguments() if "record" in each[0]})

    def test_the_largest_values_come_back_whole_in_pages_of_one_revision(self):
        wanted = {b"\xff" * 1023 + bytes([i]): os.urandom(1 << 16) for i in range(12)}
        for key, value in wanted.items():
            self.do("put-record", new_key(), if_revision="0", **as_base64(key=key, value=value))
        pages = [self.do("list-records")]
        self.do("commit-records", deletes=[{"prefix": ""}])
        while pages[-1]["more"]:
            after = pages[-1]["records"][-1]["key_base64"]
            pages.append(self.do("list-records", at=pages[0]["revision"], after_base64=after))
        self.assertGreater(len(pages), 1)
        self.assertEqual(
            [
                (each["key_base64"], each["value_base64"])
                for page in pages
                for each in page["records"]
            ],
            [(encoded(key), encoded(value)) for key, value in wanted.items()],
        )

    def test_a_write_with_a_key_runs_once_through_any_gateways(self):
        gateways = [self.call, self.start_gateway()[1]] * 3
        for size in (1, 40_000):
            key, asked = new_key(), {"space": "s", "key": f"{size}", "value": "v" * size}
            attempts = [
                self.background.submit(each.must, "put-record", key, **asked) for each in gateways
            ]
            answers = [attempt.result() for attempt in attempts]
            self.assertEqual(answers, [answers[0]] * 6)
            self.assertEqual(sum(answer.replayed for answer in answers), 5)
            self.assertEqual(self.do("get-record", key=f"{size}")["version"], 1)
            other = self.call("put-record", key, **asked | {"value": "w" + "v" * (size - 1)})
            self.assertEqual(other["code"], "idempotency_key_reused")

    def test_a_refusal_is_final_only_if_no_other_attempt_can_run(self):
        asked = {"space": "s", "key": "k", "if_held_name": "leader", "if_held_token": "1"}
        for key in (None, new_key()):
            refused = self.call("put-record", key, value="v" * 5000, **asked)
            self.assertEqual(refused.verdict, (412, "condition_failed", "not_executed"))

        reader = self.caller_for("reader", "--read", "s")
        self.assertFalse(reader.must("get-record", space="s", key="k")["exists"])
        asked = {"space": "s", "key": "k", "value": "v" * 40_000}
        self.assertEqual(reader("put-record", **asked).verdict, (403, "denied", "not_executed"))
        self.assertEqual(
            reader("put-record", new_key(), **asked).verdict, (403, "denied", "unknown")
        )

        self.must("set-space", "s", "--rate=1")
        self.do("commit-records", puts=[{"key": f"{i}"} for i in range(1000)])
        asked = {"space": "s", "key": "late"}
        self.assertEqual(self.call("put-record", **asked).verdict, (429, "full", "not_executed"))
        self.assertEqual(
            self.call("put-record", new_key(), **asked).verdict, (429, "full", "unknown")
        )

    def test_a_watch_gives_each_commit_as_one_event_and_resumes(self):
        def commits(**arguments):
            events = self.call.events(operation="watch-records", space="s", **arguments)
            return (event for event in events if "changes" in event)

        start = self.do("list-records")["revision"]
        live = self.call.events(operation="watch-records", space="s", prefix="a/")
        self.assertEqual(next(live), {"revision": start})
        puts = [{"key": key, "value": "v" * 3000} for key in ("a/1", "a/2", "b")]
        first = self.do("commit-records", puts=puts)["revision"]
        event = next(each for each in live if "changes" in each)
        self.assertEqual([change["key"] for change in event["changes"]], ["a/1", "a/2"])
        second = self.do("delete-record", key="a/1")["revision"]

        past = commits(key="a/1", after=start)
        self.assertEqual([next(past)["revision"], next(past)["revision"]], [first, second])
        (change,) = next(commits(headers={"Last-Event-ID": first}, after=start))["changes"]
        self.assertEqual((change["key"], change["exists"]), ("a/1", False))
        old = self.call("watch-records", space="s", after="1")
        floor = str(int(start) - 1)  # A new space has two revisions.
        self.assertEqual((old["code"], old["earliest"]), ("history_gone", floor))

    def test_bad_requests_are_refused_with_their_causes_and_change_nothing(self):
        revision = self.do("put-record", key="k")["revision"]
        for operation, arguments, words in [
            ("put-record", {}, "key is missing"),
            ("put-record", {"key": ""}, "empty"),
            ("put-record", {"key": "k" * 1025}, "1024"),
            ("put-record", {"key": "k", "value": "v" * 65537}, "65536"),
            ("put-record", {"key": "k", "if_revision": None}, "null"),
            ("put-record", {"key": "k", "if_revision": 7}, "string"),
            ("put-record", {"key": "k", "space": "none"}, "add-space"),
            ("delete-record", {"prefix": ""}, "key is missing"),
            ("commit-records", {"deletes": [{}]}, "give key"),
            ("commit-records", {"deletes": [{"prefix": None}]}, "give key"),
            ("commit-records", {"deletes": [{"from": "a", "end": None}]}, "null"),
            ("commit-records", {"deletes": [{"from": "a", "ned": "b"}]}, "ned"),
            ("commit-records", {"deletes": [{"key": "k", "prefix": "k"}]}, "only one"),
            ("commit-records", {"deletes": ["k"]}, "objects"),
            ("commit-records", {"deletes": [{"key": "k"}], "guards": None}, "null"),
            ("commit-records", {"deletes": [{"key": "k"}], "puts": [{"key": "k"}]}, "once"),
            ("commit-records", {"deletes": [{}] * 3000}, "2048"),
            ("list-records", {"from": "b", "end": "a"}, "before"),
            ("list-records", {"prefix": "a", "after": "b"}, "after"),
            ("list-records", {"limit": "0"}, "limit"),
            ("watch-records", {"at": "1"}, "at"),
        ]:
            with self.subTest(operation=operation, words=words):
                refused = self.call(operation, **{"space": "s"} | arguments)
                self.assertEqual(refused.verdict, (400, "invalid", "not_executed"))
                self.assertIn(words, refused["error"])
        connection = http.client.HTTPConnection(*self.call.address)
        self.addCleanup(connection.close)
        twice = json.dumps({"space": "s", "deletes": [{"key": "j"}]}).replace(
            '"j"', '"j", "key": "k"'
        )
        connection.request("POST", "/v1/commit-records", twice)
        self.assertIn("twice", Answer(connection.getresponse())["error"])
        self.assertEqual(self.do("list-records")["revision"], revision)

    def test_a_bare_plus_is_refused_where_it_could_mean_two_keys(self):
        def get(query):
            connection = http.client.HTTPConnection(*self.call.address, timeout=60)
            self.addCleanup(connection.close)
            connection.request("GET", query, None, {"Authorization": f"Bearer {self.call.bearer}"})
            return Answer(connection.getresponse())

        for key in "a b", "a+b", "a >":
            self.do("put-record", key=key, value=key)
        for query in "key=a+b", "prefix=a+", "from=a+", "from=a&end=b+", "after=a+b":
            for operation in "list-records", "get-record", "watch-records":
                refusal = get(f"/v1/{operation}?space=s&{query}")
                self.assertEqual(refusal.verdict, (400, "invalid", "not_executed"))
                self.assertRegex(refusal["error"], "%20.*%2B")
        for query, key in ("key=a%20b", "a b"), ("key=a%2Bb", "a+b"), ("key_base64=YSA+", "a >"):
            self.assertEqual(get(f"/v1/get-record?space=s&{query}")["value"], key)
        self.call.must("acquire", name="c++", ttl_ms=LONG)
        self.assertEqual(get("/v1/get?name=c++")["holder_count"], 1)

    def test_the_retries_of_a_large_put_leave_no_parts_behind(self):
        """The room for parts takes 12 of them. Any that stayed would lapse only after 10 s."""
        self.must("set-space", "s", "--max-bytes", "2097152")
        key = new_key()
        for _ in range(14):
            self.do("put-record", key, key="state", value="v" * 65536)
        self.do("put-record", key="other", value="v" * 2000)

    def test_the_slices_of_large_gets_do_not_count_as_requests(self):
        self.do("put-record", key="k", value="v" * 65536)
        call = self.start_gateway("--threads", "1")[1]
        call.must("get-record", space="s", key="k")
        gets = [call.send("get-record", space="s", key="k") for _ in range(60)]
        for get in gets:
            self.assertEqual(Answer(get.getresponse()).status, 200)
            call.must("get", name="a")
            get.close()
