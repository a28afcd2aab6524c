"""`baton follow` moves a live PostgreSQL in, through faults, and says so if anything is amiss."""

import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest

from cluster import HERE, Node, baton_up, eventually, freeze, own_processes, real_postgres
from moving import (
    PROGRAMS,
    Move,
    Session,
    ask,
    contents,
    move_between,
    repeating,
    session,
    while_down,
)
from test_proxy import proxy_of, restart

pytestmark = own_processes

BOOKS = """
CREATE TABLE account (id int PRIMARY KEY, balance bigint NOT NULL);
CREATE TABLE ledger (id bigserial PRIMARY KEY, payer int REFERENCES account, payee int, amount int);
CREATE TABLE receipt (entry bigint PRIMARY KEY REFERENCES ledger);
CREATE INDEX by_payer ON ledger (payer);
INSERT INTO account SELECT n, 0 FROM generate_series(1, 2000) n;
INSERT INTO ledger (payer, payee, amount) SELECT 1, 1, n FROM generate_series(1, 400000) n;
CREATE FUNCTION issue() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN INSERT INTO receipt VALUES (NEW.id); RETURN NULL; END';
CREATE TRIGGER issue AFTER INSERT ON ledger FOR EACH ROW EXECUTE FUNCTION issue();
CREATE PROCEDURE pay(low int, high int, total int) LANGUAGE sql AS $$
    UPDATE account SET balance = balance - total WHERE id = low;
    UPDATE account SET balance = balance + total WHERE id = high;
    INSERT INTO ledger (payer, payee, amount) VALUES (low, high, total) $$"""
UNBALANCED = """WITH paid AS (SELECT * FROM ledger WHERE id > 400000),
    moves AS (SELECT payer id, -amount amount FROM paid UNION ALL SELECT payee, amount FROM paid)
    SELECT id FROM account LEFT JOIN (SELECT id, sum(amount) FROM moves GROUP BY 1) s USING (id)
    WHERE balance <> coalesce(sum, 0)
    UNION ALL SELECT 0 WHERE (SELECT count(*) FROM paid) <> (SELECT count(*) FROM receipt)"""
LEFTOVERS = "SELECT 1 FROM pg_replication_slots UNION SELECT 1 FROM pg_publication"
SMALL = """CREATE TABLE t (id int PRIMARY KEY, amount numeric(9, 2));
    INSERT INTO t SELECT n, n FROM generate_series(1, 100) n"""


@pytest.fixture(scope="module")
def publisher() -> Iterator[Node]:
    with real_postgres("wal_level=logical", "fsync=off") as node:
        yield node


@pytest.fixture(scope="module")
def subscribers() -> Iterator[list[Node]]:
    with baton_up() as nodes:
        yield nodes


@pytest.fixture
def move(publisher: Node, subscribers: list[Node], tmp_path: Path) -> Iterator[Move]:
    with move_between(publisher, proxy_of(subscribers)[0], tmp_path) as move:
        yield move


def pay(db: Session) -> None:
    accounts = [random.randint(1, 4), random.randint(5, 2000)]
    db.execute("CALL pay(%s::int, %s::int, %s::int)", [*accounts, random.randrange(1000)])


def audit(db: Session) -> None:
    assert db.execute(UNBALANCED).fetchall() == []
    time.sleep(0.2)


def kill_in_the_copy(move: Move) -> None:
    """The accounts are then done, and so older than the ledger, of which a part is there."""
    with session(move.source) as writer, session(move.target) as holder:
        # The slot waits for this transaction, and the ledger's last range for the other.
        writer.execute("BEGIN; SELECT txid_current()")
        move.start(until="checking")
        move.expect(lambda: ask(move.target, "SELECT to_regclass('ledger')") != [(None,)])
        holder.execute("BEGIN; INSERT INTO ledger (id) VALUES (400000)")
        writer.execute("COMMIT")
        done = "SELECT 1 FROM baton_follow.tables WHERE table_name = 'account' AND copied_at > 0"
        move.expect(lambda: bool(ask(move.target, f"{done} AND EXISTS (TABLE ledger)")))
        move.kill()
        holder.execute("ROLLBACK")


