//! The way back, which is a move in the other direction that needs no copy.
//!
//! Its slot is made on the target before the cut-over commits, and so before any client writes there. Its record is
//! made on the source only afterwards, so nothing is applied there unless the first move is over.

use std::collections::BTreeSet;

use baton_pgoutput::Lsn;

use crate::client::{Connection, Purpose};
use crate::progress::{Phase, Progress, name_of};
use crate::source::{self, Snapshot};
use crate::sql::{Name, literal};
use crate::table::Shapes;
use crate::{Follower, Result, catalog, record, schema};

/// Makes the publication and the slot, unless the source can't be written to. `back` has the sides swapped.
pub async fn prepare(back: &Follower, id: i32) -> Result<()> {
    match back.writer(None).await {
        Err(failure) if failure.is_passing() => return Err(failure),
        Err(failure) => {
            return back.conclude(format_args!("note: no way back is kept, since {failure}"));
        }
        Ok(mut target) => record::exists(&mut target)
            .await
            .map_err(|it| it.during("preparing the way back, whose target is the old database"))?,
    };
    let mut source = back.source.connect(Purpose::Reading).await?;
    let version = source::version(&mut source).await?;
    source::run_own_ddl(&mut source, &source::create_publication(&name_of(id), version)).await?;
    Snapshot::of_slot(back, Some(&name_of(id))).await.map(drop)
}

/// Whether the old source has its record.
pub async fn is_open(old: &mut Connection, id: i32) -> Result<bool> {
    match Progress::read(old).await {
        Err(failure) if failure.is_passing() => Err(failure),
        ending => {
            Ok(ending
                .is_ok_and(|it| it.is_some_and(|it| it.id == id && it.phase != Phase::Finished)))
        }
    }
}

/// Makes the record, unless that has been done. False if no way back was prepared. The `doubtful` tables have
/// been written to since the cut-over.
pub async fn open(back: &Follower, id: i32, doubtful: &BTreeSet<Name>) -> Result<bool> {
    let mut source = back.source.connect(Purpose::Reading).await?;
    let Some(position) = source::slot(&mut source, id).await? else { return Ok(false) };
    let (identity, mut target) = (source::identity(back).await?, back.writer(None).await?);
    target.run("BEGIN").await?;
    match Progress::read(&mut target).await? {
        Some(made) if made.id == id && made.phase != Phase::Finished => return Ok(true),
        Some(_) => drop(target.run("DROP SCHEMA baton_follow CASCADE").await?),
        None => {}
    }
    Progress::create(&mut target, &identity).await?;
    target.run(&format!("UPDATE baton_follow.progress SET id = {id}")).await?;
    let publication = source::publication(&mut source, id).await?;
    let position: Lsn = position.parse()?;
    let progress =
        Progress { id, source: identity, phase: Phase::Following, epoch: 0, publication, position };
    progress.store(&mut target).await?;
    record_tables(back, &mut source, &mut target, doubtful).await?;
    schema::record_target_versions(&mut target).await?;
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
    doubtful: &BTreeSet<Name>,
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
        let pairing = shapes.pairing(&name);
        let storage = if doubtful.contains(&name) { String::new() } else { storage };
        let [schema, name, storage] = [name.schema, name.name, storage].map(literal);
        let row = format!(
            "INSERT INTO baton_follow.tables VALUES ({oid}, {schema}, {name}, 0, {storage}, {pairing})"
        );
        target.run(&row).await?;
    }
    Ok(())
}
