"""pg_dump's output loads back, and goes to and from a real PostgreSQL."""

import pytest

from cluster import HERE, Node

CONTENTS = """
SELECT * FROM account ORDER BY id;
SELECT * FROM entry ORDER BY id;
SELECT * FROM audit."Log" ORDER BY 1;
SELECT * FROM balance ORDER BY name;
SELECT obj_description('account'::regclass, 'pg_class');
SELECT indexname FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1;
SELECT conname, contype FROM pg_constraint WHERE connamespace = 'public'::regnamespace ORDER BY 1;
"""

# The sequences must have moved past the loaded rows, and the constraints must be in force.
AFTERWARDS = r"""
INSERT INTO account (reference, name) VALUES (gen_random_uuid(), 'New') RETURNING currency;
INSERT INTO entry (account, amount) SELECT max(id), 1 FROM account RETURNING kind;
SELECT nextval('audit.ticket') > max(ticket) FROM audit."Log";
\set ON_ERROR_STOP 0
UPDATE account SET name = 'CARRIER 1' WHERE name = 'New';
\echo :SQLSTATE
UPDATE account SET credit_limit = -1;
\echo :SQLSTATE
DELETE FROM account;
\echo :SQLSTATE
"""

CODE = r"""
SELECT * FROM wallet ORDER BY id;
SELECT * FROM history ORDER BY 1;
SELECT * FROM units ORDER BY id;
SELECT pg_get_functiondef(oid), proacl, obj_description(oid, 'pg_proc')
  FROM pg_proc WHERE oid > 16383 ORDER BY proname;
SELECT tgname, tgtype, tgenabled, tginitdeferred FROM pg_trigger ORDER BY 1;
"""

# The functions, the triggers and the domains' checks must all work.
CODE_AFTERWARDS = r"""
SELECT books.pay(2, 3);
SELECT past FROM wallet WHERE id = 2;
\set ON_ERROR_STOP 0
SELECT books.pay(2, -1);
\echo :SQLSTATE
UPDATE wallet SET units = '{XTS}';
\echo :SQLSTATE
"""

SCHEMAS = {
    "ledger": (CONTENTS, AFTERWARDS, "EUR\ncharge\nt\n23505\n23514\n23503\n"),
    "code": (CODE, CODE_AFTERWARDS, '(2,3)\n{"(3,EUR,credit)"}\n23514\n23514\n'),
}


@pytest.mark.parametrize("schema", SCHEMAS)
@pytest.mark.parametrize("route", ["baton to baton", "baton to postgres", "postgres to baton"])
def test_a_dump_restores(nodes: list[Node], postgres: Node, route: str, schema: str) -> None:
    questions, afterwards, outcome = SCHEMAS[schema]
    source = postgres if route.startswith("postgres") else nodes[0]
    target = postgres if route.endswith("postgres") else nodes[1]
    source.erase()
    source.psql((HERE / f"{schema}.sql").read_text())
    contents, dump = source.psql(questions), source.run("pg_dump")
    target.erase()
    target.psql(dump)
    assert target.psql(questions) == contents
    assert target.psql(afterwards) == outcome


def test_a_dump_keeps_a_column_reservable(nodes: list[Node]) -> None:
    node = nodes[0]
    node.erase()
    node.psql("CREATE TABLE stock (n int); ALTER TABLE stock ALTER n SET (reservable = true)")
    dump = node.run("pg_dump")
    node.erase()
    node.psql(dump)
    options = "SELECT attoptions FROM pg_attribute WHERE attrelid = 'stock'::regclass"
    assert node.psql(f"{options} AND attnum = 1") == "{reservable=true}\n"


RIGHTS = """
CREATE ROLE dumped_keeper CREATEROLE CONNECTION LIMIT 5 VALID UNTIL '2040-01-02 03:04+00';
CREATE ROLE dumped_team ADMIN dumped_keeper;
CREATE USER dumped_watcher REPLICATION IN ROLE pg_monitor;
GRANT USAGE ON SCHEMA public TO dumped_keeper WITH GRANT OPTION;
CREATE TABLE card (gone int, id int, number text);
ALTER TABLE card DROP gone;
CREATE VIEW shown WITH (security_barrier) AS SELECT id FROM card;
GRANT SELECT (id), UPDATE (id, number) ON card TO dumped_team;
GRANT SELECT, DELETE ON card, shown TO dumped_keeper WITH GRANT OPTION;
GRANT INSERT ON card TO pg_monitor;
SET ROLE dumped_keeper;
GRANT DELETE, SELECT (number) ON card TO dumped_watcher;
GRANT dumped_team TO dumped_watcher;
"""

# The superuser's name differs.
RIGHTS_HELD = r"""
SELECT rolname, rolcreaterole, rolreplication, rolconnlimit, rolvaliduntil FROM pg_roles
  WHERE rolname ~ '^dumped' ORDER BY 1;
SELECT roleid::regrole::text, member::regrole::text, admin_option, pg_get_userbyid(grantor) = user
  FROM pg_auth_members WHERE member::regrole::text ~ '^dumped' ORDER BY 1, 2;
SELECT relname, reloptions, replace(relacl::text, user, '') FROM pg_class
  WHERE relname IN ('card', 'shown') ORDER BY 1;
SELECT attname, replace(attacl::text, user, '') FROM pg_attribute
  WHERE attrelid = 'card'::regclass AND attacl IS NOT NULL ORDER BY 1;
"""


@pytest.mark.parametrize("route", ["baton to baton", "baton to postgres", "postgres to baton"])
def test_a_dump_keeps_roles_and_rights(nodes: list[Node], postgres: Node, route: str) -> None:
    source = postgres if route.startswith("postgres") else nodes[0]
    target = postgres if route.endswith("postgres") else nodes[1]
    roles = "dumped_keeper, dumped_team, dumped_watcher"
    source.erase()
    source.psql(RIGHTS)
    held, dump = source.psql(RIGHTS_HELD), source.run("pg_dump")
    everyones = source.run("pg_dumpall", "--roles-only", "--database", source.database)
    own = [line for line in everyones.splitlines() if "dumped_" in line]
    source.erase()
    source.psql(f"DROP ROLE {roles}")
    target.erase()
    target.psql("\n".join(own) + dump)
    assert target.psql(RIGHTS_HELD) == held
    target.erase()
    target.psql(f"DROP ROLE {roles}")
