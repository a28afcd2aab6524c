"""A cut-over notices DDL that one side lacks, and the way back takes each column that came in."""

from dataclasses import replace
from pathlib import Path

import pytest

from cluster import Node, own_processes
from moving import Move, ask, contents, promote
from test_follow import move, publisher, subscribers

__all__ = ["move", "publisher", "subscribers"]
pytestmark = own_processes

SCHEMA = """CREATE TYPE price AS (net int, tax int); CREATE TYPE risk AS ENUM ('low', 'high');
    CREATE TYPE quote AS (price price, risk risk); CREATE DOMAIN quotes AS quote[];
    CREATE DOMAIN code AS char(3) CONSTRAINT upper CHECK (VALUE = upper(VALUE));
    CREATE SEQUENCE s; CREATE SCHEMA north; CREATE SCHEMA south;
    CREATE TABLE t (id int PRIMARY KEY, a int, b int); CREATE TABLE u (LIKE t INCLUDING ALL);
    CREATE TABLE north.t (LIKE t INCLUDING ALL); CREATE TABLE south.t (LIKE t INCLUDING ALL);
    CREATE TABLE held (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, quotes quotes);
    CREATE TABLE p (at timestamptz PRIMARY KEY) PARTITION BY RANGE (at);
    CREATE TABLE p1 PARTITION OF p FOR VALUES FROM ('2030-01-01 0:0Z') TO (MAXVALUE);
    CREATE TABLE child (id int PRIMARY KEY, a int CONSTRAINT parent REFERENCES t ON DELETE CASCADE);
    CREATE UNIQUE INDEX once ON child (a, (id + 1)) INCLUDE (id) WHERE a > 0;
    CREATE VIEW v WITH (security_invoker) AS SELECT id FROM t;
    CREATE POLICY mine ON child AS RESTRICTIVE FOR UPDATE USING (a > 0);
    CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE FUNCTION list(int) RETURNS TABLE (n varchar) STABLE LANGUAGE sql AS 'SELECT NULL';
    CREATE TRIGGER keep BEFORE UPDATE OF a ON child FOR EACH ROW EXECUTE FUNCTION keep('x');"""
QUOTE = "INSERT INTO held (quotes) VALUES (ARRAY[((100, 19), 'low')::quote])"


def swap(form: str, one: str, other: str) -> str:
    return ";".join(form.format(*it) for it in [(one, "x"), (other, one), ("x", other)])


def way_back(move: Move) -> Move:
    assert "will stop" not in move.run("--finish")
    return Move(move.target, move.source, move.log)


def test_the_cut_over_notices_what_baton_lacks_and_renamed_arguments(move: Move) -> None:
    pay = "CREATE FUNCTION pay({} int, {} int) RETURNS int LANGUAGE sql AS 'SELECT payer - payee'"
    ask(move.source, "CREATE TABLE t (id int PRIMARY KEY)", pay.format("payer", "payee"))
    move.start()
    changes = {
        "CREATE RULE keep AS ON DELETE TO t DO INSTEAD NOTHING": "rule keep on public.t",
        "CREATE AGGREGATE total(int) (sfunc = int4pl, stype = int)": "aggregate public.total",
        "CREATE OPERATOR === (leftarg = int, rightarg = int, function = int4eq)": "public.===",
        "CREATE TYPE span AS RANGE (subtype = int)": "range type public.span",
        "CREATE EXTENSION citext": "extension citext",
        "DROP FUNCTION pay;" + pay.format("payee", "payer"): "that names payee, payer",
    }
    ask(move.source, *changes)
    said = move.run("--finish", status=1)
    assert [it for it in changes.values() if it not in said] == [] and "public.~~" not in said


def test_a_copy_is_promoted_by_the_manuals_steps(subscribers: list[Node], tmp_path: Path) -> None:
    ask(subscribers[0], "CREATE DATABASE region")
    ask(subscribers[0], "CREATE DATABASE other_region")
    sides = [replace(subscribers[0], database=it) for it in ["region", "other_region"]]
    move = Move(sides[0], sides[1], tmp_path / "log")
    tables = """CREATE TABLE "Paid" (gone int, "Id" serial PRIMARY KEY);
        ALTER TABLE "Paid" DROP gone;
        CREATE TABLE p (id bigserial PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE p1 PARTITION OF p DEFAULT;
        CREATE TABLE none (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)"""
    pay = 'INSERT INTO p DEFAULT VALUES; INSERT INTO "Paid" DEFAULT VALUES'
    ask(move.source, tables, pay)
    try:
        move.start()
        ask(move.source, pay)
        move.catches_up()
    finally:
        move.kill()
    ask(move.source, pay)
    promote(move.target)
    ask(move.target, pay, "INSERT INTO none DEFAULT VALUES")
    assert "this move was finished" in move.run(status=1)
    for table in '"Paid"', "p":
        assert sorted(ask(move.target, f"TABLE {table}")) == [(1,), (2,), (1_000_003,)]
    assert ask(move.target, "TABLE none") == [(1_000_001,)]
    move.run("--abandon")
    assert not ask(move.source, "SELECT 1 FROM pg_replication_slots WHERE database = 'region'")