@pytest.mark.parametrize("route", ["proxy", "nodes"])
def test_payments_move_in_through_faults(move: Move, subscribers: list[Node], route: str) -> None:
    if route == "nodes":
        hosts = ",".join(f"{node.host}:{node.port}" for node in subscribers)
        move.urls[1] = move.urls[1].replace(f"{move.target.host}:{move.target.port}", hosts)
    ask(move.source, BOOKS)

    def goes_on() -> None:
        [(last,)] = ask(move.source, "SELECT max(entry) FROM receipt")
        move.expect(lambda: bool(ask(move.target, f"SELECT 1 FROM receipt WHERE entry > {last}")))

    with repeating(move.source, 3, pay) as payments:
        kill_in_the_copy(move)
        move.start(until="that are done")
        restart(subscribers, [subscribers[0].pid()], signal.SIGKILL)
        move.expect(lambda: "following from" in move.log.read_text())
        with repeating(move.target, 1, audit) as audits:
            for victims in [subscribers[:1], subscribers[1:2], subscribers]:
                restart(subscribers, [node.pid() for node in victims], signal.SIGKILL)
                goes_on()
                move.start()
            [(sender,)] = ask(move.source, "SELECT max(active_pid) FROM pg_replication_slots")
            os.kill(sender, signal.SIGKILL)
            move.expect(lambda: move.log.read_text().count("following from") > 1)
            goes_on()
            assert "equal: " in move.run("--compare")
            assert "the source is still in use" in move.run("--finish", status=1)
            goes_on()
    assert min(payments) > 100 and audits[0] > 3

    move.run("--finish")
    assert "finished" in move.ends(0)
    assert contents(move.target) == contents(move.source)
    assert not ask(move.source, LEFTOVERS)
    assert "equal: " in move.run("--compare") and "finished" in move.run("--finish")
    assert "was finished" in move.run(status=1)
    ask(move.target, "CALL pay(1, 2, 3)")
    assert ask(move.target, UNBALANCED) == []
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        ask(move.target, "DELETE FROM account")


def test_unusual_tables_and_settings(
    publisher: Node, subscribers: list[Node], tmp_path: Path
) -> None:
    latin = "ENCODING LATIN1 TEMPLATE template0"
    with move_between(publisher, subscribers[1], tmp_path, latin) as move:
        ask(move.source, (HERE / "odd_tables.sql").read_text(), *["CALL churn()"] * 300)
        settings = [
            "DateStyle = 'SQL, DMY'",
            "IntervalStyle = sql_standard",
            "bytea_output = escape",
        ]
        settings += ["extra_float_digits = -5", "TimeZone = 'Asia/Kolkata'"]
        ask(move.source, *(f"ALTER DATABASE {move.source.database} SET {it}" for it in settings))

        def churn(db: Session) -> None:
            with suppress(psycopg.errors.ForeignKeyViolation):
                db.execute("CALL churn()")

        move.start()
        assert "the default TimeZone of the database is not copied" in move.log.read_text()
        move.catches_up()
        # Slowly, batches are small and overlap. Behind a backlog, each has many changes of a key.
        for is_running in [True, False, True]:
            if not is_running:
                move.kill()
            with repeating(move.source, 1, churn) as turns:
                eventually(lambda: turns[0] >= 3000)
            if not is_running:
                move.start()
            move.catches_up()
        move.run("--finish", "--compare")
        for side in move.source, move.target:
            ask(side, "INSERT INTO computed (n) VALUES (1)", "INSERT INTO parent VALUES (99)")
        assert contents(move.target) == contents(move.source)
        triggers = "SELECT tgname, tgenabled FROM pg_trigger WHERE NOT tgisinternal ORDER BY 1"
        assert ask(move.target, triggers) == ask(move.source, triggers)


