//! What the audit log is given, and how it is kept from being flooded.

use std::sync::Arc;
use std::time::Duration;

use baton_sql::{AuditEntry, AuditLog, AuditSink};
use parking_lot::Mutex;

use crate::harness::*;
use crate::observing::guest;

/// It is behind while it has more than a hundred entries.
#[derive(Default)]
struct Entries(Mutex<Vec<String>>);

impl AuditSink for Entries {
    fn write(&self, entry: &AuditEntry<'_>) {
        self.0.lock().push(format!("{entry:?}"));
    }

    fn is_behind(&self) -> bool {
        self.0.lock().len() > 100
    }
}

impl Entries {
    fn take(&self) -> Vec<String> {
        std::mem::take(&mut self.0.lock())
    }

    async fn of(&self, session: &mut Connection, sql: &str) -> String {
        self.take();
        session.ask(sql).await;
        self.take().join("\n")
    }
}

/// The session is that of a role which may read `card` but not `closed`, under this `log_statement`.
fn audited(setting: &'static str, test: impl AsyncFnOnce(&Entries, &mut Connection) + 'static) {
    baton_simhost::run(1, async move {
        let (node, entries) = (Cluster::new().start_node(1).await, Arc::new(Entries::default()));
        node.engine.audit_to(AuditLog(entries.clone()));
        let setup = format!(
            "CREATE USER guest; ALTER ROLE guest SET log_statement = '{setting}';
            CREATE TABLE card (number text); CREATE TABLE closed (note text); CREATE SEQUENCE invoice;
            CREATE SCHEMA hidden; GRANT ALL ON card, invoice TO guest"
        );
        node.connect().await.run(&setup).await;
        test(&entries, &mut guest(&node).await).await;
    });
}

#[test]
fn no_denial_makes_a_long_entry() {
    audited("none", async |entries, session| {
        let name = vec!["a".repeat(63); 4096].join(".");
        let found = entries.of(session, &format!("ALTER ROLE guest SET {name} = 1")).await;
        assert!(found.contains("\"denied\"") && found.len() < 40 << 10, "{} bytes", found.len());
    });
}

#[test]
fn an_entrys_list_of_many_tables_is_short_and_hides_none() {
    audited("all", async |entries, session| {
        let names = Vec::from_iter((0..400).map(|n| format!("{}{n}", "t".repeat(60))));
        for name in &names {
            session.run(&format!("CREATE TEMPORARY TABLE {name} ()")).await;
            entries.take();
        }
        let card = session.ask("SELECT 'card'::regclass::oid").await;
        let card = format!("\"{}\"", card.trim_end_matches(", SELECT 1"));
        let sql = format!("TABLE {} UNION ALL SELECT FROM card", names.join(" UNION ALL TABLE "));
        let found = entries.of(session, &sql).await;
        let (_, found) = found.split_once("relations: ").unwrap();
        assert!(found.len() < 12 << 10, "{} bytes", found.len());
        assert!(found.contains(&card) || found.contains("public.card"), "{found}");
    });
}

#[test]
fn a_session_that_outruns_the_log_waits_for_it() {
    let repeated = |body| format!("DO $$BEGIN FOR i IN 1..300 LOOP {body} END LOOP; END$$");
    let caught = "BEGIN PERFORM FROM closed; EXCEPTION WHEN OTHERS THEN END;";
    let parses = (0..300).flat_map(|_| [parse("", "TABLE hidden.t"), baton_sql::Request::Sync]);
    for (requests, exchanges) in [
        (vec![query(&"TABLE card;".repeat(300))], 1),
        (vec![query(&"SET work_mem = 64;".repeat(300))], 1),
        (vec![query(&repeated("PERFORM FROM card;"))], 1),
        (vec![query(&repeated(caught))], 1),
        (parses.collect(), 300),
    ] {
        audited("all", async move |entries, session| {
            entries.take();
            session.send(requests);
            let mut count = 0;
            for _ in 0..8 {
                baton_host::sleep(Duration::from_secs(1)).await;
                let taken = entries.take();
                assert!(taken.len() < 150, "{} entries like {}", taken.len(), taken[0]);
                count += taken.len();
            }
            assert!(count >= 300, "{count} entries");
            for _ in 0..exchanges {
                session.until_ready().await;
            }
        });
    }
}

#[test]
fn a_long_statement_is_entered_with_what_it_reads_or_with_its_end() {
    audited("all", async |entries, session| {
        let query = format!("SELECT {} FROM card", vec!["number || number"; 1500].join(", "));
        for sql in [
            format!("BEGIN; DECLARE c CURSOR FOR {query}; COMMIT"),
            format!("COPY ({query}) TO STDOUT"),
            format!("PREPARE p AS {query}; EXECUTE p"),
            "CREATE TEMP TABLE mine AS TABLE card".into(),
        ] {
            assert!(entries.of(session, &sql).await.contains("public.card"), "{}", &sql[..30]);
        }
        let grant = format!("GRANT ALL ON {} TO public", vec!["mine"; 5000].join(", "));
        let found = entries.of(session, &grant).await;
        assert!(found.contains("/* cut */") && found.contains("mine TO public"));
    });
}

#[test]
fn a_built_in_function_with_effects_counts_as_a_change() {
    audited("mod", async |entries, session| {
        assert!(entries.of(session, "SELECT setval('invoice', 7)").await.contains("setval"));
        assert_eq!(entries.of(session, "SELECT now() FROM card").await, "");
    });
}

#[test]
fn a_denial_is_entered_with_its_own_statement() {
    audited("none", async |entries, session| {
        let found = entries.of(session, "SET LOCAL app.key = \"hunter2\"; TABLE closed").await;
        assert!(found.contains("Some(\"TABLE closed\")") && !found.contains("hunter2"), "{found}");
        let long = format!("INSERT INTO closed VALUES ('{}')", "x".repeat(2000));
        assert!(entries.of(session, &long).await.contains("INSERT INTO closed VALUES ($1)"));
        let caught = "DO $$BEGIN PERFORM FROM closed; EXCEPTION WHEN OTHERS THEN END$$";
        assert!(entries.of(session, caught).await.contains("permission denied for table closed"));
    });
}
