"""An etcd front that starts while the table of clients is full."""

import json
import urllib.error
import urllib.request

from running import Running, eventually


class FullFront(Running):
    def start_front(self, port):
        self.spawn("etcd", "--space", "etcd", "--key", "front.key", "--listen", f"{self.host}:{port}")
        eventually(lambda: self.call(port, "kv/range", key="eA=="))

    def call(self, port, path, **body):
        try:
            with urllib.request.urlopen(f"http://{self.host}:{port}/v3/{path}", json.dumps(body).encode(), 60) as answer:
                return json.loads(answer.readline())
        except urllib.error.URLError:
            return None

    def test_it_renews_its_clients_leases(self):
        self.must("add-space", "etcd")
        self.must("add-principal", "front", "front.key", "--admin", "etcd")
        self.start_front(2379)
        lease = eventually(lambda: self.call(2379, "lease/grant", TTL=600))["ID"]
        self.must("set-limit", "max_clients", "1")
        self.assertIn("limit of 1 clients", self.tidelock("acquire", "printer", "--timeout", "60s").stderr)
        self.start_front(2380)
        eventually(lambda: (self.call(2380, "lease/keepalive", ID=lease) or {}).get("result", {}).get("TTL") == "600")
