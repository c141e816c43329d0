"""A sealed connection that keeps none of a client's rules, for floods. docs/internals/protocol.md has the format."""
import base64
import hmac
import socket
import struct

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

HELLO, FROM_CLIENT = 1, 3
VERSION_6 = 0x86 << 56  # In the ids of hellos, and in counters.
PREFIX = struct.Struct("<2sBBQ")


def varint(value):
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + varint(value >> 7)


def take_varint(data):
    size = next(index for index, byte in enumerate(data) if byte < 0x80) + 1
    return sum((byte & 0x7F) << 7 * index for index, byte in enumerate(data[:size])), data[size:]


class Wire:
    """Shakes hands from `host`. It raises TimeoutError or Refused if the service turns the key away."""

    class Refused(Exception):
        pass

    def __init__(self, key_file, port, host):
        rest = base64.urlsafe_b64decode(key_file.read_text().strip().partition(":")[2] + "==")
        self.epoch, rest = take_varint(rest)
        self.credential, rest = take_varint(rest)
        self.secret, private = rest[:32], X25519PrivateKey.generate()
        public = private.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((host, 0))
        self.socket.connect(("127.0.0.1", port))
        self.socket.settimeout(5)

        def greet(cookie):
            hello = self.header(HELLO, VERSION_6 + 2) + public + cookie
            self.socket.send(hello + self.derive(b"hello", hello)[:16])
            if (answer := self.socket.recv(2000))[3] == 0:
                raise Wire.Refused
            return answer

        welcome = greet(greet(bytes(16))[PREFIX.size:PREFIX.size + 16])
        shared = private.exchange(X25519PublicKey.from_public_bytes(rest[32:]))
        clear, sealed = welcome[:PREFIX.size + 12], welcome[PREFIX.size + 12:]
        plain = AESGCM(self.derive(b"welcome", shared + public)).decrypt(clear[PREFIX.size:], sealed, clear)
        self.id_low, self.id_high, key = struct.unpack("<Q8s32s", plain)
        self.cipher, self.sent = AESGCM(key), VERSION_6 + 1

    def derive(self, purpose, context):
        return hmac.digest(self.secret, purpose + b"\0" + context, "sha256")

    def header(self, kind, id):
        return PREFIX.pack(b"TL", 5, kind, id) + struct.pack("<IQ", self.epoch, self.credential)

    @staticmethod
    def call(id, urgent):
        """With an empty request."""
        return bytes([0, *varint(id), 0, urgent])

    def send(self, calls):
        self.sent += 2  # A frontend never sheds a datagram with an odd counter.
        counter, preamble = self.sent.to_bytes(8, "little"), bytes([1, 0, *varint(250_000), 0])
        clear = self.header(FROM_CLIENT, self.id_low) + counter + self.id_high
        self.socket.send(clear + self.cipher.encrypt(bytes(4) + counter, preamble + calls, clear))