def test_all_obstacles_are_listed_first(move: Move, tmp_path: Path) -> None:
    ask(move.source, SMALL, "CREATE ROLE clerk LOGIN", "GRANT SELECT ON t TO clerk")
    assert "nothing stands in the way" in move.run("--check")
    obstacles = """CREATE TABLE bare (n int); CREATE UNLOGGED TABLE fleeting (n int PRIMARY KEY);
        CREATE TABLE odd (n int PRIMARY KEY, card macaddr, price money); CREATE INDEX ON odd (card);
        CREATE INDEX rough ON t USING brin (id); CREATE MATERIALIZED VIEW stale AS SELECT 1 n;
        CREATE FUNCTION sampled() RETURNS int LANGUAGE sql
            AS 'SELECT id FROM t TABLESAMPLE SYSTEM (1)'"""
    ask(move.source, obstacles)
    said = move.run(status=1)
    for words in ["ALTER TABLE public.bare REPLICA IDENTITY FULL", "public.fleeting is unlogged"]:
        assert words in said
    for name in ["odd.card", "odd.price", "rough", "stale", "sampled"]:
        assert name in said
    assert not contents(move.target) and not ask(move.source, "TABLE pg_publication")

    # A script of the operator's can leave things out, and store an unknown type as text.
    mended = "ALTER TABLE bare REPLICA IDENTITY FULL; ALTER TABLE fleeting SET LOGGED"
    ask(move.source, mended, "INSERT INTO odd VALUES (1, '08:00:2b:01:02:03', 5)")
    script = move.source.run(PROGRAMS / "pg_dump", "--schema-only", "--exclude-table=stale")
    for old, new in [("macaddr", "text"), ("money", "text"), ("brin", "btree")]:
        script = script.replace(old, new)
    (tmp_path / "schema").write_text(script.replace("TABLESAMPLE SYSTEM (1)", ""), newline="\r\n")
    move.start("--schema", str(tmp_path / "schema"))
    ask(move.source, "UPDATE odd SET price = 7")
    move.catches_up()
    assert ask(move.target, "SELECT has_table_privilege('clerk', 't', 'SELECT')") == [(True,)]
    move.run("--finish")


@pytest.mark.parametrize(
    ("change", "write", "words"),
    [
        ("ALTER TABLE t ADD note text", "UPDATE t SET note = 'x'", 'lacks its column "note"'),
        (
            "ALTER TABLE t ALTER amount TYPE numeric(12, 4)",
            "UPDATE t SET amount = 0.0001",
            "numeric(12, 4) on the source, and numeric(9, 2) on the target",
        ),
        ("ALTER TABLE t RENAME TO u", "DELETE FROM u WHERE id < 9", "no table public.u"),
        (
            "CREATE TABLE u (n serial PRIMARY KEY)",
            "INSERT INTO u DEFAULT VALUES",
            "no table public.u",
        ),
        (
            "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, amount numeric(9, 2))",
            "INSERT INTO t VALUES (500, 1)",
            "public.t is a new table on the source",
        ),
        ("ALTER TYPE state ADD VALUE 'late'", "INSERT INTO s VALUES ('late')", '"late"'),
    ],
)
def test_a_change_of_schema_stops_it_until_it_is_mended(
    move: Move, change: str, write: str, words: str
) -> None:
    states = "CREATE TYPE state AS ENUM ('new', 'paid'); CREATE TABLE s (state state PRIMARY KEY)"
    ask(move.source, SMALL, states)
    move.start()
    move.kill()
    ask(move.source, "INSERT INTO s VALUES ('new')", "INSERT INTO t VALUES (0, 0)")
    before = contents(move.source)
    ask(move.source, change, write, "INSERT INTO s VALUES ('paid')")
    assert words in move.run(status=1)
    assert contents(move.target) == before
    ask(move.target, change)
    move.start()
    move.catches_up()
    move.run("--finish")


