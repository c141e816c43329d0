"""Uses python-etcd3 (gRPC) through one front, and etcd3gw (JSON) through another."""

import sys
from urllib.parse import urlsplit

import etcd3
import etcd3gw

first, second = map(urlsplit, sys.argv[1:])
grpc = etcd3.client(first.hostname, first.port)
json = etcd3gw.client(second.hostname, second.port)

revision = grpc.put("jobs/1", "queued").header.revision
assert json.get("jobs/1") == [b"queued"]
grpc_events, cancel_grpc = grpc.watch_prefix("jobs/", start_revision=revision + 1)
json_events, cancel_json = json.watch_prefix("jobs/", start_revision=revision + 1)

assert json.replace("jobs/1", "queued", "running")
assert not grpc.replace("jobs/1", "queued", "lost")
assert json.create("jobs/2", "queued") and not json.create("jobs/2", "again")
assert [value for value, _ in grpc.get_prefix("jobs/", sort_order="descend")] == [b"queued", b"running"]
assert [next(grpc_events).value for _ in range(2)] == [b"running", b"queued"]
assert [next(json_events)["kv"]["value"] for _ in range(2)] == [b"running", b"queued"]
cancel_grpc()
cancel_json()

lease = grpc.lease(600)
grpc.put("alive", "", lease=lease)
assert lease.refresh()[0].TTL == 600 and lease.keys == [b"alive"]
lease.revoke()
assert json.get("alive") == []

lock = json.lock("printer", ttl=600)
assert lock.acquire() and lock.refresh() == 600
rival = grpc.lock("printer", ttl=600)
assert not rival.is_acquired()
assert lock.release()
assert rival.acquire() and not json.lock("printer").acquire()
assert rival.release()

assert [member.client_urls for member in grpc.members] == [[first.geturl()]]
assert grpc.status().version == json.status()["version"]
