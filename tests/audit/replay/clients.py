"""What all clients share. Each notes what it sent and got, and its process saves that."""

import asyncio
import itertools
import random
import time
from argparse import Namespace
from collections.abc import Iterable
from typing import Any

from . import model
from .client import Address, Conn, Lost, Refused
from .model import Record, Row

now = time.monotonic


def lsn(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def spell(position: int) -> str:
    return f"{position >> 32:X}/{position & 0xFFFFFFFF:X}"


def numbers(rows: Iterable[Iterable[str]]) -> list[Row]:
    return [tuple(map(int, row)) for row in rows]


class Clients:
    def __init__(
        self, o: Namespace, addresses: dict[str, Address], end: float, number: int
    ) -> None:
        self.o, self.addresses, self.end = o, addresses, end
        self.log: list[Record] = []
        self.templates, self.sessions = model.templates(o), itertools.count(number * 10**5 + 1)
        self.running: set[asyncio.Task[None]] = set()

    def note(self, what: str, **rest: Any) -> Record:
        self.log.append(dict(what=what, **rest))
        return self.log[-1]

    async def connect(self, kind: str | None = None, via: type[Conn] = Conn) -> Conn:
        while now() < self.end + 90:
            host = random.choice(
                [h for h in self.addresses if h[0] == kind] or list(self.addresses)
            )
            try:
                c = await via.open(self.addresses[host], timeout=2 if host[0] == "n" else 10)
                c.host, c.session, c.pid, c.born = (
                    host,
                    next(self.sessions),
                    int.from_bytes(c.key[:4]),
                    now(),
                )
                return c
            except Refused as refusal:
                self.note("refused", host=host, code=refusal.args[0], at=now())
            except (Lost, TimeoutError):
                pass
            await asyncio.sleep(0.05)
        raise SystemExit("nobody serves")