def test_the_cut_over_finds_what_the_stream_does_not_show(move: Move) -> None:
    ask(move.source, SMALL)
    move.start()
    ask(move.source, "CREATE UNIQUE INDEX once ON t (amount)")
    assert "only the source has unique index public.once" in move.run("--finish", status=1)
    ask(move.target, "CREATE UNIQUE INDEX once ON t (amount)")
    ask(move.source, "ALTER TABLE t ALTER amount TYPE numeric(9, 2) USING amount * 1000")
    assert "has other values" in move.run("--finish", status=1)
    ask(move.target, "UPDATE t SET amount = amount * 1000")
    with session(move.source) as late, late.transaction():
        late.execute("INSERT INTO t VALUES (0, 0)")
        assert "has uncommitted writes" in move.run("--finish", status=1)
    ask(move.source, "SET synchronous_commit = off", "INSERT INTO t VALUES (-1, -1)")
    move.run("--finish")
    assert contents(move.target) == contents(move.source)


def test_the_cut_over_compares_swapped_and_unlogged_tables(move: Move) -> None:
    ask(move.source, SMALL, "CREATE TABLE spare (LIKE t INCLUDING ALL)")
    move.start()
    swap = "ALTER TABLE t RENAME TO x; ALTER TABLE spare RENAME TO t; ALTER TABLE x RENAME TO spare"
    ask(move.source, swap)
    assert "the schemas differ" in move.run("--finish", status=1)
    said = move.run("--finish", "--accept-schema", status=1)
    assert "public.spare has 100 rows on the source, and 0" in said
    # With the same swap on the target, and its rows put back, only the rows can stop it.
    ask(move.target, swap, "INSERT INTO t TABLE spare", "DELETE FROM spare")
    assert "public.spare has 100 rows on the source, and 0" in move.run("--finish", status=1)
    ask(move.target, swap, "INSERT INTO t TABLE spare", "DELETE FROM spare")
    ask(move.source, swap, "ALTER TABLE spare SET UNLOGGED")
    move.run("--compare")
    ask(move.source, "INSERT INTO spare VALUES (1, 1)")
    assert "public.spare has 1 rows on the source, and 0" in move.run("--finish", status=1)
    ask(move.source, "DELETE FROM spare", "SELECT lo_from_bytea(0, 'a receipt')")
    assert "only the source has large objects" in move.run("--finish", status=1)
    ask(move.source, "SELECT lo_unlink(oid) FROM pg_largeobject_metadata")
    move.run("--finish")


def test_the_cut_over_compares_generated_values(move: Move) -> None:
    fee = "CREATE OR REPLACE FUNCTION fee(int) RETURNS int IMMUTABLE RETURN $1 * "
    table = "CREATE TABLE t (id int PRIMARY KEY, fee int GENERATED ALWAYS AS (fee(id)) STORED)"
    ask(move.source, fee + "1", table, "INSERT INTO t VALUES (1)", fee + "2")
    move.start()
    assert "(1) has other values" in move.run("--finish", status=1)
    ask(move.source, "UPDATE t SET id = id, fee = DEFAULT")
    move.run("--finish")


def test_the_cut_over_reads_no_table_whose_generated_values_are_exact(move: Move) -> None:
    formulas = {
        "total": "numeric(9, 2) GENERATED ALWAYS AS (coalesce(price, 0) * id - 1) STORED",
        "joined": "text GENERATED ALWAYS AS (name || '}{X') STORED",
        "lowered": "text GENERATED ALWAYS AS (lower(name)) STORED",
        "floating": "float8 GENERATED ALWAYS AS (price::float8 * id) STORED",
    }
    for name, formula in formulas.items():
        columns = f"id int PRIMARY KEY, price numeric, name varchar, made {formula}"
        ask(move.source, f"CREATE TABLE {name} ({columns})")
        ask(move.source, f"INSERT INTO {name} VALUES (3, 1.005, 'Ann')")
    move.start()
    said = move.run("--finish")
    assert [name for name in formulas if f"public.{name}" in said] == ["lowered", "floating"]
    assert contents(move.target) == contents(move.source)


