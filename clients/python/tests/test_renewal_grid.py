import contextlib

from support import eventually, patient, vectors

from tidelock import Client
from tidelock._clock import believe_until
from tidelock._renewal_grid import RenewalGrid, RenewalGrids


def test_renewal_vectors() -> None:
    for millis, micros in vectors("renewal").items():
        ttl = int(millis) / 1000
        time = RenewalGrid(phase=0.123).renewal_time(believe_until(0, ttl), ttl)
        assert round(time * 1e6) == int(micros)


def test_a_full_grid_takes_no_more_leases_unless_one_has_left() -> None:
    grids = RenewalGrids()
    with contextlib.ExitStack() as leases:
        (phase,) = {leases.enter_context(grids.join()).phase for _ in range(63)}
        with grids.join() as grid:
            assert grid.phase == phase
        assert leases.enter_context(grids.join()).phase == phase
        assert leases.enter_context(grids.join()).phase != phase


def test_a_lease_is_on_its_clients_grid_until_it_ends() -> None:
    with Client(patient()) as client, client._client._session.renewal_grids.join() as grid:
        lease = client.acquire("python/on-the-grid", ttl=600)
        eventually(lambda: grid.leases == 2)
        lease.release()
        eventually(lambda: grid.leases == 1)
