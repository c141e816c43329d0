#!/usr/bin/env python3
"""P8a, D56. A stranger sends the only proxy more forged calls than it can read.

A dead holder's lease of 3 s must pass on all the same, and a running holder must keep its own.
"""
import os
import socket
import struct
import time

import lab

UDP_SEGMENT = 103
URGENT_COUNTER = 0x86 << 56 | 1


def flood():
    """Each datagram has the header of an urgent call under the first cluster key, and a wrong tag."""
    forged = struct.pack("<2sBB8sIQQ8s", b"TL", 5, 3, os.urandom(8), 1, 1, URGENT_COUNTER, os.urandom(8)) + os.urandom(64)
    sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, len(forged))
    while True:
        sender.sendto(forged * 64, ("127.0.0.1", 8000))


def drops():
    """The kernel's count for the proxy's socket."""
    return next(int(line.split()[-1]) for line in open("/proc/net/udp") if f":{8000:04X} " in line)


cluster = lab.Cluster(lab.with_proxies(1))
holder, heir = cluster.client(), cluster.client()
kept = holder.acquire("kept", ttl=3)
heir.get("orphan")
for _ in range(0 if lab.CONTROL else 4):
    if os.fork() == 0:
        flood()
lab.need(lab.CONTROL or lab.within(20, drops), "the proxy's socket drops nothing")
holder.acquire("orphan", ttl=3, auto_renew=False)
died = time.monotonic()
# Slow lease time would make the TTL 96 s. The limit leaves room for a busy machine.
passed = lab.within(12, lambda: heir.acquire("orphan", ttl=3, wait=1))
took = time.monotonic() - died
lab.verdict(passed and lab.within(5, lambda: kept.safe), f"the lease {'passed on' if passed else 'was still held'} after {took:.1f} s; {drops()} drops")
