//! The stream names each row by a true key.

use crate::feed::{drain, published};
use crate::harness::*;

const MEMBER: &str = "CREATE TABLE member (email text NOT NULL, visits int NOT NULL);
    CREATE UNIQUE INDEX by_email ON member (email);
    ALTER TABLE member REPLICA IDENTITY USING INDEX by_email";

#[test]
fn a_column_of_the_replica_identity_cannot_be_made_to_take_nulls() {
    with_session(async |session| {
        session.run(MEMBER).await;
        session
            .run(
                "CREATE TABLE m (k int NOT NULL) PARTITION BY LIST (k);
                CREATE TABLE m1 PARTITION OF m DEFAULT; CREATE UNIQUE INDEX by_k ON m1 (k);
                ALTER TABLE m1 REPLICA IDENTITY USING INDEX by_k",
            )
            .await;
        for column in ["member ALTER email", "m ALTER k"] {
            let answer = session.ask(&format!("ALTER TABLE {column} DROP NOT NULL")).await;
            assert_eq!(answer, "ERROR:  42P16", "{column}");
        }
        session.run("ALTER TABLE member ALTER visits DROP NOT NULL").await;
        session.run("ALTER TABLE member REPLICA IDENTITY FULL").await;
        session.run("ALTER TABLE member ALTER email DROP NOT NULL").await;
    });
}

/// Release 0.9.0 made such tables.
#[test]
fn an_identity_that_takes_nulls_already_gives_way_to_the_whole_row() {
    with_bug(Some("identity-may-take-nulls"), async {
        let schema = format!(
            "{MEMBER}; ALTER TABLE member ALTER email DROP NOT NULL;
            INSERT INTO member VALUES (NULL, 1), (NULL, 2)"
        );
        let (node, _, mut session) = published(&Cluster::new(), &schema).await;
        session.run("DELETE FROM member WHERE visits = 2").await;
        assert_eq!(drain(&node).await, "{ member(*email,*visits) -member:-|2 }");
        session.run("DELETE FROM member").await;
        drain(&node).await;
        session.run("ALTER TABLE member ALTER email SET NOT NULL").await;
        session.run("INSERT INTO member VALUES ('a', 3)").await;
        assert_eq!(drain(&node).await, "{ member(*email,visits) +member:a|3 }");
    });
}

/// Its scans may not rely on `NOT NULL`, but its writes do.
#[test]
fn a_snapshot_that_is_older_than_the_definition_names_rows_by_the_same_key() {
    baton_simhost::run(1, async {
        let schema = format!("{MEMBER}; INSERT INTO member VALUES ('a', 1)");
        let (node, other, mut session) = published(&Cluster::new(), &schema).await;
        session.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
        other.connect().await.run("ALTER TABLE member ALTER visits SET DEFAULT 0").await;
        session.run("DELETE FROM member WHERE email = 'a'; COMMIT").await;
        assert_eq!(drain(&node).await, "{ member(*email,visits) -member:a|- }");
    });
}
