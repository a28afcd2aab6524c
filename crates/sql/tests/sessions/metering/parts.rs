//! A large catalog's system tables are made in many parts, which together have each row once.

use super::list;
use crate::harness::Cluster;

#[test]
fn every_object_of_a_large_catalog_is_listed_once() {
    baton_simhost::run(1, async {
        let mut session = Cluster::with_large_journal().start_node(1).await.connect().await;
        let columns = list(200, ",", |n| format!("c{n} int"));
        let checks = list(1100, ",", |n| format!("CONSTRAINT k{n} CHECK (true)"));
        let objects = list(40, ";", |n| {
            format!(
                "CREATE TABLE t{n} (id serial PRIMARY KEY, up int REFERENCES t{n}, {columns});
                 CREATE VIEW v{n} AS TABLE t{n}; CREATE POLICY p ON t{n} USING (id > 0);
                 CREATE FUNCTION f{n}() RETURNS TABLE ({columns}) LANGUAGE plpgsql AS 'BEGIN END';
                 CREATE TYPE e{n} AS ENUM ('a', 'b'); COMMENT ON TYPE e{n} IS 'ours';
                 COMMENT ON TABLE t{n} IS 'ours'; COMMENT ON FUNCTION f{n} IS 'ours'"
            )
        });
        session.run(&objects).await;
        session.run(&format!("CREATE TABLE checked ({checks})")).await;
        session
            .run(&format!(
                "CREATE DOMAIN strict int {}",
                checks.replace(',', " ").replace('k', "kd")
            ))
            .await;
        session.run(&list(1030, ";", |n| format!("CREATE TYPE more{n} AS ENUM ('c')"))).await;

        for (rows, count) in [
            ("pg_class WHERE oid > 16383", 161),
            ("pg_attribute WHERE attrelid > 16383 AND attname = 'c199'", 80),
            ("pg_constraint WHERE contype = 'c'", 2200),
            ("information_schema.check_constraints WHERE constraint_name ~ '^k'", 2200),
            ("pg_constraint WHERE contype IN ('p', 'f')", 80),
            ("pg_type WHERE typtype IN ('e', 'd')", 1071),
            ("(SELECT DISTINCT oid FROM pg_enum) labels", 1110),
            ("pg_description WHERE description = 'ours'", 120),
            ("pg_proc WHERE oid > 16383", 40),
            ("pg_policies", 40),
            ("pg_views WHERE schemaname = 'public'", 40),
            ("pg_stat_user_tables", 41),
        ] {
            let answer = session.ask(&format!("SELECT count(*) FROM {rows}")).await;
            assert_eq!(answer, format!("{count}, SELECT 1"), "{rows}");
        }
        let tables = "SELECT string_agg(oid::regclass::text, ' ') FROM pg_class WHERE oid < 16384";
        let tables = session.ask(tables).await;
        for table in tables.strip_suffix(", SELECT 1").unwrap().split(' ') {
            let all = format!(
                "SELECT string_agg(quote_ident(attname), ',') FROM pg_attribute
                 WHERE attrelid = '{table}'::regclass AND attnum BETWEEN 1 AND 8"
            );
            let (all, mut filled) = (session.ask(&all).await.replace(", SELECT 1", ""), Vec::new());
            for column in all.split(',') {
                let answer = session.ask(&format!("SELECT {column} FROM {table} LIMIT 0")).await;
                filled.extend((answer == "SELECT 0").then_some(column));
            }
            let columns = filled.join(",");
            let repeats =
                format!("SELECT count(*) - count(DISTINCT ROW({columns})::text) FROM {table}");
            assert_eq!(session.ask(&repeats).await, "0, SELECT 1", "{table}");
        }
    });
}
