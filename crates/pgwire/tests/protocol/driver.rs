//! An unmodified driver, tokio-postgres, which uses the extended protocol and binary values.

use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use baton_pgwire::Config;
use bytes::Bytes;
use futures::{FutureExt, SinkExt, TryStreamExt};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, NoTls};

use crate::{PASSWORD, with_server};

async fn connect(address: SocketAddr) -> Client {
    let socket = baton_host::connect(address).await.unwrap();
    let mut config = tokio_postgres::Config::new();
    config.user("baton").password(PASSWORD).dbname("baton");
    let (client, connection) = config.connect_raw(socket, NoTls).await.unwrap();
    baton_host::spawn(connection.map(drop));
    client
}

fn with_table(test: impl AsyncFnOnce(Client, SocketAddr) + 'static) {
    with_server(Config::default(), async move |address| {
        let client = connect(address).await;
        client.batch_execute("CREATE TABLE t (k bigint PRIMARY KEY, v text)").await.unwrap();
        test(client, address).await;
    });
}

#[test]
fn pipelined_statements_carry_nulls_and_large_values() {
    with_table(async |client, _| {
        let insert = client.prepare("INSERT INTO t VALUES ($1, $2)").await.unwrap();
        let rows = [(1i64, None), (2, Some(String::new())), (3, Some("é".repeat(500_000)))];
        let inserts = rows.iter().map(async |(k, v)| client.execute(&insert, &[k, v]).await);
        assert_eq!(futures::future::try_join_all(inserts).await.unwrap(), [1, 1, 1]);
        let found = client.query("SELECT k, v FROM t ORDER BY k", &[]).await.unwrap();
        assert!(found.iter().map(|row| (row.get(0), row.get(1))).eq(rows));
    });
}

#[test]
fn a_unique_violation_shows_its_key_only_to_a_role_that_may_read_it() {
    with_table(async |client, _| {
        let prepare =
            "INSERT INTO t VALUES (1), (2); CREATE ROLE writer; GRANT UPDATE ON t TO writer";
        client.batch_execute(prepare).await.unwrap();
        for (role, detail) in [("baton", Some("Key (k)=(1) already exists.")), ("writer", None)] {
            let update = format!("SET ROLE {role}; UPDATE t SET k = 1");
            let error = client.batch_execute(&update).await.unwrap_err();
            let error = error.as_db_error().unwrap();
            assert_eq!((error.detail(), error.constraint()), (detail, Some("t_pkey")));
        }
    });
}

#[test]
fn an_error_carries_its_fields() {
    with_table(async |client, _| {
        let error = client.execute("INSERT INTO t VALUES (1), (1)", &[]).await.unwrap_err();
        let error = error.as_db_error().unwrap();
        assert_eq!(error.code(), &SqlState::UNIQUE_VIOLATION);
        assert_eq!((error.table(), error.constraint()), (Some("t"), Some("t_pkey")));
        assert_eq!(error.detail(), Some("Key (k)=(1) already exists."));
    });
}

#[test]
fn a_broken_constraint_names_the_schema_of_its_table() {
    with_table(async |client, _| {
        let prepare = "CREATE SCHEMA s; CREATE TABLE s.u (a int UNIQUE, b int, c int);
            INSERT INTO s.u VALUES (1, 1), (2, 1)";
        client.batch_execute(prepare).await.unwrap();
        for sql in [
            "INSERT INTO s.u VALUES (1)",
            "CREATE UNIQUE INDEX ON s.u (b)",
            "ALTER TABLE s.u ADD CHECK (a = b)",
            "ALTER TABLE s.u ALTER c SET NOT NULL",
        ] {
            let error = client.batch_execute(sql).await.unwrap_err();
            let error = error.as_db_error().unwrap();
            assert_eq!((error.schema(), error.table()), (Some("s"), Some("u")), "{sql}");
        }
    });
}

#[test]
fn a_portal_gives_its_rows_in_portions() {
    with_table(async |mut client, _| {
        let transaction = client.transaction().await.unwrap();
        let portal = transaction.bind("SELECT generate_series(1, 5)", &[]).await.unwrap();
        for expected in [&[1, 2][..], &[3, 4], &[5], &[]] {
            let rows = transaction.query_portal(&portal, 2).await.unwrap();
            assert_eq!(rows.iter().map(|row| row.get(0)).collect::<Vec<i32>>(), expected);
        }
    });
}

#[test]
fn copy_out_returns_what_copy_in_took() {
    with_table(async |client, _| {
        let data: String = (0..20_000).map(|k| format!("{k}\tvalue {k}\n")).collect();
        let mut sink = pin!(client.copy_in("COPY t FROM STDIN").await.unwrap());
        sink.send(Bytes::from(data.clone())).await.unwrap();
        assert_eq!(sink.finish().await.unwrap(), 20_000);
        let out = client.copy_out("COPY t TO STDOUT").await.unwrap();
        assert!(out.try_collect::<Vec<_>>().await.unwrap().concat() == data.as_bytes());
    });
}

#[test]
fn a_waiting_statement_can_be_cancelled() {
    with_table(async |holder, address| {
        holder.batch_execute("BEGIN; INSERT INTO t VALUES (1)").await.unwrap();
        let waiter = connect(address).await;
        let cancel = async {
            baton_host::sleep(Duration::from_millis(100)).await;
            let socket = baton_host::connect(address).await.unwrap();
            waiter.cancel_token().cancel_query_raw(socket, NoTls).await.unwrap();
        };
        let (outcome, ()) = futures::join!(waiter.execute("INSERT INTO t VALUES (1)", &[]), cancel);
        assert_eq!(outcome.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
        assert_eq!(waiter.execute("INSERT INTO t VALUES (2)", &[]).await.unwrap(), 1);
    });
}
