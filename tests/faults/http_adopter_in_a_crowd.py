"""O1, O11: an adoption through a gateway keeps its ticket while other clients with its key have a backlog over their rate.

The control has no backlog. Each request has a new connection, so some reach threads of the gateway that have yet to register.
"""
import asyncio
import http.client
import json
import secrets

from lab import *

cluster = Cluster()
cluster.spawn("gateway", "--listen", "127.0.0.1:7481", log="gateway")
bearer = (cluster.folder / "client.key").read_text().strip()


def post(path: str, **body: object) -> tuple[int, dict]:
    headers = {"Authorization": f"Bearer {bearer}", "Content-Type": "application/json",
               "Idempotency-Key": f"{int(time.time())}-{secrets.token_hex(16)}"}
    with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection("127.0.0.1", 7481)) as link:
        link.request("POST", f"/v1/{path}", json.dumps(body), headers)
        answer = link.getresponse()
        return answer.status, json.load(answer)
    return 503, {}


def finish_adoption(pending: dict) -> tuple[int, dict]:
    while True:
        time.sleep(pending["retry_after_ms"] / 1000)
        status, answer = post("adopt", ticket=pending["ticket"])
        if status not in (202, 503):
            return status, answer
        pending = answer if status == 202 else pending


async def keep_reading(client: tidelock.AsyncClient, until: float) -> None:
    while time.monotonic() < until:
        with contextlib.suppress(tidelock.Error):
            await client.get("other")


async def main() -> None:
    crowd = [tidelock.AsyncClient(cluster.config) for _ in range(50)]
    await asyncio.gather(*(client.get("other") for client in crowd))
    need(within(30, lambda: post("acquire", name="first")[0] == 200), "the gateway does not serve")
    for attempt in range(3):
        cluster.must("set-principal", "default", "--rate", 1_000_000)
        await asyncio.gather(*(client.get("other") for client in crowd))
        cluster.must("set-principal", "default", "--rate", 200)
        lease = await crowd[0].acquire(f"job/{attempt}", ttl=3)
        status, pending = post("adopt", handle=lease.detach().text())
        need(status == 202, f"the adoption began with {status} {pending}")
        until = time.monotonic() + (0 if CONTROL else 5)
        (status, answer), *_ = await asyncio.gather(asyncio.to_thread(finish_adoption, pending),
                                                    *(keep_reading(client, until) for client in crowd * 20))
        if status != 200:
            break
    verdict(status == 200, f"the adoption ended with {status} {answer.get('code', '')}")


asyncio.run(main())
