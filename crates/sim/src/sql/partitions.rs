//! Partitioned tables: the registers, whose history is checked as always, and parcels. Those move
//! from partition to partition under a policy, while one more partition comes and goes.

use std::rc::Rc;

use baton_host::sleep;
use baton_simhost::random::{below, millis, one_in, pick};

use super::session::{Session, number};
use super::statement::SCHEMA;
use super::{Failure, Query, connect};
use crate::checks::Checker;
use crate::cluster::Cluster;

/// The carrier sees parcels 0 and 1, and those in the spare month.
const PARCELS: &str = "
    CREATE TABLE parcels (id int, month int, hops bigint DEFAULT 0, PRIMARY KEY (id, month))
        PARTITION BY LIST (month);
    CREATE TABLE month_0 PARTITION OF parcels FOR VALUES IN (0);
    CREATE TABLE month_1 PARTITION OF parcels FOR VALUES IN (1);
    CREATE TABLE month_2 PARTITION OF parcels FOR VALUES IN (2, 3);
    CREATE INDEX parcels_by_hops ON parcels (hops);
    INSERT INTO parcels VALUES (0, 0), (1, 0), (2, 0);
    CREATE FUNCTION count_parcels() RETURNS bigint STABLE LANGUAGE sql
        AS 'SELECT count(*) FROM parcels';
    CREATE ROLE carrier;
    GRANT ALL ON parcels TO carrier;
    ALTER TABLE parcels ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON parcels USING (id <> 2)";

/// Each may find the spare month in a state that doesn't suit it.
const TURNS: &[&str] = &[
    "CREATE TABLE spare (LIKE parcels INCLUDING DEFAULTS)",
    "INSERT INTO spare VALUES (9, 9)",
    "ALTER TABLE parcels ATTACH PARTITION spare FOR VALUES IN (9)",
    "ALTER TABLE parcels DETACH PARTITION spare CONCURRENTLY",
    "ALTER TABLE parcels DETACH PARTITION spare FINALIZE",
    "ALTER TABLE parcels DETACH PARTITION spare",
    "DROP TABLE spare",
];

pub(super) fn schema(registers: u64) -> Vec<String> {
    let bounds = [
        "FOR VALUES FROM (0) TO (1)",
        &format!("FOR VALUES FROM (2) TO ({})", registers / 2 + 3),
        "DEFAULT",
    ];
    let parts = bounds
        .iter()
        .enumerate()
        .map(|(n, bound)| format!("CREATE TABLE part_{n} PARTITION OF registers {bound}"));
    let others = SCHEMA[1..].iter().copied().chain(PARCELS.split(';')).map(str::to_owned);
    [format!("{} PARTITION BY RANGE (key)", SCHEMA[0])]
        .into_iter()
        .chain(parts)
        .chain(others)
        .collect()
}

pub async fn turn_months(cluster: Rc<Cluster>) {
    while cluster.pace.turn().await {
        let mut session = connect(&cluster, None).await;
        for sql in TURNS.iter().filter(|_| !one_in(4)) {
            // The session has judged the error.
            let _ = session
                .query(&Query::new(*sql), &["42P07", "42P01", "42809", "23505", "55000"])
                .await;
            sleep(millis(0..10)).await;
        }
    }
}

pub async fn carry_parcels(cluster: Rc<Cluster>) {
    let mut hops = [0; 2];
    while cluster.pace.turn().await {
        // The session has judged its error, and hanging up rolls back the rest.
        let _ = carry(&cluster, &mut connect(&cluster, None).await, &mut hops).await;
    }
}

/// `hops` has each parcel's count after this client's last confirmed move of it.
async fn carry(
    cluster: &Cluster,
    session: &mut Session,
    hops: &mut [u64; 2],
) -> Result<(), Failure> {
    let mut ask = async |sql: &str| session.query(&Query::new(sql), &[]).await;
    ask("SET ROLE carrier").await?;
    while cluster.pace.turn().await && !one_in(20) {
        let id = below(2);
        let moved = ask(&format!(
            "UPDATE parcels SET month = (month + 1) % 4, hops = hops + 1 WHERE id = {id} RETURNING hops"
        )).await?;
        match &moved[..] {
            [row] if number(&row[0]) > hops[id] => hops[id] = number(&row[0]),
            _ => cluster.report(
                Checker::Isolation
                    .violation(format!("after {hops:?} hops, parcel {id} made {moved:?}")),
            ),
        }
        if one_in(4) {
            let counts = "SELECT (SELECT count(*) FROM parcels), count_parcels()";
            ask(&format!("BEGIN ISOLATION LEVEL {}", pick(&["READ COMMITTED", "SERIALIZABLE"])))
                .await?;
            ask(&format!("DECLARE counts CURSOR FOR {counts}")).await?;
            sleep(millis(0..20)).await;
            for row in [ask(counts).await?, ask("FETCH counts").await?].concat() {
                if row[0] != row[1] {
                    let found = format!("a query and its stable function counted {row:?} parcels");
                    cluster.report(Checker::Isolation.violation(found));
                }
            }
            ask("COMMIT").await?;
        }
        if one_in(3) {
            let source = pick(&["parcels", "(SELECT * FROM parcels WHERE hops >= 0 OFFSET 0) p"]);
            let audit =
                format!("SELECT id, hops FROM {source} WHERE month IN (hops % 4, 9) ORDER BY id");
            ask("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
            let first = ask(&audit).await?;
            sleep(millis(0..20)).await;
            let again = ask(&audit).await?;
            if first != again
                || first.iter().map(|row| number(&row[0])).filter(|id| *id != 9).ne(0..2)
            {
                cluster.report(Checker::Isolation.violation(format!(
                    "a report found the parcels {first:?}, and then {again:?}"
                )));
            }
            ask("COMMIT").await?;
        }
    }
    let forge = Query::new("UPDATE parcels SET id = 2, month = 1 WHERE id = 0");
    if session.query(&forge, &["42501"]).await.is_ok() {
        cluster.report(Checker::Constraints.violation("a parcel escaped its policy"));
    }
    Ok(())
}
