"""asyncpg, which sends everything in binary and reads the catalog to learn of types."""

import asyncio
from collections.abc import Awaitable, Callable

import asyncpg
import pytest

from cluster import Node
from samples import COLUMNS, ROW


def with_connection(node: Node, test: Callable[[asyncpg.Connection], Awaitable[None]]) -> None:
    async def run() -> None:
        db = await asyncpg.connect(node.url())
        try:
            await db.execute("CREATE TABLE t (k int PRIMARY KEY, v text)")
            await test(db)
        finally:
            await db.close()

    asyncio.run(run())


def test_every_type_comes_back_as_it_went(node: Node) -> None:
    async def test(db: asyncpg.Connection) -> None:
        await db.execute("CREATE TYPE state AS ENUM ('open', 'paid')")
        await db.execute(f"CREATE TABLE every ({COLUMNS}, state state, document jsonb)")
        row = (*ROW, "paid", '{"a": 1.10}')
        places = ", ".join(f"${number + 1}" for number in range(len(row)))
        await db.execute(f"INSERT INTO every VALUES ({places})", *row)
        await db.copy_records_to_table("every", records=[row])
        assert [tuple(found) for found in await db.fetch("SELECT * FROM every")] == [row, row]

    with_connection(node, test)


def test_composites_and_domains_come_back_as_they_went(node: Node) -> None:
    async def test(db: asyncpg.Connection) -> None:
        await db.execute(
            "CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0);"
            "CREATE TYPE leg AS (note text, amount cents, fees cents[]);"
            "CREATE TABLE entry (total cents, legs leg[], source t)"
        )
        row = (5, [("a", 5, [1, 2]), (None, 0, None)], (1, "x"))
        await db.execute("INSERT INTO entry VALUES ($1, $2, $3)", *row)
        await db.copy_records_to_table("entry", records=[row])
        found = await db.fetch("SELECT * FROM entry")
        assert [(total, [*map(tuple, legs)], tuple(t)) for total, legs, t in found] == [row, row]
        with pytest.raises(asyncpg.CheckViolationError) as refused:
            await db.fetchval("SELECT $1::leg", ("a", 1, [-1]))
        assert refused.value.as_dict()["data_type_name"] == "cents"

    with_connection(node, test)


def test_a_cursor_over_many_inserts(node: Node) -> None:
    async def test(db: asyncpg.Connection) -> None:
        await db.executemany("INSERT INTO t VALUES ($1, $2)", [(key, "v") for key in range(500)])
        wanted = list(range(0, 500, 3))
        async with db.transaction(isolation="repeatable_read", readonly=True):
            query = "SELECT k FROM t WHERE k = ANY($1::bigint[]) ORDER BY k"
            assert [row["k"] async for row in db.cursor(query, wanted, prefetch=7)] == wanted

    with_connection(node, test)


def test_a_cached_statement_follows_a_change_on_another_node(nodes: list[Node]) -> None:
    async def test(db: asyncpg.Connection) -> None:
        await db.execute("INSERT INTO t VALUES (1, 'a')")
        assert list((await db.fetch("SELECT * FROM t"))[0]) == [1, "a"]
        nodes[1].psql("ALTER TABLE t ADD COLUMN n int NOT NULL DEFAULT 5")
        assert list((await db.fetch("SELECT * FROM t"))[0]) == [1, "a", 5]

    with_connection(nodes[0], test)


def test_a_timeout_cancels_the_statement(node: Node) -> None:
    async def test(db: asyncpg.Connection) -> None:
        with pytest.raises(TimeoutError):
            await db.execute("SELECT pg_sleep(600)", timeout=0.2)
        assert await db.fetchval("SELECT 1", timeout=30) == 1

    with_connection(node, test)


def test_a_pool_resets_its_connections(node: Node) -> None:
    async def test(db: asyncpg.Connection) -> None:
        async with asyncpg.create_pool(node.url(), min_size=4, max_size=4) as pool:
            upsert = "INSERT INTO t VALUES (1, 'x') ON CONFLICT (k) DO UPDATE SET v = t.v || 'x'"
            await asyncio.gather(*(pool.execute(upsert) for _ in range(100)))
            await pool.execute("SELECT pg_advisory_lock(42)")
            assert await db.fetchval("SELECT pg_try_advisory_lock(42)")
        assert await db.fetchval("SELECT length(v) FROM t") == 100

    with_connection(node, test)
