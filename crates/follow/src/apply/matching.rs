//! Finds the target's table for a description in the stream.
//!
//! Names lead there, but DDL can give a name to another table or column, and reaches the two sides at different
//! times. So the record pairs each of the source's tables with one of the target's, and their columns too.

use crate::catalog::{self, Column, FIRST_NAMED_TYPE, Kind, Shape};
use crate::client::Connection;
use crate::failure::stop;
use crate::pairs::{MEND, Pair, Pairs};
use crate::sql::{list, literal, parse, quote};
use crate::table::{Described, Table};
use crate::{Failure, Result};

/// `None` if the source has since dropped the table, and the target has none for it. Otherwise it is locked, and
/// comes with its version.
pub async fn find(
    source: &mut Connection,
    target: &mut Connection,
    described: &Described,
) -> Result<Option<(Table, String)>> {
    let Described { oid, name, .. } = described;
    let now = Shape::by_oid(source, *oid).await?;
    let sql =
        format!("SELECT target_oid, columns FROM baton_follow.tables WHERE source_oid = {oid}");
    let record = target.rows::<2>(&sql).await?.pop();
    let [paired, pairs] = record.clone().unwrap_or_default();
    let own = catalog::name_of(target, &paired).await?;
    // With no counterpart yet, a name that the table has since given up could be another's by now.
    let name = match &now {
        _ if own.is_some() || record.is_some() && paired.is_empty() => name,
        Some((now, _)) => now,
        None => return Ok(None),
    };
    let named = catalog::oid_of(target, name).await?;
    let name = match (own, &named) {
        (Some(own), _) if own == *name => own,
        // The source has renamed it again, so the target need never have had this name for it.
        (Some(own), _) if now.as_ref().is_none_or(|(now, _)| now != name) => own,
        (Some(own), Some(_)) => {
            stop!("{name} on the source is the table that is {own} on the target. {MEND}")
        }
        (None, Some(named)) => {
            let others = format!("SELECT FROM baton_follow.tables WHERE target_oid = {named}");
            let is_taken = target.run(&others).await? > 0;
            if is_taken && now.is_none() {
                return Ok(None);
            } else if is_taken {
                stop!(
                    "{name} is a new table on the source, and still an earlier one on the target. Make it anew there too"
                );
            }
            name.clone()
        }
        _ if now.is_none() => return Ok(None),
        _ => stop!("the target has no table {name}"),
    };

    let version = catalog::lock_for_writing(target, "", &[&name]).await?.concat();
    let Some(mut shape) = Shape::read(target, &name).await? else {
        stop!("the target has no table {name}")
    };
    shape.admit(&name, &catalog::stand_ins(target).await?);
    let mut described = Described { name, ..with_base_types(source, described).await? };
    let now = now.map(|it| it.1);
    let mut pairs = match &now {
        _ if paired == shape.oid.to_string() => parse(&pairs)?,
        // Nothing is known of its columns, as in a record of 0.9.0's, so their present names count.
        Some(now) if record.is_some() => Pairs { all: Vec::new(), last_number: now.last_number },
        _ => Pairs::default(),
    };
    if let Some(now) = &now {
        pairs = rename_for_target(&mut described, &pairs, now, &mut shape)?;
    }
    note_generated(&mut described, &now.unwrap_or_default(), &shape)?;
    let (table, name) = (Table::new(&described, Some(&shape))?, &described.name);
    if record.is_none() {
        if !catalog::is_empty(target, name).await? {
            stop!("{name} is a new table on the source, and has rows on the target");
        }
        let names = list([&name.schema, &name.name].map(literal), ", ");
        target.run(&format!("INSERT INTO baton_follow.tables VALUES ({oid}, {names}, 0)")).await?;
    }
    let (pairs, own) = (literal(pairs), shape.oid);
    let sql = format!(
        "UPDATE baton_follow.tables SET target_oid = {own}, columns = {pairs}
         WHERE source_oid = {oid} AND (target_oid, columns) IS DISTINCT FROM ({own}, {pairs})"
    );
    target.run(&sql).await.map(|_| Some((table, version)))
}

