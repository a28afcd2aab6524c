"""TLS as libpq and asyncpg use it, and what idle connections cost."""

import asyncio
import resource
from contextlib import ExitStack, suppress
from pathlib import Path

import asyncpg
import psycopg
import pytest

from cluster import PASSWORD, Node, baton, baton_up, eventually, free_ports, own_processes, wait_for

pytestmark = own_processes


def test_a_self_signed_node_proves_itself_by_channel_binding(tmp_path: Path) -> None:
    first = free_ports()
    sql, storage, peer = (f"127.0.0.1:{first + n}" for n in range(3))
    url = Node("127.0.0.1", first, "baton", PASSWORD, "baton").url()
    options = f"--id 1 --storage {storage} --sql {sql} --peer {peer} --cache 64MiB --tls".split()

    async def through_asyncpg() -> object:
        connection = await asyncpg.connect(url, ssl="require")
        try:
            return await connection.fetchval("SELECT length($1::text)", "x" * 1_000_000)
        finally:
            await connection.close()

    data = str(tmp_path / "data")
    with (
        baton(tmp_path / "s.log", "storage", "--create", "--dir", data, "--listen", storage),
        baton(tmp_path / "n.log", "node", *options),
    ):
        wait_for(tmp_path / "n.log", "serving clients")
        with psycopg.connect(url, sslmode="require", channel_binding="require") as db:
            assert len(db.execute("SELECT generate_series(1, 100000)").fetchall()) == 100_000
        assert asyncio.run(through_asyncpg()) == 1_000_000
        with pytest.raises(psycopg.OperationalError, match="requires TLS"):
            psycopg.connect(url, sslmode="disable")


def test_an_idle_connection_keeps_under_64_kib_whatever_it_has_done() -> None:
    count, (_, most_files) = 2000, resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(most_files, 2 * count), most_files))
    with baton_up() as (node, *_), ExitStack() as connections:
        node.psql("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
        before = node.memory("VmRSS")
        for _ in range(count):
            db = connections.enter_context(psycopg.connect(node.url(), autocommit=True))
            db.execute("UPDATE t SET k = k WHERE k = %s RETURNING %s::text", (1, "x" * 200_000))
        each = (node.memory("VmRSS") - before) / count
        print(f"{each:.1f} KiB per connection")
        assert each < 64


def test_a_node_with_too_many_workers_is_refused_or_does_not_abort(tmp_path: Path) -> None:
    first = free_ports()
    sql, storage, peer = (f"127.0.0.1:{first + n}" for n in range(3))
    node = Node("127.0.0.1", first, "baton", PASSWORD, "baton")
    options = f"--id 1 --storage {storage} --sql {sql} --peer {peer} --cache 96MiB --threads 12"
    data, log = str(tmp_path / "data"), tmp_path / "n.log"
    with (
        baton(tmp_path / "s.log", "storage", "--create", "--dir", data, "--listen", storage),
        baton(log, "node", *options.split(), memory=256 << 20) as process,
    ):
        eventually(lambda: process.poll() is not None or "serving clients" in log.read_text())
        with suppress(psycopg.OperationalError), psycopg.connect(node.url()) as db:
            db.execute("CREATE TABLE t AS SELECT repeat('x', 900) FROM generate_series(1, 170000)")
    assert "allocation of" not in log.read_text()
