"""The clients that read, list, listen and run DDL beside the payers."""

import asyncio
import random
from collections.abc import (
    Awaitable,
    Callable,
)

from . import model
from .client import Conn, Lost, Refused
from .clients import lsn, now, numbers
from .feed import Consumers
from .model import EVERYTHING, TABLES


class Watchers(Consumers):
    async def terminate(self, c: Conn) -> None:
        for (pid,) in random.sample(
            rows := await c.must(
                "SELECT pid FROM pg_stat_activity WHERE application_name = 'impatient'"
            ),
            min(1, len(rows)),
        ):
            entry = self.note("terminated", pid=int(pid), sent=now(), got=None)
            if await c.must(f"SELECT pg_terminate_backend({pid})") == [["t"]]:
                entry["got"] = now()

    async def bulk(self, c: Conn) -> None:
        """A load that stays open among the rows that others read, and is rolled back."""
        await c.must(
            "BEGIN; INSERT INTO plain SELECT 1, i, 0, 1 - i % 2, 0 FROM "
            f"generate_series(1000000, 1000000 + {self.o.bulk}) i"
        )
        await asyncio.sleep(random.random())
        await c.must("ROLLBACK")

    async def repeat(
        self,
        job: Callable[[Conn], Awaitable[None]],
        pause: float,
        kind: str | None = None,
        via: type[Conn] = Conn,
    ) -> None:
        """Runs a side job again and again, on a connection that it replaces after an error."""
        while now() < self.end:
            c = await self.connect(kind, via)
            try:
                while now() < self.end:
                    await job(c)
                    await asyncio.sleep(random.random() * 2 * pause)
                    if random.random() < 0.02:
                        break
            except Refused as error:
                self.note(
                    "failure",
                    job=job.__name__,
                    host=c.host,
                    code=error.args[0][:5],
                    text=error.args[0],
                    at=now(),
                )
                await asyncio.sleep(0.1)
            except Lost as error:
                self.note(
                    "failure",
                    job=job.__name__,
                    host=c.host,
                    code="lost",
                    text=error.reply.how,
                    at=now(),
                )
            c.close()

    async def look(self, c: Conn) -> None:
        t, sent = random.randint(1, self.o.tenants), now()
        reply = await c.pipeline([(model.LOOK.format(t="$1", k="$2::int"), t, self.o.hot)])
        if reply.error:
            raise Refused(f"{reply.error} {reply.text}")
        self.note("look", t=t, rows=numbers(reply.rows[0]), sent=sent, got=now(), host=c.host)

    async def long_look(self, c: Conn) -> None:
        """An old snapshot, which first reads each row long after it was taken."""
        sent = now()
        await c.must(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM alias WHERE name = 1"
        )
        got = now()
        await asyncio.sleep(random.random() * 3)
        self.note(
            "whole",
            source="old snapshot",
            rows=numbers(await c.must(EVERYTHING)),
            sent=sent,
            got=got,
            host=c.host,
        )
        await c.must("COMMIT")

    async def follower(self, c: Conn) -> None:
        sent, rows = now(), numbers(await c.must(EVERYTHING))
        self.note("whole", source="follower", rows=rows, sent=sent, got=now(), host=c.host)

    async def position(self, c: Conn) -> None:
        sent = now()
        at = lsn((await c.must("SELECT pg_current_wal_lsn()"))[0][0])
        self.note("position", lsn=at, sent=sent, got=now(), host=c.host)

    async def listing(self, c: Conn) -> None:
        sent = now()
        rows = await c.must("SELECT pid, xact_start FROM pg_stat_activity")
        self.note("listing", pids=[int(row[0]) for row in rows], sent=sent, got=now(), host=c.host)
        if self.o.outbox:
            mark = min(row[1] for row in rows if row[1])
            rows = await c.must(
                f"SELECT token FROM ledger WHERE at < '{mark}' AND at >= "
                f"'{mark}'::timestamptz - interval '300 ms'"
            )
            self.note(
                "outbox",
                mark=mark,
                tokens={int(row[0]) for row in rows},
                host=c.host,
                got=now(),
                sent=sent,
            )

    async def listen(self, c: Conn) -> None:
        await c.must("LISTEN paid")
        entry = self.note("listener", since=now(), until=now(), heard=c.heard, host=c.host)
        while now() < self.end:
            sent = now()
            await c.must("SELECT 1")
            if now() - sent < 1:
                entry.update(until=sent)
            await asyncio.sleep(0.2)
        raise Lost()

    async def migrate(self, c: Conn) -> None:
        """DDL enters the ledger too, so that it has a place in the order."""
        table, token, change = int(random.choice(self.o.tables)), next(self.sessions) * 10**6, None
        T = TABLES[table]
        choices = [
            f"ALTER TABLE {T} ADD COLUMN IF NOT EXISTS extra int DEFAULT 7",
            f"ALTER TABLE {T} DROP COLUMN IF EXISTS extra",
            f"ALTER TABLE {T} ADD COLUMN IF NOT EXISTS extra int DEFAULT 7 + (random() * 0)::int",
            (
                f"ALTER TABLE {T} ALTER bal TYPE "
                f"{random.choice(['int', 'bigint', 'numeric(14)', 'numeric'])}"
            ),
            f"ALTER TABLE {T} ALTER bal SET (reservable = {random.choice(['true', 'false'])})"
            if table < 3
            else "ANALYZE parted",
            f"ALTER TABLE {T} REPLICA IDENTITY {random.choice(['FULL', 'DEFAULT'])}",
            f"LOCK TABLE {T} IN {random.choice(['SHARE', 'EXCLUSIVE'])} MODE",
            (
                "CREATE TEMP TABLE kept ON COMMIT DROP AS TABLE plain WITH NO DATA; LOCK plain; "
                "INSERT INTO kept TABLE plain; TRUNCATE plain; INSERT INTO plain TABLE kept"
            ),
            "publish",
            "publish",
            "alone",
            "alone",
        ]
        sql = random.choice(choices)
        if sql == "alone":
            await c.must(
                random.choice(
                    [
                        f"VACUUM FULL {T}",
                        (
                            f"CREATE INDEX CONCURRENTLY IF NOT EXISTS by_{T} ON {T} "
                            f"({random.choice(['bal', 'tag', 'h'])})"
                        )
                        if table < 3
                        else "VACUUM",
                        f"DROP INDEX IF EXISTS by_{T}",
                        f"DROP INDEX IF EXISTS by_{T}",
                        "CHECKPOINT",
                    ]
                )
            )
            return
        if sql == "publish":
            change = sorted(random.sample(range(4), random.randint(0, 4)))
            sql = (
                "ALTER PUBLICATION books SET TABLE "
                f"{', '.join(['ledger'] + [TABLES[i] for i in change])}"
            )
        tx = self.note(
            "tx",
            token=token,
            session=None,
            host=c.host,
            ops=[],
            ddl=sql,
            publishes=change,
            level="READ COMMITTED",
            began=now(),
            commit=now(),
            fate="unknown",
            error=None,
            waits=[],
            impatient=True,
            ended=now() + 99,
        )
        reply = await c.simple(f"{sql}; INSERT INTO ledger (t, token) VALUES (0, {token})")
        tx.update(
            ended=now(),
            fate="aborted" if reply.error else "committed",
            error=reply.error,
            text=reply.text,
        )
