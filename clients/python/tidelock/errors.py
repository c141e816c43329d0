"""How a call fails. Unless its error says otherwise it has left nothing behind, and never will."""

from ._values import NameInfo


class Error(Exception):
    """The base of all these. Its text is for a person."""


class ConfigError(Error):
    """The configuration or the key file is unusable."""


class BusyError(Error):
    """The name is held, awaited or cordoned. If the call did not wait, `info` says which."""

    def __init__(self, message: str, info: NameInfo | None = None) -> None:
        super().__init__(message)
        self.info = info


class GoneError(Error):
    """The lease or ticket has ended, or the handle is wrong."""


class RevokedError(Error):
    """The lease runs to its deadline and no further."""


class ConditionFailedError(Error):
    """The lease that `if_held` names has ended."""


class ConflictError(Error):
    """A record is not as `if_revision` or a guard says."""


class FullError(Error):
    """One of the service's tables, or a quota, is at its limit."""


class InvalidError(Error):
    """A bad name, TTL, limit or value."""


class DeniedError(Error):
    """This client's key does not give the right to do that."""


class RejectedError(Error):
    """This client's key, version or number of replicas is not the cluster's."""


class HistoryGoneError(Error):
    """The service no longer has the changes that a watch needs next."""


class NotExecutedError(Error):
    """The service did not answer in time. Calling again is safe."""


class TooLateError(Error):
    """The grant took longer than its TTL to arrive. The client is releasing it."""


class StaleGrantError(Error):
    """The grant's token is not above one that this client had before it asked.

    So the cluster has lost saved writes, and somebody else may hold the name. The client is
    releasing the grant.
    """


class UnknownError(Error):
    """The call may have taken effect, or may yet.

    Until the client is closed it goes on asking, and gives back any lease that turns out to have
    been granted. After `adopt`, `redeem` or `transfer`, make the same call again, and it gets what
    this one won. All that holds for a call that is cancelled too.
    """


class InDoubtError(Error):
    """A `with` block could not rely on its lease to the end."""
