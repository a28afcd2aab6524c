//! A system column means what it means in PostgreSQL, or naming it gets `0A000`.

use crate::harness::*;

const SCHEMA: &str = "CREATE TYPE mood AS ENUM ('calm'); CREATE TYPE pair AS (a int, b text); \
    CREATE DOMAIN code AS text CHECK (VALUE <> ''); CREATE EXTENSION pgcrypto; \
    CREATE TABLE t (id serial PRIMARY KEY, m mood, c code, j jsonb); CREATE INDEX ON t USING gin (j); \
    CREATE TABLE child (id int REFERENCES t) PARTITION BY RANGE (id); \
    CREATE TABLE part PARTITION OF child DEFAULT; CREATE VIEW v AS SELECT count(*) FROM t; \
    CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END'; \
    CREATE TRIGGER g INSTEAD OF INSERT ON v FOR EACH ROW EXECUTE FUNCTION f()";

/// For each catalog, the columns that refer to it. One marked `?` may be zero.
const REFERENCES: [(&str, &str); 8] = [
    (
        "pg_type",
        "pg_class.reltype? pg_attribute.atttypid pg_type.typelem? pg_type.typarray? \
         pg_type.typbasetype? pg_proc.prorettype pg_proc.provariadic? pg_enum.enumtypid \
         pg_operator.oprleft? pg_operator.oprright pg_operator.oprresult pg_cast.castsource \
         pg_cast.casttarget pg_opclass.opcintype pg_sequence.seqtypid pg_constraint.contypid?",
    ),
    (
        "pg_class",
        "pg_type.typrelid? pg_attribute.attrelid pg_attrdef.adrelid pg_index.indexrelid \
         pg_index.indrelid pg_constraint.conrelid? pg_constraint.conindid? pg_constraint.confrelid? \
         pg_rewrite.ev_class pg_trigger.tgrelid pg_inherits.inhrelid pg_inherits.inhparent \
         pg_depend.classid pg_depend.refclassid pg_partitioned_table.partdefid?",
    ),
    (
        "pg_proc",
        "pg_am.amhandler pg_language.lanplcallfoid? pg_trigger.tgfoid pg_type.typinput \
         pg_type.typoutput pg_type.typreceive? pg_type.typsend?",
    ),
    ("pg_namespace", "pg_class.relnamespace pg_type.typnamespace pg_proc.pronamespace"),
    ("pg_am", "pg_class.relam? pg_opclass.opcmethod pg_opfamily.opfmethod"),
    ("pg_opfamily", "pg_opclass.opcfamily"),
    ("pg_language", "pg_proc.prolang"),
    ("pg_collation", "pg_attribute.attcollation? pg_type.typcollation?"),
];

#[test]
fn every_oid_leads_somewhere() {
    with_session(async |session| {
        session.run(SCHEMA).await;
        for (target, sources) in REFERENCES {
            for source in sources.split(' ') {
                let none = if source.ends_with('?') { "UNION SELECT 0" } else { "" };
                let (table, column) = source.trim_end_matches('?').split_once('.').unwrap();
                let lost = format!(
                    "SELECT count(*) > 0, count(*) FILTER (WHERE {column}::oid NOT IN \
                     (SELECT oid FROM {target} {none})) FROM {table}"
                );
                assert_eq!(session.ask(&lost).await, "t|0, SELECT 1", "{source}");
            }
        }
    });
}

#[test]
fn each_table_and_view_has_a_row_type_of_its_own() {
    with_session(async |session| {
        session.run(SCHEMA).await;
        let without = "SELECT count(*) FROM pg_class c WHERE relkind IN ('r', 'v', 'p', 'c') AND 1 <> \
            (SELECT count(*) FROM pg_type t WHERE t.oid = reltype AND typrelid = c.oid AND typname = relname)";
        assert_eq!(session.ask(without).await, "0, SELECT 1");
        assert_eq!(
            session.ask("SELECT count(*) - count(DISTINCT oid) FROM pg_type").await,
            "0, SELECT 1"
        );
        let kinds = "SELECT string_agg(relkind::text || ' ' || format_type(reltype, NULL), ', ' ORDER BY oid) \
            FROM pg_class WHERE relname IN ('pg_class', 'pg_roles', 'columns')";
        assert_eq!(
            session.ask(kinds).await,
            "r pg_class, v pg_roles, v information_schema.columns, SELECT 1"
        );
    });
}

#[test]
fn tables_have_estimates_of_their_live_rows() {
    with_session(async |session| {
        let figures = "SELECT n_live_tup, n_dead_tup, vacuum_count, last_analyze <= now() \
            FROM pg_stat_user_tables";
        session.run("CREATE TABLE t (id int PRIMARY KEY)").await;
        assert!(session.ask(figures).await.starts_with("0|0|0|"));
        session.run("INSERT INTO t SELECT generate_series(1, 5)").await;
        session.run("DELETE FROM t WHERE id = 1").await;
        assert!(session.ask(figures).await.starts_with("4|0|0|"));
        session.run("ANALYZE t").await;
        assert_eq!(session.ask(figures).await, "4|0|0|t, SELECT 1");
    });
}

#[test]
fn settings_and_views_are_described_truly() {
    with_session(async |session| {
        session.run(SCHEMA).await;
        session.run("SET lock_timeout = '2s'").await;
        let setting = "SELECT setting, reset_val, min_val, max_val FROM pg_settings \
            WHERE name = 'lock_timeout'";
        assert_eq!(session.ask(setting).await, "2000|0|0|2147483647, SELECT 1");
        let view =
            "SELECT is_trigger_insertable_into, is_trigger_updatable FROM information_schema.views";
        assert_eq!(session.ask(view).await, "YES|NO, SELECT 1");
    });
}

#[test]
fn a_column_that_is_never_filled_cannot_be_named() {
    with_session(async |session| {
        session.run(SCHEMA).await;
        for sql in [
            "SELECT ev_action FROM pg_rewrite",
            "SELECT 1 FROM pg_stat_database s WHERE s.blks_read > 0",
            "SELECT hits FROM pg_stat_database d(a, b, c, d, e, f, hits)",
            "SELECT blks_hit FROM (SELECT * FROM pg_stat_database) s",
            "WITH t AS (TABLE pg_stat_database) SELECT max(temp_files) FROM t",
            "CREATE VIEW help AS SELECT oprcom FROM pg_operator",
        ] {
            assert!(session.ask(sql).await.starts_with("ERROR:  0A000"), "{sql}");
        }
        assert_eq!(
            session.ask("SELECT count(*) FROM (SELECT * FROM pg_rewrite) r").await,
            "1, SELECT 1"
        );
    });
}

#[test]
fn the_figures_that_earlier_releases_gave_as_null_can_still_be_named() {
    with_session(async |session| {
        session.run(SCHEMA).await;
        for (columns, table) in [
            ("heap_blks_read, idx_blks_hit", "pg_statio_user_tables"),
            ("idx_blks_read", "pg_statio_all_indexes"),
            ("shared_blks_hit, temp_blks_written, wal_bytes", "pg_stat_statements"),
            ("n_mod_since_analyze, autoanalyze_count", "pg_stat_user_tables"),
            ("category, extra_desc", "pg_settings"),
        ] {
            let sql = format!("SELECT bool_and(ROW({columns}) IS NULL) FROM {table}");
            assert_eq!(session.ask(&sql).await, "t, SELECT 1", "{sql}");
        }
    });
}
