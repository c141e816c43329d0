"""The clock of beliefs, on a machine that the test slews, suspends and pauses."""

import time

import pytest

from tidelock import now


class Machine:
    def __init__(self, rate: float) -> None:
        self.rate, self.raw, self.slewed, self.suspended = rate, 500.0, 400.0, 100.0
        self.pause_before_boottime = 0.0

    def run_for(self, seconds: float) -> None:
        self.raw, self.slewed = self.raw + seconds, self.slewed + seconds * self.rate

    def read(self, clock: int) -> float:
        if clock != time.CLOCK_BOOTTIME:
            return self.raw if clock == time.CLOCK_MONOTONIC_RAW else self.slewed
        self.run_for(self.pause_before_boottime)
        self.pause_before_boottime = 0
        return self.slewed + self.suspended


@pytest.mark.parametrize("rate", [0.9, 1.1])
def test_a_slew_does_not_count_and_a_suspension_does(
    rate: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    machine = Machine(rate)
    monkeypatch.setattr(time, "clock_gettime", machine.read)
    began = now()
    machine.run_for(10)
    assert now() - began == pytest.approx(10)
    machine.suspended += 0.5  # Less than the slew has taken, so neither clock alone shows it.
    assert now() - began == pytest.approx(10.5)
    machine.pause_before_boottime = 10
    assert now() - began == pytest.approx(20.5)
