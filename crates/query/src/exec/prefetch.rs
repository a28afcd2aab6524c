//! Brings a statement's blocks to this node before it runs, so that a pipeline's row locks are
//! not held while its later statements wait for blocks.

use baton_catalog::{Index, Rows, Table, key_prefix};
use baton_transactions::{Route, Statement, Usage, Wait};
use baton_values::Value;
use smallvec::SmallVec;

use super::eval::Inputs;
use crate::plan::{Expr, Insert, KeyMatch, Kind, Node, Op, Operator, Scan};
use crate::{Environment, Prepared};

type Prefix = SmallVec<[Value; 2]>;

/// A place in an index: the table, the index's position in it, and the leading values of a key.
pub(super) struct Place<'p>(pub &'p Table, pub usize, pub Prefix);

impl Prepared {
    /// Whether it locks rows with `NOWAIT` or `SKIP LOCKED`.
    pub fn declines_to_wait(&self) -> bool {
        self.plan.has(|operator| match operator {
            Operator::Lock(targets) => targets.iter().any(|it| it.wait != Wait::Block),
            _ => false,
        })
    }
}

/// Fetches the leaves whose keys follow from the parameters alone. It is only a hint, so it takes
/// no lock and no snapshot, and reports no error.
pub async fn prefetch(
    env: &dyn Environment,
    prepared: &Prepared,
    parameters: &[Value],
    statement: &Statement,
) {
    // Gathering a row waits for its holder.
    let is_gathered = prepared.writes() && !prepared.declines_to_wait();
    let places = places(env, prepared, parameters);
    let fetch = async |Place(table, index, prefix): &Place| {
        let rows = Rows::new(table, statement);
        let is_written = match &prepared.plan.root.operator {
            Operator::Insert(insert) if insert.on_conflict.is_none() => {
                return rows.prefetch_for_insert(*index, prefix).await;
            }
            Operator::Insert(_) => true,
            _ if prepared.is_reservable()
                && statement.transaction().posts_additions_to(table.tree, &rows.key(prefix)) =>
            {
                return;
            }
            _ => is_gathered && table.indexes[*index].tree == table.tree,
        };
        rows.prefetch(*index, prefix, is_written).await;
    };
    match &places[..] {
        [] => {}
        [only] => fetch(only).await,
        several => drop(Box::pin(futures::future::join_all(several.iter().map(&fetch))).await),
    }
}

/// Adds to a route each leaf whose rows the statement finds by their key, or that it inserts into.
pub fn add_to_route(
    env: &dyn Environment,
    prepared: &Prepared,
    parameters: &[Value],
    may_add: bool,
    route: &mut Route<'_>,
) {
    let usage = match prepared.writes() {
        true if may_add => Usage::Add,
        true => Usage::Lock,
        false => Usage::Read,
    };
    for Place(table, index, prefix) in places(env, prepared, parameters) {
        let index = &table.indexes[index];
        let (tree, key) = (index.tree, || key_prefix(index, &prefix));
        match prepared.plan.root.operator {
            Operator::Insert(_) => route.add_insert(tree, &key()),
            _ if tree == table.tree => route.add_row(tree, &key(), usage),
            _ => {}
        }
    }
    if let Operator::Insert(insert) = &prepared.plan.root.operator
        && let Some(table) = destination(insert, &known_values(env, parameters))
    {
        let rises = |index: &&Index| {
            let first = index.parts[0].column().map(|column| &insert.values[column]);
            first.is_some_and(|value| draws_in_order(env, value))
        };
        let indexes = table.indexes.iter().filter(|it| !it.parts.is_empty() && !it.is_inverted());
        indexes.filter(rises).for_each(|index| route.add_edge(index.tree));
    }
}

/// Whether a value is the next of an ordered sequence, perhaps cast to the column's type.
fn draws_in_order(env: &dyn Environment, value: &Expr) -> bool {
    match &value.kind {
        Kind::Apply(Op::NextValue(sequence, _), _) => env.seems_ordered(*sequence),
        Kind::Apply(_, args) if args.len() == 1 => draws_in_order(env, &args[0]),
        _ => false,
    }
}

/// The table and the index that a scan reads, unless it may read several partitions.
fn source<'p>(
    scan: &'p Scan,
    index: usize,
    value: &impl Fn(&Expr) -> Option<Value>,
) -> Option<(&'p Table, usize)> {
    let table = &scan.row.table;
    let Some(partitions) = &scan.partitions else { return Some((table, index)) };
    let [KeyMatch::Equal(key)] = &partitions.keys.equal[..] else { return None };
    let partition = &partitions.tables[table.partitioning.as_ref()?.route(&value(key)?)?];
    Some((partition, partition.index_for(table.indexes[index].oid)?))
}

/// The table that gets an insert's rows, unless that is a partition which is not known yet.
fn destination<'p>(
    insert: &'p Insert,
    value: &impl Fn(&Expr) -> Option<Value>,
) -> Option<&'p Table> {
    let Some(by) = &insert.rules.row.table.partitioning else {
        return Some(&insert.rules.row.table);
    };
    Some(&insert.rules.partitions[by.route(&value(&insert.values[by.column])?)?].row.table)
}

/// Computes the expressions that follow from the parameters alone.
fn known_values<'e>(
    env: &'e dyn Environment,
    parameters: &'e [Value],
) -> impl Fn(&Expr) -> Option<Value> {
    let inputs = Inputs::new(env, &[], parameters, &[]);
    move |expr: &Expr| {
        let is_known = !expr.reads(|_| true) && !expr.may_wait() && !expr.is_volatile();
        is_known.then(|| inputs.eval_now(expr).ok()).flatten().filter(|value| !value.is_null())
    }
}

pub(super) fn places<'p>(
    env: &dyn Environment,
    prepared: &'p Prepared,
    parameters: &[Value],
) -> SmallVec<[Place<'p>; 2]> {
    let value = known_values(env, parameters);
    let mut places = SmallVec::new();
    if prepared.explain.is_none() && prepared.failure.is_none() {
        find_places(&prepared.plan.root, &value, &mut places);
    }
    places
}

fn find_places<'p>(
    node: &'p Node,
    value: &impl Fn(&Expr) -> Option<Value>,
    places: &mut SmallVec<[Place<'p>; 2]>,
) {
    match &node.operator {
        Operator::Scan(scan) => {
            let Some(path) = &scan.path else { return };
            let known = path.equal.iter().map_while(|part| match part {
                KeyMatch::Equal(expr) => value(expr),
                KeyMatch::AnyOf(_) | KeyMatch::Null => None,
            });
            let prefix: Prefix = known.collect();
            // A backward scan starts at the other end of the range.
            if !prefix.is_empty() && prefix.len() == path.equal.len() && !path.backward {
                let source = source(scan, path.index, value);
                places.extend(source.map(|(table, index)| Place(table, index, prefix)));
            }
        }
        Operator::Insert(insert) => {
            let Some(table) = destination(insert, value) else { return };
            let key = |index: &Index| -> Option<Prefix> {
                index.parts.iter().map(|part| value(&insert.values[part.column()?])).collect()
            };
            let indexes = table
                .indexes
                .iter()
                .enumerate()
                .filter(|(_, index)| index.predicate.is_none() && !index.is_inverted());
            places.extend(indexes.filter_map(|(at, index)| Some(Place(table, at, key(index)?))));
        }
        Operator::Join(_) | Operator::With { .. } => {}
        _ => node.inputs.iter().take(1).for_each(|input| find_places(input, value, places)),
    }
}