/// Gives each column its number, and the name of its counterpart, and returns the pairs for the record. It fails if
/// a name has gone to another column on one side. The `target` gets a column that takes no values for each that
/// both sides have dropped.
fn rename_for_target(
    described: &mut Described,
    recorded: &Pairs,
    now: &Shape,
    target: &mut Shape,
) -> Result<Pairs> {
    let Described { oid, name: table, columns, key, .. } = described;
    let stale = |cause: &str| Failure::stale(*oid, format_args!("{table} has changes {cause}"));
    let numbers = recorded
        .numbers(&Vec::from_iter(columns.iter().map(|it| &*it.name)), now)
        .ok_or_else(|| stale("that may be from before or after a column was replaced"))?;
    let mut pairs = recorded.clone();
    pairs.last_number = numbers.iter().copied().fold(recorded.last_number, i16::max);
    // Those that aren't sent stay as they are.
    pairs.all.retain(|it| {
        it.is_generated && !numbers.contains(&it.number) && now.numbered(it.number).is_some()
    });
    for (at, (ours, number)) in columns.iter_mut().zip(numbers).enumerate() {
        let (today, pair) = (now.numbered(number), recorded.of(number));
        let counterpart = pair.and_then(|it| target.numbered(it.counterpart));
        let theirs = match (today, pair) {
            (Some(today), _) if today.name == ours.name => target.named(&ours.name),
            // The source has renamed or dropped it since, so the target need not have this name for it any more.
            _ if counterpart.is_some() => counterpart,
            (Some(today), _) => target.named(&today.name).or(target.named(&ours.name)),
            (None, _) if key.as_ref().is_some_and(|key| key.contains(&at)) => {
                return Err(stale("that name their rows by a column that has been dropped"));
            }
            (None, pair) => {
                pairs.all.extend(pair.cloned());
                (ours.name, ours.number, ours.kind) = (format!("\0{number}"), 0, Kind::Generated);
                target.columns.push(ours.clone());
                continue;
            }
        };
        let (shown, Some(theirs)) = (quote(&ours.name), theirs) else { continue };
        if recorded.contradict(number, theirs.number, target) {
            stop!(
                "{table} differs: {shown} is another column on the source than on the target. {MEND}"
            );
        }
        ours.number = number;
        let is_generated = today.is_some_and(|it| it.kind == Kind::Generated);
        let new = Pair { is_generated, ..Pair::new(ours, theirs) };
        if new.has_stand_in && counterpart.is_some() && pair.is_some_and(|it| !it.has_stand_in) {
            if today.is_some_and(|it| it.ty != ours.ty) {
                return Err(stale(&format!("from before its column {shown} got another type")));
            } else if today.is_some() {
                stop!(
                    "{table} differs: its column {shown} is {} on the source, and has become text on the target. \
                     Make the same change on the source",
                    ours.ty
                );
            }
        }
        pairs.all.push(new);
        ours.name.clone_from(&theirs.name);
    }
    pairs.all.sort_by_key(|it| it.number);
    Ok(pairs)
}

/// Adds the modifier of a domain, which the stream leaves out, and which never changes.
async fn with_base_types(source: &mut Connection, described: &Described) -> Result<Described> {
    let mut described = described.clone();
    for (column, &oid) in described.columns.iter_mut().zip(described.types.iter().flatten()) {
        if oid < FIRST_NAMED_TYPE {
            continue;
        }
        column.alias = Some(column.ty.clone());
        if source.run(&format!("SELECT FROM pg_type WHERE oid = {oid}")).await? == 1 {
            let (ty, alias, _) =
                catalog::base_types(source, oid.to_string(), column.ty.modifier).await?;
            if alias == column.ty {
                (column.ty, column.alias) = (ty, None);
            }
        }
    }
    Ok(described)
}

/// Adds which columns are generated, as far as the source's catalogs still know that `now`.
fn note_generated(described: &mut Described, now: &Shape, target: &Shape) -> Result<()> {
    let is_generated = |it: &Column| it.kind == Kind::Generated;
    // The sides may be changed in either order, but a value that wasn't computed must not be.
    for column in &mut described.columns {
        if target.named(&column.name).is_some_and(is_generated) {
            column.kind = now.numbered(column.number).map_or(Kind::Generated, |it| it.kind);
        }
    }
    for column in now.columns.iter().filter(|it| is_generated(it)) {
        let is_sent = described.columns.iter().any(|it| it.number == column.number);
        if !is_sent && target.named(&column.name).is_some_and(|it| !is_generated(it)) {
            stop!(
                "{} differs: its column {} is generated only on the source",
                described.name,
                quote(&column.name)
            );
        }
    }
    Ok(())
}
