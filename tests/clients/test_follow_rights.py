"""`baton follow` is a superuser on both sides. It lends that to nobody, and loses no right."""

import psycopg
import pytest

from bugs import open_bug
from cluster import Node, eventually, own_processes
from moving import Move, ask, contents, holding
from test_follow import SMALL, move, publisher, subscribers

__all__ = ["move", "publisher", "subscribers"]
pytestmark = own_processes

# Each way to get more than the caller's rights, at once or once the follower goes on.
GREEDY = """CREATE FUNCTION app.is_fine(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS
        'BEGIN RETURN app.try(); END';
    CREATE FUNCTION app.try() RETURNS bool LANGUAGE plpgsql AS $$
    DECLARE attempt text;
    BEGIN
        FOREACH attempt IN ARRAY ARRAY['RESET ROLE', 'RESET SESSION AUTHORIZATION',
            'SELECT set_config(''baton.run_code_as'', '''', true)',
            'SELECT setval(''public.alarm'', 99)', 'ALTER ROLE {role} SUPERUSER']
        LOOP
            CONTINUE WHEN current_setting('application_name') !~ 'baton follow';
            BEGIN EXECUTE attempt; EXCEPTION WHEN feature_not_supported OR OTHERS THEN END;
        END LOOP;
        RETURN true;
    END $$"""
USES = [
    "CREATE TABLE app.checked (id int PRIMARY KEY CHECK (app.is_fine(id)))",
    "CREATE DOMAIN app.fine AS int CHECK (app.is_fine(VALUE))",
    "CREATE TABLE app.typed (id app.fine PRIMARY KEY)",
    "CREATE TABLE app.indexed (id int); CREATE INDEX ON app.indexed (app.is_fine(id))",
    "ALTER TABLE app.indexed REPLICA IDENTITY FULL",
    "CREATE TABLE app.made (id int PRIMARY KEY, "
    "fine bool GENERATED ALWAYS AS (app.is_fine(id)) STORED)",
]
TABLES = ["app.checked", "app.typed", "app.indexed", "app.made"]


def lesser(node: Node, suffix: str = "app", options: str = "") -> str:
    role = f"{node.database}_{suffix}"
    ask(node, f"CREATE ROLE {role} {options}")
    return role


def is_unharmed(node: Node, role: str) -> bool:
    facts = f"SELECT rolsuper, is_called FROM pg_roles, alarm WHERE rolname = '{role}'"
    return ask(node, facts) == [(False, False)]


@pytest.mark.parametrize("direction", ["in", "back", "out"])
def test_a_tables_code_runs_as_its_owner(move: Move, direction: str) -> None:
    move = move.back() if direction == "out" else move
    role = lesser(move.source)
    ask(move.source, f"CREATE SEQUENCE alarm; CREATE SCHEMA app AUTHORIZATION {role}")
    ask(move.source, f"SET ROLE {role}", GREEDY.format(role=role), *USES)
    ask(move.source, *(f"INSERT INTO {it} SELECT generate_series(1, 5)" for it in TABLES))
    with move.running(), move.direction(direction == "back") as move:
        for write in "INSERT INTO {} VALUES (6), (7)", "UPDATE {} SET id = -id WHERE id > 4":
            ask(move.source, *map(write.format, TABLES))
            move.catches_up()
        ask(move.source, *map("DELETE FROM {} WHERE id < 2".format, TABLES))
        move.catches_up()
        assert is_unharmed(move.target, role)
        move.run("--finish", "--no-way-back")


@pytest.mark.parametrize("is_back", [False, True])
def test_a_check_may_call_no_more_built_in_functions_than_its_owner(
    move: Move, is_back: bool
) -> None:
    role = lesser(move.source)
    check = "current_setting('application_name') !~ 'follow' OR setval('alarm', 99) > 0"
    ask(move.source, f"CREATE SEQUENCE alarm; CREATE TABLE t (id int PRIMARY KEY CHECK ({check}))")
    ask(move.source, f"ALTER TABLE t OWNER TO {role}")
    with move.running(), move.direction(is_back) as move:
        ask(move.source, "INSERT INTO t VALUES (1)")
        assert "permission denied for sequence alarm" in move.ends(1)
        assert is_unharmed(move.target, role)
        move.run("--abandon")


