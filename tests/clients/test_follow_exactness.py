"""`baton follow` leaves the target equal to the source, or stops and names the difference."""

import os
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import pytest

from bugs import open_bug
from cluster import Node, own_processes
from moving import Move, ask, contents, holding, promote, session
from test_follow import SMALL, move, publisher, subscribers

__all__ = ["move", "publisher", "subscribers"]
pytestmark = own_processes

FEES = """CREATE TABLE payment (id int PRIMARY KEY);
    CREATE TABLE fee (id uuid PRIMARY KEY DEFAULT gen_random_uuid());
    CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO public.fee DEFAULT VALUES; RETURN NULL; END';
    CREATE TRIGGER post AFTER INSERT ON payment FOR EACH ROW EXECUTE FUNCTION post()"""
TRIGGERS = """SELECT tgrelid::regclass::text, tgname, tgenabled FROM pg_trigger
    WHERE NOT tgisinternal AND tgname <> 'guard' ORDER BY 1, 2"""
SLOTS = "SELECT slot_name FROM pg_replication_slots WHERE database = current_database()"


def test_rows_may_share_the_targets_key_within_a_transaction(move: Move) -> None:
    table = "CREATE TABLE t (place int PRIMARY KEY {}, payee text)"
    ask(move.source, table.format("DEFERRABLE"), "ALTER TABLE t REPLICA IDENTITY FULL")
    ask(move.source, "INSERT INTO t VALUES (1, 'first'), (2, 'second'), (3, 'third')")
    ask(move.target, table.format(""))
    move.start("--schema", os.devnull)
    ask(move.source, "UPDATE t SET place = 3 - place WHERE place < 3")
    move.catches_up()


def test_a_key_that_was_dropped_is_not_used(move: Move) -> None:
    ask(move.source, "CREATE TABLE t (currency text NOT NULL CONSTRAINT once UNIQUE, rate int)")
    ask(move.source, "ALTER TABLE t REPLICA IDENTITY FULL")
    move.start()
    ask(move.source, "INSERT INTO t VALUES ('EUR', 1)")
    move.catches_up()
    move.alter("ALTER TABLE t DROP CONSTRAINT once")
    ask(move.source, "INSERT INTO t VALUES ('EUR', 2); DELETE FROM t WHERE rate = 1")
    move.catches_up()
    ask(move.source, "INSERT INTO t VALUES ('EUR', 3)")
    move.catches_up()
    ask(move.source, "DELETE FROM t WHERE rate = 2")
    move.catches_up()


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ("ALTER amount TYPE fine", "numeric(12, 4) on the source, and numeric(12, 2) on"),
        ("ALTER amount TYPE numeric", "numeric on the source, and numeric(12, 2) on"),
        ("ALTER made DROP EXPRESSION", '"made" is generated only on the target'),
    ],
)
def test_a_column_that_would_change_a_value_stops_it(move: Move, change: str, words: str) -> None:
    domains = "CREATE DOMAIN coarse AS numeric(12, 2); CREATE DOMAIN fine AS numeric(12, 4)"
    columns = "id int PRIMARY KEY, amount coarse, made int GENERATED ALWAYS AS (id + 1) STORED"
    ask(move.source, domains, f"CREATE TABLE t ({columns})")
    move.start()
    ask(move.source, "INSERT INTO t VALUES (1, 1.25)")
    move.catches_up()
    ask(move.source, f"ALTER TABLE t {change}", "INSERT INTO t VALUES (2, 0.0049)")
    assert words in move.ends(1)
    ask(move.target, f"ALTER TABLE t {change}")
    move.start()
    move.catches_up()


def test_a_column_may_get_a_wider_scale_on_the_target_first(move: Move) -> None:
    ask(move.source, SMALL, "CREATE TABLE bare AS TABLE t; ALTER TABLE bare REPLICA IDENTITY FULL")
    move.start()
    widen = [f"ALTER TABLE {it} ALTER amount TYPE numeric(11, 4)" for it in ["t", "bare"]]
    ask(move.target, *widen)
    ask(move.source, "UPDATE t SET amount = 1.25", "DELETE FROM bare WHERE id = 1", *widen)
    move.catches_up()