def test_the_cut_over_compares_a_table_whose_labels_were_swapped(move: Move) -> None:
    ask(move.source, "CREATE TYPE state AS ENUM ('paid', 'due'); CREATE DOMAIN states AS state[]")
    ask(move.source, "CREATE TABLE t (id int PRIMARY KEY, history states)")
    ask(move.source, "INSERT INTO t VALUES (1, '{paid}')")
    move.start()
    for old, new in ("paid", "x"), ("due", "paid"), ("x", "due"):
        ask(move.source, f"ALTER TYPE state RENAME VALUE '{old}' TO '{new}'")
    assert "the schemas differ" in move.run("--finish", status=1)
    assert "(1) has other values" in move.run("--finish", "--accept-schema", status=1)
    # With the labels in one order again, only the rows can stop it.
    for old, new in ("paid", "x"), ("due", "paid"), ("x", "due"):
        ask(move.target, f"ALTER TYPE state RENAME VALUE '{old}' TO '{new}'")
    ask(move.target, "UPDATE t SET history = '{paid}'")
    assert "(1) has other values" in move.run("--finish", status=1)
    ask(move.source, "UPDATE t SET history = history || '{}'")
    move.run("--finish")
    assert contents(move.target) == contents(move.source)


@pytest.mark.parametrize("flags", [["--compare"], ["--finish", "--compare"]])
def test_the_cut_over_remembers_a_difference(move: Move, flags: list[str]) -> None:
    ask(move.source, SMALL)
    move.start()
    ask(move.target, "DELETE FROM t WHERE id = 7")
    for attempt in flags, ["--finish"]:
        assert "(7) is only on the source" in move.run(*attempt, status=1)
    ask(move.target, "INSERT INTO t VALUES (7, 7)")
    ask(move.source, "ALTER TABLE t FORCE ROW LEVEL SECURITY")
    assert "forced on its owner" in move.run("--finish", status=1)
    ask(move.target, "ALTER TABLE t FORCE ROW LEVEL SECURITY")
    move.run("--finish")


def test_the_database_keeps_its_owner_and_its_privileges(move: Move) -> None:
    name = move.source.database
    roles = [f"{name}_{role}" for role in ("owner", "clerk", "intern")]
    ask(move.source, SMALL, *(f"CREATE ROLE {role}" for role in roles))
    ask(move.target, f"CREATE ROLE {roles[2]}")
    ask(move.source, f"ALTER DATABASE {name} OWNER TO {roles[0]}")
    ask(move.source, f"REVOKE ALL ON DATABASE {name} FROM PUBLIC")
    ask(move.source, f"GRANT CONNECT ON DATABASE {name} TO {roles[1]}")
    move.start()
    move.run("--finish")
    rights = f"""SELECT has_database_privilege(role, '{name}', kind)
        FROM unnest(ARRAY{roles}) role, unnest(ARRAY['CONNECT', 'CREATE']) kind
        ORDER BY role, kind"""
    assert ask(move.target, rights) == ask(move.source, rights)


def test_a_role_keeps_its_limits_and_its_predefined_roles(move: Move) -> None:
    role = f"{move.source.database}_auditor"
    limits = "LOGIN CREATEROLE CONNECTION LIMIT 2 VALID UNTIL '2020-01-01 00:00+00'"
    ask(move.source, SMALL, f"CREATE ROLE {role} {limits} IN ROLE pg_read_all_data, pg_monitor")
    move.start()
    move.run("--finish")
    facts = f"""SELECT rolconnlimit, rolvaliduntil, has_table_privilege(oid, 't', 'SELECT'),
        pg_has_role(oid, 'pg_monitor', 'USAGE') FROM pg_roles WHERE rolname = '{role}'"""
    assert ask(move.target, facts) == ask(move.source, facts)
    ask(move.source, f"DROP ROLE {role}")


def test_ddl_on_the_source_is_noted_while_it_follows(move: Move) -> None:
    ask(move.source, SMALL, "CREATE TABLE old (n int PRIMARY KEY)")
    move.start()
    ask(move.source, "DROP TABLE old", "ALTER TABLE t SET UNLOGGED")
    notes = ["only the target has table public.old", "public.t is new, altered or", "log behind"]
    move.expect(lambda: all(note in move.log.read_text() for note in notes))


