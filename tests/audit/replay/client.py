"""A PostgreSQL client for pipelines, query strings, notifications and replication."""

import asyncio
import base64
import hashlib
import hmac
import os
import secrets
import socket
import struct
import time
from collections.abc import (
    Iterable,
    Sequence,
)
from typing import Any, Self

from wire import client_key, frame, parse_error

PASSWORD = secrets.token_hex(16)
SYNC = frame(b"S", b"")
RUN = frame(b"D", b"P\0") + frame(b"E", bytes(5))

Address = tuple[str, int]
Rows = list[list[Any]]
Step = tuple[Any, ...]
"""A statement's text, and then its arguments."""


class Reply:
    """The statements that completed, the first error, and `how` the connection was lost."""

    def __init__(self) -> None:
        self.rows: list[Rows] = []
        self.tags: list[str] = []
        self.error: str | None = None
        self.status: str | None = None
        self.how: str | None = None
        self.text = ""


class Lost(Exception):
    """The connection ended. `reply` has what came before."""

    def __init__(self, reply: Reply | None = None) -> None:
        self.reply = reply or Reply()


class Refused(Exception):
    """A log-in or a statement failed. The argument begins with the SQLSTATE."""


def parse(name: bytes, sql: str) -> bytes:
    return frame(b"P", name + b"\0" + sql.encode() + b"\0\0\0")


def bind(name: bytes, args: Sequence[object]) -> bytes:
    body = b"\0" + name + b"\0\0\0" + struct.pack("!h", len(args))
    for arg in args:
        raw = str(arg).encode()
        body += struct.pack("!i", len(raw)) + raw
    return frame(b"B", body + b"\0\0")


class Conn:
    deadline: float = 20
    startup = "database\0baton"

    def __init__(
        self, address: Address, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self.address, self.reader, self.writer = address, reader, writer
        self.names: dict[str, bytes] = {}
        self.heard: list[tuple[int, float]] = []
        self.key, self.host, self.session, self.pid, self.born = b"", "", 0, 0, 0.0

    @classmethod
    async def open(cls, address: Address, timeout: float = 2) -> Self:
        self = None
        try:
            async with asyncio.timeout(timeout):
                self = cls(address, *await asyncio.open_connection(*address, limit=1 << 24))
                # The manual's keepalives, since a dead node's reset can be lost.
                link = self.writer.get_extra_info("socket")
                link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
                for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
                    link.setsockopt(socket.IPPROTO_TCP, option, 1)
                await self.log_in()
                return self
        except BaseException as error:
            if self:
                self.close()
            if isinstance(error, (OSError, asyncio.IncompleteReadError)):
                raise Lost() from None
            raise

    async def log_in(self) -> None:
        self.writer.write(
            frame(b"", struct.pack("!i", 196608) + f"user\0baton\0{self.startup}\0\0".encode())
        )
        first = b"n=,r=" + base64.b64encode(os.urandom(18))
        while True:
            kind, body = await self.next()
            if kind == b"E":
                raise Refused(parse_error(body)[0])
            if kind == b"Z":
                return
            if kind == b"K":
                self.key = body
            if kind == b"R" and body[3] == 10:
                self.writer.write(
                    frame(
                        b"p",
                        b"SCRAM-SHA-256\0" + struct.pack("!i", len(first) + 3) + b"n,," + first,
                    )
                )
            elif kind == b"R" and body[3] == 11:
                given = dict(part.split(b"=", 1) for part in body[4:].split(b","))
                key = client_key(PASSWORD, given[b"s"].decode(), int(given[b"i"]))
                last = b"c=biws,r=" + given[b"r"]
                sign = hmac.digest(
                    hashlib.sha256(key).digest(), first + b"," + body[4:] + b"," + last, "sha256"
                )
                self.writer.write(
                    frame(
                        b"p",
                        last
                        + b",p="
                        + base64.b64encode(bytes(a ^ b for a, b in zip(key, sign, strict=True))),
                    )
                )

    async def cancel(self, delay: float) -> None:
        await asyncio.sleep(delay)
        try:
            async with asyncio.timeout(2):
                reader, writer = await asyncio.open_connection(*self.address)
                writer.write(frame(b"", struct.pack("!i", 80877102) + self.key))
                await reader.read()
                writer.close()
        except OSError:
            pass

    def close(self) -> None:
        self.writer.transport.abort()

    async def next(self) -> tuple[bytes, bytes]:
        head = await self.reader.readexactly(5)
        return head[:1], await self.reader.readexactly(int.from_bytes(head[1:]) - 4)

    async def exchange(self, data: bytes) -> Reply:
        reply = Reply()
        rows: Rows = []
        try:
            async with asyncio.timeout(self.deadline):
                self.writer.write(data)
                while True:
                    kind, body = await self.next()
                    if kind == b"D":
                        row, at = [], 2
                        while at < len(body):
                            size = int.from_bytes(body[at : at + 4], signed=True)
                            row.append(None if size < 0 else body[at + 4 : at + 4 + size].decode())
                            at += 4 + max(size, 0)
                        rows.append(row)
                    elif kind == b"C":
                        reply.rows.append(rows)
                        reply.tags.append(body[:-1].decode())
                        rows = []
                    elif kind == b"E" and not reply.error:
                        reply.error, reply.text = parse_error(body)
                    elif kind == b"Z":
                        reply.status = body.decode()
                        return reply
                    elif kind == b"A":
                        self.heard.append((int(body[4:].split(b"\0")[1]), time.monotonic()))
        except (OSError, asyncio.IncompleteReadError) as error:
            self.close()
            reply.how = type(error).__name__
            raise Lost(reply) from None

    async def simple(self, sql: str) -> Reply:
        return await self.exchange(frame(b"Q", sql.encode() + b"\0"))

    async def must(self, sql: str) -> Rows:
        reply = await self.simple(sql)
        if reply.error:
            raise Refused(f"{reply.error} {reply.text}: {sql[:200]}")
        return reply.rows[-1]

    async def prepare(self, texts: Iterable[str]) -> Reply | None:
        """Returns the reply if one could not be prepared."""
        for sql in texts:
            if sql not in self.names:
                name = b"s%d" % len(self.names)
                reply = await self.exchange(parse(name, sql) + SYNC)
                if reply.error:
                    return reply
                self.names[sql] = name
        return None

    def encode(self, steps: Sequence[Step], unnamed: bool = False) -> list[bytes]:
        if unnamed:
            return [parse(b"", sql) + bind(b"", args) + RUN for sql, *args in steps]
        return [bind(self.names[sql], args) + RUN for sql, *args in steps]

    async def pipeline(self, steps: Sequence[Step], unnamed: bool = False) -> Reply:
        failed = None if unnamed else await self.prepare(step[0] for step in steps)
        return failed or await self.exchange(b"".join(self.encode(steps, unnamed)) + SYNC)


class Payer(Conn):
    """Can have several requests under way."""

    turn: asyncio.Lock | None = None

    async def exchange(self, data: bytes) -> Reply:
        self.turn = self.turn or asyncio.Lock()
        self.writer.write(data)
        async with self.turn:
            return await super().exchange(b"")


class Walsender(Conn):
    startup = "replication\0database\0database\0baton"


class Copy(Conn):
    """A session in the database that `baton follow` fills."""

    startup = "database\0copy"