def test_a_table_that_is_partitioned_only_on_the_target_is_refused(move: Move) -> None:
    table = "CREATE TABLE t (id int PRIMARY KEY)"
    ask(move.source, table)
    ask(move.target, f"{table} PARTITION BY RANGE (id); CREATE TABLE t1 PARTITION OF t DEFAULT")
    said = move.run("--schema", os.devnull, "--check", status=1)
    assert "partitioned only on the target" in said


def test_a_table_that_is_made_anew_between_runs_is_copied_once(move: Move) -> None:
    """The last table has a value that Baton refuses, so each run stops there."""
    rates = "CREATE TABLE rates (id int PRIMARY KEY, grid int[]); INSERT INTO rates VALUES "
    ask(move.source, rates + "(1, '{{1}}')", "CREATE TABLE last (LIKE rates INCLUDING ALL)")
    ask(move.source, "INSERT INTO last SELECT n, '{{1}}' FROM generate_series(1, 999) n", "ANALYZE")
    assert "copying public.rates" in move.run("--jobs", "1", status=1)
    for rows in "(2, '{2}')", "(3, '{3}')":
        ask(move.source, "DROP TABLE rates", rates + rows)
    assert "copying public.last" in move.run("--jobs", "1", status=1)
    ask(move.source, "DELETE FROM last")
    move.start()
    move.catches_up()


SHADOWED = """CREATE TABLE t (id int PRIMARY KEY, iban text, new_iban text);
    CREATE TABLE shadow (LIKE t INCLUDING ALL); CREATE TABLE other (LIKE t INCLUDING ALL)"""
REPLACEMENTS = {
    "ALTER TABLE t RENAME TO old; ALTER TABLE shadow RENAME TO t": "that is public.shadow on",
    "DROP TABLE t; ALTER TABLE shadow RENAME TO t": "that is public.shadow on",
    "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, iban text)": "still an earlier one",
    "ALTER TABLE t DROP iban; ALTER TABLE t RENAME new_iban TO iban": "is another column",
    "ALTER TABLE t DROP new_iban, ADD new_iban text": "is another column",
}


@pytest.mark.parametrize("change", REPLACEMENTS)
def test_a_name_that_has_gone_to_another_on_the_source_stops_it(move: Move, change: str) -> None:
    ask(move.source, SHADOWED)
    move.start()
    ask(move.source, "INSERT INTO t VALUES (1); DELETE FROM t")
    move.catches_up()
    ask(move.source, change, "INSERT INTO t VALUES (2, 'DE02')")
    assert REPLACEMENTS[change] in move.ends(1)
    ask(move.target, change)
    move.start()
    move.catches_up()


@pytest.mark.parametrize("is_back", [False, True])
def test_a_follower_that_is_behind_renamings_and_drops_goes_on(move: Move, is_back: bool) -> None:
    ask(move.source, SHADOWED, "INSERT INTO other VALUES (0)")
    move.start()
    with move.direction(is_back) as move:
        move.kill()
        ask(move.source, "INSERT INTO t VALUES (1); INSERT INTO shadow VALUES (2)")
        ask(move.source, "UPDATE other SET iban = ''; TRUNCATE other")
        move.alter(f"{next(iter(REPLACEMENTS))}; DROP TABLE other")
        ask(move.source, "INSERT INTO t VALUES (3)")
        move.start()
        move.catches_up()
        move.run("--finish")


@pytest.mark.parametrize("is_back", [False, True])
def test_the_cut_over_compares_values_that_travel_as_names(move: Move, is_back: bool) -> None:
    types = "CREATE TYPE entry AS (subject regclass); CREATE VIEW jobs AS SELECT"
    ask(move.source, types, "CREATE TABLE audit (id int PRIMARY KEY, entries entry[])")
    move.start()
    with move.direction(is_back) as move:
        rotate = "ALTER VIEW jobs RENAME TO old; CREATE VIEW jobs AS SELECT"
        ask(move.source, rotate, "INSERT INTO audit VALUES (1, '{(jobs)}')")
        move.catches_up()
        ask(move.target, rotate)
        assert "(1) has other values" in move.run("--finish", status=1)
        move.kill()
        move.run("--abandon")