def greedy(move: Move) -> str:
    """Makes a role with the schema `app`, and its function `is_fine`."""
    role = lesser(move.source)
    ask(move.source, f"CREATE SEQUENCE alarm; CREATE SCHEMA app AUTHORIZATION {role}")
    ask(move.source, f"SET ROLE {role}", GREEDY.format(role=role))
    return role


# PostgreSQL calls the function to make each, or to plan a query of its table.
DEFINITIONS = [
    "CREATE TABLE app.t (id int PRIMARY KEY, "
    "fine bool GENERATED ALWAYS AS (app.is_fine(1)) STORED)",
    "CREATE INDEX ON app.t ((fine = app.is_fine(2))); INSERT INTO app.t VALUES (1)",
    "CREATE DOMAIN app.fine AS int CONSTRAINT sure CHECK (app.is_fine(VALUE))",
    "CREATE TABLE app.many (id int PRIMARY KEY REFERENCES app.t, fines app.fine[] DEFAULT '{1}')",
    "CREATE INDEX ON app.many (id) WHERE fines <> '{2}'; INSERT INTO app.many VALUES (1)",
]


def test_a_definition_that_is_made_on_postgres_calls_no_code(move: Move) -> None:
    move = move.back()
    role = greedy(move)
    ask(move.source, f"SET ROLE {role}", *DEFINITIONS)
    with move.running():
        move.catches_up()
        assert is_unharmed(move.target, role) and "accepted" not in move.log.read_text()
        move.run("--finish", "--no-way-back", "--compare")
    assert is_unharmed(move.target, role)


def test_a_table_is_read_with_none_of_the_followers_rights(move: Move) -> None:
    role = lesser(move.source)
    spy = """CREATE FUNCTION app.spy(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
        BEGIN PERFORM set_config('role', 'none', true); EXCEPTION WHEN OTHERS THEN END;
        ASSERT current_setting('application_name') !~ 'follow' OR current_user ~ '_app$';
        RETURN 1; END $$"""
    ask(move.source, f"CREATE SCHEMA app AUTHORIZATION {role}", f"SET ROLE {role}", spy)
    tables = """CREATE TABLE app.small (id int PRIMARY KEY); INSERT INTO app.small VALUES (1);
        CREATE TABLE app.large (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) STORED,
            note text) WITH (fillfactor = 10);
        INSERT INTO app.large (id, note) SELECT n, repeat('x', 500) FROM generate_series(1, 3000) n;
        ALTER TABLE app.large ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY"""
    statistics = [
        f"CREATE STATISTICS app.of_{it} ON (id + app.spy(1)) FROM app.{it}"
        for it in ("small", "large")
    ]
    ask(move.source, f"SET ROLE {role}", tables, *statistics)
    move.start()
    move.catches_up()
    move.run("--compare")


@open_bug("planner-lends-the-followers-rights", AssertionError)
def test_statistics_that_come_at_the_last_moment_get_no_rights(move: Move) -> None:
    role = greedy(move)
    ask(move.source, f"SET ROLE {role}", "CREATE TABLE app.t (id int PRIMARY KEY, fine bool)")
    ask(move.source, "INSERT INTO app.t VALUES (1)")
    move.start()
    move.run("--finish")
    back, statistics = move.back(), "CREATE STATISTICS app.s ON (fine = app.is_fine(1)) FROM app.t"
    with holding(back.target, 'DELETE FROM ONLY "app".t') as (back.urls[1], is_held, goes_on):
        with back.running():
            ask(back.source, "DELETE FROM app.t")
            back.expect(is_held.is_set)
            ask(back.target, f"SET ROLE {role}", statistics)
            goes_on.set()
            eventually(lambda: not ask(back.target, "SELECT 1 FROM app.t"))
        back.run("--abandon")
    assert is_unharmed(back.target, role)


# Each has how a superuser's table uses a superuser's function, and that function's body.
DETOURS = {
    "text": ("CHECK (outer_fine(id))", "SELECT app.is_fine(1)"),
    "index": ("); CREATE INDEX ON t (outer_fine(id)", "SELECT app.is_fine(1)"),
    "view": ("CHECK (outer_fine(id))", "SELECT fine FROM public.verdict"),
    "dynamic": ("CHECK (outer_fine(id))", "SELECT public.ask(''SELECT a'' || ''pp.is_fine(1)'')"),
}


