"""A FUSE filesystem whose server can stop answering, as that of sshfs or GlusterFS does in a partition."""
import contextlib
import ctypes
import os
import signal
import struct
import sys

LOOKUP, FORGET, GETATTR, SETATTR, OPEN, WRITE, RELEASE, FLUSH, INIT, INTERRUPT = 1, 2, 3, 4, 14, 16, 18, 25, 26, 36
stalled = []


def serve(device):
    """A filesystem in which every name is one file, which swallows what is written."""
    def attributes(node):
        return struct.pack("<6Q10I", node, 0, 0, 0, 0, 0, 0, 0, 0, 0o40755 if node == 1 else 0o100644, 1, 0, 0, 0, 4096, 0)
    while True:
        request = os.read(device, 1 << 21)
        _, kind, unique, node = struct.unpack_from("<IIQQ", request)
        while stalled:
            signal.pause()
        if kind in (FORGET, INTERRUPT):
            continue
        body = {INIT: lambda: struct.pack("<IIIIHHI", 7, 31, 0, 0, 0, 0, 65536) + bytes(40),
                LOOKUP: lambda: struct.pack("<4Q2I", 2, 0, 3600, 3600, 0, 0) + attributes(2),
                GETATTR: lambda: struct.pack("<Q2I", 3600, 0, 0) + attributes(node),
                SETATTR: lambda: struct.pack("<Q2I", 3600, 0, 0) + attributes(node),
                OPEN: lambda: bytes(16), WRITE: lambda: request[56:60] + bytes(4),
                RELEASE: bytes, FLUSH: bytes}.get(kind)
        reply = body() if body else b""
        with contextlib.suppress(OSError):
            os.write(device, struct.pack("<IiQ", 16 + len(reply), 0 if body else -38, unique) + reply)


class Share:
    def __init__(self, folder):
        self.folder = folder
        folder.mkdir()
        try:
            device = os.open("/dev/fuse", os.O_RDWR)
        except OSError as error:
            print(f"skipped: {error}", flush=True)
            sys.exit(77)
        options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
        if ctypes.CDLL(None).mount(b"lab", bytes(folder), b"fuse", 0, options) != 0:
            raise OSError("cannot mount a FUSE filesystem")
        signal.signal(signal.SIGUSR1, lambda *_: stalled.append(True))
        self.daemon = os.fork()
        if self.daemon == 0:
            try:
                serve(device)
            finally:
                os._exit(0)
        os.close(device)

    def stall(self):
        os.kill(self.daemon, signal.SIGUSR1)

    def remove(self):
        """Whatever is stuck on it then gets an error."""
        os.kill(self.daemon, signal.SIGKILL)
        ctypes.CDLL(None).umount2(bytes(self.folder), 2)
