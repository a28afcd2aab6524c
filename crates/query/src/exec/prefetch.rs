//! Finds the keys that a statement will use, as far as they follow from its parameters alone. They choose its
//! node, and bring its blocks there before it runs, so that a pipeline's row locks are not held while its later
//! statements wait for blocks.

use std::cell::OnceCell;
use std::time::Duration;

use baton_catalog::{Index, Table, key_prefix};
use baton_transactions::{
    Access, Connection, Direction, Route, Statement, Tenancy, Tree, Usage, Wait,
};
use baton_values::{FIRST_USER_OID, Type, Value, meter};
use smallvec::SmallVec;

use super::eval::Inputs;
use crate::plan::{Expr, Insert, KeyMatch, Kind, Node, Op, Operator, Scan};
use crate::{Environment, Prepared};

/// A longer list of keys is left to its scan.
const MAX_LISTED: usize = 8;
/// A larger value is no key, and no part of one.
const MAX_BYTES: usize = 4096;
/// Of the constants, parameters and operations in a key's expression.
const MAX_TERMS: usize = 32;
/// No more keys are guessed in a turn that has computed much, and has lasted this long.
const LONGEST_GUESSING: Duration = Duration::from_millis(20);
/// The operators and functions that may be computed for a guess. Each is quick on small values, whatever
/// they are, and its result is hardly larger than they are.
const MODEST: &[&str] = &[
    "+",
    "-",
    "*",
    "/",
    "%",
    "||",
    "abs",
    "mod",
    "lower",
    "upper",
    "btrim",
    "md5",
    "now",
    "current_date",
    "localtimestamp",
    "date_trunc",
];

type Prefix = SmallVec<[Value; 2]>;
type Places<'p> = SmallVec<[Place<'p>; 2]>;

/// A key in an index, or its leading part.
struct Place<'p> {
    table: &'p Table,
    index: &'p Index,
    key: Vec<u8>,
}

/// One statement's keys, which are found when they are first needed. They are only a hint, so nothing here takes
/// a lock or a snapshot, or reports an error.
pub struct Keys<'p> {
    env: &'p dyn Environment,
    prepared: &'p Prepared,
    parameters: &'p [Value],
    places: OnceCell<Places<'p>>,
}

impl<'p> Place<'p> {
    fn new(table: &'p Table, index: &'p Index, prefix: Prefix) -> Self {
        Self { table, index, key: key_prefix(index, &prefix) }
    }
}

impl Prepared {
    /// Whether it locks rows with `NOWAIT` or `SKIP LOCKED`.
    pub fn declines_to_wait(&self) -> bool {
        self.plan.has(|operator| match operator {
            Operator::Lock(targets) => targets.iter().any(|it| it.wait != Wait::Block),
            _ => false,
        })
    }
}

impl<'p> Keys<'p> {
    pub fn of(env: &'p dyn Environment, prepared: &'p Prepared, parameters: &'p [Value]) -> Self {
        Self { env, prepared, parameters, places: OnceCell::new() }
    }

    fn places(&self) -> &[Place<'p>] {
        self.places.get_or_init(|| self.find(Direction::Forward))
    }

