"""Real consumers of the change feed, through the proxy and through kills."""

import random
import signal
import time
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import psycopg2
import psycopg2.extras
import pytest

from cluster import HERE, JAR, Node, baton_up, eventually, own_processes, real_postgres
from moving import PROGRAMS, Session, ask, contents, repeating
from test_proxy import proxy_of, restart

pytestmark = own_processes

TABLES = """CREATE TABLE account (id int PRIMARY KEY, balance bigint NOT NULL);
    CREATE TABLE ledger (id bigserial PRIMARY KEY, amount int, at timestamptz DEFAULT now());
    CREATE TABLE loose (words text)"""
ROWS = """INSERT INTO account SELECT n, 0 FROM generate_series(1, 1000) n;
    INSERT INTO loose VALUES ('kept'), ('gone')"""
PAY = """WITH paid AS (INSERT INTO ledger (amount) VALUES (%(sum)s))
    UPDATE account SET balance = balance + %(sum)s WHERE id = %(to)s"""
BALANCED = "SELECT (SELECT sum(balance) FROM account) = coalesce(sum(amount), 0) FROM ledger"


@pytest.fixture(scope="module")
def publishers() -> Iterator[list[Node]]:
    with baton_up() as nodes:
        yield nodes


@pytest.fixture
def source(publishers: list[Node], request: pytest.FixtureRequest) -> Node:
    """A new database behind the proxy, which publishes all its tables."""
    proxy = proxy_of(publishers)[0]
    name = f"feed_{random.randrange(10**9)}"
    ask(proxy, f"CREATE DATABASE {name}")
    request.addfinalizer(lambda: ask(proxy, f"DROP DATABASE {name} WITH (FORCE)"))
    source = replace(proxy, database=name)
    ask(source, TABLES, ROWS, "CREATE PUBLICATION books FOR ALL TABLES")
    return source


def pay(db: Session) -> None:
    db.execute(PAY, {"sum": random.randrange(1000), "to": random.randint(1, 1000)})


def audit(db: Session) -> None:
    assert db.execute(BALANCED).fetchall() == [(True,)]
    time.sleep(0.1)


def test_postgres_subscribes_through_kills(source: Node, publishers: list[Node]) -> None:
    with real_postgres("fsync=off", "wal_retrieve_retry_interval=200ms") as copy:

        def goes_on() -> None:
            [(last,)] = ask(source, "INSERT INTO ledger (amount) VALUES (0) RETURNING id")
            eventually(lambda: bool(ask(copy, f"SELECT 1 FROM ledger WHERE id = {last}")))

        with repeating(source, 3, pay):
            subscribe = f"CREATE SUBSCRIPTION books CONNECTION '{source.url()}' PUBLICATION books"
            ask(copy, TABLES, "ALTER TABLE loose REPLICA IDENTITY FULL", subscribe)
            copying = "SELECT 1 FROM pg_subscription_rel WHERE srsubstate <> 'r'"
            eventually(lambda: not ask(copy, copying))
            with repeating(copy, 1, audit):
                for victims in [publishers[:1], publishers[1:2], publishers[2:], publishers]:
                    restart(publishers, [node.pid() for node in victims], signal.SIGKILL)
                    goes_on()
        ask(source, "DELETE FROM loose WHERE words = 'gone'")
        goes_on()
        assert contents(copy) == contents(source)
        ask(copy, "DROP SUBSCRIPTION books")
        assert not ask(
            source, "SELECT 1 FROM pg_replication_slots WHERE database = current_database()"
        )


def test_pg_recvlogical_gets_each_change_once(source: Node, tmp_path: Path) -> None:
    command = [str(PROGRAMS / "pg_recvlogical"), "-d", source.database, "--slot", "once"]
    source.run(*command, "--create-slot", "--plugin", "pgoutput")
    for words in ["first", "second"]:
        ask(source, f"INSERT INTO loose VALUES ('{words}')")
        [(end,)], out = ask(source, "SELECT pg_current_wal_lsn()::text"), tmp_path / words
        options = ["-o", "proto_version=1", "-o", "publication_names=books", "--no-loop"]
        source.run(*command, *options, "--start", "--endpos", end, "--file", out)
        assert [it for it in ["first", "second"] if it.encode() in out.read_bytes()] == [words]
    source.run(*command, "--drop-slot")


