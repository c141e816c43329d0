"""One principal's searches leave the monitor to everybody else."""

import select
import socket
import urllib.parse

from running import Running, eventually, get

BURST = 20  # The searches that a principal may make at once. The monitor has 16 threads for all.


class Searches(Running):
    def begin_search(self, bearer: str) -> socket.socket:
        url = urllib.parse.urlsplit(self.url)
        visitor = self.enterContext(
            socket.create_connection((url.hostname, url.port), timeout=60)
        )
        visitor.sendall(
            f"GET /api/leases HTTP/1.1\r\nAuthorization: Bearer {bearer}\r\n\r\n".encode()
        )
        return visitor

    def slow_principal(self, name: str) -> str:
        """Each of its searches needs 16 reads, and it may make two a second."""
        rights = [word for index in range(16) for word in ("--read", f"{index}/")]
        return self.principal(name, "--rate", "2", *rights)

    def overtakes(self, slow: list[str], path: str, bearer: str | None) -> bool:
        searches = [self.begin_search(each) for each in slow for _ in range(BURST)]
        status = get(self.url + path, bearer)[0]
        answered = select.select(searches, [], [], 0)[0]
        for search in searches:
            search.recv(1)
            search.close()
        return status == 200 and not answered

    def test_slow_searches_hold_up_no_check_and_no_other_principal(self) -> None:
        slow, other = self.slow_principal("slow"), self.principal("other", "--read", "")
        eventually(lambda: self.overtakes([slow], "healthz", None))
        eventually(lambda: self.overtakes([slow], "metrics", slow))
        eventually(lambda: self.overtakes([slow], "api/leases", other))

    def test_the_operator_searches_though_many_principals_are_slow(self) -> None:
        slow = [self.slow_principal(f"slow-{index}") for index in range(5)]
        eventually(lambda: self.overtakes(slow, "api/leases", self.operator))

    def test_a_principal_uses_up_only_its_own_searches(self) -> None:
        greedy, other = (
            self.principal(name, "--read", "") for name in ("greedy", "other")
        )
        for bearer in (self.operator, other):
            eventually(
                lambda: any(
                    b" 429 " in search.recv(100)
                    for search in [self.begin_search(greedy) for _ in range(2 * BURST)]
                )
            )
            for search in [self.begin_search(bearer) for _ in range(BURST)]:
                self.assertNotIn(b" 429 ", search.recv(100))