def test_a_sequence_is_found_by_its_column_or_else_named(move: Move) -> None:
    table = "CREATE TABLE {} (id int CONSTRAINT k PRIMARY KEY, number serial)"
    ask(move.source, table.format("bills"), "ALTER TABLE bills RENAME TO t", "CREATE SEQUENCE lone")
    ask(move.source, "INSERT INTO t SELECT generate_series(1, 50)")
    ask(move.target, table.format("t"))
    move.start("--schema", os.devnull)
    assert "accepted: only the source has sequence public.lone" in move.log.read_text()
    assert "nothing in place of the sequence public.lone," in move.run("--finish", status=1)
    ask(move.target, "CREATE SEQUENCE lone")
    move.run("--finish")
    assert ask(move.target, "INSERT INTO t VALUES (0) RETURNING number") == [(51,)]


@pytest.mark.parametrize("is_back", [False, True])
def test_a_trigger_that_comes_to_fire_on_the_target_stops_it(move: Move, is_back: bool) -> None:
    ask(move.source, FEES)
    move.start()
    with move.direction(is_back) as move:
        ask(move.source, "INSERT INTO payment VALUES (1)")
        move.catches_up()
        move.alter("ALTER TABLE payment ENABLE ALWAYS TRIGGER post")
        ask(move.source, "INSERT INTO payment VALUES (2)")
        assert 'its trigger "post" would fire' in move.ends(1)
        ask(move.target, "ALTER TABLE payment ENABLE TRIGGER post")
        move.run("--finish")
        assert contents(move.target) == contents(move.source)
        assert ask(move.target, TRIGGERS) == ask(move.source, TRIGGERS)


def test_the_cut_over_leaves_triggers_as_the_source_then_has_them(move: Move) -> None:
    parts = """CREATE TABLE p (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1); CREATE TABLE p2 PARTITION OF p DEFAULT;
        CREATE TRIGGER on_most AFTER INSERT ON p FOR EACH ROW EXECUTE FUNCTION post();
        CREATE TRIGGER on_one AFTER INSERT ON p FOR EACH ROW EXECUTE FUNCTION post();
        ALTER TABLE p ENABLE ALWAYS TRIGGER on_most, DISABLE TRIGGER on_one;
        ALTER TABLE p2 DISABLE TRIGGER on_most, ENABLE TRIGGER on_one"""
    ask(move.source, FEES, parts, "ALTER TABLE payment ENABLE ALWAYS TRIGGER post")
    move.start()
    move.alter("ALTER TABLE payment DISABLE TRIGGER post")
    ask(move.source, "ALTER TABLE p1 DISABLE TRIGGER on_most")
    assert "trigger on_most on public.p1 is DISABLE on the source" in move.run("--finish", status=1)
    ask(move.source, "ALTER TABLE p1 ENABLE REPLICA TRIGGER on_most")
    move.run("--finish")
    assert ask(move.target, TRIGGERS) == ask(move.source, TRIGGERS)


def test_the_cut_over_compares_what_ddl_has_changed_on_the_target(move: Move) -> None:
    ask(move.source, SMALL)
    move.start()
    ask(move.target, "ALTER TABLE t ALTER amount TYPE numeric(9, 2) USING amount * 2")
    assert "has other values" in move.run("--finish", status=1)


WRITTEN = """CREATE TYPE state AS ENUM ('new', 'paid');
    CREATE DOMAIN code AS varchar(3) DEFAULT 'EUR' CONSTRAINT known CHECK (VALUE IN ('EUR', 'GBP'));
    CREATE FUNCTION fee(total int) RETURNS int IMMUTABLE RETURN total / 100 + 1;
    CREATE TABLE t (id serial PRIMARY KEY, code code, state state DEFAULT 'new',
        n bigint DEFAULT -1, due timestamptz DEFAULT now() + interval '1 day', payee varchar(20),
        total numeric(9, 2) DEFAULT 0 CONSTRAINT bounded CHECK (total BETWEEN 0 AND 100),
        charge int GENERATED ALWAYS AS (fee(id) * 2) STORED,
        CHECK (payee LIKE 'a%' AND length(trim(payee)) > 0 OR state <> 'paid'));
    CREATE UNIQUE INDEX once ON t (lower(payee)) WHERE state = 'new';
    CREATE POLICY own ON t TO {clerk} USING (payee = current_user AND id IN (SELECT n FROM t u));
    CREATE VIEW unpaid AS SELECT * FROM t WHERE state = 'new';
    CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE TRIGGER keep BEFORE UPDATE ON t FOR EACH ROW WHEN (OLD.n <> NEW.n)
        EXECUTE FUNCTION keep();
    GRANT SELECT, UPDATE (n) ON t TO {clerk}; REVOKE ALL ON FUNCTION keep FROM PUBLIC"""
