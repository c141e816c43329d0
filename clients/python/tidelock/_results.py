"""Turns a call that has ended into Python's values and errors."""

from . import errors
from ._native import Call
from ._values import (
    Actor,
    Change,
    ChangeKind,
    CordonState,
    Gang,
    Handle,
    Holder,
    MirrorUpdate,
    NameInfo,
    Page,
    Revocation,
    Validity,
    Waiter,
)

FORKED = "a Tidelock client does not survive a fork; make a new one"

_BUSY = 1
_ERRORS: dict[int, type[Exception]] = {  # By tidelock_status.
    2: errors.GoneError,
    3: errors.RevokedError,
    4: errors.FullError,
    5: errors.InvalidError,
    6: errors.DeniedError,
    7: errors.RejectedError,
    8: errors.HistoryGoneError,
    9: errors.NotExecutedError,
    10: errors.NotExecutedError,
    11: RuntimeError,
    12: errors.TooLateError,
    14: errors.StaleGrantError,
    15: errors.ConditionFailedError,
    16: errors.ConflictError,
}
_KINDS = tuple(ChangeKind)


def error(call: Call) -> Exception:
    if (status := call.status()) == _BUSY:
        return errors.BusyError(call.message(), next(iter(page(call).names), None))
    return _ERRORS.get(status, errors.UnknownError)(call.message())


def nothing(_: Call) -> None:
    return None


def page(call: Call) -> Page:
    names, after = call.page()
    infos = [
        NameInfo(
            name,
            holding,
            waiting,
            [Holder(*holder[:6], Actor._make(holder[6]), holder[7]) for holder in holders],
            cordon,
            [Waiter(place, Actor._make(by)) for place, by in waiters],
        )
        for name, holding, waiting, holders, cordon, waiters in names
    ]
    return Page(infos, after)


def name_info(call: Call) -> NameInfo:
    return page(call).names[0]


def gang(call: Call) -> Gang:
    name, token, ready, members = call.gang()
    return Gang(name, token, ready, dict(members))


def validity(call: Call) -> Validity:
    return Validity(*call.validity())


def revocation(call: Call) -> Revocation:
    return Revocation(*call.revocation())


def cordon_state(call: Call) -> CordonState:
    return CordonState(*call.cordon_state())


def leader(call: Call) -> Holder | None:
    return next(iter(name_info(call).holders), None)


def ticket(call: Call) -> Handle:
    return Handle(*call.take_ticket())


def changes(call: Call) -> tuple[list[Change], int]:
    """Also gives the revision that they go through."""
    rows, through, _ = call.changes()
    found = [
        Change(revision, _KINDS[kind], name, token, replaces, value, Actor._make(by), in_gang)
        for revision, kind, name, token, replaces, value, by, in_gang in rows
    ]
    return found, through


def revision(call: Call) -> int:
    return call.changes()[1]


def mirror_update(call: Call) -> MirrorUpdate:
    _, through, everything = call.changes()
    return MirrorUpdate(through, [info[0] for info in call.page()[0]], everything)
