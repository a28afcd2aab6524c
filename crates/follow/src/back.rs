//! The way back, which is a move in the other direction that needs no copy.
//!
//! Its slot is made on the target before the cut-over commits, and so before any client writes there. Its record is
//! made on the source only afterwards, so nothing is applied there unless the first move is over.

use baton_pgoutput::Lsn;

use crate::client::{Connection, Purpose};
use crate::progress::{Phase, Progress};
use crate::source::{self, Snapshot};
use crate::sql::literal;
use crate::table::Shapes;
use crate::{Follower, Result, catalog, schema};

/// Makes the publication and the slot, unless the source can't be written to. `back` has the sides swapped.
pub async fn prepare(back: &Follower, progress: &Progress) -> Result<()> {
    source::release(back, progress).await?;
    match back.writer(None).await {
        Err(failure) if failure.is_passing() => return Err(failure),
        Err(failure) => {
            return back.conclude(format_args!("note: no way back is kept, since {failure}"));
        }
        Ok(_) => {}
    }
    let mut source = back.source.connect(Purpose::Reading).await?;
    let version = source::version(&mut source).await?;
    source.run(&source::create_publication(&progress.name(), version)).await?;
    Snapshot::of_slot(back, Some(&progress.name())).await.map(drop)
}

/// Makes the record, unless that has been done. False if no way back was prepared.
pub async fn open(back: &Follower, forward: &Progress) -> Result<bool> {
    let mut source = back.source.connect(Purpose::Reading).await?;
    let name = forward.name();
    let slot = format!(
        "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = '{name}' AND database = current_database()"
    );
    let Some([position]) = source.rows(&slot).await?.pop() else { return Ok(false) };
    let (identity, mut target) = (source::identity(back).await?, back.writer(None).await?);
    target.run("BEGIN").await?;
    match Progress::read(&mut target).await? {
        Some(made) if made.id == forward.id && made.phase != Phase::Finished => return Ok(true),
        Some(_) => drop(target.run("DROP SCHEMA baton_follow CASCADE").await?),
        None => {}
    }
    Progress::create(&mut target, &identity).await?;
    target.run(&format!("UPDATE baton_follow.progress SET id = {}", forward.id)).await?;
    let publication = source::publication(&mut source, forward).await?;
    let (id, position): (_, Lsn) = (forward.id, position.parse()?);
    let progress =
        Progress { id, source: identity, phase: Phase::Following, epoch: 0, publication, position };
    progress.store(&mut target).await?;
    record_tables(back, &mut source, &mut target).await?;
    target.run("SET LOCAL search_path = ''").await?;
    for difference in schema::new_differences(&mut source, &mut target).await? {
        target
            .run(&format!("INSERT INTO baton_follow.accepted VALUES ({})", literal(difference)))
            .await?;
    }
    target.run("COMMIT").await.map(|_| true)
}

/// Also says which of them can't be written to as they are.
async fn record_tables(
    back: &Follower,
    source: &mut Connection,
    target: &mut Connection,
) -> Result<()> {
    source.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
    let (tables, mut shapes) =
        (catalog::tables(source).await?, Shapes::read(source, target).await?);
    source.run("ROLLBACK").await?;
    let stand_ins = shapes.stand_ins();
    shapes.admit(&stand_ins);
    for (table, column) in stand_ins {
        let row = format!(
            "INSERT INTO baton_follow.stand_ins SELECT attrelid, attnum FROM pg_catalog.pg_attribute
             WHERE attrelid = {}::regclass AND attname = {}",
            literal(table),
            literal(column)
        );
        target.run(&row).await?;
    }
    for table in tables {
        if let Err(difference) = shapes.table(&table) {
            back.say(format_args!(
                "note: the way back, whose target is the old database, will stop until this is mended: {difference}"
            ));
        }
        let catalog::Listed { oid, name, storage, .. } = table;
        let [schema, name, storage] = [name.schema, name.name, storage].map(literal);
        let row = format!(
            "INSERT INTO baton_follow.tables VALUES ({oid}, {schema}, {name}, 0, {storage})"
        );
        target.run(&row).await?;
    }
    Ok(())
}