CHANGES = {
    "ALTER TABLE t ALTER n SET DEFAULT 1": "the default of public.t.n",
    "ALTER TABLE t DROP CONSTRAINT bounded, ADD CONSTRAINT bounded CHECK (total >= 0)": "bounded",
    "ALTER DOMAIN code SET DEFAULT 'GBP'": "the default of public.code",
    "ALTER DOMAIN code DROP CONSTRAINT known; "
    "ALTER DOMAIN code ADD CONSTRAINT known CHECK (VALUE IN ('EUR', 'USD', 'GBP'))": "known",
    "CREATE OR REPLACE FUNCTION fee(total int) RETURNS int IMMUTABLE RETURN 1": "body of",
    "DROP INDEX once; CREATE UNIQUE INDEX once ON t (upper(payee)) WHERE n > 0": "index public.on",
    "ALTER POLICY own ON t USING (payee = session_user)": "the USING of policy own",
    "ALTER POLICY own ON t WITH CHECK (n > 0)": "the WITH CHECK of policy own",
    "ALTER POLICY own ON t TO PUBLIC": "have the role PUBLIC",
    "CREATE OR REPLACE VIEW unpaid AS SELECT * FROM t": "view public.unpaid",
    "CREATE OR REPLACE TRIGGER keep BEFORE UPDATE ON t FOR EACH ROW WHEN (OLD.n < NEW.n) "
    "EXECUTE FUNCTION keep()": "the condition of trigger keep",
    "REVOKE SELECT ON t FROM {clerk}": "target does public.t have SELECT",
    "GRANT UPDATE (total) ON t TO {clerk}": "UPDATE (total)",
    "GRANT EXECUTE ON FUNCTION keep TO PUBLIC": "EXECUTE for PUBLIC",
    "GRANT CREATE ON SCHEMA public TO {clerk}": "schema public have CREATE",
    "ALTER VIEW unpaid OWNER TO {clerk}": "public.unpaid have the owner",
    "ALTER DEFAULT PRIVILEGES GRANT DELETE ON TABLES TO {clerk}": "DELETE on new objects",
    "ALTER ROLE {clerk} BYPASSRLS": "BYPASSRLS",
    "CREATE ROLE {clerk}_temp IN ROLE {clerk}": "have the member",
}


@pytest.mark.parametrize("is_made_later", [False, True])
def test_expressions_and_privileges_are_compared(move: Move, is_made_later: bool) -> None:
    clerk = f"{move.source.database}_clerk"
    schema = f"CREATE ROLE {clerk}; {WRITTEN}".format(clerk=clerk)
    ask(move.source, "" if is_made_later else schema)
    move.start()
    assert clerk not in move.log.read_text().split("were made")[0]
    assert "public." not in move.log.read_text()
    move.alter(schema if is_made_later else "")
    assert "the schemas agree" in move.run("--check")
    changes = [it.format(clerk=clerk) for it in CHANGES]
    ask(move.source, *changes)
    said = move.run("--finish", status=1)
    assert [it for it in CHANGES.values() if it not in said] == [], said
    ask(move.target, *changes)
    move.run("--finish")