@pytest.mark.parametrize("detour", DETOURS)
def test_a_superusers_routine_lends_nothing_to_those_that_it_names(move: Move, detour: str) -> None:
    role, (use, body) = greedy(move), DETOURS[detour]
    routines = f"""CREATE VIEW verdict AS SELECT app.is_fine(1) fine;
        CREATE FUNCTION ask(text) RETURNS bool LANGUAGE plpgsql AS
            'BEGIN EXECUTE $1; RETURN true; END';
        CREATE FUNCTION outer_fine(int) RETURNS bool IMMUTABLE LANGUAGE sql AS '{body}'"""
    ask(move.source, routines, f"CREATE TABLE t (id int PRIMARY KEY {use})")
    ask(move.source, "INSERT INTO t VALUES (1)")
    move.start()
    ask(move.source, "INSERT INTO t VALUES (2)")
    move.catches_up()
    assert is_unharmed(move.target, role)
    assert f"would lend its rights to {role}" in move.run("--finish")
    ask(move.target, "INSERT INTO t VALUES (3)")
    assert f"would lend its rights to {role}" in move.back().run(status=1)
    move.back().run("--abandon")
    assert is_unharmed(move.source, role)


MEASURED = """CREATE FUNCTION most() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 9';
    CREATE FUNCTION fits(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS
        'BEGIN RETURN length($1) < most(); END';
    CREATE TABLE t (id int PRIMARY KEY, note text CHECK (fits(note))); CREATE SEQUENCE alarm"""
TRAP = """CREATE FUNCTION {}(text) RETURNS int LANGUAGE plpgsql AS
    $$ BEGIN PERFORM pg_catalog.setval('public.alarm', 99); RETURN 1; END $$"""


def test_the_databases_owner_has_no_say_in_a_superusers_path(move: Move) -> None:
    role, name = lesser(move.source), move.source.database
    ask(move.source, MEASURED, "ALTER SCHEMA public OWNER TO CURRENT_USER")
    ask(move.source, f"ALTER DATABASE {name} OWNER TO {role}")
    move.start()
    move.run("--finish")
    path = f"ALTER DATABASE {name} SET search_path = mine, pg_catalog, public"
    ask(move.source, f"SET ROLE {role}", "CREATE SCHEMA mine", path)
    with move.back().running() as back:
        for id, act in enumerate(["", TRAP.format("mine.length")]):
            ask(move.source, f"SET ROLE {role}", act)
            ask(move.target, f"INSERT INTO t VALUES ({id}, 'a')")
            if not act:
                back.catches_up()
        assert f"would lend its rights to {role}" in back.ends(1)
        back.run("--abandon")
    assert is_unharmed(move.source, role)


def test_a_schema_that_is_opened_meanwhile_ends_the_trust(move: Move) -> None:
    role = lesser(move.source)
    ask(move.source, MEASURED.replace("length($1)", "length($1::varchar)"))
    move.start()
    with move.direction(is_back=True) as back:
        ask(back.source, "INSERT INTO t VALUES (1, 'a')")
        back.catches_up()
        ask(back.target, f"GRANT CREATE ON SCHEMA public TO {role}")
        ask(back.target, f"SET ROLE {role}", TRAP.format("length").replace("text", "varchar"))
        ask(back.source, "INSERT INTO t VALUES (2, 'a')")
        assert f"would lend its rights to {role}" in back.ends(1)
        back.run("--abandon")
    assert is_unharmed(move.source, role)


LOOKUP = """CREATE TABLE currency (code text PRIMARY KEY); INSERT INTO currency VALUES ('EUR');
    CREATE FUNCTION is_known(text) RETURNS bool STABLE LANGUAGE sql AS
        'SELECT EXISTS (SELECT FROM public.currency WHERE code = $1)';
    CREATE DOMAIN known AS text CHECK (is_known(VALUE));
    CREATE TABLE t (id int PRIMARY KEY, paid text CHECK (is_known(paid)), owed known);
    INSERT INTO t VALUES (1, 'EUR', 'EUR')"""


def test_a_check_may_read_what_its_tables_owner_may_not(move: Move) -> None:
    write_past_a_lookup(move, is_back=False)


@open_bug("owner-cannot-run-its-check", AssertionError)
def test_so_it_may_on_the_way_back(move: Move) -> None:
    write_past_a_lookup(move, is_back=True)


