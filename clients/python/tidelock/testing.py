"""A throwaway cluster for a program's own tests."""

import os
import subprocess
from dataclasses import replace
from typing import Self

from ._config import Config


class Cluster:
    """It grants leases at once, and is deleted when it is closed or this process ends.

    It needs the command `tidelock` on the PATH, or in TIDELOCK_PROGRAM.
    """

    config: Config  # For tidelock.Client or tidelock.AsyncClient.
    environment: dict[str, str]  # The variables that lead a child process to this cluster.

    def __init__(self) -> None:
        command = [os.environ.get("TIDELOCK_PROGRAM") or "tidelock", "up", "--temporary"]
        self._process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
        try:
            assert self._process.stdout
            lines = [os.fsdecode(self._process.stdout.readline())[:-1] for _ in range(3)]
            if not all(lines):
                raise subprocess.CalledProcessError(self._process.wait(), command)
            self.environment = dict(line.split("=", 1) for line in lines)
            config = Config.load(self.environment["TIDELOCK_CONFIG"])
            self.config = replace(config, key_file=self.environment["TIDELOCK_KEY"])
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        with self._process:
            self._process.terminate()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
