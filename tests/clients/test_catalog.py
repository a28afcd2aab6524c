"""The system tables describe the ledger as PostgreSQL's do."""

import pytest

from cluster import HERE, Node

USER = "('public', 'audit')"
TABLES = f"(SELECT oid FROM pg_class WHERE relnamespace::regnamespace::text IN {USER})"
TYPES = "(16, 17, 19, 20, 21, 25, 114, 700, 1007, 1016, 1043, 1082, 1184, 1186, 1700, 2950, 3802)"

QUERIES = [
    f"""SELECT oid::regclass, relkind, relnatts, relchecks, relhasindex, relhastriggers, relacl,
        relhasrules, relreplident, pg_table_is_visible(oid), obj_description(oid)
        FROM pg_class WHERE oid IN {TABLES}""",
    """SELECT attname, attnum, format_type(atttypid, atttypmod), attlen, attbyval, attalign,
        attstorage, attnotnull, atthasdef, attidentity, attcollation FROM pg_attribute
        WHERE attrelid IN ('account'::regclass, 'entry'::regclass) AND attnum > 0""",
    f"""SELECT indexrelid::regclass, indnatts, indnkeyatts, indisunique, indisprimary, indkey,
        indoption, indcollation, pg_get_expr(indpred, indrelid) FROM pg_index
        WHERE indrelid IN {TABLES}""",
    "SELECT * FROM pg_indexes WHERE schemaname = 'public' AND indexname <> 'account_name'",
    f"""SELECT conname, contype, conkey, confkey, confupdtype, confdeltype, confmatchtype,
        conindid::regclass, pg_get_constraintdef(oid), pg_get_constraintdef(oid, true)
        FROM pg_constraint WHERE conrelid IN {TABLES}""",
    f"""SELECT typname, typlen, typbyval, typtype, typcategory, typispreferred, typarray, typinput,
        typoutput, typreceive, typsend, typalign, typstorage, typcollation
        FROM pg_type WHERE oid IN {TYPES}""",
    "SELECT enumtypid::regtype, enumsortorder, enumlabel FROM pg_enum",
    """SELECT objid::regclass, refobjid::regclass, refobjsubid, deptype FROM pg_depend
        WHERE classid = 'pg_class'::regclass AND objid IN (SELECT seqrelid FROM pg_sequence)
        AND refclassid = 'pg_class'::regclass""",
    """SELECT schemaname, sequencename, data_type, start_value, min_value, max_value, increment_by
        FROM pg_sequences""",
    f"SELECT * FROM pg_tables WHERE schemaname IN {USER}",
    """SELECT pg_get_serial_sequence('entry', 'id'), pg_get_serial_sequence('entry', 'kind'),
        to_regclass('audit."Log"'), to_regclass('log'), to_regtype('entry_kind[]'),
        to_regtype('hstore'), to_regtype('int'), acldefault('r', 10)""",
    """SELECT has_table_privilege('public', 'entry', 'select'),
        has_table_privilege('public', 'entry', 'delete, update'),
        has_schema_privilege('public', 'audit', 'usage'), has_table_privilege(1::oid, 'select')""",
    f"""SELECT table_schema, table_name, table_type FROM information_schema.tables
        WHERE table_schema IN {USER}""",
    f"""SELECT table_name, column_name, ordinal_position, is_nullable, data_type, udt_name,
        character_maximum_length, character_octet_length, numeric_precision, numeric_scale,
        numeric_precision_radix, datetime_precision, is_identity, identity_generation,
        identity_start, is_generated, column_default IS NULL FROM information_schema.columns
        WHERE table_schema IN {USER}""",
    """SELECT constraint_name, table_name, constraint_type, is_deferrable, nulls_distinct
        FROM information_schema.table_constraints
        WHERE table_schema = 'public' AND constraint_name NOT LIKE '%not_null'""",
    *(
        f"""SELECT constraint_name, table_name, column_name{more} FROM information_schema.{view}
            WHERE table_schema = 'public'"""
        for view, more in [
            ("key_column_usage", ", ordinal_position, position_in_unique_constraint"),
            ("constraint_column_usage", ""),
        ]
    ),
    """SELECT constraint_name, unique_constraint_name, match_option, update_rule, delete_rule
        FROM information_schema.referential_constraints""",
    """SELECT sequence_name, data_type, numeric_precision, start_value, maximum_value, increment
        FROM information_schema.sequences""",
    """SELECT grantee, privilege_type, is_grantable FROM information_schema.table_privileges
        WHERE table_name = 'entry'""",
    "SELECT setting, unit, vartype FROM pg_settings WHERE name = 'deadlock_timeout'",
]


@pytest.fixture(scope="module")
def both(cluster: list[Node], postgres: Node) -> tuple[Node, Node]:
    for server in cluster[0], postgres:
        server.erase()
        server.psql((HERE / "ledger.sql").read_text() + "GRANT SELECT ON entry TO PUBLIC")
    return cluster[1], postgres


@pytest.mark.parametrize("query", QUERIES, ids=range(len(QUERIES)))
def test_the_answer_is_postgres_s(both: tuple[Node, Node], query: str) -> None:
    found, expected = (sorted(server.psql(query).splitlines()) for server in both)
    assert expected and found == expected


def test_every_system_table_can_be_read(both: tuple[Node, Node]) -> None:
    names = "SELECT oid::regclass FROM pg_class WHERE oid < 16384 AND relkind = 'r'"
    tables = both[0].psql(names).split()
    assert "pg_depend" in tables
    both[0].psql("".join(f"SELECT * FROM {table};" for table in tables))


def test_sizes_follow_the_data(both: tuple[Node, Node]) -> None:
    sizes = "pg_table_size('account'), pg_table_size('entry'), pg_total_relation_size('entry')"
    small, large, with_indexes = map(int, both[0].psql(f"SELECT {sizes}").split("|"))
    assert 0 < small < large < with_indexes