def test_psycopg2_reads_a_snapshot_and_then_what_follows(source: Node) -> None:
    factory = psycopg2.extras.LogicalReplicationConnection
    connection = psycopg2.connect(source.url(), connection_factory=factory)
    cursor = connection.cursor()
    cursor.create_replication_slot("after", output_plugin="pgoutput")
    [(_, _, snapshot, _)] = cursor.fetchall()
    ask(source, "INSERT INTO loose VALUES ('later')")
    steps = ["BEGIN ISOLATION LEVEL REPEATABLE READ", f"SET TRANSACTION SNAPSHOT '{snapshot}'"]
    assert ask(source, *steps, "SELECT count(*) FROM loose") == [(2,)]
    cursor.start_replication("after", options={"proto_version": "1", "publication_names": "books"})
    messages: list[bytes] = []

    def consume(message: psycopg2.extras.ReplicationMessage) -> None:
        messages.append(message.payload)
        if message.payload.startswith(b"C"):
            raise psycopg2.extras.StopReplication

    with pytest.raises(psycopg2.extras.StopReplication):
        cursor.consume_stream(consume)
    connection.close()
    assert [it[:1] for it in messages] == [b"B", b"R", b"I", b"C"] and b"later" in messages[2]


def test_pgjdbc_resumes_after_what_it_has_confirmed(source: Node, tmp_path: Path) -> None:
    program = HERE / "jdbc" / "FeedTest.java"
    source.run("javac", "-Xlint:all,-path", "-Werror", "-cp", JAR, "-d", tmp_path, program)
    assert source.run("java", "-cp", f"{JAR}:{tmp_path}", "FeedTest") == "BRI*C\nBRI*C\n"


def test_pg_logical_replication_gets_additions_as_rows(source: Node) -> None:
    ask(source, "ALTER TABLE account ALTER balance SET (reservable = true)")
    ask(source, "SELECT pg_create_logical_replication_slot('node', 'pgoutput')")
    for amount in [5, 7]:
        ask(source, f"UPDATE account SET balance = balance + {amount} WHERE id = 1")
    for balance in [5, 12]:
        printed = source.run("node", HERE / "node" / "feed.mjs")
        assert printed == f'update account {{"id":1,"balance":"{balance}"}}\n'
        eventually(lambda: not ask(source, "SELECT 1 FROM pg_replication_slots WHERE active"))


def test_publications_survive_a_dump(source: Node) -> None:
    ask(
        source,
        "ALTER TABLE loose REPLICA IDENTITY FULL",
        "CREATE UNIQUE INDEX by_balance ON account (balance, id)",
        "ALTER TABLE account REPLICA IDENTITY USING INDEX by_balance",
        "CREATE PUBLICATION few FOR TABLE account, loose WITH (publish = 'insert, delete')",
        "COMMENT ON PUBLICATION few IS 'two tables'",
    )

    def dump() -> list[str]:
        lines = source.run(PROGRAMS / "pg_dump", "--schema-only").splitlines()
        return [line for line in lines if not line.startswith(("\\restrict", "\\unrestrict"))]

    before = dump()
    assert {
        "ALTER TABLE ONLY public.loose REPLICA IDENTITY FULL;",
        "ALTER TABLE ONLY public.account REPLICA IDENTITY USING INDEX by_balance;",
        "CREATE PUBLICATION few WITH (publish = 'insert, delete');",
        "ALTER PUBLICATION few ADD TABLE ONLY public.loose;",
        "COMMENT ON PUBLICATION few IS 'two tables';",
    } <= set(before)
    ask(source, "DROP PUBLICATION books, few", "DROP TABLE account, ledger, loose")
    source.psql("\n".join(before), "-v", "ON_ERROR_STOP=1")
    assert dump() == before
    shown = source.run("psql", "-X", "-c", r"\dRp+ few", "-c", r"\d loose")
    assert '"public.loose"' in shown and '"few"' in shown