# Each has two spellings, of which a plan or the bare words would show no difference.
ALIKE = [
    ("CREATE POLICY @ ON t USING (id IN (SELECT id FROM {}.m))", "north", "south"),
    ("CREATE VIEW @ AS SELECT id FROM t LIMIT {}", "1", "2"),
    ("CREATE VIEW @ AS SELECT count(*) FILTER (WHERE id {} 1) n FROM t", "<", ">"),
    ("ALTER TABLE t ADD CONSTRAINT @ CHECK (amount::numeric(9, {}) > 0)", "1", "2"),
    ("CREATE FUNCTION @(x numeric) RETURNS numeric RETURN x * {}", "1.05", "2.05"),
    ("CREATE FUNCTION @(x int) RETURNS int RETURN {} * 2", "(x + 1)", "x + 1"),
    ("CREATE FUNCTION @(x int) RETURNS bool RETURN x IN (1, {}) OR x BETWEEN 4 AND 5", "2", "3"),
    ("CREATE FUNCTION @() RETURNS int SET {}.t = 1 RETURN 1", "app", "other"),
    ("CREATE UNIQUE INDEX @ ON t ((id + 1), (amount + {}))", "1", "2"),
    ("CREATE TABLE @ (id int PRIMARY KEY, v varchar(9) DEFAULT {})", "NULL", "'x'"),
    ("CREATE FUNCTION @(x int) RETURNS int BEGIN ATOMIC SELECT {} * 2; END", "(x + 1)", "x + 1"),
    ("CREATE FUNCTION @(int) RETURNS numeric RETURN $1{} / 2", "::numeric", ""),
    ("CREATE FUNCTION @(x int DEFAULT {}) RETURNS int LANGUAGE sql AS 'SELECT x'", "1", "2"),
    ("CREATE TABLE @ (id int PRIMARY KEY, at timestamptz DEFAULT current_timestamp({}))", "0", "6"),
    ("ALTER TABLE t ADD CONSTRAINT @ CHECK (id::{} > 0)", "int2", "int8"),
    ("ALTER TABLE t ADD CONSTRAINT @ CHECK (id <> ALL ('{{0, {}}}'))", "-1", "-2"),
    ("CREATE VIEW @ (n) AS SELECT sum(id) FILTER (WHERE {} * 2 > 4) FROM t", "(id + 1)", "id + 1"),
    (
        "CREATE FUNCTION @(x text) RETURNS bool BEGIN ATOMIC SELECT x {} 'a%'; END",
        "LIKE",
        "NOT LIKE",
    ),
    ("CREATE FUNCTION @() RETURNS int SET app.mode = '{}' RETURN 1", "a", "A"),
    ("CREATE PROCEDURE @({} x int) LANGUAGE plpgsql AS 'BEGIN END'", "IN", "INOUT"),
    (
        "CREATE TABLE @s (id int PRIMARY KEY, n int DEFAULT 1, m int) PARTITION BY LIST (id); "
        "CREATE TABLE @ PARTITION OF @s DEFAULT; ALTER TABLE @ ALTER m {}",
        "SET DEFAULT 2",
        "DROP DEFAULT",
    ),
    ("CREATE VIEW @ AS SELECT id FROM t UNION {} SELECT 3", "ALL", ""),
    ("CREATE DOMAIN @ AS int; ALTER DOMAIN @ ADD CHECK (VALUE > 0) {}", "NOT VALID", ""),
]


def test_only_what_is_the_same_counts_as_the_same(move: Move) -> None:
    schema = "CREATE SCHEMA {0}; CREATE TABLE {0}.m (id int PRIMARY KEY)".format
    ask(move.source, SMALL, schema("north"), schema("south"))
    move.start()
    for number, (form, one, other) in enumerate(ALIKE):
        move.alter(form.format(one).replace("@", f"same_{number}_"))
        for side, part in (move.source, one), (move.target, other):
            ask(side, form.format(part).replace("@", f"other_{number}_"))
    said = move.run("--check", status=1)
    missed = [it for number, it in enumerate(ALIKE) if f"other_{number}_" not in said]
    assert not missed and "same_" not in said, said


def test_a_default_may_follow_a_type_that_an_older_move_has_accepted(move: Move) -> None:
    table = "CREATE TABLE t (id int PRIMARY KEY, m {} DEFAULT '08:00:2b:01:02:0{}')"
    ask(move.source, table.format("macaddr", 3))
    ask(move.target, table.format("text", 3))
    move.start("--schema", os.devnull)
    # Release 0.9.0 compared no expressions.
    ask(move.target, "DELETE FROM baton_follow.accepted WHERE difference ~ '^the default'")
    assert "the schemas agree" in move.run("--check")
    ask(move.source, "ALTER TABLE t ALTER m SET DEFAULT '08:00:2b:01:02:04'")
    assert "the default of public.t.m" in move.run("--finish", status=1)


def test_a_table_that_the_follower_never_saw_keeps_its_rows(move: Move) -> None:
    move.start()
    move.kill()
    for number, name in enumerate(["first", "second"]):
        move.alter(f"CREATE TABLE load (id int CONSTRAINT {name}_key PRIMARY KEY)")
        ask(move.source, f"INSERT INTO load VALUES ({number})")
        move.alter(f"ALTER TABLE load RENAME TO {name}" if number == 0 else "")
    move.start()
    move.catches_up()


