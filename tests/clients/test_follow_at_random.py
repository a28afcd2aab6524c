"""`baton follow` against its source, under random tables, writes, DDL and interruptions.

The target must be equal whenever the follower has caught up. The follower may stop only while DDL
has reached one side alone, and the cut-over must refuse then. FOLLOW_SEEDS=100-199 runs others.
"""

import os
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from random import Random
from typing import Any

import psycopg
import pytest

from cluster import Node, eventually, own_processes
from moving import Move, ask, contents, session
from test_follow import move, publisher, subscribers

__all__ = ["move", "publisher", "subscribers"]
pytestmark = own_processes

FIRST, LAST = map(int, os.environ.get("FOLLOW_SEEDS", "1-3").split("-"))
STEPS = 30

COMMON = """CREATE DOMAIN coarse AS numeric(12, 2); CREATE DOMAIN fine AS numeric(14, 4);
    CREATE TYPE state AS ENUM ('new', 'paid'); CREATE TYPE leg AS (account int, note text);
    CREATE TABLE trail (id bigserial PRIMARY KEY, source text);
    CREATE FUNCTION is_small(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 < 1000';
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO public.trail (source) VALUES (TG_NAME); RETURN NULL; END'"""
DECIMALS = ["1.2345", "0.0049", "7", "7.00", "-3.5"]
LARGE = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 300) n)"
VALUES = {
    "int": ["0", "1", "2", "3"],
    "bigint": ["0", "1", "-5"],
    "numeric": DECIMALS,
    "numeric(12, 2)": DECIMALS,
    "numeric(14, 4)": DECIMALS,
    "coarse": DECIMALS,
    "fine": DECIMALS,
    "char(3)": ["'a'", "'ab '"],
    "char(5)": ["'a'", "'abc'"],
    "text": ["''", "E'a\\tb\\\\'", "'é'", LARGE],
    "timestamptz": ["'2030-01-01 22:00-05'", "'infinity'"],
    "jsonb": ["'{\"a\": 1.0}'", "'null'"],
    "int[]": ["'{}'", "'{1,NULL}'"],
    "state": ["'new'", "'paid'"],
    "leg": ["ROW(1, 'x y')::leg", "ROW(NULL, NULL)::leg"],
}
DECIMAL_TYPES = [ty for ty, values in VALUES.items() if values is DECIMALS]
WIDER = {"int": "bigint", "char(3)": "char(5)", "numeric(12, 2)": "numeric(14, 4)"}
WIDER |= {"coarse": "fine"}
# How a table's changes name their rows.
IDENTITIES = [
    "ALTER TABLE {0} ADD PRIMARY KEY (id)",
    "ALTER TABLE {0} ADD PRIMARY KEY (id), REPLICA IDENTITY FULL",
    "ALTER TABLE {0} ADD CONSTRAINT {0}_once UNIQUE (id), REPLICA IDENTITY FULL",
    "ALTER TABLE {0} REPLICA IDENTITY FULL",
    "CREATE UNIQUE INDEX {0}_i ON {0} (id); ALTER TABLE {0} REPLICA IDENTITY USING INDEX {0}_i",
]


@dataclass
class Table:
    name: str
    # What its index, constraint and trigger are named after.
    origin: str
    columns: dict[str, str] = field(default_factory=dict)


def facts(node: Node) -> list[Any]:
    """Read without the program under test. It draws from every sequence."""
    of_users = "relnamespace = 'public'::regnamespace"
    queries = [
        f"SELECT relname, nextval(oid) FROM pg_class WHERE relkind = 'S' AND {of_users}",
        f"""SELECT relname, tgname, tgenabled FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid
            WHERE NOT tgisinternal AND {of_users}""",
        f"""SELECT relname, rolname, has_table_privilege(r.oid, c.oid, 'SELECT') FROM pg_class c,
            pg_roles r WHERE relkind = 'r' AND {of_users} AND rolname ~ '^{node.database}'""",
    ]
    return [contents(node), *(sorted(ask(node, query)) for query in queries)]