def test_a_table_that_is_rewritten_during_the_copy_is_copied_again(move: Move) -> None:
    """The snapshot would show it empty. Its one session is held up in the table before."""
    tables = "CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY)"
    ask(move.source, tables, "INSERT INTO b VALUES (1)")
    ask(move.target, tables)
    with session(move.target) as holder, holder.transaction():
        holder.execute("LOCK a IN SHARE MODE")
        move.start("--schema", os.devnull, "--jobs", "1", until="copying 2 tables")
        ask(move.source, "ALTER TABLE b ALTER id TYPE int USING id + 1")
    move.expect(lambda: "following from" in move.log.read_text())
    assert "copying 1 tables, after 1 that are done" in move.log.read_text()
    move.catches_up()


def test_the_widest_rows_and_the_largest_values(move: Move) -> None:
    columns = ", ".join(f"c{number} int2" for number in range(1599))
    ask(move.source, f"CREATE TABLE wide (id int PRIMARY KEY, {columns})")
    ask(move.source, "CREATE TABLE large (id int PRIMARY KEY, body text)")
    move.start()
    ask(move.source, "INSERT INTO wide VALUES (1, 1), (2, 2)", "UPDATE wide SET c1598 = 3")
    ask(move.source, "INSERT INTO large VALUES (1, repeat('x', 140 << 20))")
    ask(move.source, "UPDATE large SET id = 2")
    assert "equal: 3 rows" in move.run("--compare")


def test_a_target_that_was_written_to_is_found_out(move: Move) -> None:
    ask(move.source, SMALL)
    move.start()
    harm = "UPDATE t SET amount = 0 WHERE id = 7; UPDATE t SET id = 200 WHERE id = 8"
    ask(move.target, harm)
    said = move.run("--compare", status=1)
    assert "(7) has other values" in said and "(8) is only on the source" in said
    assert "(200) is only on the target" in said
    ask(move.source, "UPDATE t SET amount = 1 WHERE id < 20")
    assert "updating public.t at id = 8: the target has 0 such rows" in move.ends(1)


@pytest.mark.parametrize(
    "harm",
    [
        "SELECT pg_replication_slot_advance('{}', pg_current_wal_flush_lsn())",
        "SELECT pg_drop_replication_slot('{}')",
        "ALTER PUBLICATION {} SET (publish = 'insert')",
    ],
)
def test_a_gap_is_an_error(move: Move, harm: str) -> None:
    ask(move.source, SMALL)
    move.start()
    move.kill()
    eventually(lambda: not ask(move.source, "SELECT 1 FROM pg_replication_slots WHERE active"))
    ask(move.source, "DELETE FROM t WHERE id = 1", harm.format(move.slot()))
    for flags in [], ["--finish"], ["--compare"]:
        assert "a gap" in move.run(*flags, status=1)
    move.run("--abandon")
    assert not ask(move.source, LEFTOVERS)


@pytest.fixture
def lone_move(subscribers: list[Node], tmp_path: Path) -> Iterator[Move]:
    """From a PostgreSQL that no other test uses."""
    with (
        real_postgres("wal_level=logical", "fsync=off") as source,
        move_between(source, subscribers[0], tmp_path) as move,
    ):
        yield move


SNAPSHOT, REWIND = "cp -a data snapshot", "rm -r data; mv snapshot data"
OTHER_WORK = "SELECT pg_logical_emit_message(true, 'other', ''), pg_switch_wal(); CHECKPOINT"


@pytest.mark.parametrize("again", ["", "DELETE FROM t WHERE id = 1"])
def test_a_source_whose_disk_was_put_back_is_a_gap(lone_move: Move, again: str) -> None:
    move = lone_move
    ask(move.source, SMALL)
    move.start()
    move.kill()
    while_down(move.source, SNAPSHOT)
    move.start()
    ask(move.source, "DELETE FROM t WHERE id = 2")
    move.catches_up()
    move.kill()
    while_down(move.source, REWIND)
    ask(move.source, again, OTHER_WORK)
    for flags in [], ["--finish"], ["--compare"]:
        assert "has other commits" in move.run(*flags, status=1)