def altering(*actions: str) -> str:
    return ";".join(f"ALTER TABLE t {it}" for it in actions)


# Each with whether the table must be copied anew.
SHUFFLES = {
    altering("RENAME a TO x", "RENAME b TO a", "RENAME x TO b"): False,
    altering("DROP a", "RENAME b TO a", "ADD b int"): True,
    altering("DROP a", "ADD a int"): False,
    altering("RENAME a TO old", "ADD a int"): False,
    altering("DROP b", "ADD b int DEFAULT 7"): True,
}


@pytest.mark.parametrize("is_back", [False, True])
@pytest.mark.parametrize("change", SHUFFLES)
def test_a_follower_that_is_behind_a_swap_of_columns_writes_the_right_ones(
    move: Move, change: str, is_back: bool
) -> None:
    ask(move.source, "CREATE TABLE t (id int PRIMARY KEY, a int, b int)")
    move.start()
    with move.direction(is_back) as move:
        move.kill()
        move.alter("CREATE TABLE new (id int PRIMARY KEY)")
        ask(move.source, "INSERT INTO t VALUES (1, 2, 3), (2, 3, 4)", "INSERT INTO new VALUES (1)")
        move.alter(change)
        ask(
            move.source,
            "INSERT INTO t (id, a, b) VALUES (3, 4, 5)",
            "UPDATE t SET a = 0 WHERE id = 2",
        )
        move.start()
        move.catches_up()
        assert ("copied anew" in move.log.read_text()) == SHUFFLES[change]
        ask(move.source, "UPDATE t SET b = id WHERE id > 1")
        move.run("--finish")
        assert contents(move.target) == contents(move.source)


@open_bug("renamed-table-gets-anothers-rows", AssertionError)
def test_a_column_that_baton_replaces_is_mended_with_no_further_write(move: Move) -> None:
    ask(move.source, "CREATE TABLE t (id int PRIMARY KEY, a int)")
    move.start()
    with move.direction(is_back=True) as back:
        change = altering("DROP a", "ADD a int")
        ask(back.source, "INSERT INTO t VALUES (1, 1)", "DELETE FROM t")
        back.catches_up()
        ask(back.source, change, "INSERT INTO t VALUES (2, 2)")
        back.catches_up()
        ask(back.target, change)
        is_equal = contents(back.target) == contents(back.source)
        back.kill()
        back.run("--abandon")
    assert is_equal


@pytest.mark.parametrize(
    ("ty", "value"),
    [("bool", "true"), ("char(5)", "'a'"), ("inet", "'10.0.0.1'"), ("timestamptz", "now()")],
)
def test_a_column_that_becomes_text_on_the_target_first_gets_the_sources_texts(
    move: Move, ty: str, value: str
) -> None:
    ask(move.source, f"CREATE TABLE t (id int PRIMARY KEY, x {ty})")
    move.start()
    change = "SET TimeZone = 'Asia/Tokyo'; ALTER TABLE t ALTER x TYPE text"
    ask(move.target, change)
    ask(move.source, f"INSERT INTO t VALUES (1, {value})")
    assert "has become text on the target" in move.ends(1)
    assert not ask(move.target, "SELECT 1 FROM t")
    ask(move.source, change)
    move.start()
    move.catches_up()


def test_a_client_that_is_still_connected_stops_the_cut_over(move: Move) -> None:
    ask(move.source, SMALL)
    move.start()
    with session(move.source) as operator:
        with session(move.source) as client:
            client.execute("DELETE FROM t WHERE id = 1")
            operator.execute("SELECT pg_terminate_backend(0) WHERE false")
            said = move.run("--finish", status=1)
            assert f"process {client.info.backend_pid} has been connected" in said
        move.run("--finish")


def finish_around(move: Move, side: int, words: str, act: Callable[[], object]) -> str:
    """Acts while `--finish` is held up at a request to one side. It must then fail."""
    held = Move(move.source, move.target, move.log.with_name("held"))
    with holding([move.source, move.target][side], words) as (url, is_held, goes_on):
        held.urls[side] = url
        held.start("--finish", until="")
        held.expect(is_held.is_set)
        act()
        goes_on.set()
        return held.ends(1)


