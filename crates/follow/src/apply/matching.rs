//! Finds the target's table for a description in the stream.
//!
//! Names lead there, but DDL can give a name to another table or column, and reaches the two sides at different
//! times. So the record pairs each of the source's tables with one of the target's, and their columns too.

use std::collections::BTreeMap;

use crate::Result;
use crate::catalog::{self, Column, FIRST_NAMED_TYPE, Kind, Shape};
use crate::client::Connection;
use crate::failure::stop;
use crate::sql::{list, literal, parse, quote};
use crate::table::{Described, Table};

const MEND: &str = "Make the same change of names on the target";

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
    let now = now.map(|it| it.1).unwrap_or_default();
    let described = Described { name, ..completed(source, described, &now, &shape).await? };
    let (table, name) = (Table::new(&described, Some(&shape))?, &described.name);
    if record.is_none() {
        if !catalog::is_empty(target, name).await? {
            stop!("{name} is a new table on the source, and has rows on the target");
        }
        let names = list([&name.schema, &name.name].map(literal), ", ");
        target.run(&format!("INSERT INTO baton_follow.tables VALUES ({oid}, {names}, 0)")).await?;
    }
    let pairs = if paired == shape.oid.to_string() { &pairs } else { "" };
    let (pairs, own) = (literal(column_pairs(&described, &now, &shape, pairs)?), shape.oid);
    let sql = format!(
        "UPDATE baton_follow.tables SET target_oid = {own}, columns = {pairs}
         WHERE source_oid = {oid} AND (target_oid, columns) IS DISTINCT FROM ({own}, {pairs})"
    );
    target.run(&sql).await.map(|_| Some((table, version)))
}

/// Adds to the `recorded` pairs of the columns' numbers, and fails if a name has gone to another column on one side.
/// The stream has no numbers, so the source's are known only if it has `now` done no more than add columns.
fn column_pairs(
    described: &Described,
    now: &Shape,
    target: &Shape,
    recorded: &str,
) -> Result<String> {
    let is_described = |it: &Column| described.columns.iter().any(|own| own.name == it.name);
    let sent = Vec::from_iter(
        now.columns.iter().filter(|it| it.kind != Kind::Generated || is_described(it)),
    );
    if !sent
        .iter()
        .map(|it| &it.name)
        .take(described.columns.len())
        .eq(described.columns.iter().map(|it| &it.name))
    {
        return Ok(recorded.into());
    }
    let numbers = recorded.split(' ').filter_map(|it| it.split_once(':'));
    let mut pairs = numbers
        .map(|(ours, theirs)| Ok((parse(ours)?, parse(theirs)?)))
        .collect::<Result<BTreeMap<i16, i16>>>()?;
    pairs.retain(|_, theirs| target.columns.iter().any(|it| it.number == *theirs));
    for ours in &sent[..described.columns.len()] {
        let Some(theirs) = target.columns.iter().find(|it| it.name == ours.name) else { continue };
        if pairs.iter().any(|(one, other)| (*one == ours.number) != (*other == theirs.number)) {
            stop!(
                "{} differs: {} is another column on the source than on the target. {MEND}",
                described.name,
                quote(&ours.name)
            );
        }
        pairs.insert(ours.number, theirs.number);
    }
    Ok(list(pairs.iter().map(|(ours, theirs)| format!("{ours}:{theirs}")), " "))
}

/// Adds what the stream leaves out, and the source's catalogs still know `now`: the modifier of a domain, which
/// never changes, and whether a column is generated.
async fn completed(
    source: &mut Connection,
    described: &Described,
    now: &Shape,
    target: &Shape,
) -> Result<Described> {
    let mut described = described.clone();
    let kind_in = |shape: &Shape, name: &str| {
        shape.columns.iter().find(|it| it.name == name).map(|it| it.kind)
    };
    for (column, &oid) in described.columns.iter_mut().zip(described.types.iter().flatten()) {
        // The sides may be changed in either order, but a value that wasn't computed must not be.
        if kind_in(target, &column.name) == Some(Kind::Generated) {
            column.kind = kind_in(now, &column.name).unwrap_or(Kind::Generated);
        }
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
    for column in now.columns.iter().filter(|it| it.kind == Kind::Generated) {
        let is_sent = described.columns.iter().any(|it| it.name == column.name);
        if !is_sent && kind_in(target, &column.name).is_some_and(|it| it != Kind::Generated) {
            stop!(
                "{} differs: its column {} is generated only on the source",
                described.name,
                quote(&column.name)
            );
        }
    }
    Ok(described)
}
