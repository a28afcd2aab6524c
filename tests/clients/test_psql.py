"""psql's catalog commands and \\copy. The expected output is PostgreSQL's."""

from pathlib import Path

from cluster import HERE, Node

SCHEMA = """
CREATE TABLE carrier (id serial PRIMARY KEY, name varchar(40) NOT NULL UNIQUE);
CREATE TABLE invoice (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    carrier integer NOT NULL REFERENCES carrier ON DELETE CASCADE,
    amount numeric(12, 2) NOT NULL CHECK (amount > 0.00),
    issued timestamptz DEFAULT now(),
    tags text[]
);
CREATE INDEX by_carrier ON invoice (carrier, issued DESC);
"""


def test_lists_tables_indexes_and_databases(node: Node) -> None:
    node.psql(SCHEMA)
    owner = node.user
    assert node.psql(r"\dt") == f"public|carrier|table|{owner}\npublic|invoice|table|{owner}\n"
    assert f"public|by_carrier|index|{owner}|invoice\n" in node.psql(r"\di")
    assert f"public|carrier_id_seq|sequence|{owner}\n" in node.psql(r"\ds")
    assert f"{node.database}|{owner}|UTF8|" in node.psql(r"\l")
    assert node.psql(r"\dn") == f"public|{owner}\n"
    assert f"{owner}|Superuser" in node.psql(r"\du")


def test_every_describing_command_runs(node: Node) -> None:
    node.psql((HERE / "ledger.sql").read_text())
    objects = ["account", "balance", "entry_open", "account_id_seq", "pg_class"]
    commands = [rf"\d{kind}" for kind in "aAbCdDEfimnOopPstTuvxXy"] + [
        rf"\d+ {name}" for name in objects
    ]
    report = node.psql("\n".join([*commands, r"\dt+", r"\df+", r"\dT+", r"\l+", r"\sv balance"]))
    assert "Who owes, or is owed" in report and "CREATE OR REPLACE VIEW public.balance" in report


def test_describes_a_table(node: Node) -> None:
    node.psql(SCHEMA)
    described = node.run("psql", "-XA", "-c", r"\d invoice", "-c", r"\d carrier").splitlines()
    foreign_key = "FOREIGN KEY (carrier) REFERENCES carrier(id) ON DELETE CASCADE"
    assert described == [
        'Table "public.invoice"',
        "Column|Type|Collation|Nullable|Default",
        "id|bigint||not null|generated always as identity",
        "carrier|integer||not null|",
        "amount|numeric(12,2)||not null|",
        "issued|timestamp with time zone|||now()",
        "tags|text[]|||",
        "Indexes:",
        '    "invoice_pkey" PRIMARY KEY, btree (id)',
        '    "by_carrier" btree (carrier, issued DESC)',
        "Check constraints:",
        '    "invoice_amount_check" CHECK (amount > 0.00)',
        "Foreign-key constraints:",
        f'    "invoice_carrier_fkey" {foreign_key}',
        'Table "public.carrier"',
        "Column|Type|Collation|Nullable|Default",
        "id|integer||not null|nextval('carrier_id_seq'::regclass)",
        "name|character varying(40)||not null|",
        "Indexes:",
        '    "carrier_pkey" PRIMARY KEY, btree (id)',
        '    "carrier_name_key" UNIQUE CONSTRAINT, btree (name)',
        "Referenced by:",
        f'    TABLE "invoice" CONSTRAINT "invoice_carrier_fkey" {foreign_key}',
    ]


def test_copies_csv_in_on_one_node_and_out_on_another(nodes: list[Node], tmp_path: Path) -> None:
    rows = 'id,name\n1,"Smith, ""Ltd"""\n2,"two\nlines"\n3,Žluť\n'
    (tmp_path / "in.csv").write_text(rows)
    nodes[0].psql(SCHEMA + rf"\copy carrier (id, name) from '{tmp_path}/in.csv' csv header")
    out = nodes[1].psql(r"\copy (SELECT * FROM carrier ORDER BY id) to stdout csv header")
    assert out == rows


def test_goes_on_after_an_error_with_savepoints(node: Node) -> None:
    script = """
        BEGIN;
        INSERT INTO carrier VALUES (1, 'a');
        INSERT INTO carrier VALUES (2, 'a');
        \\echo :SQLSTATE
        COMMIT;
        SELECT count(*) FROM carrier;
    """
    options = ["-v", "ON_ERROR_STOP=0", "-v", "ON_ERROR_ROLLBACK=on"]
    assert node.psql(SCHEMA + script, *options) == "23505\n1\n"
