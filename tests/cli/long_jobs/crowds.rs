//! Large catalogs are read and changed in short stretches, which the harness checks as each node ends.

use postgres::Client;

use crate::harness::{Cluster, number};

pub fn list(length: usize, separator: &str, item: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..length).map(item)).join(separator)
}

fn make(client: &mut Client, count: usize, statement: impl Fn(usize) -> String) {
    client.batch_execute(&list(count, ";", statement)).unwrap();
}

#[test]
fn a_member_of_many_roles_lists_the_tables() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE ROLE web").unwrap();
    make(&mut client, 1000, |n| format!("CREATE ROLE tenant{n} ROLE web"));
    make(&mut client, 1000, |n| format!("CREATE TABLE t{n} (id int)"));
    client.batch_execute("GRANT SELECT ON t7 TO tenant999; SET ROLE web").unwrap();
    let count = "SELECT count(*) FROM information_schema.tables WHERE table_schema = 'public'";
    assert_eq!(number(&mut client, count), 1);
    client.batch_execute("RESET ROLE; REVOKE tenant999 FROM web; SET ROLE web").unwrap();
    assert_eq!(number(&mut client, count), 0);
}

#[test]
fn a_million_grants_behind_many_schemas_are_listed() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    make(&mut client, 150, |n| format!("CREATE ROLE clerk{n}"));
    make(&mut client, 1000, |n| format!("CREATE SCHEMA s{n}"));
    make(&mut client, 1000, |n| format!("CREATE TABLE s999.t{n} (id int)"));
    let clerks = list(150, ",", |n| format!("clerk{n}"));
    client.batch_execute(&format!("GRANT ALL ON ALL TABLES IN SCHEMA s999 TO {clerks}")).unwrap();
    let count =
        "SELECT count(*) FROM information_schema.table_privileges WHERE table_schema = 's999'";
    assert_eq!(number(&mut client, count), 1000 * 151 * 7);
}

#[test]
fn tables_with_grants_on_all_their_columns_change_their_owner() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE ROLE first; CREATE ROLE second; CREATE ROLE stranger").unwrap();
    make(&mut client, 40, |n| format!("CREATE ROLE clerk{n}"));
    let (columns, clerks) =
        (list(1600, ",", |n| format!("c{n}")), list(40, ",", |n| format!("clerk{n}")));
    make(&mut client, 2, |n| {
        format!(
            "CREATE TABLE t{n} ({} int); ALTER TABLE t{n} OWNER TO first;
             GRANT SELECT ({columns}) ON t{n} TO {clerks}",
            columns.replace(',', " int,")
        )
    });
    client
        .batch_execute("REASSIGN OWNED BY first TO second; ALTER TABLE t0 OWNER TO clerk0")
        .unwrap();
    let count = "SELECT count(*) FROM information_schema.columns WHERE table_schema = 'public'";
    for (role, expected) in [("clerk39", 3200), ("second", 1600), ("first", 0)] {
        client.batch_execute(&format!("SET ROLE {role}")).unwrap();
        assert_eq!(number(&mut client, count), expected, "{role}");
    }
}

#[test]
fn no_huge_key_is_guessed_for_a_call() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect(0);
    let definitions = "CREATE TABLE voucher (code text PRIMARY KEY);
        CREATE FUNCTION issue(batch text, width int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            IF width > 20 THEN RAISE 'too wide'; END IF;
            FOR n IN 1..16 LOOP INSERT INTO voucher VALUES (lpad(batch || n, width, '0')); END LOOP;
        END $$";
    client.batch_execute(definitions).unwrap();
    let call = client.prepare("SELECT issue($1, $2)").unwrap();
    for n in 0..12 {
        client.execute(&call, &[&format!("b{n}-"), &(10 + n % 3)]).unwrap();
    }
    let error = client.execute(&call, &[&"x", &60_000_000]).unwrap_err();
    assert_eq!(error.code().map(|it| it.code()), Some("P0001"), "{error:?}");
}

#[test]
fn an_argument_is_not_guessed_to_be_a_value_of_another_type() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect(0);
    let definitions = "CREATE TABLE request (kind text, body json); CREATE INDEX ON request (kind);
        CREATE FUNCTION take(body text) RETURNS void LANGUAGE plpgsql AS $$
        DECLARE doc json := body;
        BEGIN INSERT INTO request VALUES (json_typeof(doc), doc); END $$";
    client.batch_execute(definitions).unwrap();
    let call = client.prepare("SELECT take($1)").unwrap();
    for n in 0..12 {
        client.execute(&call, &[&format!("[{n}]")]).unwrap();
    }
    let error = client.execute(&call, &[&""]).unwrap_err();
    assert_eq!(error.code().map(|it| it.code()), Some("22P02"), "{error:?}");
}
