"""`baton follow` takes what both sides would take from a client, and its check names the rest."""

import socket
from contextlib import suppress
from pathlib import Path

import pytest

from bugs import open_bug
from cluster import Node, own_processes
from moving import PROGRAMS, Move, ask, move_between, relaying
from test_follow import SMALL, move, publisher, subscribers

__all__ = ["move", "publisher", "subscribers"]
pytestmark = own_processes


def test_the_followers_ddl_fires_no_event_trigger(move: Move) -> None:
    log = """CREATE TABLE log (id serial PRIMARY KEY);
        CREATE FUNCTION log() RETURNS event_trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO public.log DEFAULT VALUES; END';
        CREATE EVENT TRIGGER log ON ddl_command_end EXECUTE FUNCTION log()"""
    ask(move.source, log, SMALL)
    move.start()
    with move.direction(is_back=True) as back:
        ask(back.source, "COMMENT ON TABLE t IS 'moved'")
        back.catches_up()
        back.run("--finish")
    assert ask(move.source, "TABLE log") == [(1,), (2,)]


def test_a_dump_with_rows_is_refused(move: Move, tmp_path: Path) -> None:
    ask(move.source, SMALL)
    (tmp_path / "dump").write_text(move.source.run(PROGRAMS / "pg_dump"))
    assert "--schema-only" in move.run("--check", "--schema", str(tmp_path / "dump"), status=1)


def test_a_table_may_be_named_not(move: Move) -> None:
    ask(move.source, 'CREATE TABLE "not" (id int PRIMARY KEY); INSERT INTO "not" VALUES (1)')
    move.start()
    move.catches_up()


@open_bug("deleted-duplicate-stops-the-follower", AssertionError)
def test_one_of_two_equal_rows_that_break_a_later_check_is_deleted(move: Move) -> None:
    ask(move.source, "CREATE TABLE t AS SELECT -5 n FROM generate_series(1, 2)")
    ask(move.source, "ALTER TABLE t REPLICA IDENTITY FULL, ADD CHECK (n > 0) NOT VALID")
    move.start()
    ask(move.source, "DELETE FROM t WHERE ctid = '(0,1)'")
    move.catches_up()


def test_a_routine_may_name_a_constraint(move: Move) -> None:
    routine = """CREATE FUNCTION add(n int) RETURNS void BEGIN ATOMIC
        INSERT INTO t VALUES (n, 1) ON CONFLICT ON CONSTRAINT once DO NOTHING; END"""
    ask(move.source, SMALL, "ALTER TABLE t ADD CONSTRAINT once UNIQUE (amount)", routine)
    move.start()
    move.run("--finish")
    assert ask(move.target, "SELECT add(101)", "SELECT count(*) FROM t") == [(100,)]


def test_the_check_names_what_a_body_would_lack(move: Move) -> None:
    bodies = {
        "is_open": "BEGIN RETURN daterange('2020-01-01', NULL) @> current_date; END",
        "is_rich": "DECLARE total money; BEGIN RETURN total > 0; END",
        "is_fine": """DECLARE path text := lower('A'); BEGIN
            RETURN extract(day FROM now()) > position('a' IN trim(path))::int4; END""",
    }
    for name, body in bodies.items():
        ask(move.source, f"CREATE FUNCTION {name}() RETURNS bool LANGUAGE plpgsql AS $${body}$$")
    said = move.run("--check", status=1)
    assert [name for name in bodies if name in said] == ["is_open", "is_rich"], said


def test_a_check_has_the_databases_time_zone(move: Move) -> None:
    move.alter(f"ALTER DATABASE {move.source.database} SET TimeZone = 'America/New_York'")
    ask(move.source, "CREATE TABLE t (at timestamptz PRIMARY KEY, day date CHECK (day = at::date))")
    row = "INSERT INTO t VALUES ('2030-01-0{0} 22:00', '2030-01-0{0}')".format
    ask(move.source, row(1))
    move.start()
    ask(move.source, row(2))
    move.catches_up()


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ("LOCALE_PROVIDER icu ICU_LOCALE 'en-US'", "sorts text by en-US of ICU"),
        ("LOCALE 'C'", "changes the case of letters by C,"),
        ("ENCODING WIN1252", "encoding is WIN1252"),
    ],
)
def test_another_locale_is_noted(
    publisher: Node, subscribers: list[Node], tmp_path: Path, options: str, words: str
) -> None:
    with move_between(publisher, subscribers[0], tmp_path, f"TEMPLATE template0 {options}") as move:
        assert words in move.run("--check")


def test_a_session_that_a_cut_has_left_on_the_source_is_no_other_follower(move: Move) -> None:
    def pump(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
            if sink not in stranded:
                sink.shutdown(socket.SHUT_WR)

    ask(move.source, "CREATE TABLE t (id int PRIMARY KEY)")
    stranded = list[socket.socket]()
    with relaying(move.source, pump) as (move.urls[0], ends):
        move.start()
        holders = "pg_stat_activity JOIN pg_locks USING (pid) WHERE locktype = 'advisory'"
        ports = {port for (port,) in ask(move.source, f"SELECT client_port FROM {holders}")}
        [(near, far)] = [it for it in ends if it[1].getsockname()[1] in ports]
        stranded.append(far)
        near.shutdown(socket.SHUT_RDWR)
        move.expect(lambda: move.log.read_text().count("following from") == 2)
        ask(move.source, "INSERT INTO t VALUES (1)")
        move.catches_up()
        move.kill()


def test_a_value_that_is_slow_to_read_is_streamed(move: Move) -> None:
    ask(move.source, "CREATE TABLE t (id int PRIMARY KEY, moments timestamptz[])")
    move.start()
    moments = "array_fill(timestamptz '2030-01-01 00:00:00.123456+00', '{4000000}')"
    ask(move.source, f"INSERT INTO t VALUES (1, {moments})")
    move.expect(lambda: ask(move.target, "SELECT id FROM t") == [(1,)])
    assert ask(move.target, "SELECT cardinality(moments) FROM t") == [(4_000_000,)]
