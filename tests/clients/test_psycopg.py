"""psycopg 3."""

import threading
from collections.abc import Iterator

import psycopg
import pytest
from psycopg import errors
from psycopg.types.json import Jsonb

from cluster import Node
from samples import COLUMNS, ROW

Connection = psycopg.Connection[psycopg.rows.TupleRow]


@pytest.fixture
def db(node: Node) -> Iterator[Connection]:
    with psycopg.connect(node.url(), autocommit=True) as connection:
        connection.execute("CREATE TABLE t (k int PRIMARY KEY, v text)")
        yield connection


def keys(db: Connection) -> list[int]:
    return [key for (key,) in db.execute("SELECT k FROM t ORDER BY k")]


@pytest.mark.parametrize("binary", [False, True])
def test_every_type_comes_back_as_it_went(db: Connection, binary: bool) -> None:
    db.execute(f"CREATE TABLE every ({COLUMNS}, document jsonb)")
    places = ", ".join(["%s"] * (len(ROW) + 1))
    document = {"a": [1, 2.5, None], "b": "c"}
    db.execute(f"INSERT INTO every VALUES ({places})", (*ROW, Jsonb(document)))
    assert db.execute("SELECT * FROM every", binary=binary).fetchall() == [(*ROW, document)]


def test_statements_are_prepared_and_outlive_a_rollback(db: Connection) -> None:
    for key in range(10):
        with db.transaction(force_rollback=key == 7):
            db.execute("INSERT INTO t VALUES (%s, %s)", (key, "v"))
    assert keys(db) == [0, 1, 2, 3, 4, 5, 6, 8, 9]


def test_a_failed_pipeline_changes_nothing(db: Connection) -> None:
    insert = "INSERT INTO t VALUES (%s)"
    db.cursor().executemany(insert, [(key,) for key in range(1000)])
    with pytest.raises(errors.UniqueViolation) as failure:
        db.cursor().executemany(insert, [(1000,), (5,), (1001,)])
    assert failure.value.diag.constraint_name == "t_pkey"
    assert keys(db) == list(range(1000))


def test_nested_transactions(db: Connection) -> None:
    with db.transaction():
        db.execute("INSERT INTO t VALUES (1)")
        with pytest.raises(errors.DivisionByZero), db.transaction():
            db.execute("INSERT INTO t VALUES (2)")
            db.execute("SELECT 1 / (k - 2) FROM t")
        db.execute("INSERT INTO t VALUES (3)")
    assert keys(db) == [1, 3]


def test_a_named_cursor(db: Connection) -> None:
    db.execute("INSERT INTO t SELECT generate_series(1, 250)")
    with db.transaction(), db.cursor("by_key") as cursor:
        cursor.execute("SELECT k FROM t WHERE k > %s ORDER BY k DESC", (5,))
        assert cursor.fetchmany(2) == [(250,), (249,)]
        assert [key for (key,) in cursor] == list(range(248, 5, -1))


@pytest.mark.parametrize("form", ["text", "binary"])
def test_copy(db: Connection, form: str) -> None:
    rows = [(key, None if key % 7 == 0 else f"tab\t{key}\n") for key in range(5000)]
    with db.cursor().copy(f"COPY t FROM STDIN (FORMAT {form})") as copy:
        copy.set_types(["int4", "text"])
        for row in rows:
            copy.write_row(row)
    with db.cursor().copy(f"COPY (SELECT * FROM t ORDER BY k) TO STDOUT (FORMAT {form})") as copy:
        copy.set_types(["int4", "text"])
        assert list(copy.rows()) == rows


def test_cancel_and_lock_waits_across_nodes(db: Connection, nodes: list[Node]) -> None:
    db.execute("INSERT INTO t VALUES (1), (2)")
    with psycopg.connect(nodes[2].url()) as holder:
        holder.execute("SELECT FROM t WHERE k = 1 FOR UPDATE")
        with pytest.raises(errors.LockNotAvailable):
            db.execute("SELECT FROM t FOR UPDATE NOWAIT")
        assert db.execute("SELECT k FROM t FOR UPDATE SKIP LOCKED").fetchall() == [(2,)]
        threading.Timer(0.5, db.cancel_safe).start()
        with pytest.raises(errors.QueryCanceled):
            db.execute("DELETE FROM t")
    assert keys(db) == [1, 2]


def test_a_host_list_finds_a_writable_node(nodes: list[Node]) -> None:
    hosts = ",".join(node.host for node in nodes)
    ports = ",".join(str(node.port) for node in nodes)
    with psycopg.connect(
        nodes[0].url(),
        host=hosts,
        port=ports,
        load_balance_hosts="random",
        target_session_attrs="read-write",
    ) as connection:
        assert connection.info.server_version // 10000 == 15


def test_a_wrong_password(node: Node) -> None:
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(node.url(), password="wrong")