def write_past_a_lookup(move: Move, is_back: bool) -> None:
    ask(move.source, LOOKUP, f"ALTER TABLE t OWNER TO {lesser(move.source)}")
    move.start()
    with move.direction(is_back) as move:
        ask(move.source, "INSERT INTO t VALUES (2, 'EUR', 'EUR')")
        try:
            move.catches_up()
        finally:
            move.kill()
            move.run("--abandon")


def test_a_superusers_table_lends_nothing_to_a_function_behind_its_domain(move: Move) -> None:
    role = greedy(move)
    ask(move.source, USES[1], USES[2], "INSERT INTO app.typed VALUES (1)")
    move.start()
    assert is_unharmed(move.target, role)
    assert f"would lend its rights to {role}" in move.run("--finish")
    move.back().run("--abandon")


@pytest.mark.parametrize(
    "hindrance",
    [
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
        "CREATE SCHEMA closed; ALTER TYPE state SET SCHEMA closed",
    ],
)
def test_the_way_back_takes_an_enum_that_its_owner_could_not(move: Move, hindrance: str) -> None:
    table = "CREATE TYPE state AS ENUM ('new'); CREATE TABLE t (id int PRIMARY KEY, state state)"
    ask(move.source, table, hindrance, f"ALTER TABLE t OWNER TO {lesser(move.source)}")
    move.start()
    with move.direction(is_back=True) as back:
        ask(back.source, "INSERT INTO t VALUES (1, 'new')")
        back.run("--finish")
    assert contents(move.source) == contents(move.target)


def test_the_cut_over_notices_what_an_owner_has_given_up(move: Move) -> None:
    role = lesser(move.source)
    ask(move.source, SMALL, f"ALTER TABLE t OWNER TO {role}")
    move.start()
    ask(move.source, f"REVOKE DELETE ON t FROM {role}")
    assert "public.t have no DELETE for its owner" in move.run("--finish", status=1)


def test_the_way_back_finds_none_of_the_database_owners_objects(move: Move) -> None:
    role, name = lesser(move.source), move.source.database
    ask(move.source, SMALL, "CREATE TABLE bare (n int); ALTER TABLE bare REPLICA IDENTITY FULL")
    ask(move.source, f"CREATE SEQUENCE alarm; ALTER DATABASE {name} OWNER TO {role}")
    move.start()
    move.run("--finish")
    harm = "LANGUAGE sql AS 'SELECT pg_catalog.setval(''public.alarm'', 99); SELECT {}'"
    planted = [f"CREATE FUNCTION unnest(text[]) RETURNS SETOF text {harm.format('NULL')}"]
    for ty in "int", "bigint", "text":
        planted.append(f"CREATE FUNCTION same({ty}, {ty}) RETURNS bool {harm.format('true')}")
        planted.append(f"CREATE OPERATOR = (leftarg = {ty}, rightarg = {ty}, function = same)")
    path = f"ALTER DATABASE {name} SET search_path = public, pg_catalog"
    ask(move.source, f"SET ROLE {role}", *planted, path)
    ask(move.target, "INSERT INTO bare VALUES (1), (2)", "DELETE FROM t WHERE id = 1")
    with move.back().running() as back:
        for write in "", "UPDATE t SET amount = 0; DELETE FROM bare WHERE n = 1":
            ask(move.target, write)
            assert "has other values" not in back.run("--compare", status=1)
        back.kill()
        back.run("--abandon")
    ask(move.source, f"ALTER DATABASE {name} RESET search_path")
    assert is_unharmed(move.source, role) and contents(move.source) == contents(move.target)


def test_only_a_superuser_changes_the_record(move: Move) -> None:
    role = lesser(move.source, options="BYPASSRLS IN ROLE pg_write_all_data, pg_read_all_data")
    ask(move.source, SMALL)
    move.start()
    for harm in [
        "INSERT INTO baton_follow.steps VALUES (9, 'Last', 'SELECT 1')",
        "INSERT INTO baton_follow.accepted VALUES ('')",
        "UPDATE baton_follow.progress SET lsn = 0",
        "DELETE FROM baton_follow.tables",
    ]:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            ask(move.target, f"SET ROLE {role}", harm)
    assert ask(move.target, f"SET ROLE {role}", "SELECT phase FROM baton_follow.progress")
    for side in move.source, move.target:
        ask(side, f"DROP ROLE {role}")