def test_a_source_that_has_forgotten_only_what_was_confirmed_is_no_gap(lone_move: Move) -> None:
    move = lone_move
    ask(move.source, SMALL)
    move.start()
    move.kill()
    while_down(move.source, "cp -a data/pg_replslot slots")
    move.start()
    ask(move.source, "DELETE FROM t WHERE id = 1", "DELETE FROM t WHERE id = 2", OTHER_WORK)
    move.catches_up()
    move.kill()
    ask(move.source, "DELETE FROM t WHERE id = 3")
    while_down(move.source, "cp -a slots/. data/pg_replslot", mode="immediate")
    move.start()
    move.catches_up()


def test_a_source_that_goes_back_to_before_a_copy_is_a_gap(lone_move: Move) -> None:
    move = lone_move
    ask(move.source, SMALL, "CREATE TABLE wide (id int PRIMARY KEY, grid int[])")
    ask(move.source, "INSERT INTO wide VALUES (1, '{{1}}')")
    assert "copying public.wide" in move.run(status=1)
    while_down(move.source, SNAPSHOT)
    ask(move.source, "UPDATE wide SET grid = '{1}'")
    # The copy is whole, and the target then can't get past it.
    ask(move.target, "ALTER TABLE baton_follow.progress ADD CHECK (phase <> 'building')")
    assert "progress_phase_check" in move.run(status=1)
    ask(move.target, "ALTER TABLE baton_follow.progress DROP CONSTRAINT progress_phase_check")
    while_down(move.source, REWIND)
    ask(move.source, "UPDATE wide SET grid = '{2}'", OTHER_WORK)
    assert "where a table was copied" in move.run(status=1)


def test_two_followers_cannot_both_apply(move: Move) -> None:
    ask(move.source, "CREATE TABLE events (n int)", "ALTER TABLE events REPLICA IDENTITY FULL")
    move.start()
    assert "another follower of this target is running" in move.run(status=1)
    assert move.follower
    assert move.source.password not in Path(f"/proc/{move.follower.pid}/cmdline").read_text()

    # The first is frozen with a batch that is all but committed, and loses its hold on the source.
    first, move.follower = move.follower, None
    try:
        with session(move.target) as holder, holder.transaction():
            holder.execute("LOCK events")
            ask(move.source, "INSERT INTO events VALUES (1)")
            waiting = "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
            eventually(lambda: bool(ask(move.target, waiting)))
            freeze(first.pid)
        sessions = "pg_stat_activity WHERE application_name = 'baton follow'"
        ask(move.source, f"SELECT pg_terminate_backend(pid) FROM {sessions}")
        move.log = move.log.with_name("second")
        move.start()
        move.catches_up()
        first.send_signal(signal.SIGCONT)
        ask(move.source, "INSERT INTO events VALUES (2)")
        time.sleep(1)
        move.catches_up()
    finally:
        first.kill()
        first.wait()


def test_a_huge_transaction_is_applied_whole_in_little_memory(move: Move) -> None:
    ask(move.source, "CREATE TABLE t (id int PRIMARY KEY, note text)")
    move.start()
    load = "INSERT INTO t SELECT n, repeat('x', 1000) FROM generate_series(1, 150000) n"
    ask(
        move.source,
        f"{load}; UPDATE t SET note = 'y' WHERE id % 10 = 0; DELETE FROM t WHERE id = 1",
    )

    def is_whole() -> bool:
        [(count,)] = ask(move.target, "SELECT count(*) FROM t WHERE id IN (1, 2, 150000)")
        assert count in (0, 2)
        return bool(count)

    move.expect(is_whole)
    assert move.follower
    status = Path(f"/proc/{move.follower.pid}/status").read_text()
    assert int(status.split("VmHWM:")[1].split()[0]) < 100_000
    assert "equal: 149999 rows" in move.run("--compare")


