"""The consumers of the change feed."""

import asyncio
import random
import struct
from collections.abc import (
    AsyncIterator,
    Callable,
)
from ctypes import c_longlong

from wire import frame

from .client import Conn, Lost, Refused, Walsender
from .clients import Clients, lsn, now, numbers, spell
from .model import EVERYTHING, Record

Change = tuple[str, str, Record | None, Record | None]
"""I, U or D, the table, and the old and new rows."""
Fed = tuple[int | None, int, list[Change] | None, float]
"""A keepalive has only its position and time."""


def row(body: bytes, at: int, names: list[str]) -> tuple[Record, int]:
    count, at, values = int.from_bytes(body[at : at + 2]), at + 2, []
    for _ in range(count):
        size = int.from_bytes(body[at + 1 : at + 5]) if body[at] == 116 else -4
        values.append(body[at + 5 : at + 5 + size].decode() if size >= 0 else None)
        at += 5 + size
    found: Record = dict(zip(names, values, strict=False))
    if count != len(names):
        found["misfit"] = True
    return found | ({"pad": len(found["pad"])} if found.get("pad") else {}), at


class Consumers(Clients):
    async def stream(
        self, c: Conn, slot: str, start: int, until: Callable[[], bool], confirm: Callable[[], int]
    ) -> AsyncIterator[Fed]:
        """Yields each transaction's commit and end positions, changes and time of arrival."""
        c.writer.write(
            frame(
                b"Q",
                (
                    f"START_REPLICATION SLOT {slot} LOGICAL {spell(start)} (proto_version '1', "
                    "publication_names 'books')\0"
                ).encode(),
            )
        )
        relations: dict[bytes, tuple[str, list[str]]] = {}
        changes: list[Change] | None = None
        told = 0.0
        while not until():
            if now() > told + 0.3:
                told = now()
                c.writer.write(
                    frame(
                        b"d", b"r" + struct.pack("!qqqq?", confirm(), confirm(), confirm(), 0, True)
                    )
                )
            try:
                async with asyncio.timeout(3):
                    kind, body = await c.next()
            except (OSError, asyncio.IncompleteReadError):
                raise Lost() from None
            if kind == b"E":
                raise Refused(
                    " ".join(
                        part[1:].decode() for part in body.split(b"\0") if part[:1] in (b"C", b"M")
                    )
                )
            if kind == b"d" and body[:1] == b"k" and changes is None:
                yield None, int.from_bytes(body[1:9]), None, now()
            if kind != b"d" or body[:1] != b"w":
                continue
            what, body = chr(body[25]), body[26:]
            if what == "B":
                changes = []
            elif what == "C":
                yield int.from_bytes(body[1:9]), int.from_bytes(body[9:17]), changes, now()
                changes = None
            elif what == "R":
                _, raw, rest = body[4:].split(b"\0", 2)
                names, at = [], 3
                for _ in range(int.from_bytes(rest[1:3])):
                    stop = rest.index(b"\0", at + 1)
                    names.append(rest[at + 1 : stop].decode())
                    at = stop + 9
                relations[body[:4]] = raw.decode(), names
            elif what in "IUD":
                name, names = relations[body[:4]]
                old, new, at = None, None, 4
                if body[at] in b"KO":
                    old, at = row(body, at + 1, names)
                if at < len(body):
                    new, at = row(body, at + 1, names)
                assert changes is not None, "a change outside a transaction"
                changes.append((what, name, old, new))

    async def consumer(self, done: c_longlong) -> None:
        """Keeps its position with its data, moves often, confirms late, and drops no repeat."""
        at, confirmed, leave = 0, [0], 0.0

        def is_over() -> bool:
            return now() > leave or 0 < done.value <= at

        while not 0 < done.value <= at and now() < self.end + 100:
            c, leave = await self.connect(via=Walsender), now() + random.random() * 8
            try:
                async for commit, end, changes, got in self.stream(
                    c, "main", at, is_over, lambda: confirmed[max(0, len(confirmed) - 50)]
                ):
                    if commit:
                        self.note(
                            "fed", commit=commit, end=end, changes=changes, got=got, host=c.host
                        )
                        confirmed.append(end)
                    at = max(at, end)
            except Refused as error:
                self.note(
                    "failure",
                    job="consumer",
                    host=c.host,
                    code=error.args[0][:5],
                    text=error.args[0],
                    at=now(),
                )
                await asyncio.sleep(0.1)
            except Lost:
                pass
            c.close()

    async def newcomer(self, c: Conn) -> None:
        """Makes a slot, copies the tables at its snapshot, and reads its first transactions."""
        slot, sent = f"s{next(self.sessions)}", now()
        await c.must("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        at = lsn(
            (
                await c.must(
                    f"CREATE_REPLICATION_SLOT {slot} TEMPORARY LOGICAL pgoutput USE_SNAPSHOT"
                )
            )[0][1]
        )
        got = now()
        await asyncio.sleep(random.random() * 0.5)
        self.note(
            "whole",
            source="slot",
            lsn=at,
            rows=numbers(await c.must(EVERYTHING)),
            sent=sent,
            got=got,
            host=c.host,
        )
        await c.must("COMMIT")
        entry, leave = self.note("second", lsn=at, fed=[]), now() + 0.5
        async for commit, _, changes, _ in self.stream(
            c, slot, 0, lambda: now() > leave or len(entry["fed"]) > 200, lambda: 0
        ):
            entry["fed"] += [(commit, changes)] * bool(commit)
        await asyncio.sleep(1)
        raise Lost()