def test_the_schemas_differ_by_any_property(move: Move) -> None:
    move.start()
    for side in move.target, move.source:
        ask(side, SCHEMA)
    changes = {
        swap("ALTER TYPE price RENAME ATTRIBUTE {} TO {}", "net", "tax"): "tax before net",
        "ALTER TYPE risk ADD VALUE 'medium' BEFORE 'high'": "medium before high",
        "ALTER TABLE p DETACH PARTITION p1; ALTER TABLE p ATTACH PARTITION p1 DEFAULT": "DEFAULT",
        "ALTER SEQUENCE s INCREMENT 5": "by 5",
        "DROP INDEX once; CREATE UNIQUE INDEX once ON child (a)": "once on public.child (a)",
        "ALTER TABLE child DISABLE TRIGGER keep": "disabled",
        "ALTER TABLE child DROP CONSTRAINT parent, ADD CONSTRAINT parent FOREIGN KEY (a) "
        "REFERENCES u": "REFERENCES public.u(id)",
        "ALTER DOMAIN code DROP CONSTRAINT upper": "constraint upper",
        "ALTER VIEW v RESET (security_invoker)": "security_invoker",
        "ALTER FUNCTION list SECURITY DEFINER": "as its owner",
    }
    assert "equal" in move.run("--compare")
    ask(move.target, "ALTER TYPE risk ADD VALUE 'medium'")
    ask(move.source, *changes)
    said = move.run("--finish", status=1)
    assert [it for it in changes.values() if it not in said] == [], said


@pytest.mark.parametrize("is_back", [False, True])
def test_changes_that_were_undone_are_noticed(move: Move, is_back: bool) -> None:
    ask(move.source, SCHEMA)
    move.start()
    move.kill()
    move = way_back(move) if is_back else move
    row = "INSERT INTO {} VALUES (1, 10, 20)".format
    for there_and_back, write in [
        (swap("ALTER TABLE {} RENAME TO {}", "t", "u"), row("t")),
        (swap("ALTER SCHEMA {} RENAME TO {}", "north", "south"), row("north.t")),
        (swap("ALTER TABLE t RENAME {} TO {}", "a", "b"), "INSERT INTO t (id, a) VALUES (2, 10)"),
    ]:
        ask(move.source, f"{there_and_back}; {write}; {there_and_back}")
        assert "equal: " in move.run("--compare")
        assert contents(move.target) == contents(move.source)
    for there_and_back, write, table in [
        (swap("ALTER TYPE risk RENAME VALUE '{}' TO '{}'", "low", "high"), QUOTE, "public.held"),
        ("ALTER TYPE price DROP ATTRIBUTE tax, ADD ATTRIBUTE tax int", QUOTE, "public.held"),
    ]:
        ask(move.source, f"{there_and_back}; {write}; {there_and_back}")
        said = move.run("--finish", status=1)
        assert "rows differ" in said and table in said.split("rows differ")[1], there_and_back
        ask(move.source, "TRUNCATE t, u, north.t, south.t, held, child")
        move.run("--compare")
    ask(move.source, "CREATE SCHEMA east; CREATE TYPE mood AS ENUM (); ANALYZE")
    assert "can't vouch" not in move.run("--finish")


def test_the_way_back_takes_domains_and_stand_ins(move: Move, tmp_path: Path) -> None:
    schema = """CREATE DOMAIN public.code AS char(3); CREATE DOMAIN public.amount AS numeric(9, 2);
        CREATE DOMAIN public.lag AS interval(1); CREATE DOMAIN public.codes AS varchar(3)[];
        CREATE TYPE public.risk AS ENUM ('low'); CREATE DOMAIN public.danger AS public.risk;
        CREATE TABLE public.t (id public.amount[] PRIMARY KEY, code public.code, lag public.lag,
            codes public.codes, dangers public.danger[], device {});\n"""
    row = "INSERT INTO t VALUES ('{{{}}}', 'EU', '1.26 s', '{{a}}', '{{low}}', '08:00:2b:01:02:03')"
    ask(move.source, schema.format("macaddr"), row.format(1))
    (tmp_path / "schema").write_text(schema.format("text").replace(";", ";\n"))
    move.start("--schema", str(tmp_path / "schema"))
    ask(move.source, row.format(2), "UPDATE t SET code = 'USD'")
    back = way_back(move)
    ask(back.source, row.format(3), "UPDATE t SET device = '08-00-2B-01-02-04'")
    assert "has other values" in back.run("--finish", status=1)
    ask(back.source, "UPDATE t SET device = '08:00:2b:01:02:04'", "DELETE FROM t WHERE id[1] = 1")
    back.run("--finish")
    assert contents(back.target) == contents(back.source)


def test_the_cut_over_says_what_would_stop_the_way_back(move: Move) -> None:
    ask(move.source, SCHEMA, "ALTER TABLE child ENABLE ALWAYS TRIGGER keep")
    move.start()
    said = move.run("--finish")
    assert "will stop until this is mended: public.child differs: its trigger" in said


def test_a_copy_of_baton_keeps_the_rights_on_its_database(move: Move) -> None:
    copy, role = Move(move.target, move.source, move.log), f"{move.source.database}_reader"
    ask(copy.source, "CREATE TABLE t (id int PRIMARY KEY)")
    ask(
        copy.source,
        f"CREATE ROLE {role}; GRANT CREATE ON DATABASE {copy.source.database} TO {role}",
    )
    try:
        copy.start()
        copy.run("--finish")
    finally:
        copy.kill()
    has = f"SELECT has_database_privilege('{role}', current_database(), 'CREATE')"
    assert ask(copy.target, has) == [(True,)]