    fn find(&self, direction: Direction) -> Places<'p> {
        let (prepared, mut places) = (self.prepared, Places::new());
        if prepared.explain.is_none() && prepared.failure.is_none() {
            let value = known_values(self.env, self.parameters);
            find_places(&prepared.plan.root, direction, &value, &mut places);
        }
        places
    }

    /// For a batch that only reads. Their leaves are fetched once it has its snapshot.
    pub fn foresee_reads(&self, connection: &Connection) {
        let foresee = |it: &Place| connection.foresee_read(it.index.tree, &it.key);
        match self.places() {
            [] => self.find(Direction::Backward).iter().for_each(foresee),
            places => places.iter().for_each(foresee),
        }
    }

    /// Fetches their leaves.
    pub async fn prefetch(&self, statement: &Statement) {
        let prepared = self.prepared;
        // Gathering a row waits for its holder.
        let is_gathered = prepared.writes() && !prepared.declines_to_wait();
        let fetch = async |Place { table, index, key }: &Place| {
            let is_written = match &prepared.plan.root.operator {
                Operator::Insert(insert)
                    if insert.on_conflict.is_none() && index.takes_any_entry() =>
                {
                    return statement.prefetch_entry(index.tree, key).await;
                }
                Operator::Insert(_) => true,
                _ if prepared.is_reservable()
                    && statement.transaction().posts_additions_to(table.tree, key) =>
                {
                    return;
                }
                _ => is_gathered && index.tree == table.tree,
            };
            statement.prefetch(index.tree, key, is_written).await;
        };
        match self.places() {
            [] => {}
            [only] => fetch(only).await,
            several => drop(Box::pin(futures::future::join_all(several.iter().map(&fetch))).await),
        }
    }

    /// Adds to a route each leaf whose rows the statement finds by their key, or that it inserts into.
    pub fn add_to_route(&self, may_add: bool, route: &mut Route<'_>) {
        let Self { env, prepared, parameters, .. } = *self;
        let usage = match prepared.writes() {
            true if may_add => Usage::Add,
            true => Usage::Lock,
            false => Usage::Read,
        };
        for Place { table, index, key } in self.places() {
            match &prepared.plan.root.operator {
                Operator::Insert(insert) if updates(insert) && index.tree == table.tree => {
                    route.add_row(index.tree, key, Usage::Lock)
                }
                Operator::Insert(_) => route.add_insert(index.tree, key),
                _ if index.tree == table.tree => route.add_row(index.tree, key, usage),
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
            let indexes =
                table.indexes.iter().filter(|it| !it.parts.is_empty() && !it.is_inverted());
            indexes.filter(rises).for_each(|index| route.add_edge(index.tree));
        }
    }

    /// Adds the first column of each key, where that is known even if the rest is not.
    pub fn add_tenants(&self, tenancy: &mut Tenancy) {
        let Self { env, prepared, parameters, .. } = *self;
        if prepared.explain.is_some() || prepared.failure.is_some() {
            return;
        }
        let value = known_values(env, parameters);
        let subqueries = prepared.plan.subqueries.iter().map(|it| &it.node);
        for node in [&prepared.plan.root].into_iter().chain(subqueries) {
            find_tenants(node, &[], &value, tenancy);
        }
    }

    /// Whether the statement may lock a row that is not among these.
    pub fn may_be_incomplete(&self) -> bool {
        let Prepared { plan, runs_code, .. } = self.prepared;
        *runs_code
            || self.prepared.writes()
                && !(plan.subqueries.is_empty()
                    && match &plan.root.operator {
                        Operator::Change(change) => change.by_key && !self.places().is_empty(),
                        Operator::Insert(insert) => !updates(insert) && !self.prepared.reads_rows,
                        _ => false,
                    })
    }

    /// The rows to which the statement may add if it is in a tail.
    pub fn possible_additions(&self) -> impl Iterator<Item = (Tree, &[u8])> {
        let changes = matches!(self.prepared.plan.root.operator, Operator::Change(_));
        let places = if changes && !self.prepared.is_reservable() { self.places() } else { &[] };
        places.iter().map(|it| (it.table.tree, &it.key[..]))
    }
}

fn updates(insert: &Insert) -> bool {
    insert.on_conflict.as_ref().is_some_and(|it| it.update.is_some())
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

/// A domain's rules may call any function, and leave the value as it is.
fn without_rules(expr: &Expr) -> &Expr {
    match &expr.kind {
        Kind::Apply(Op::Constrain(_), args) => without_rules(&args[0]),
        _ => expr,
    }
}

/// Whether an expression follows from the parameters alone, by at most so many more modest `terms`.
fn is_guessable(expr: &Expr, parameters: &[Value], terms: &mut usize) -> bool {
    let is_small = |value: &Value| match value {
        Value::Array(array) if array.items.len() > MAX_BYTES / size_of::<Value>() => false,
        Value::Jsonb(_) => false,
        _ => !value.is_bulky() || value.memory_size() <= MAX_BYTES,
    };
    let (op, args) = match &expr.kind {
        Kind::Apply(op, args) => (op, args),
        Kind::Param(at) => return parameters.get(*at).is_some_and(is_small),
        Kind::Subject | Kind::Element => return true,
        _ => return expr.as_constant().is_some_and(is_small),
    };
    let is_modest = match op {
        Op::Call(function) => MODEST.contains(&function.name),
        // The labels of an enum are the session's business.
        Op::Cast(_) => args[0].ty.oid() < FIRST_USER_OID && args[0].ty != Type::Record,
        Op::Read(_) | Op::Fit(..) | Op::Compare(_) | Op::Case | Op::Coalesce | Op::With => true,
        Op::Greatest | Op::Least | Op::Array | Op::Field(_) | Op::Subscript => true,
        Op::And | Op::Or | Op::Not | Op::IsNull | Op::Is(_) => true,
        _ => false,
    };
    is_modest
        && terms.checked_sub(args.len()).map(|left| *terms = left).is_some()
        && args.iter().all(|arg| is_guessable(arg, parameters, terms))
}

/// Computes the expressions that are [guessable](is_guessable). The statement may never run with these
/// parameters, since a routine may refuse them first. So this must cost little, whatever they are.
fn known_values<'e>(
    env: &'e dyn Environment,
    parameters: &'e [Value],
) -> impl Fn(&Expr) -> Option<Value> {
    let inputs = Inputs::new(env, &[], parameters, &[]);
    move |expr: &Expr| {
        let is_late = meter::is_turn_long() && meter::turn_length() > LONGEST_GUESSING;
        let expr = without_rules(expr);
        (!is_late && is_guessable(expr, parameters, &mut { MAX_TERMS })).then_some(())?;
        let value = inputs.eval_now(expr).ok()?;
        let bytes = value.memory_size();
        meter::spend_bytes(bytes);
        (bytes <= MAX_BYTES && !value.is_null()).then_some(value)
    }
}