def test_tls_and_passwords_in_files(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    monkeypatch.setenv("BATON_ENCRYPT_LOOPBACK", "1")
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        for name in "server", "stranger":
            make = "openssl req -x509 -nodes -newkey rsa:2048 -subj /CN=source"
            make += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
            files = ["-keyout", f"{name}.key", "-out", f"{name}.crt"]
            subprocess.run([*make.split(), *files], cwd=folder, check=True, capture_output=True)
        if os.geteuid() == 0:
            shutil.chown(f"{folder}/server.key", "postgres")
        files = [f"ssl_cert_file={folder}/server.crt", f"ssl_key_file={folder}/server.key"]
        with (
            real_postgres("wal_level=logical", "ssl=on", *files) as source,
            baton_up() as nodes,
            move_between(source, nodes[0], tmp_path) as move,
        ):
            ask(move.source, SMALL)
            bare = [url.replace(f":{source.password}@", "@") for url in move.urls]
            checked = f"{bare[0]}?channel_binding=require&sslmode=verify-full&sslrootcert={folder}"
            (tmp_path / "right").write_text(f"\ufeff{source.password}\r\n")
            (tmp_path / "wrong").write_text(f"{source.password}?")
            flags = [
                f"--from-password-file={tmp_path}/right",
                f"--to-password-file={tmp_path}/right",
            ]
            move.urls = [f"{checked}/stranger.crt", f"{bare[1]}?channel_binding=require"]
            assert "certificate" in move.run(*flags, status=1)
            move.urls[0] = f"{checked}/server.crt"
            wrong = f"--to-password-file={tmp_path}/wrong"
            assert "password authentication failed" in move.run(flags[0], wrong, status=1)
            monkeypatch.setenv("PGPASSWORD", source.password)
            move.start(flags[1])
            ask(move.source, "DELETE FROM t WHERE id > 50")
            move.catches_up()


def test_what_is_not_built_is_refused(move: Move) -> None:
    assert "--source-lost is not supported" in move.run("--finish", "--source-lost", status=1)
    assert "the target follows nothing" in move.run("--finish", status=1)


def test_the_way_back_has_all_that_was_written_since_the_cut_over(
    move: Move, subscribers: list[Node]
) -> None:
    ask(move.source, BOOKS.replace("400000", "1000"), "SELECT setval('ledger_id_seq', 400000)")
    move.start()
    assert "--from and --to swapped" in move.run("--finish")
    back = Move(move.target, move.source, move.log.with_name("back"))
    try:
        with repeating(back.source, 3, pay) as payments:
            eventually(lambda: sum(payments) > 50)
            back.start()
            with repeating(back.target, 1, audit):
                for victims in [subscribers[:1], subscribers]:
                    restart(subscribers, [node.pid() for node in victims], signal.SIGKILL)
                    back.start()
        assert "equal" in back.run("--compare")
        back.run("--finish")
    finally:
        back.kill()
    assert contents(back.target) == contents(back.source)
    assert not ask(
        back.source, "SELECT 1 FROM pg_replication_slots WHERE database = current_database()"
    )
    with session(back.target) as db:
        pay(db)
    assert "unless you have moved back since" in move.run("--finish")


def test_a_cut_over_may_keep_no_way_back(move: Move) -> None:
    ask(move.source, SMALL)
    move.start()
    move.run("--finish", "--no-way-back")
    assert not ask(move.target, "SELECT 1 FROM pg_publication")


def test_baton_is_copied_and_followed(move: Move) -> None:
    copy = Move(move.target, move.source, move.log)
    ask(copy.source, SMALL, "CREATE TABLE loose AS SELECT 1 AS n FROM generate_series(1, 3)")
    try:
        copy.start()
        ask(copy.source, "UPDATE t SET amount = 0 WHERE id < 9", "UPDATE loose SET n = 2")
        copy.catches_up()
        ask(copy.source, "ALTER TABLE t ALTER amount TYPE numeric(9, 2) USING 1")
        assert "rows differ" in copy.run("--finish", status=1)
        ask(copy.source, f"ALTER PUBLICATION {copy.slot()} SET (publish = 'insert')")
        assert "has been altered" in copy.run("--compare", status=1)
    finally:
        copy.kill()
