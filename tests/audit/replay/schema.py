"""The statements that set up a run's database."""

from argparse import Namespace
from collections.abc import Iterator

from .model import COLUMNS, RETURNS, SCANS, TABLES, TYPES, Template, fields, templates, text


def routine(number: int, ops: Template) -> str:
    """The template as a function, which returns each operation's count and rows."""
    body, declared = [], []
    for i, (kind, table, _) in enumerate(ops):
        names = {name: f"p{i}{name}" for name in fields(kind)}
        declared += [f"{names[name]} {TYPES[name]}" for name in names]
        sql = text(kind, table).format(**names)
        if kind == "open":
            body.append(f"OPEN c FOR {sql.split(' FOR ')[1]}; r := r || '|';")
        elif kind in RETURNS:
            body.append(
                (
                    f"{sql} INTO v; r := r || CASE WHEN FOUND THEN concat_ws(',', v.id, v.bal, "
                    "v.n, v.h) ELSE '' END || '|';"
                )
                + " CLOSE c;" * (kind == "fetch")
            )
        elif kind in SCANS:
            body.append(
                f"r := r || (SELECT coalesce(string_agg(concat_ws(',', w, {COLUMNS}), ';'), "
                f"'') FROM ({sql}) l) || '|';"
            )
        elif kind in ("save", "release"):
            body.append(
                {
                    "save": "r := r || '|'; BEGIN",
                    "release": "EXCEPTION WHEN SQLSTATE 'UN001' THEN END; r := r || '|';",
                }[kind]
            )
        elif kind == "undo":
            body.append(
                "RAISE SQLSTATE 'UN001'; EXCEPTION WHEN SQLSTATE 'UN001' THEN END; r := r || '|';"
            )
        else:
            for start in ("pg_", "set_", "1 /"):
                sql = sql.replace(f"SELECT {start}", f"PERFORM {start}")
            body.append(f"{sql}; r := r || FOUND::int || '|';")
    return (
        f"CREATE FUNCTION f{number}({', '.join(declared)}) RETURNS text LANGUAGE plpgsql AS $$ "
        f"DECLARE r text := ''; v record; c refcursor; BEGIN {' '.join(body)} RETURN r; END $$"
    )


def schema(o: Namespace) -> Iterator[str]:
    for table in TABLES:
        money = "numeric(14)" if table == "wide" else "int"
        yield (
            (
                f"CREATE TABLE {table} (t int, id int, bal {money} NOT NULL CHECK (bal >= 0), n "
                "bigint, h bigint, tag bigint, pad text, colour int, code int, PRIMARY KEY (t, "
                "id))"
            )
            + " PARTITION BY RANGE (id)" * (table == "parted")
        )
    yield (
        "CREATE TABLE parted_low PARTITION OF parted FOR VALUES FROM (MINVALUE) TO (0); CREATE "
        "TABLE parted_high PARTITION OF parted DEFAULT"
    )
    for table in TABLES:
        pad = (
            f"repeat(md5(i::text), {o.pad} / 32 + i % 3 * {o.pad} / 8)"
            if table == "wide"
            else "'x'"
        )
        yield (
            f"INSERT INTO {table} SELECT t, i, {o.start}, 0, 0, 0, {pad}, NULL, i FROM "
            f"generate_series(1, {o.tenants}) t, generate_series(1, {o.rows}) i; CREATE INDEX ON "
            f"{table} (colour, t) WHERE colour IS NOT NULL"
        )
        yield f"CREATE {'UNIQUE' * (table != 'parted')} INDEX ON {table} (t, code)"
    yield (
        "ALTER TABLE reserve ALTER bal SET (reservable = true); ALTER TABLE wide ALTER bal SET "
        "(reservable = true); ALTER TABLE wide REPLICA IDENTITY FULL"
    )
    yield (
        "CREATE TABLE kid (token bigint, x bigint, t int, id int, PRIMARY KEY (token, x), "
        "FOREIGN KEY (t, id) REFERENCES wide ON UPDATE CASCADE ON DELETE CASCADE); CREATE INDEX "
        "ON kid (t, id)"
    )
    yield (
        "CREATE TABLE alias (name int PRIMARY KEY, k int); INSERT INTO alias SELECT i, i FROM "
        f"generate_series(1, {o.rows}) i; CREATE SEQUENCE numbers"
    )
    yield (
        (
            "CREATE TABLE ledger (t int, token bigint, seq bigint, pid int DEFAULT "
            "pg_backend_pid(), me text DEFAULT current_setting('app.me', true), at timestamptz "
            "DEFAULT now(), clock timestamptz DEFAULT clock_timestamp(), "
        )
        + ("PRIMARY KEY (seq), UNIQUE (t, token))" if o.serial else "PRIMARY KEY (t, token))")
    )
    if o.serial:
        yield "ALTER TABLE ledger ALTER seq SET DEFAULT nextval('numbers')"
    if o.outbox:
        yield "CREATE INDEX ON ledger (at)"
    for number, ops in enumerate(templates(o)):
        yield routine(number, ops)
    yield (
        "CREATE PUBLICATION books FOR TABLE "
        f"{', '.join(['ledger'] + [TABLES[int(d)] for d in o.publish if d.isdigit()])}"
    )
    yield f"ALTER DATABASE baton SET deadlock_timeout = {o.deadlock_ms}"
