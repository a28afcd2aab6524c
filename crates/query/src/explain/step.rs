//! What EXPLAIN says of each operator, in any format.

use baton_values::quote_ident;

use super::Measured;
use super::names::Names;
use crate::plan::*;

#[derive(Default)]
pub(super) struct Step {
    /// Its line in the text format.
    pub title: String,
    /// The same in parts, under PostgreSQL's names for them.
    pub facts: Vec<(&'static str, String)>,
    pub expected: Option<Expected>,
    pub measured: Option<Measured>,
    /// With `VERBOSE`, the values in each of its rows.
    pub output: Option<Vec<String>>,
    pub details: Vec<(&'static str, Detail)>,
    pub inputs: Vec<(Role, Step)>,
}

#[derive(serde::Serialize)]
#[serde(untagged)]
pub(super) enum Detail {
    Text(String),
    List(Vec<String>),
}

/// What a step is to the one above it.
pub(super) enum Role {
    Outer,
    Inner,
    Member,
    /// A CTE or a subquery, with its name.
    Subplan(String),
}

impl Detail {
    pub fn text(&self) -> String {
        match self {
            Detail::Text(text) => text.clone(),
            Detail::List(items) => items.join(", "),
        }
    }
}

impl Step {
    fn new(kind: &str) -> Self {
        Self::titled(kind.to_owned(), kind)
    }

    fn titled(title: String, kind: &str) -> Self {
        Self { title, ..Self::default() }.with("Node Type", kind)
    }

    fn with(mut self, fact: &'static str, value: &str) -> Self {
        self.facts.push((fact, value.to_owned()));
        self
    }

    /// Adds a name, which follows `words` in the title.
    fn naming(mut self, words: &str, fact: &'static str, name: &str) -> Self {
        self.title += &format!("{words} {}", quote_ident(name));
        self.with(fact, name)
    }

    pub fn note(&mut self, label: &'static str, detail: Detail) {
        if !detail.text().is_empty() {
            self.details.push((label, detail));
        }
    }

    fn noting(mut self, label: &'static str, detail: Detail) -> Self {
        self.note(label, detail);
        self
    }

    pub fn of(node: &Node, names: &Names) -> Self {
        let all = |conditions: &[Expr]| Detail::Text(names.list(conditions, " AND "));
        match &node.operator {
            Operator::Current(_)
            | Operator::Filter(_)
            | Operator::Extend(_)
            | Operator::Derived(_) => Self::new("Result"),
            Operator::Materialize(_) => Self::new("Materialize"),
            Operator::Scan(scan) => Self::of_scan(scan, names),
            Operator::Virtual { relation, .. } => {
                Self::new("Catalog Scan").naming(" on", "Relation Name", &relation.name)
            }
            Operator::Race(_) => Self::new("Index Race"),
            Operator::AutoIndex(conditions) => {
                Self::new("Automatic Index").noting("Hash Cond", all(conditions))
            }
            Operator::Values { .. } => Self::new("Values Scan"),
            Operator::Expand { calls, .. } if node.inputs[0].is_single() => {
                Self::new("Function Scan").naming(" on", "Function Name", calls[0].1.name())
            }
            Operator::Expand { .. } => Self::new("ProjectSet"),
            Operator::Join(join) => Self::of_join(join, node.inputs.len() > 2, names)
                .noting("Join Filter", all(&join.conditions)),
            Operator::Aggregate { keys, sorted, .. } => {
                let (method, strategy) = match sorted {
                    _ if keys.is_empty() => ("", "Plain"),
                    true => ("Group", "Sorted"),
                    false => ("Hash", "Hashed"),
                };
                Self::titled(format!("{method}Aggregate"), "Aggregate")
                    .with("Strategy", strategy)
                    .noting("Group Key", Detail::List(names.each(keys.iter().map(|(_, key)| key))))
            }
            Operator::Window(window) => Self::new("WindowAgg")
                .noting("Partition Key", Detail::List(names.each(&window.partition)))
                .noting("Sort Key", Detail::List(names.sort_keys(&window.order))),
            Operator::Sort(keys, presorted) => {
                Self::new(if *presorted > 0 { "Incremental Sort" } else { "Sort" })
                    .noting("Sort Key", Detail::List(names.sort_keys(keys)))
                    .noting("Presorted Key", Detail::List(names.sort_keys(&keys[..*presorted])))
            }
            Operator::Distinct { .. } => Self::new("Unique"),
            Operator::Limit(_) => Self::new("Limit"),
            Operator::Combine(Combine { kind, all, .. }) => match kind {
                CombineKind::Union if *all => Self::new("Append"),
                CombineKind::Recursive(_) => Self::new("Recursive Union"),
                _ => Self::new(&format!("{kind:?}{}", if *all { " All" } else { "" })),
            },
            Operator::With { .. } => Self::new("With"),
            Operator::CteScan(scan) => Self::new("CTE Scan").naming(" on", "CTE Name", &scan.name),
            Operator::Lock(_) => Self::new("LockRows"),
            Operator::Insert(insert) => {
                let resolution = match &insert.on_conflict {
                    Some(OnConflict { update: Some(_), .. }) => "UPDATE",
                    Some(_) => "NOTHING",
                    None => "",
                };
                Self::of_write("Insert", &insert.rules.row)
                    .noting("Conflict Resolution", Detail::Text(resolution.to_owned()))
            }
            Operator::Change(change) => {
                let verb = if change.assignments.is_some() { "Update" } else { "Delete" };
                let mut step = Self::of_write(verb, &change.old);
                step.title += if change.by_key { " by key" } else { "" };
                step
            }
        }
    }

    fn of_scan(scan: &Scan, names: &Names) -> Self {
        let step = scan.path.as_ref().map_or(Self::new("Seq Scan"), |path| {
            let title = if path.backward { "Index Scan Backward" } else { "Index Scan" };
            Self::titled(title.to_owned(), "Index Scan")
                .with("Scan Direction", if path.backward { "Backward" } else { "Forward" })
                .naming(" using", "Index Name", &scan.row.table.indexes[path.index].name)
                .noting("Index Cond", Detail::Text(index_condition(scan, path, names)))
        });
        let step = step.naming(" on", "Relation Name", &scan.row.table.name);
        match &scan.alias {
            Some(alias) => step.naming("", "Alias", alias),
            None => step.with("Alias", &scan.row.table.name),
        }
    }

    fn of_join(Join { kind, hash_keys, .. }: &Join, is_adaptive: bool, names: &Names) -> Self {
        let (method, plain) = match hash_keys {
            None => ("Nested Loop", "Nested Loop"),
            Some(_) if is_adaptive => ("Adaptive", "Adaptive Join"),
            Some(_) => ("Hash", "Hash Join"),
        };
        let title = match kind {
            JoinKind::Inner => plain.to_owned(),
            _ => format!("{method} {kind:?} Join"),
        };
        let pairs = hash_keys.iter().flat_map(|[left, right]| left.iter().zip(right));
        let pairs =
            pairs.map(|(left, right)| format!("({} = {})", names.expr(left), names.expr(right)));
        Self::titled(title, plain)
            .with("Join Type", &format!("{kind:?}"))
            .noting("Hash Cond", Detail::Text(Vec::from_iter(pairs).join(" AND ")))
    }

    fn of_write(verb: &str, row: &TableSlots) -> Self {
        let step = Self::titled(verb.to_owned(), "ModifyTable").with("Operation", verb);
        step.naming(" on", "Relation Name", &row.table.name)
    }
}

/// The entries that a scan reads. They are spelled from the path's own limits, since a condition such as
/// `LIKE` narrows the range though the range does not make sure of it.
fn index_condition(scan: &Scan, path: &IndexPath, names: &Names) -> String {
    let index = &scan.row.table.indexes[path.index];
    if index.is_inverted() {
        return names.list(&path.conditions, " AND ");
    }
    let computed = scan.computed_indexes.iter().find(|exprs| exprs.index == path.index);
    let part = |at: usize| match index.parts[at].column() {
        Some(column) => names.slot(scan.row.column(column)),
        None => names.expr(&computed.expect("the planner matched the expression").parts[at]),
    };
    let matches = path.equal.iter().enumerate().map(|(at, sought)| match sought {
        KeyMatch::Equal(value) => format!("({} = {})", part(at), names.expr(value)),
        KeyMatch::AnyOf(values) => format!("({} = ANY ({}))", part(at), names.expr(values)),
        KeyMatch::Null => format!("({} IS NULL)", part(at)),
    });
    let limit = |sign: char, KeyLimit { value, inclusive }: &KeyLimit| {
        let or_equal = if *inclusive { "=" } else { "" };
        format!("({} {sign}{or_equal} {})", part(path.equal.len()), names.expr(value))
    };
    let lower = path.lower.iter().map(|it| limit('>', it));
    let upper = path.upper.iter().map(|it| limit('<', it));
    Vec::from_iter(matches.chain(lower).chain(upper)).join(" AND ")
}
