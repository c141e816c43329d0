"""The operations of docs/scheduling.md and docs/gangs.md, through Python's library or over HTTP. A call that fails gives None."""
import dataclasses
import time
import urllib.parse

from clients import now
from lab import tidelock

TTL = 1


@dataclasses.dataclass
class Held:
    token: int
    handle: str
    saved: str
    until: int  # When the belief that its grant allows ends.
    lease: object = None


def attempt(call, *arguments, **options):
    try:
        result = call(*arguments, **options)
    except tidelock.Error:
        return None
    return True if result is None else result


class Library:
    label = "python"

    def __init__(self, client):
        self.client = client

    @staticmethod
    def held(lease):
        return lease and Held(lease.token, *[lease.handle.text()] * 2, int(max(lease.safe_until, 0) * 1e9), lease)

    def acquire(self, name, wait=0, if_held=None, ttl=TTL):
        return self.held(attempt(self.client.acquire, name, ttl=ttl, wait=wait, if_held=if_held))

    def preempt(self, name, wait, ttl=TTL):
        return self.held(attempt(self.client.preempt, name, ttl=ttl, wait=wait))

    def adopt(self, held):
        return self.held(attempt(self.client.adopt, tidelock.Handle.parse(held.saved)))

    def release_saved(self, held):
        return attempt(self.client.release, tidelock.Handle.parse(held.saved))

    def hand_off(self, held):
        return attempt(held.lease.hand_off)

    def release(self, held):
        return attempt(held.lease.release)

    def abandon(self, held):
        held.until = max(held.until, self.held(held.lease).until)
        held.lease.detach()

    def set_value(self, held, value):
        return attempt(held.lease.set_value, value.encode())

    def set_cordon(self, name, cordoned):
        return attempt(self.client.cordon if cordoned else self.client.uncordon, name)

    def acquire_gang(self, held, names, wait):
        gang = attempt(held.lease.acquire_gang, names, wait=wait)
        return gang and gang.members

    def gang(self, name, held):
        gang = attempt(self.client.gang, name)
        return gang.members if gang and gang.token == held.token else None


class Http:
    """Every write but a gang's has an idempotency key, and may be replayed later."""
    label = "http"

    def __init__(self, gateways):
        self.gateways = gateways

    def post(self, path, **body):
        answer = self.gateways.request(path, body, keyed=True)
        return None if answer is None or "code" in answer else answer or True

    def claim(self, path, **body):
        sent, answer = now(), self.post(path, **body)
        if answer and "ticket" in answer:
            time.sleep(answer["retry_after_ms"] / 1000)
            return self.claim("adopt", ticket=answer["ticket"])
        return answer and Held(int(answer["token"]), answer["handle"], answer["saved_handle"], sent + answer["safe_for_ms"] * 1_000_000)

    def acquire(self, name, wait=0, if_held=None, ttl=TTL):
        condition = {"if_held_name": if_held[0], "if_held_token": str(if_held[1])} if if_held else {}
        return self.claim("acquire", name=name, ttl_ms=ttl * 1000, wait_ms=round(wait * 1000), **condition)

    def preempt(self, name, wait, ttl=TTL):
        return self.claim("preempt", name=name, ttl_ms=ttl * 1000, wait_ms=wait * 1000)

    def adopt(self, held):
        return self.claim("adopt", handle=held.saved)

    def release_saved(self, held):
        return self.post("release", handle=held.saved) or self.post("hand-off", handle=held.saved)

    def hand_off(self, held):
        return self.post("hand-off", handle=held.handle)

    def release(self, held):
        return self.post("release", handle=held.handle)

    def abandon(self, held):
        """Nothing renews it."""

    def set_value(self, held, value):
        return self.post("set-value", handle=held.handle, value=value)

    def set_cordon(self, name, cordoned):
        return self.post("cordon" if cordoned else "uncordon", name=name)

    @staticmethod
    def members(gang, held):
        if gang and gang.get("token") == str(held.token):
            return {member["name"]: int(member["token"]) for member in gang["members"]}
        return None

    def acquire_gang(self, held, names, wait):
        body = {"handle": held.handle, "names": names, "wait_ms": round(wait * 1000)}
        answers = (self.gateways.request("acquire-gang", body, keyed=False) for _ in range(3))
        return self.members(next(filter(None, answers), None), held)

    def gang(self, name, held):
        return self.members(self.gateways.request("gang?" + urllib.parse.urlencode({"name": name}), None, keyed=False), held)