class Run:
    def __init__(self, move: Move, seed: int) -> None:
        self.move, self.random, self.count = move, Random(seed), 0
        self.tables: list[Table] = []
        self.owner = f"{move.source.database}_owner"

    def fresh(self, prefix: str) -> str:
        self.count += 1
        return f"{prefix}{self.count}"

    def run(self, node: Node, sql: str) -> None:
        print("source:" if node is self.move.source else "target:", sql)
        ask(node, sql)

    def new_table(self, name: str) -> str:
        pick, table = self.random.choice, Table(name, self.fresh("t"))
        for _ in range(self.random.randint(1, 4)):
            table.columns[self.fresh("c")] = pick(list(VALUES))
        self.tables = [it for it in self.tables if it.name != name] + [table]
        columns = ["id int NOT NULL", *map(" ".join, table.columns.items())]
        columns += self.random.sample(
            [
                "number serial",
                "ticket int GENERATED ALWAYS AS IDENTITY",
                "twice int GENERATED ALWAYS AS (id * 2) STORED",
                "CHECK (is_small(id))",
            ],
            self.random.randint(0, 2),
        )
        own = table.origin
        return f"""CREATE TABLE {own} ({", ".join(columns)}); {pick(IDENTITIES).format(own)};
            CREATE TRIGGER {own} AFTER UPDATE ON {own} FOR EACH ROW EXECUTE FUNCTION note();
            ALTER TABLE {own} OWNER TO {pick([self.owner, "CURRENT_USER"])};
            ALTER TABLE {own} RENAME TO {name}"""

    def statement(self) -> str:
        pick, table = self.random.choice, self.random.choice(self.tables)
        one, other = self.random.randrange(8), self.random.randrange(8)
        values = {name: pick([*VALUES[ty], "NULL"]) for name, ty in table.columns.items()}
        name, (column, value) = table.name, pick(list(values.items()))
        insert = f"INSERT INTO {name} (id, {', '.join(values)}) VALUES ({one}, "
        return self.random.choices(
            [
                f"{insert}{', '.join(values.values())})",
                f"UPDATE {name} SET {column} = {value} WHERE id % 4 = {one % 4}",
                f"UPDATE {name} SET id = {other} WHERE id = {one}",
                f"DELETE FROM {name} WHERE id = {one}",
                f"DELETE FROM {name} WHERE id = {one} AND {column} IS NULL",
                f"TRUNCATE {name}",
            ],
            [20, 10, 6, 4, 4, 0.3],
        )[0]

    def write(self) -> None:
        with session(self.move.source) as db:
            for _ in range(self.random.randint(1, 12)):
                with db.transaction():
                    for _ in range(self.random.randint(1, 8)):
                        with suppress(psycopg.errors.UniqueViolation), db.transaction():
                            db.execute(self.statement().encode())

    def add(self) -> None:
        """The target gets this DDL first, with the follower at any point."""
        table = self.random.choice(self.tables)
        column, ty = self.random.choice(list(table.columns.items()))
        if ty in WIDER:
            sql = f"ALTER TABLE {table.name} ALTER {column} TYPE {(ty := WIDER[ty])}"
        else:
            column, ty = self.fresh("c"), self.random.choice(list(VALUES))
            sql = f"ALTER TABLE {table.name} ADD {column} {ty}"
        self.run(self.move.target, sql)
        self.write()
        self.run(self.move.source, sql)
        table.columns[column] = ty

    def difference(self, table: Table) -> str:
        """DDL that is sure to make the schemas differ, and changes no row."""
        name, new = table.name, self.fresh("x")
        role = f"{self.move.source.database}_{new}"
        return self.random.choice(
            [
                f"ALTER TABLE {name} ALTER id SET DEFAULT {self.count}",
                f"ALTER TABLE {name} DROP CONSTRAINT IF EXISTS bound, "
                f"ADD CONSTRAINT bound CHECK (id BETWEEN 0 AND {100 + self.count})",
                f"DROP POLICY IF EXISTS p ON {name}; "
                f"CREATE POLICY p ON {name} USING (id IN (0, {self.count}))",
                f"CREATE ROLE {role}; GRANT SELECT ON {name} TO {role}",
                f"CREATE SEQUENCE {new} START 7",
                f"ALTER TYPE state ADD VALUE '{new}'",
            ]
        )

    def change(self) -> str:
        """DDL that the source gets first, and may write behind."""
        pick, table = self.random.choice, self.random.choice(self.tables)
        (column, ty), alter = pick(list(table.columns.items())), f"ALTER TABLE {table.name}"
        match self.random.randrange(9):
            case 0:
                return self.new_table(self.fresh("n"))
            case 1:
                table.name = self.fresh("n")
                return f"{alter} RENAME TO {table.name}"
            case 2:
                table.columns[new := self.fresh("c")] = table.columns.pop(column)
                return f"{alter} RENAME {column} TO {new}"
            case 3 if len(table.columns) > 1:
                del table.columns[column]
                return f"{alter} DROP {column}"
            case 3 | 4 | 5 if ty in DECIMAL_TYPES:
                table.columns[column] = pick(DECIMAL_TYPES)
                return f"{alter} ALTER {column} TYPE {table.columns[column]}"
            case 4:
                table.columns[new := self.fresh("c")] = "int"
                return f"{alter} ADD {new} int DEFAULT 5"
            case 5 | 6:
                return f"{alter} DROP CONSTRAINT IF EXISTS {table.origin}_once"
            case 7:
                return f"{alter} {pick(['ENABLE', 'DISABLE'])} TRIGGER {table.origin}"
        return self.difference(table)

    def replacement(self) -> str:
        """DDL that gives a name to another table or column."""
        one, other = self.random.choice(self.tables), self.random.choice(self.tables)
        if one is other and len(one.columns) > 1:
            old, new = self.random.sample(list(one.columns), 2)
            one.columns[old] = one.columns.pop(new)
            return (
                f"ALTER TABLE {one.name} DROP {old}; ALTER TABLE {one.name} RENAME {new} TO {old}"
            )
        if one is other:
            return f"DROP TABLE {one.name}; {self.new_table(one.name)}"
        one.name, other.name = other.name, one.name
        renamings = [(one.name, "x"), (other.name, one.name), ("x", other.name)]
        return ";".join(f"ALTER TABLE {old} RENAME TO {new}" for old, new in renamings)

    def shuffle(self) -> str:
        """DDL on columns' names, which both sides may get while the follower is behind."""
        table, pick = self.random.choice(self.tables), self.random.choice
        columns = table.columns
        one, other = pick(list(columns)), pick(list(columns))
        match self.random.randrange(3):
            case 0 if one != other:
                columns[one], columns[other] = columns[other], columns[one]
                actions = [f"RENAME {one} TO x", f"RENAME {other} TO {one}", f"RENAME x TO {other}"]
            case 1:
                columns[new := self.fresh("c")] = columns[one]
                actions = [f"RENAME {one} TO {new}", f"ADD {one} {columns[one]}"]
            case _:
                actions = [f"DROP {one}", f"ADD {one} {columns[one]}"]
        return ";".join(f"ALTER TABLE {table.name} {it}" for it in actions)

    def fall_behind(self) -> None:
        move = self.move
        move.kill()
        for _ in range(self.random.randint(1, 3)):
            self.write()
            sql = self.shuffle()
            for side in move.target, move.source:
                self.run(side, sql)
        self.write()
        move.start()
        move.catches_up()

    def has_stopped(self) -> bool:
        """Waits until it has, or has caught up."""
        source, target, follower = self.move.source, self.move.target, self.move.follower
        [(end,)] = ask(source, "SELECT pg_current_wal_flush_lsn() - '0/0'")
        is_there = f"SELECT 1 FROM baton_follow.progress WHERE lsn >= {end}"
        assert follower
        eventually(lambda: follower.poll() is not None or bool(ask(target, is_there)))
        return follower.poll() is not None

    def interrupt(self) -> None:
        if self.random.random() < 0.5:
            self.move.kill()
            self.write()
            return self.move.start()
        side = self.random.choice([self.move.source, self.move.target])
        ours = "application_name ~ '^baton follow' AND datname = current_database()"
        ask(side, f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE {ours}")

    def step(self) -> None:
        move = self.move
        self.write()
        match self.random.randrange(10):
            case 0 | 1:
                self.interrupt()
            case 2:
                self.add()
            case 3 | 4 | 5 | 6:
                move.catches_up()
                sql = self.change() if self.random.random() < 0.7 else self.replacement()
                self.run(move.source, sql)
                self.write()
                has_stopped = self.has_stopped()
                self.run(move.target, sql)
                if has_stopped:
                    move.start()
                move.catches_up()
            case 7:
                table = self.random.choice(self.tables)
                enable = f"ALTER TABLE {table.name} ENABLE {{}} TRIGGER {table.origin}".format
                self.run(move.target, enable(""))
                self.run(move.source, enable(self.random.choice(["ALWAYS", "REPLICA"])))
            case 8:
                self.fall_behind()

    def copy(self) -> None:
        """The first copy, which is killed a few times."""
        source = self.move.source
        self.run(source, f"CREATE ROLE {self.owner}; {COMMON}")
        self.run(source, f"GRANT SELECT ON trail TO {self.owner}")
        for _ in range(self.random.randint(2, 5)):
            self.run(source, self.new_table(self.fresh("n")))
        for moment in self.random.sample(["checking", "copying", "copied", "making"], 2):
            self.write()
            self.move.start(until="")
            self.move.expect(self.has_said(moment))
            time.sleep(self.random.random() / 20)
            self.move.kill()
        self.write()
        self.move.start()

    def has_said(self, words: str) -> Callable[[], bool]:
        return lambda: any(it in self.move.log.read_text() for it in [words, "following"])

    def cut_over(self) -> None:
        move = self.move
        move.catches_up()
        sides = self.random.sample([move.source, move.target], 2)
        self.run(sides[0], sql := self.difference(self.random.choice(self.tables)))
        assert "the schemas differ" in move.run("--finish", status=1)
        self.run(sides[1], sql)
        self.write()
        move.run("--finish")
        move.ends(0)
        assert facts(move.target) == facts(move.source)


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_the_target_is_equal_or_the_follower_stops(move: Move, seed: int) -> None:
    run = Run(move, seed)
    run.copy()
    for _ in range(STEPS):
        run.step()
    run.cut_over()

    run.move = move.back()
    for table in run.tables:
        for side in move.source, move.target:
            ask(side, f"ALTER TABLE {table.name} ENABLE TRIGGER {table.origin}")
    with run.move.running():
        for _ in range(STEPS // 2):
            run.step()
        run.cut_over()
