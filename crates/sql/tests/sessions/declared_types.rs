//! What the script of this name can't show: drivers' parameters, other sessions, and where PostgreSQL 15 differs.

use baton_sql::Request;

use crate::harness::{Cluster, bind, bytes, execute, parse, with_session};

#[test]
fn a_drivers_parameter_is_described_by_its_base_type_and_read_as_its_domain() {
    with_session(async |session| {
        session.run("CREATE DOMAIN code AS varchar(3); CREATE DOMAIN days AS interval day").await;
        session.run("CREATE DOMAIN cents AS numeric(10, 2)").await;
        let sql = "SELECT $1::code, $2::cents, $2 * 100, $3::days, $4::days[]";
        let describe = [parse("s", sql), Request::DescribeStatement(bytes("s")), Request::Sync];
        assert_eq!(session.exchange(describe).await[1], "<parameters [1043, 1700, 1186, 1187]>");
        for (code, answer) in
            [("EUR", "EUR|1.01|101.00|30 days|{\"30 days\"}, SELECT 1"), ("EURO", "ERROR:  22001")]
        {
            session.send([
                bind("", "s", &[code, "1.005", "30", "{30}"]),
                execute("", 0),
                Request::Sync,
            ]);
            assert_eq!(session.answer().await, answer);
        }
    });
}

#[test]
fn a_plan_follows_the_domains_of_a_records_fields() {
    with_session(async |session| {
        session.run("CREATE DOMAIN cents AS int").await;
        session.run("CREATE FUNCTION kind(cents) RETURNS text RETURN 'cents'").await;
        session.run("CREATE FUNCTION kind(int) RETURNS text RETURN 'int'").await;
        let body = "DECLARE r record; BEGIN EXECUTE $1 INTO r; RETURN kind(r.n); END";
        session
            .run(&format!("CREATE FUNCTION of(text) RETURNS text LANGUAGE plpgsql AS '{body}'"))
            .await;
        let both = "SELECT of('SELECT 1::cents AS n'), of('SELECT 1 AS n')";
        assert_eq!(session.ask(both).await, "cents|int, SELECT 1");
    });
}

#[test]
fn an_upsert_keeps_a_generated_value_and_default_computes_it() {
    with_session(async |session| {
        session.run("CREATE FUNCTION fee(int) RETURNS int IMMUTABLE RETURN 1").await;
        session.run("CREATE TABLE t (id int UNIQUE, n int, fee int GENERATED ALWAYS AS (fee(id)) STORED)").await;
        session.run("INSERT INTO t VALUES (1)").await;
        session.run("CREATE OR REPLACE FUNCTION fee(int) RETURNS int IMMUTABLE RETURN 2").await;
        let upsert = "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 0 RETURNING fee";
        assert_eq!(session.ask(upsert).await, "1, INSERT 0 1");
        assert_eq!(session.ask("UPDATE t SET fee = DEFAULT RETURNING fee").await, "2, UPDATE 1");
    });
}

#[test]
fn a_variable_and_a_new_label_of_its_type_do_not_wait_for_each_other() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let node = cluster.start_node(1).await;
        let (mut caller, mut changer) = futures::join!(node.connect(), node.connect());
        let call = "DO 'DECLARE it state := ''open''; BEGIN END'";
        changer.run("CREATE TYPE state AS ENUM ('open'); SET lock_timeout = 100").await;
        caller.run(&format!("SET lock_timeout = 100; BEGIN; {call}")).await;
        changer.run("BEGIN; ALTER TYPE state ADD VALUE 'held'").await;
        caller.run(&format!("COMMIT; {call}")).await;
    });
}

#[test]
fn a_procedures_output_may_be_declared_void() {
    with_session(async |session| {
        session
            .run("CREATE PROCEDURE pay(int, OUT rest int) LANGUAGE sql AS 'SELECT 100 - $1'")
            .await;
        let (statement, sql) = (bytes(""), bytes("CALL pay($1, $2)"));
        let parse = Request::Parse { statement, sql, param_types: vec![23, 2278] };
        session.send([parse, bind("", "", &["30", "0"]), execute("", 0), Request::Sync]);
        assert_eq!(session.answer().await, "70, CALL");
    });
}

#[test]
fn a_literal_of_a_polymorphic_call_keeps_its_domain_in_a_view_and_in_its_dump() {
    with_session(async |session| {
        session.run("CREATE DOMAIN cents AS numeric(10, 2)").await;
        session.run("CREATE TABLE t AS SELECT 1::cents AS c, '{1}'::cents[] AS list").await;
        let head = "CREATE FUNCTION share(anyelement, anyelement) RETURNS anyelement";
        session.run(&format!("{head} LANGUAGE plpgsql AS 'BEGIN RETURN $1 / $2; END'")).await;
        for call in [
            "share(c, '3')",
            "share((array_append(list, '1'))[2], 3::cents)",
            "share((list || '{1}')[2], 3::cents)",
            "share(lag(c, 1, '1') OVER (), 3::cents)",
        ] {
            session.run(&format!("CREATE VIEW v AS SELECT {call} FROM t")).await;
            session
                .run("DO $$ BEGIN EXECUTE 'CREATE VIEW w AS ' || pg_get_viewdef('v'); END $$")
                .await;
            assert_eq!(session.ask("SELECT * FROM v, w").await, "0.33|0.33, SELECT 1", "{call}");
            session.run("DROP VIEW v, w").await;
        }
    });
}
