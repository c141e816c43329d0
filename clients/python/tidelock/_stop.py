from queue import Empty, SimpleQueue


class Stop:
    """Tells a helper thread to end.

    A threading.Event has a lock. The garbage collector could run a finalizer under it, and if that
    closed the client, the helper and the event loop would wait for each other.
    """

    def __init__(self) -> None:
        self.is_set = False
        self._wake: SimpleQueue[None] = SimpleQueue()

    def set(self) -> None:
        self.is_set = True
        self._wake.put(None)

    def wait(self, timeout: float) -> bool:
        """True as soon as it is set; False at `timeout`."""
        try:
            self._wake.get(timeout=timeout)
        except Empty:
            return self.is_set
        self._wake.put(None)  # For the next thread.
        return True
