"""What the blocking lease and the asyncio lease share."""

import contextlib
import enum
import math
from collections.abc import Callable, Iterable
from typing import Self

from . import _native, _results, errors
from ._native import now
from ._session import Session, gang
from ._values import Condition, Handle


class Standing(enum.Enum):
    HELD = "held"
    # Safe for now, but a quarter of the TTL is left, it was revoked, or its client is closed.
    IN_DOUBT = "in_doubt"
    # Not safe. Lease time pauses in an outage, so a renewal may yet return it to HELD, with the
    # same token and no other holder in between.
    LAPSED = "lapsed"
    LOST = "lost"
    GIVEN_UP = "given_up"  # It was released, transferred, handed off or detached.


class Trouble(enum.Enum):
    """Why a lease fell into doubt."""

    REVOKED = "revoked"
    PREEMPTED = "preempted"
    CUT_OFF = "cut_off"  # Its renewals had no answer in time: the network or the service failed.
    PAUSED = "paused"  # This process did not run for a quarter of the TTL, or its machine slept.
    DENIED = "denied"  # Its renewals were refused, since the key or its right has ended.
    NOT_RENEWED = "not_renewed"  # The program did not renew it, or closed its client.
    TAKEN_OVER = "taken_over"  # Somebody adopted or released it with its handle.


_STANDINGS = tuple(Standing)  # By tidelock_standing.
_TROUBLES = None, *Trouble  # By tidelock_trouble.


class Holding:
    """The C++ client renews the lease for as long as this object lives."""

    _session: Session
    _ended_at = math.inf  # When the program stopped believing.
    _promised = -math.inf  # Its `safe_until` just before that.
    _handed_over = False  # It was detached, or its release or transfer has begun.
    _detached = _in_block = False
    _disposed_of = False  # Its release has begun, or a successor has it or may yet get it.

    def __init__(self, session: Session, native: _native.Lease) -> None:
        self._session, self._native, self._ttl = session, native, native.ttl()

    def __copy__(self) -> Self:
        return self  # A real copy would not know of the end of a block.

    @property
    def token(self) -> int:
        """Give it to whatever the lease protects, which should refuse any lower than it has seen.

        Nothing else can stop a holder that was paused between a check and its next step.
        """
        return self._native.token()

    @property
    def name(self) -> str:
        """Empty if the lease was redeemed."""
        return self._native.name()

    @property
    def handle(self) -> Handle:
        """Save its text where only this program's successor can read it, for `adopt`.

        The handle is `saved`, so it cannot renew, release, transfer or hand off the lease.
        """
        self._session.require_same_process()
        return Handle(*self._native.handle(), saved=True)

    @property
    def safe_until(self) -> float:
        """Until this reading of `now`, nobody else believes that they hold a conflicting lease."""
        if self._session.fork.in_child:  # The parent may release it at any moment.
            return -math.inf
        return min(self._native.safe_until(), self._ended_at)

    @property
    def safe(self) -> bool:
        return self.safe_until > now()

    @property
    def standing(self) -> Standing:
        if self._ended_at != math.inf and not self._session.fork.in_child:
            return Standing.GIVEN_UP
        standing = _STANDINGS[self._native.standing()]
        is_closing = standing is Standing.HELD and self._session.closing
        return Standing.IN_DOUBT if is_closing else standing

    @property
    def trouble(self) -> Trouble | None:
        """Why it is not HELD. If it is held again, or was given up, why it last fell into doubt."""
        return _TROUBLES[self._native.trouble()]

    def _last_promise(self) -> float:
        """The latest `safe_until` that the program may have read."""
        return max(self._native.safe_until(), self._promised)

    _until = property(_last_promise)

    def fence(self) -> None:
        """Has the kernel kill this process, with SIGKILL, shortly before `safe_until`.

        That stops what no cancellation can: threads, calls into C, a process that was paused. It is
        off by default, since an outage would then restart every holder. Use it if what the lease
        protects does not check tokens. See journal/fences.md.

        `release`, `transfer` and `detach` lower the fence, so call them only once the work has
        stopped. So does the end of a block, if it releases the lease. After InDoubtError from an
        `async with`, call `release`. Closing the client or dropping the lease leaves the fence up.

        Raises InDoubtError unless the lease is HELD, InvalidError in process 1, and FullError if
        the kernel has no timer left.
        """
        self._session.require_same_process()
        if self.standing is Standing.HELD:
            with contextlib.suppress(errors.GoneError):
                if (call := self._native.fence()).status():
                    raise _results.error(call)
                return
        raise self._in_doubt()

    def _stop_believing(self) -> None:
        """For any thread. It ends the renewals, sends nothing, and leaves a fence up."""
        self._ended_at = min(self._ended_at, now())
        self._native.stop_renewing()
        self._promised = self._until

    def _hand_over(self) -> None:
        self._handed_over = True
        self._stop_believing()
        self._native.lower_fence()

    def _require_attached(self) -> None:
        self._session.require_same_process()
        if self._detached:  # Whoever has the handle may be believing.
            raise errors.InvalidError("nothing was done: the lease was detached; use its handle")

    def _detach(self) -> Handle:
        self._detached = True
        self._hand_over()
        return Handle(*self._native.detach())

    def _start_release(self) -> _native.Call:
        call = self._session.start(self._native.release)
        self._disposed_of = True
        return call

    def _start_transfer(self) -> _native.Call:
        return self._session.start(self._native.transfer)

    def _start_hand_off(self) -> _native.Call:
        return self._session.start(self._native.hand_off)

    def _note_failure(self, start: Callable[[], _native.Call], error: BaseException) -> None:
        """A failed transfer or hand-off can be made again, unless the lease was revoked."""
        if start != self._start_release:
            self._disposed_of = not isinstance(error, errors.RevokedError)

    def _start_set_value(self, value: bytes, if_held: Condition | None) -> _native.Call:
        return self._session.start(self._session.native.set_value, self.handle, value, if_held)

    def _start_gang(
        self, names: Iterable[str], wait: float, if_held: Condition | None
    ) -> _native.Call:
        return self._session.start(
            self._session.native.acquire_gang, self.handle, gang(names), wait, if_held
        )

    def _needs_release(self) -> bool:
        return not (self._detached or self._disposed_of or self._session.fork.in_child)

    def _give_back(self) -> None:
        """Releases it without waiting."""
        self._native.lower_fence()
        with contextlib.suppress(errors.Error):
            self._session.start(self._native.release).free()

    def _claim_block(self) -> None:
        """The end of one block would release the lease under the other."""
        if self._in_block and not self._session.fork.in_child:
            raise RuntimeError("this lease is in a `with` block already; it has one at a time")
        self._in_block = True

    def _in_doubt(self) -> errors.InDoubtError:
        why = f" ({trouble.value})" if (trouble := self.trouble) else ""
        return errors.InDoubtError(
            f"the lease with token {self.token} fell into doubt, or ended{why}"
        )
