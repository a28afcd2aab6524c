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


@pytest.mark.parametrize("route", ["baton to baton", "baton to postgres", "postgres to baton"])
def test_a_dump_restores_the_ledger(nodes: list[Node], postgres: Node, route: str) -> None:
    source = postgres if route.startswith("postgres") else nodes[0]
    target = postgres if route.endswith("postgres") else nodes[1]
    source.erase()
    source.psql((HERE / "ledger.sql").read_text())
    contents, dump = source.psql(CONTENTS), source.run("pg_dump")
    target.erase()
    target.psql(dump)
    assert target.psql(CONTENTS) == contents
    assert target.psql(AFTERWARDS) == "EUR\ncharge\nt\n23505\n23514\n23503\n"