/// Visits each way to match all of `parts`, until `visit` gives `None` or a part is unknown.
fn each_prefix(
    parts: &[KeyMatch],
    value: &impl Fn(&Expr) -> Option<Value>,
    mut prefix: Prefix,
    visit: &mut impl FnMut(Prefix) -> Option<()>,
) -> Option<()> {
    match parts {
        [] => visit(prefix),
        [KeyMatch::Equal(expr), rest @ ..] => {
            prefix.push(value(expr)?);
            each_prefix(rest, value, prefix, visit)
        }
        [KeyMatch::AnyOf(list), rest @ ..] => {
            let Value::Array(list) = value(list)? else { return None };
            (list.items.len() <= MAX_LISTED).then_some(())?;
            list.items.iter().filter(|it| !it.is_null()).try_for_each(|item| {
                each_prefix(rest, value, prefix.iter().chain([item]).cloned().collect(), visit)
            })
        }
        [KeyMatch::Null, ..] => None,
    }
}

/// The rows of the `written` tables are locked if they come from this node.
fn find_tenants(
    node: &Node,
    written: &[&Table],
    value: &impl Fn(&Expr) -> Option<Value>,
    tenancy: &mut Tenancy,
) {
    let mut written = SmallVec::<[_; 2]>::from(written);
    match &node.operator {
        Operator::Scan(scan) => {
            if let Some(path) = &scan.path
                && let Some(KeyMatch::Equal(first)) = path.equal.first()
                && let Some((table, index)) = source(scan, path.index, value)
                && let Some(tenant) = value(first)
            {
                let index = &table.indexes[index];
                let is_written = written.iter().any(|it| it.oid == scan.row.table.oid);
                let access =
                    if is_written && index.tree == table.tree { Access::Row } else { Access::Read };
                tenancy.add(index.tree, key_prefix(index, [&tenant]), access);
            }
        }
        Operator::Insert(insert) => {
            tenancy.note_write();
            let Some(table) = destination(insert, value) else { return };
            for index in table.indexes.iter().filter(|it| !it.is_inverted()) {
                let first = index.parts.first().and_then(|part| part.column());
                if let Some(tenant) = first.and_then(|column| value(&insert.values[column])) {
                    let access = if index.tree == table.tree { Access::Row } else { Access::Entry };
                    tenancy.add(index.tree, key_prefix(index, [&tenant]), access);
                }
            }
        }
        Operator::Change(change) => {
            tenancy.note_write();
            written.push(&change.rules.row.table);
        }
        Operator::Lock(targets) => written.extend(targets.iter().map(|it| &*it.row.table)),
        _ => {}
    }
    let sources = node.inputs.iter().take(node.count_of_sources());
    sources.for_each(|input| find_tenants(input, &written, value, tenancy));
}

/// Of the scans, only those in this direction count.
fn find_places<'p>(
    node: &'p Node,
    direction: Direction,
    value: &impl Fn(&Expr) -> Option<Value>,
    places: &mut Places<'p>,
) {
    match &node.operator {
        Operator::Scan(scan) => {
            let Some(path) = &scan.path else { return };
            if !path.equal.is_empty()
                && super::scan::direction(scan) == direction
                && let Some((table, index)) = source(scan, path.index, value)
            {
                each_prefix(&path.equal, value, Prefix::new(), &mut |prefix| {
                    let mut place = Place::new(table, &table.indexes[index], prefix);
                    // A backward scan starts at the other end of the range.
                    place.key.extend(path.backward.then_some(0xFF));
                    places.push(place);
                    (places.len() < MAX_LISTED).then_some(())
                });
            }
        }
        Operator::Insert(insert) => {
            let Some(table) = destination(insert, value) else { return };
            let key = |index: &Index| -> Option<Prefix> {
                index.parts.iter().map(|part| value(&insert.values[part.column()?])).collect()
            };
            let indexes =
                table.indexes.iter().filter(|it| it.predicate.is_none() && !it.is_inverted());
            places.extend(indexes.filter_map(|index| Some(Place::new(table, index, key(index)?))));
        }
        Operator::Join(_) | Operator::With { .. } => {}
        _ => node.inputs.iter().take(1).for_each(|it| find_places(it, direction, value, places)),
    }
}
