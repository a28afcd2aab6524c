"""Whatever sessions keep, a small node goes on, and gets its memory back when they end."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import psycopg
import pytest

from cluster import PASSWORD, Node, baton, eventually, free_ports, own_processes

pytestmark = own_processes

COLUMNS = ", ".join(f"column_{n} int" for n in range(1500))
SET_UP = f"""CREATE ROLE app LOGIN PASSWORD 'app'; GRANT ALL ON SCHEMA public TO app; SET ROLE app;
    CREATE TABLE wide ({COLUMNS}); CREATE TABLE till AS SELECT 0 AS n;
    CREATE TABLE filler AS SELECT repeat('x', 1000) FROM generate_series(1, 70000);
    CREATE FUNCTION endless(n int) RETURNS int LANGUAGE plpgsql AS
        'BEGIN RETURN (SELECT endless(n + 1)); END'"""
VARIABLES = " ".join(f"v{n} text := repeat('x', 60000);" for n in range(150))
SCAN = "SELECT count(DISTINCT n) FROM generate_series(1, 100000) n"

# So many sessions run a first statement, and then the others so many times. @ is a new number.
KEPT = {
    "plans": (1, "SELECT", 1200, ["TABLE wide LIMIT @"]),
    "private plans": (6, "CREATE TEMP TABLE t ()", 200, ["TABLE wide LIMIT @"]),
    "prepared statements": (60, "SELECT", 30, ["PREPARE q@ AS TABLE wide LIMIT @"]),
    "cursors": (60, "BEGIN", 30, ["DECLARE c@ CURSOR FOR TABLE wide LIMIT @"]),
    "settings": (60, "SELECT", 100, ["SELECT set_config('a.b@', repeat('x', 60000), false) = ''"]),
    "dropped tables": (
        1,
        "SELECT",
        500,
        ["CREATE TABLE t@ (LIKE wide)", "TABLE t@", "DROP TABLE t@"],
    ),
}
AT_ONCE = {
    "variables": (60, f"DO $$ DECLARE {VARIABLES} BEGIN PERFORM pg_sleep(3); END $$"),
    "stacks": (18, "SELECT endless(0)"),
}


@contextmanager
def small_node(tmp_path: Path) -> Iterator[Node]:
    """One of 256 MiB with a full cache, as an ordinary role sees it."""
    first = free_ports()
    sql, storage, peer = (f"127.0.0.1:{first + n}" for n in range(3))
    node = Node("127.0.0.1", first, "baton", PASSWORD, "baton")
    options = f"--id 1 --storage {storage} --sql {sql} --peer {peer} --threads 6 --silence-ms 5000"
    log = tmp_path / "n.log"
    with (
        TemporaryDirectory() as data,
        baton(tmp_path / "s.log", "storage", "--create", "--dir", data, "--listen", storage),
        baton(log, "node", *options.split(), memory=256 << 20),
    ):
        eventually(lambda: node.answers("SELECT 1", "1"))
        node.psql(SET_UP)
        yield replace(node, user="app", password="app")


@pytest.fixture
def small(tmp_path: Path) -> Iterator[Node]:
    """It must keep its life, and get room for large work again."""
    with small_node(tmp_path) as node, psycopg.connect(node.url(), autocommit=True) as bystander:
        yield node
        bystander.execute("UPDATE till SET n = n + 1")
        eventually(lambda: node.answers(SCAN, "100000"))


def is_served(session: psycopg.Connection, statement: str) -> bool:
    """It may be refused for a limit, but not lose its session."""
    result = session.pgconn.exec_params(statement.encode(), [])
    state = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)
    assert not result.error_message or state in {b"53200", b"54001"}, result.error_message
    return state is None


@pytest.mark.parametrize("kind", KEPT)
def test_what_sessions_keep_stops_no_node(small: Node, kind: str) -> None:
    sessions, first, times, steps = KEPT[kind]
    with ExitStack() as stack:
        bystander, *greedy = (
            stack.enter_context(psycopg.connect(small.url(), autocommit=True))
            for _ in range(1 + sessions)
        )
        for place, session in enumerate(greedy):
            numbers = range(place * times, (place + 1) * times)
            later = (step.replace("@", str(n)) for n in numbers for step in steps)
            is_whole = all(is_served(session, statement) for statement in [first, *later])
            # A lone session keeps nothing itself here, and caches must make way.
            assert is_whole or sessions > 1
            bystander.execute("UPDATE till SET n = n + 1")


@pytest.mark.parametrize("kind", AT_ONCE)
def test_nor_does_what_many_routines_hold_at_once(small: Node, kind: str) -> None:
    count, statement = AT_ONCE[kind]
    with ExitStack() as stack, ThreadPoolExecutor(count) as pool:
        sessions = [stack.enter_context(psycopg.connect(small.url())) for _ in range(count)]
        assert not all(list(pool.map(lambda it: is_served(it, statement), sessions)))


def test_sessions_go_on_sharing_their_plans_through_ddl(small: Node) -> None:
    with ExitStack() as stack:
        for n in range(150):
            session = stack.enter_context(psycopg.connect(small.url(), autocommit=True))
            for limit in range(2):
                session.execute(f"TABLE wide LIMIT {limit}", prepare=True)
            session.execute(f"COMMENT ON TABLE wide IS '{n}'")


def test_the_catalog_can_be_read_beside_more_definitions_than_fit(small: Node) -> None:
    with psycopg.connect(small.url(), autocommit=True) as session:
        for n in range(500):
            assert is_served(session, f"CREATE TABLE t{n} (LIKE wide)")
    assert small.answers("SELECT count(*) FROM pg_class WHERE relnatts = 1500", "501")
    assert small.answers("SELECT count(*) FROM pg_attribute WHERE attnum = 1500", "501")
    assert "column_1499" in small.psql(r"\d t499")
    small.psql("DROP TABLE t499")


@pytest.mark.parametrize("each", [2, 25])
def test_the_end_of_wide_temporary_tables_stops_no_node(small: Node, each: int) -> None:
    with psycopg.connect(small.url(), autocommit=True) as bystander:
        with ExitStack() as stack:
            for _ in range(20):
                session = stack.enter_context(psycopg.connect(small.url(), autocommit=True))
                for n in range(each):
                    if is_served(session, f"CREATE TEMP TABLE t{n} (LIKE wide)"):
                        is_served(session, f"TABLE t{n}")
        left = "SELECT count(*) <= {} FROM pg_class WHERE relpersistence = 't'"
        for sessions in reversed(range(20)):
            eventually(partial(small.answers, left.format(sessions * each), "t"))
        bystander.execute(SCAN)
