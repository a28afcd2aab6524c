"""Just enough of the PostgreSQL protocol to know exactly what a node said.

Drivers hide what the audit needs: the SQLSTATE of a refused log-in, and which replies of a pipeline
arrived before its connection was lost. The certificate is not verified.
"""

import asyncio
import base64
import contextlib
import functools
import hashlib
import hmac
import secrets
import ssl
import struct
from dataclasses import dataclass, field

LOST = "lost"
"""Stands in for a SQLSTATE when the connection broke or the deadline passed."""

BROKEN = (OSError, EOFError, TimeoutError)
TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS.check_hostname = False
TLS.verify_mode = ssl.CERT_NONE

Statement = tuple[str, tuple[int, ...]]
Rows = list[list[str]]


class Refused(Exception):
    """A log-in failed. The arguments are the SQLSTATE and the message."""


@dataclass
class Reply:
    """The statements that completed, and the first error."""

    rows: list[Rows] = field(default_factory=list)
    tags: list[str] = field(default_factory=list)
    error: str = ""
    message: str = ""


def frame(kind: bytes, body: bytes) -> bytes:
    return kind + struct.pack("!i", len(body) + 4) + body


def parse_error(body: bytes) -> tuple[str, str]:
    fields = {part[:1]: part[1:].decode() for part in body.split(b"\0")}
    return fields[b"C"], fields[b"M"]


def parse_row(body: bytes) -> list[str]:
    values, at = [], 2
    while at < len(body):
        size = max(0, struct.unpack_from("!i", body, at)[0])
        values.append(body[at + 4 : at + 4 + size].decode())
        at += 4 + size
    return values


@functools.cache
def client_key(password: str, salt: str, rounds: int) -> bytes:
    salted = hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(salt), rounds)
    return hmac.digest(salted, b"Client Key", "sha256")


class Connection:
    """One session, which prepares each statement the first time that it is sent."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer
        self.session = secrets.randbits(48)
        self.prepared: dict[str, bytes] = {}
        self.parsed = 0
        self.cancel_key = b""
        self.open = True

    @classmethod
    async def to(cls, node: str, password: str, deadline: float) -> "Connection":
        host, port = node.rsplit(":", 1)
        connection = None
        try:
            async with asyncio.timeout(deadline):
                connection = cls(*await asyncio.open_connection(host, int(port)))
                await connection.log_in(password)
                return connection
        except (Refused, *BROKEN) as error:
            if connection:
                connection.close()
            if isinstance(error, Refused):
                raise
            raise Refused(LOST, repr(error)) from error

    async def log_in(self, password: str) -> None:
        self.writer.write(frame(b"", struct.pack("!i", 80877103)))
        if await self.reader.readexactly(1) == b"S":
            await self.writer.start_tls(TLS)
        self.writer.write(frame(b"", b"\0\3\0\0user\0baton\0database\0baton\0\0"))
        await self.expect(b"R")
        first = f"n=,r={secrets.token_hex(12)}"
        opening = b"SCRAM-SHA-256\0" + struct.pack("!i", len(first) + 3) + f"n,,{first}".encode()
        self.writer.write(frame(b"p", opening))
        challenge = (await self.expect(b"R"))[4:].decode()
        nonce, salt, rounds = (part[2:] for part in challenge.split(","))
        key, last = client_key(password, salt, int(rounds)), f"c=biws,r={nonce}"
        signed = f"{first},{challenge},{last}".encode()
        signature = hmac.digest(hashlib.sha256(key).digest(), signed, "sha256")
        proof = base64.b64encode(bytes(a ^ b for a, b in zip(key, signature, strict=True)))
        self.writer.write(frame(b"p", last.encode() + b",p=" + proof))
        self.cancel_key = await self.expect(b"K")
        await self.expect(b"Z")

    async def cancel(self, node: str, deadline: float) -> bool:
        """Sends a cancel request to any node. True if that node hung up in time, as it does once
        the request has had its effect."""
        host, port = node.rsplit(":", 1)
        try:
            async with asyncio.timeout(deadline):
                reader, writer = await asyncio.open_connection(host, int(port))
                with contextlib.closing(writer):
                    writer.write(frame(b"", struct.pack("!i", 80877102) + self.cancel_key))
                    await reader.read()
        except BROKEN:
            return False
        return True

    async def receive(self) -> tuple[bytes, bytes]:
        head = await self.reader.readexactly(5)
        return head[:1], await self.reader.readexactly(int.from_bytes(head[1:]) - 4)

    async def expect(self, wanted: bytes) -> bytes:
        while True:
            kind, body = await self.receive()
            if kind == b"E":
                raise Refused(*parse_error(body))
            if kind == wanted:
                return body

    async def run(self, statements: list[Statement], deadline: float) -> Reply:
        """Sends the statements in one write with one Sync, and reads to the end of the reply."""
        out, fresh = [], []
        for text, values in statements:
            name = self.prepared.get(text)
            if name is None:
                self.parsed += 1
                name = self.prepared[text] = b"s%d\0" % self.parsed
                fresh.append(text)
                out.append(frame(b"P", name + text.encode() + b"\0\0\0"))
            digits = (b"%d" % value for value in values)
            bound = b"".join(len(each).to_bytes(4) + each for each in digits)
            out.append(frame(b"B", b"\0" + name + len(values).to_bytes(4) + bound + b"\0\0"))
            out.append(frame(b"E", bytes(5)))
        reply = Reply()
        try:
            async with asyncio.timeout(deadline):
                self.writer.write(b"".join(out) + frame(b"S", b""))
                await self.read_into(reply)
        except BROKEN as error:
            self.close()
            if not reply.error:
                reply.error, reply.message = LOST, type(error).__name__
        if reply.error:
            for text in fresh:
                del self.prepared[text]
        return reply

    async def read_into(self, reply: Reply) -> None:
        rows: Rows = []
        while True:
            kind, body = await self.receive()
            if kind == b"D":
                rows.append(parse_row(body))
            elif kind == b"C":
                reply.rows.append(rows)
                reply.tags.append(body[:-1].decode())
                rows = []
            elif kind == b"E" and not reply.error:
                reply.error, reply.message = parse_error(body)
            elif kind == b"Z":
                return

    def close(self) -> None:
        self.open = False
        self.writer.transport.abort()
