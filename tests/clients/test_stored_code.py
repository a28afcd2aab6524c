"""However stored code comes to run, it learns and changes only what one role may."""

from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import psycopg
import pytest

from cluster import Node

TABLES = """CREATE SCHEMA way; GRANT ALL ON SCHEMA way TO PUBLIC; SET search_path = way, public;
    SET ROLE {owner}; CREATE TABLE parent (k int PRIMARY KEY); INSERT INTO parent VALUES (1), (2);
    CREATE TABLE t (k int REFERENCES parent ON UPDATE CASCADE ON DELETE SET DEFAULT);
    INSERT INTO t VALUES (1); {definition}; GRANT ALL ON ALL TABLES IN SCHEMA way TO PUBLIC"""
INDEX = "CREATE INDEX ON t (probe(k))"
CHECK = "ALTER TABLE t ADD CHECK (probe(k) > 0)"
DEFAULT = "ALTER TABLE t ALTER k SET DEFAULT probe(2)"
DOMAIN = "CREATE DOMAIN d int CHECK (probe(value) > 0); ALTER TABLE t ALTER k TYPE d"
POLICY = "ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (probe(k) > 0)"
INSERT, CASCADE = "INSERT INTO t VALUES (2)", "UPDATE parent SET k = 3 WHERE k = 1"


def trigger(when: str, each: str) -> str:
    return f"CREATE TRIGGER g {when} INSERT OR UPDATE ON t FOR EACH {each} EXECUTE FUNCTION fire()"


def routines(security: str) -> list[tuple[str, str]]:
    function = f"CREATE FUNCTION f(k int) RETURNS int SECURITY {security}"
    rows = f"CREATE FUNCTION f() RETURNS SETOF int STABLE SECURITY {security}"
    return [
        (f"{function} RETURN probe(k)", "SELECT f(1)"),
        (f"{function} IMMUTABLE LANGUAGE sql AS 'SELECT probe(1)'", "SELECT f(k) FROM t"),
        (f"{function} LANGUAGE plpgsql AS 'BEGIN RETURN probe(1); END'", "SELECT f(1)"),
        (f"{rows} LANGUAGE sql AS 'SELECT probe(k) FROM t'", "SELECT * FROM f()"),
        (f"CREATE PROCEDURE p() SECURITY {security} LANGUAGE sql AS 'SELECT probe(1)'", "CALL p()"),
    ]


AS_OWNER = [
    *routines("DEFINER"),
    (INDEX, "REINDEX TABLE t"),
    (INDEX, "REINDEX TABLE CONCURRENTLY t"),
    (INDEX, "VACUUM FULL t"),
    (INDEX, CASCADE),
    ("SELECT", INDEX),
    ("SELECT", "CREATE INDEX CONCURRENTLY ON t (k) WHERE probe(k) > 0"),
    (CHECK, CASCADE),
    (DOMAIN, CASCADE),
    (DEFAULT, "DELETE FROM parent WHERE k = 1"),
    (trigger("BEFORE", "ROW"), CASCADE),
    (trigger("BEFORE", "STATEMENT"), CASCADE),
]
AS_CALLER = [
    *routines("INVOKER"),
    *((it, INSERT) for it in [INDEX, CHECK, DOMAIN, POLICY]),
    *((trigger(when, it), INSERT) for when in ["BEFORE", "AFTER"] for it in ["ROW", "STATEMENT"]),
    (trigger("AFTER", "ROW"), CASCADE),
    (DEFAULT, "INSERT INTO t DEFAULT VALUES"),
    (POLICY, "TABLE t"),
    ("CREATE VIEW v AS SELECT probe(k) FROM t", "TABLE v"),
    (
        "CREATE TABLE g (k int, n int GENERATED ALWAYS AS (probe(k)) STORED)",
        "INSERT INTO g TABLE t",
    ),
]


def login(node: Node, role: str) -> psycopg.Connection:
    url = replace(node, user=role, password=role).url()
    return psycopg.connect(url, autocommit=True, options="-c search_path=way,public")


@pytest.fixture(scope="module")
def admin(cluster: list[Node]) -> Iterator[Node]:
    node = cluster[0]
    node.erase()
    node.psql(Path(__file__).with_name("stored_code.sql").read_text())
    yield node
    node.erase()
    node.psql("DROP ROLE bank, tenant")


def achieved(node: Node, owner: str, caller: str, definition: str, statement: str) -> set[str]:
    """The attempts that succeed when `caller` sets off `owner`'s code."""
    node.psql(TABLES.format(owner=owner, definition=definition))
    said: set[str] = set()
    try:
        with login(node, "bank") as other, login(node, caller) as session:
            for connection in [other, session] if caller == "bank" else [other]:
                connection.execute("SELECT nextval('counter'), setval('counter', 41114111)")
            session.execute(
                "SELECT set_config('probe.pid', %s::text, false)", [other.info.backend_pid]
            )
            session.add_notice_handler(lambda notice: said.add(str(notice.message_primary)))
            session.execute(statement)
    finally:
        node.psql("DROP SCHEMA way CASCADE")
    return said


def test_the_probe_finds_the_secrets_for_their_owner(admin: Node) -> None:
    expected = {"table", "currval", "lastval", "pg_stats", "pg_stat_activity", "cancel", "role"}
    assert achieved(admin, "bank", "bank", *AS_CALLER[0]) >= expected


@pytest.mark.parametrize("way", AS_OWNER, ids=" / ".join)
def test_code_that_runs_as_its_owner_gains_nothing_from_its_caller(
    admin: Node, way: tuple[str, str]
) -> None:
    assert achieved(admin, "tenant", "bank", *way) == {"ran"}


@pytest.mark.parametrize("way", AS_CALLER, ids=" / ".join)
def test_code_that_runs_as_its_caller_gains_nothing_from_its_owner(
    admin: Node, way: tuple[str, str]
) -> None:
    assert achieved(admin, "bank", "tenant", *way) == {"ran"}