@pytest.mark.parametrize(
    "late", ["DELETE FROM t", "ALTER TABLE t ADD CHECK (id > 0)", "SELECT nextval('s')"]
)
def test_a_change_while_the_way_back_is_prepared_stops_the_cut_over(move: Move, late: str) -> None:
    ask(move.source, SMALL, "CREATE SEQUENCE s")
    move.start()
    said = finish_around(move, 1, "CREATE PUBLICATION", lambda: ask(move.source, late))
    assert "still in use" in said and not ask(move.target, SLOTS)


def test_a_commit_during_the_cut_overs_own_keeps_the_slot(move: Move) -> None:
    ask(move.source, SMALL)
    move.start()
    said = finish_around(move, 1, "phase = 'finished'", lambda: ask(move.source, "DELETE FROM t"))
    for it in said, move.run("--finish", status=1):
        assert "has since committed changes of public.t" in it
    assert ask(move.source, SLOTS) == [(move.slot(),)]
    move.run("--abandon")
    assert not ask(move.source, SLOTS) and ask(move.target, SLOTS)
    assert "public.t has 100 rows on the source, and 0" in move.back().run("--finish", status=1)
    move.back().run("--abandon")


def test_a_cut_over_that_was_given_up_leaves_the_way_back_alone(move: Move) -> None:
    def take_over() -> None:
        others = "datname = current_database() AND pid <> pg_backend_pid()"
        ask(move.source, f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE {others}")
        move.run("--finish")
        ask(move.target, "DELETE FROM t WHERE id = 1")

    ask(move.source, SMALL)
    move.start()
    move.kill()
    held = Move(move.source, move.target, move.log.with_name("held"))
    with holding(move.target, "_REPLICATION_SLOT") as (held.urls[1], is_held, goes_on):
        held.start("--finish", until="")
        held.expect(is_held.is_set)
        take_over()
        goes_on.set()
        assert held.follower and held.follower.wait(60) in (0, 1)
    move.back().run("--finish")
    assert contents(move.source) == contents(move.target)


def test_a_way_back_that_has_no_record_is_abandoned_with_the_move(move: Move) -> None:
    move.start()
    move.kill()
    held = Move(move.source, move.target, move.log.with_name("held"))
    with holding(move.source, "DROP_REPLICATION_SLOT") as (held.urls[0], is_held, _):
        held.start("--finish", until="")
        held.expect(is_held.is_set)
        held.kill()
    move.run("--abandon")
    assert not ask(move.target, SLOTS) and not ask(move.source, SLOTS)


@pytest.fixture
def within(subscribers: list[Node], tmp_path: Path) -> Move:
    """Between two databases of one cluster."""
    sides = [replace(subscribers[0], database=f"side_{os.urandom(4).hex()}") for _ in range(2)]
    ask(subscribers[0], *(f"CREATE DATABASE {it.database}" for it in sides))
    return Move(sides[0], sides[1], tmp_path / "log")


def test_a_move_within_a_cluster_has_a_way_back(within: Move) -> None:
    ask(within.source, SMALL)
    with within.running(), within.direction(is_back=True) as back:
        ask(back.source, "DELETE FROM t WHERE id = 1")
        back.catches_up()
        back.run("--finish", "--no-way-back")


def test_a_promoted_copy_has_the_sources_sequences_and_triggers(within: Move) -> None:
    tables = "CREATE TABLE outbox (id bigserial PRIMARY KEY); CREATE SEQUENCE down INCREMENT -2"
    ask(within.source, tables, FEES, "ALTER TABLE payment ENABLE ALWAYS TRIGGER post")
    with within.running():
        within.alter("ALTER TABLE payment DISABLE TRIGGER post")
        ask(within.source, "SELECT setval('outbox_id_seq', 5000000), setval('down', -7000000)")
        stored = "SELECT 1 FROM baton_follow.steps WHERE statement ~ '7000000'"
        within.expect(lambda: bool(ask(within.target, stored)))
    promote(within.target)
    drawn = ask(within.target, "SELECT nextval('outbox_id_seq'), nextval('down')")
    assert drawn == [(6_000_001, -9_000_002)]
    assert ask(within.target, TRIGGERS) == ask(within.source, TRIGGERS)
    within.run("--abandon")
