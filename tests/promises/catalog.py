"""Reads trials.txt."""
from pathlib import Path
from typing import NamedTuple

RELEASE_OF_LAYOUT = {"previous": "0.5.0", "released": "0.4.0", "lifted": "0.3.0"}  # Which release makes and starts the cluster.
# In those layouts, clients of these releases run beside this code's.
OLD_CLIENTS = {"previous": ("0.4.0", "0.5.0"), "released": ("0.3.0", "0.4.0"), "lifted": ("0.3.0", "0.4.0")}


class Entry(NamedTuple):
    module: str
    max_ttl: int
    layouts: list


def trials():
    lines = [line.split() for line in Path(__file__).with_name("trials.txt").read_text().splitlines()]
    return {name: Entry(module, int(max_ttl), layouts)
            for module, name, max_ttl, *layouts in (line for line in lines if line and line[0] != "#")}
