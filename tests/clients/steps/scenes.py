"""What each call of situations.txt meets, and how its steps show at the service."""

import contextlib
import secrets
import threading
import time
from collections.abc import Callable

from callers import TTL
from link import Link
from tidelock import Client, Handle, errors

# An adoption takes this long, and its ticket must outlast an outage with room to spare.
ADOPTED_TTL = 15
# No lease of TTL and no preemptor's silent place ends by itself in this time.
PATIENCE = 28
SPACE = "situations"


def eventually(what: str, holds: Callable[[], object]) -> None:
    limit = time.monotonic() + PATIENCE
    while not holds():
        assert time.monotonic() < limit, f"it never came about that {what}"
        time.sleep(0.02)


class Scene:
    needs_own_lease = False  # The caller first acquires `name`.
    queues = False  # The holder releases once the caller is queued.

    def __init__(self, holder: Client, rival: Client, link: Link) -> None:
        self.client, self._rival, self.link = holder, rival, link
        self.name = self.contested = secrets.token_hex(8)
        self.rival_got_in = threading.Event()

    def set_up(self, own: Handle) -> list[str]:
        """Gives the call."""
        raise NotImplementedError

    def hold(self, ttl: float = TTL) -> Handle:
        self.old = self.client.acquire(self.contested, ttl=ttl, auto_renew=False).detach()
        return self.old

    def has_run(self, step: str) -> bool:
        info = self.client.get(self.contested)
        if step == "queued":
            return info.waiter_count > 0
        return any(
            holder.token != self.old.token and holder.in_transfer == (step == "ticket")
            for holder in info.holders
        )

    def check(self, won: Handle) -> None:
        self.client.renew(won)

    def check_end(self, step: str, answers: list[str]) -> None:
        """It is given the codes of all the call's answers."""

    def newest_place(self) -> int:
        places = self.client.waiters(self.contested).waiters
        return max((waiter.place for waiter in places), default=0)

    def bring_rival(self) -> None:
        def contend() -> None:
            with contextlib.suppress(errors.Error), self._rival.acquire(self.contested, wait=TTL):
                self.rival_got_in.set()

        before = self.newest_place()
        threading.Thread(target=contend, daemon=True).start()
        eventually("the rival is in line", lambda: self.newest_place() > before)
        self.rivals_place = self.newest_place()

    def retry_is_in_line(self) -> bool:
        """It matters only where the rival must stay out."""
        return True

    def caller_has_left(self) -> bool:
        """A lone waiter need not leave, since the line skips a silent one."""
        return True


class Wait(Scene):
    queues = True

    def set_up(self, own: Handle) -> list[str]:
        self.hold()
        return ["wait", self.name]


class Preempt(Wait):
    def set_up(self, own: Handle) -> list[str]:
        return ["preempt", self.name, str(self.hold().token)]

    def retry_is_in_line(self) -> bool:
        return self.newest_place() > self.rivals_place


class Some(Scene):
    def set_up(self, own: Handle) -> list[str]:
        taken = f"{self.name}-taken"
        self.old = self.client.acquire(taken, ttl=TTL, auto_renew=False).detach()
        return ["some", taken, self.name]

    def check(self, won: Handle) -> None:
        assert self.client.validate(self.name, won.token).current, "it is not the free name"
        super().check(won)


class Adopt(Scene):
    def set_up(self, own: Handle) -> list[str]:
        return ["adopt", self.hold(ADOPTED_TTL).text()]


class Succeed(Scene):
    def set_up(self, own: Handle) -> list[str]:
        self.client.hand_off(self.hold())
        return ["adopt", self.old.text()]

    def has_run(self, step: str) -> bool:
        with contextlib.suppress(errors.GoneError):
            self.client.hand_off(self.old)  # A second hand-off changes nothing.
            return False
        return True


class Redeem(Scene):
    def set_up(self, own: Handle) -> list[str]:
        return ["redeem", self.client.transfer(self.hold()).text()]


class Transfer(Scene):
    needs_own_lease = True

    def set_up(self, own: Handle) -> list[str]:
        self.old = own
        return ["transfer"]

    def check(self, won: Handle) -> None:
        self.client.redeem(won, ttl=TTL).detach()


class HandOff(Transfer):
    def set_up(self, own: Handle) -> list[str]:
        super().set_up(own)
        return ["hand-off"]

    def has_run(self, step: str) -> bool:
        with contextlib.suppress(errors.GoneError):
            self.client.renew(self.old)
            return False
        return True

    def check(self, won: Handle) -> None:
        assert self.client.adopt(self.old).detach().token == self.old.token


class FreeGang(Scene):
    needs_own_lease = True

    def set_up(self, own: Handle) -> list[str]:
        # They fit one request, so the gang is queued at one moment.
        self.members = [f"{self.name}/{index:02}" for index in range(20)]
        self.contested = self.members[0]
        return ["free-gang", *self.members]

    def has_run(self, step: str) -> bool:
        members = self.client.gang(self.name).members
        return bool(members) and (step == "queued" or all(members.values()))

    def check(self, won: Handle) -> None:
        members = self.client.gang(self.name).members
        assert list(members) == self.members and all(members.values())

    def bring_rival(self) -> None:
        if self.queues:
            super().bring_rival()


class Gang(FreeGang):
    queues = True

    def set_up(self, own: Handle) -> list[str]:
        super().set_up(own)
        self.hold()
        return ["gang", *self.members]

    def caller_has_left(self) -> bool:
        return not self.has_run("queued")


class Put(Scene):
    size = 10

    def set_up(self, own: Handle) -> list[str]:
        self.space, self._sent_before = self.client.space(SPACE), self.link.bytes_sent
        return ["put", SPACE, self.name, str(self.size)]

    def has_run(self, step: str) -> bool:
        if step == "staged":  # No read shows parts.
            return self.link.bytes_sent - self._sent_before >= self.size
        return self.space.get(self.name) is not None

    def bring_rival(self) -> None:
        pass

    def check(self, won: Handle) -> None:
        pass

    def check_end(self, step: str, answers: list[str]) -> None:
        if record := self.space.get(self.name):
            assert (record.version, record.value) == (1, b"v" * self.size), "it is not whole"
            assert {"ok", "unknown"} & set(answers), "it was written, though no answer allows that"
        else:
            assert step == "staged" and not {"ok", "conflict"} & set(answers), "it is absent"


class LargePut(Put):
    size = 9000


class Delete(Put):
    def set_up(self, own: Handle) -> list[str]:
        super().set_up(own)
        return ["delete", SPACE, self.name, str(self.space.put(self.name, "v").revision)]

    def has_run(self, step: str) -> bool:
        return not super().has_run(step)

    def check_end(self, step: str, answers: list[str]) -> None:
        assert {"ok", "unknown"} & set(answers), "it was deleted, though no answer allows that"


SCENES: dict[str, type[Scene]] = {
    "wait": Wait,
    "some": Some,
    "preempt": Preempt,
    "adopt": Adopt,
    "succeed": Succeed,
    "hand-off": HandOff,
    "transfer": Transfer,
    "redeem": Redeem,
    "gang": Gang,
    "free-gang": FreeGang,
    "put": Put,
    "large-put": LargePut,
    "delete": Delete,
}
