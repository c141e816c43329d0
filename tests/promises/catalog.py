"""Reads trials.txt."""
from pathlib import Path
from typing import NamedTuple


class Entry(NamedTuple):
    module: str
    max_ttl: int
    layouts: list


def trials():
    lines = [line.split() for line in Path(__file__).with_name("trials.txt").read_text().splitlines()]
    return {name: Entry(module, int(max_ttl), layouts)
            for module, name, max_ttl, *layouts in (line for line in lines if line and line[0] != "#")}
