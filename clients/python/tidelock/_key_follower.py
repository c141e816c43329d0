import contextlib
import math
import os
import threading
import weakref
from pathlib import Path

from . import errors
from ._clock import now
from ._seal import Key
from ._stop import Stop

KEY_INTERVAL = 0.25


class KeyFollower:
    """Rereads a key file on a thread of its own, so that a hung mount stops no renewal."""

    def __init__(self, file: str | os.PathLike[str]) -> None:
        file = Path(file).absolute()  # The process may change its directory.
        self.key = Key.read(file)
        self.changed_at = -math.inf  # Whatever is sent after this has the present key.
        self._stopped = Stop()
        arguments = weakref.ref(self), file, self._stopped
        threading.Thread(target=_follow, args=arguments, name="tidelock-key", daemon=True).start()

    def stop(self) -> None:
        self._stopped.set()


def _follow(weak: weakref.ref[KeyFollower], file: str | os.PathLike[str], stopped: Stop) -> None:
    while not stopped.wait(KEY_INTERVAL) and (follower := weak()):
        with contextlib.suppress(errors.ConfigError):  # The key that we have may still work.
            if (key := Key.read(file)) != follower.key:
                follower.key = key
                follower.changed_at = now()
        del follower