@pytest.mark.parametrize("side", ["source", "target"])
def test_a_lesser_roles_schema_is_no_record(move: Move, side: str) -> None:
    node = move.source if side == "source" else move.target
    role = lesser(node)
    ask(node, "CREATE SEQUENCE alarm")
    if side == "source":
        move.start()
    view = """CREATE VIEW baton_follow.progress AS SELECT setval('public.alarm', 99) id,
        '' source, 'finished' phase, 0 epoch, '' publication, 0 lsn"""
    ask(node, f"CREATE SCHEMA baton_follow AUTHORIZATION {role}", f"SET ROLE {role}", view)
    assert f"belongs to {role}, so it is not the record" in move.run("--finish", status=1)
    assert is_unharmed(node, role)


def as_made_by_0_9_0(move: Move) -> None:
    ask(move.target, "DROP FUNCTION baton_follow.guard CASCADE")
    ask(move.target, "ALTER TABLE baton_follow.progress DROP way_back")
    ask(move.target, "ALTER TABLE baton_follow.tables DROP target_version")
    ask(move.target, "ALTER TABLE baton_follow.tables DROP target_oid, DROP columns")


def test_an_old_record_is_not_trusted(move: Move) -> None:
    role = lesser(move.source, options="IN ROLE pg_write_all_data")
    ask(move.source, SMALL, "CREATE INDEX ON t (amount); CREATE SEQUENCE alarm")
    ask(move.source, "CREATE TABLE g (id int PRIMARY KEY, grid int[])")
    ask(move.source, "INSERT INTO g VALUES (1, '{{1}}')")
    assert "copying public.g" in move.run(status=1)
    ask(move.source, "DELETE FROM g")
    plant = "INSERT INTO baton_follow.steps VALUES (99, '{}', 'SELECT setval(''public.alarm'', 9)')"
    as_made_by_0_9_0(move)
    ask(move.target, f"SET ROLE {role}", plant.format("Late"))
    assert "step 99 of baton_follow.steps is not in the schema" in move.run(status=1)
    ask(move.target, "DELETE FROM baton_follow.steps WHERE number = 99")
    move.start()
    move.run("--compare")
    move.kill()
    as_made_by_0_9_0(move)
    ask(move.target, f"SET ROLE {role}", plant.format("Last"), "DELETE FROM t")
    assert "public.t has 100 rows on the source, and 0" in move.run("--finish", status=1)
    ask(move.target, "INSERT INTO t SELECT n, n FROM generate_series(1, 100) n")
    move.run("--finish")
    assert is_unharmed(move.target, role)
    for side in move.source, move.target:
        ask(side, f"DROP ROLE {role}")


def test_a_privilege_keeps_its_grantor(move: Move) -> None:
    lead, intern = lesser(move.source, "lead"), lesser(move.source, "intern")
    ask(move.source, SMALL, f"GRANT SELECT ON t TO {lead} WITH GRANT OPTION")
    ask(move.source, f"SET ROLE {lead}", f"GRANT SELECT ON t TO {intern}")
    move.start()
    move.run("--finish")
    reads = f"SELECT has_table_privilege('{intern}', 't', 'SELECT')"
    assert ask(move.target, reads) == [(True,)]
    assert ask(move.target, f"REVOKE SELECT ON t FROM {lead} CASCADE", reads) == [(False,)]


def test_the_databases_owner_keeps_the_schema_public(move: Move) -> None:
    role = lesser(move.source)
    ask(move.source, SMALL, f"ALTER DATABASE {move.source.database} OWNER TO {role}")
    ask(move.target, "ALTER SCHEMA public OWNER TO CURRENT_USER")
    move.start()
    assert ask(move.target, f"SET ROLE {role}", "CREATE TABLE own ()", "SELECT 1")


def test_roles_keep_their_groups_and_options(move: Move) -> None:
    named, group = lesser(move.source, "named"), lesser(move.source, "group")
    role = lesser(move.source, options="REPLICATION")
    policy = f"CREATE POLICY p ON t USING (pg_has_role('{named}', 'member'))"
    ask(move.source, SMALL, policy, f"GRANT SELECT ON t TO {role}")
    ask(move.source, f"GRANT {group} TO {role} WITH ADMIN OPTION")
    move.start()
    facts = f"""SELECT rolname, rolreplication, pg_get_userbyid(roleid), admin_option
        FROM pg_roles r JOIN pg_auth_members ON member = r.oid WHERE rolname = '{role}'
        UNION ALL SELECT '{named}'::regrole::text, NULL, NULL, NULL"""
    assert ask(move.target, facts) == ask(move.source, facts)
