//! Generates a nest of queries around one that locks rows, draws from a sequence, or is pure.
//!
//! Every table and query has the columns of [`COLUMNS`]. `id` is unique, so that it gives an order
//! without ties, and `d` carries a draw outward without ever being compared.
//!
//! Where the answer shows how often the innermost query ran, a nest keeps out of the shapes in which
//! that is the choice of PostgreSQL's planner:
//!
//! - A volatile subquery names all of the tables that it is joined to, or none. Otherwise it depends
//!   on the order of the joins.
//! - Within a query that runs many times, it names them all. Otherwise PostgreSQL may keep its hash.
//! - So it does if a select list beneath an outer join names the outer row, since PostgreSQL may
//!   then compute that list where it scans the subquery.

use fastrand::Rng;

pub const COLUMNS: [&str; 5] = ["id", "job", "team", "val", "d"];
const CLOCK: &str = "clock_timestamp() > '2000-01-01'";

/// What surrounds a query.
#[derive(Clone, Default)]
pub struct Scope {
    /// The outer rows that a subquery which is kept apart may name.
    pub visible: Vec<String>,
    /// Those that any subquery may name.
    pub linkable: Vec<String>,
    /// The visible rows, by the query that they belong to.
    pub by_query: Vec<Vec<String>>,
    /// The tables that it is joined to, once PostgreSQL has merged the plain subqueries.
    pub joined: Vec<String>,
    /// A volatile subquery must name all of `joined`.
    pub must_name: bool,
    /// Nothing volatile may run twice, since writes would come between the runs in some plans.
    pub must_run_once: bool,
    /// It is on the optional side of an outer join.
    pub is_optional: bool,
}

impl Scope {
    /// For a subquery that runs for each row of `table`.
    pub fn for_each_row_of(table: &str) -> Self {
        let visible = vec![table.to_owned()];
        Self {
            linkable: visible.clone(),
            by_query: vec![visible.clone()],
            visible,
            must_name: true,
            ..Self::default()
        }
    }
}

/// What is done with the rows of a `FROM`. PostgreSQL merges only the first into the query around it.
#[derive(Clone, Copy, PartialEq)]
enum Shape {
    Plain,
    Offset,
    Sorted,
    Limited,
    Distinct,
    Grouped,
    Aggregated,
    Windowed,
    Union,
    BesideWith,
    Drawing,
    Locking,
}

/// What the innermost query does.
#[derive(Clone, Copy, PartialEq)]
pub enum Core {
    Locks,
    Draws,
    Reads,
}

struct Source {
    with: String,
    from: String,
    columns: [String; 5],
    conditions: Vec<String>,
    /// What is added to `val` after it has been aggregated.
    beside_aggregate: String,
}

impl Source {
    fn of(item: &str, alias: &str) -> Self {
        let columns = COLUMNS.map(|column| format!("{alias}.{column}"));
        Self {
            with: String::new(),
            from: format!("{item} {alias}"),
            columns,
            conditions: Vec::new(),
            beside_aggregate: String::new(),
        }
    }
}

pub struct Nest {
    pub random: Rng,
    /// Whether the answer shows how often the innermost query ran.
    shows_runs: bool,
    core: Core,
    /// Whether the rest of the nest is within an expression.
    is_in_expression: bool,
    naming_percent: u32,
    aliases: usize,
}

/// A condition that always holds, but that PostgreSQL can't drop.
pub fn reading(alias: &str) -> String {
    format!("coalesce({alias}.val, 0) > -99999")
}

impl Nest {
    pub fn new(mut random: Rng, shows_runs: bool, core: Core) -> Self {
        let naming_percent = if random.bool() { 70 } else { 10 };
        Self { random, shows_runs, core, is_in_expression: false, naming_percent, aliases: 0 }
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.random.usize(..choices.len())].clone()
    }

    pub fn one_in(&mut self, count: u32) -> bool {
        self.random.u32(..count) == 0
    }

    fn alias(&mut self) -> String {
        self.aliases += 1;
        format!("x{}", self.aliases)
    }

    /// One of the outer rows, or none. Some nests name few, since one name can hide another's effect.
    fn some_of<T: Clone>(&mut self, rows: &[T]) -> Option<T> {
        (!rows.is_empty() && self.random.u32(..100) < self.naming_percent).then(|| self.pick(rows))
    }

    /// The scope within a subquery that is kept apart, and the tables that it must name.
    fn apart(&mut self, scope: &Scope) -> (Scope, Vec<String>) {
        let names = !scope.joined.is_empty()
            && (scope.must_name || !scope.must_run_once && self.random.bool());
        let mut visible = scope.visible.clone();
        visible.retain(|alias| names || !self.shows_runs || !scope.joined.contains(alias));
        let inner = Scope {
            linkable: visible.clone(),
            visible,
            by_query: scope
                .by_query
                .iter()
                .chain(names.then_some(&scope.joined))
                .cloned()
                .collect(),
            must_name: scope.must_name || names,
            must_run_once: scope.must_run_once,
            ..Scope::default()
        };
        (inner, if names { scope.joined.clone() } else { Vec::new() })
    }

    pub fn query(&mut self, depth: usize, scope: &Scope) -> String {
        use Shape::*;
        let shape = match depth {
            0 if self.core == Core::Locks => Locking,
            0 if self.core == Core::Reads => self.pick(&[Plain, Plain, Grouped, Distinct]),
            0 => self.pick(&[Drawing, Drawing, Offset, Limited]),
            _ if self.random.bool() => Plain,
            _ => self.pick(&[
                Offset, Sorted, Limited, Distinct, Grouped, Aggregated, Windowed, Union, BesideWith,
            ]),
        };
        let (mut scope, named) =
            if shape == Plain { (scope.clone(), Vec::new()) } else { self.apart(scope) };
        let may_list = !(scope.is_optional && scope.must_run_once);
        let (listed, linked) =
            (self.some_of(&scope.linkable).filter(|_| may_list), self.some_of(&scope.linkable));
        scope.must_name |= scope.is_optional && listed.is_some();
        let mut source = match depth {
            0 => self.innermost(shape, &scope),
            _ => self.source(depth - 1, shape, &scope),
        };
        // A link beside an `EXISTS` would keep a plain subquery from being merged.
        let may_link = !self.shows_runs || shape != Plain || source.conditions.is_empty();
        let [_, job, team, val, _] = &mut source.columns;
        if let Some(outer) = linked.filter(|_| may_link) {
            source.conditions.push(self.pick(&[
                format!("{team} = {outer}.team"),
                format!("{job} = {outer}.job"),
                format!("{job} <> {outer}.job"),
                format!("{val} < {outer}.val"),
                format!("{outer}.val > 50"),
            ]));
        }
        for (at, outer) in listed.into_iter().chain(named.iter().cloned()).enumerate() {
            match self.random.u32(..3) {
                0 if named.contains(&outer) => source.conditions.push(reading(&outer)),
                1 if matches!(shape, Grouped | Aggregated) => {
                    source.beside_aggregate += &format!(" + {outer}.val")
                }
                1 if shape == Drawing && at == 0 => *val = format!("{outer}.val"),
                _ => *val = format!("({outer}.val - {val})"),
            }
        }
        if self.one_in(8) {
            source.conditions.push(CLOCK.into());
        }
        self.select(shape, source)
    }

    fn innermost(&mut self, shape: Shape, scope: &Scope) -> Source {
        let alias = self.alias();
        let mut source = Source::of("job", &alias);
        let named = self.some_of(&scope.by_query).into_iter().flatten();
        let first = if self.core == Core::Draws { "nextval('draw')" } else { "0::bigint" };
        let draw =
            named.fold(first.to_owned(), |draw, it| format!("{draw} + 0 * coalesce({it}.val, 0)"));
        match (shape, self.random.u32(..5)) {
            (Shape::Locking, _) => {}
            (Shape::Drawing, _) | (_, 0) => source.columns[4] = draw,
            (_, 1) => source.columns[4] = format!("(SELECT {draw})"),
            (_, 2) => {
                source.from = format!(
                    "(VALUES ('1', 1, 1, 30, {draw}), ('2', 2, 2, 60, NULL)) {alias} (id, job, team, val, d)"
                )
            }
            _ => {
                source.from = format!("unnest(ARRAY[{draw}]) {alias} (d)");
                source.columns =
                    ["'1'::text", "2", "2", "30", &source.columns[4]].map(String::from);
            }
        }
        source
    }

    fn source(&mut self, depth: usize, shape: Shape, scope: &Scope) -> Source {
        let (alias, table) = (self.alias(), self.alias());
        // PostgreSQL 15's re-check of an expression can read another run's rows of a `WITH` query.
        let may_have_with = self.shows_runs || !self.is_in_expression;
        let kinds = match shape {
            Shape::Plain | Shape::BesideWith => 6,
            _ if may_have_with => 9,
            _ => 7,
        };
        match self.random.u32(..kinds) {
            0 | 1 => Source::of(&format!("({})", self.query(depth, scope)), &alias),
            2..=4 => self.join(depth, scope, &table, &alias),
            // PostgreSQL may keep the rows that passed a volatile condition for the next run of a join.
            5 if self.shows_runs
                && shape == Shape::Plain
                && scope.must_name
                && !scope.joined.is_empty() =>
            {
                self.join(depth, scope, &table, &alias)
            }
            5 => self.search(depth, scope, &table, &alias),
            6 => {
                let (mut source, inner) = (Source::of("team", &table), self.beneath(scope, &table));
                let (column, value) = if self.core == Core::Locks {
                    (3, "sum(job)::int")
                } else {
                    (4, "(array_agg(d ORDER BY id))[1]")
                };
                source.columns[column] = format!(
                    "(SELECT {value} FROM ({}) {alias} WHERE {})",
                    self.query(depth, &inner),
                    reading(&alias)
                );
                source
            }
            _ => {
                // It is read only as far as it is needed, so writes may come between its rows.
                let mut inner = self.outside_joins(scope);
                if self.shows_runs && self.core == Core::Locks {
                    (inner.must_name, inner.must_run_once) = (false, true);
                    (inner.visible, inner.linkable) = (Vec::new(), Vec::new());
                }
                let (materialized, query) =
                    (self.pick(&["", "MATERIALIZED "]), self.query(depth, &inner));
                Source {
                    with: format!("WITH {table} AS {materialized}({query}) "),
                    ..Source::of(&table, &alias)
                }
            }
        }
    }

    /// The scope of what runs again only for the rows that it names. If those are one side of a
    /// join, that depends on which side is the outer one.
    fn outside_joins(&self, scope: &Scope) -> Scope {
        let mut inner = scope.clone();
        let is_alone =
            |alias: &String| scope.by_query.iter().any(|rows| rows == std::slice::from_ref(alias));
        inner.visible.retain(|alias| !self.shows_runs || is_alone(alias));
        inner.linkable.retain(|alias| inner.visible.contains(alias));
        inner
    }

    /// The scope of a subquery in an expression over `table`.
    fn beneath(&mut self, scope: &Scope, table: &str) -> Scope {
        self.is_in_expression = true;
        if scope.must_run_once {
            return Scope { must_run_once: true, ..Scope::default() };
        }
        let visible = [&self.outside_joins(scope).visible[..], &[table.to_owned()]].concat();
        let by_query = [&scope.by_query[..], &[vec![table.to_owned()]]].concat();
        Scope { linkable: visible.clone(), visible, by_query, must_name: true, ..Scope::default() }
    }

    fn join(&mut self, depth: usize, scope: &Scope, table: &str, alias: &str) -> Source {
        let (is_outer, mut inner) = (self.one_in(3), scope.clone());
        // A reference across an outer join would keep a plain subquery from being merged.
        if is_outer && self.shows_runs {
            inner.linkable.clear();
        }
        inner.is_optional |= is_outer;
        for aliases in [&mut inner.visible, &mut inner.linkable, &mut inner.joined] {
            aliases.push(table.into());
        }
        let (kind, query) =
            (if is_outer { "LEFT JOIN" } else { "JOIN" }, self.query(depth, &inner));
        let on = self.pick(&["true".into(), format!("{alias}.team = {table}.team")]);
        let mut source = Source::of(&format!("team {table} {kind} LATERAL ({query})"), alias);
        source.from += &format!(" ON {on}");
        source.columns[0] = format!("concat({table}.id, '.', {alias}.id)");
        source
    }

    fn search(&mut self, depth: usize, scope: &Scope, table: &str, alias: &str) -> Source {
        let mut source = Source::of("job", table);
        let runs_once = !scope.must_name && (scope.must_run_once || self.random.bool());
        source.conditions.push(self.membership(depth, runs_once, table, alias));
        source
    }

    /// A condition that the nest has a row for `table`'s. With `runs_once`, PostgreSQL joins to the
    /// nest or hashes it, and otherwise it runs the nest for each row.
    pub fn membership(
        &mut self,
        depth: usize,
        runs_once: bool,
        table: &str,
        alias: &str,
    ) -> String {
        let is_outermost = self.aliases == 0;
        self.is_in_expression = true;
        let scope = match runs_once {
            true => Scope { must_run_once: self.shows_runs, ..Scope::default() },
            false => Scope::for_each_row_of(table),
        };
        let rows = format!("({}) {alias} WHERE {}", self.query(depth, &scope), reading(alias));
        let key = if self.shows_runs { "job" } else { self.pick(&["job", "team"]) };
        let search = format!("SELECT FROM {rows} AND {alias}.{key} = {table}.{key}");
        let mut once = vec![
            format!("EXISTS ({search})"),
            format!("EXISTS ({search} ORDER BY {alias}.id LIMIT 1)"),
            format!("EXISTS ({search} LIMIT $1)"),
            format!("{table}.{key} IN (SELECT {key} FROM {rows})"),
        ];
        // Rows that fail a deeper nest before it needs its batch are written before that is taken, in some plans.
        if !(is_outermost && self.shows_runs && depth > 1) {
            once.push(format!("NOT EXISTS ({search})"));
        }
        // PostgreSQL hashes these, unless it expects few calls, or more rows than it has memory for.
        if is_outermost && depth < 3 || !self.shows_runs {
            once.push(format!("EXISTS (WITH other AS (TABLE team) {search})"));
            once.push(format!("({table}.job = 99 OR EXISTS ({search}))"));
        }
        let each_time = [
            format!("EXISTS ({search} OFFSET 0)"),
            format!("EXISTS ({search} AND {CLOCK})"),
            format!("{table}.{key} IN (SELECT {key} FROM {rows} AND {})", reading(table)),
            format!("0 < (SELECT count(*) FROM {rows} AND {alias}.{key} = {table}.{key})"),
        ];
        if runs_once { self.pick(&once) } else { self.pick(&each_time) }
    }

    fn select(&mut self, shape: Shape, source: Source) -> String {
        let Source { mut with, from, mut columns, conditions, beside_aggregate } = source;
        let count = self.random.u32(1..5);
        let [id, job, team, val, d] = columns.clone();
        let tail = match shape {
            Shape::Plain | Shape::Distinct => String::new(),
            Shape::Offset => " OFFSET 0".into(),
            Shape::Sorted => " ORDER BY 1".into(),
            Shape::Limited => format!(" ORDER BY 1 LIMIT {count}"),
            Shape::Drawing => self.pick(&[String::new(), format!(" ORDER BY 1 LIMIT {count}")]),
            Shape::Locking => format!(
                " ORDER BY 1 LIMIT {count} FOR {}",
                self.pick(&["UPDATE", "UPDATE SKIP LOCKED", "SHARE"])
            ),
            Shape::Union => " UNION SELECT 'u', 4, 1, 55, NULL".into(),
            Shape::Grouped | Shape::Aggregated => {
                let first = format!("(array_agg({d} ORDER BY {id}))[1]");
                let team = if shape == Shape::Grouped { team } else { format!("min({team})") };
                columns = [
                    format!("min({id})"),
                    format!("min({job})"),
                    team,
                    format!("max({val}){beside_aggregate}"),
                    first,
                ];
                if shape == Shape::Grouped { " GROUP BY 3".into() } else { String::new() }
            }
            Shape::Windowed => {
                columns[3] = format!("{val} + count(*) OVER ()::int");
                String::new()
            }
            Shape::BesideWith => {
                with = "WITH other AS (TABLE team) ".into();
                String::new()
            }
        };
        let distinct = if shape == Shape::Distinct { "DISTINCT " } else { "" };
        let list = Vec::from_iter(
            columns.iter().zip(COLUMNS).map(|(value, name)| format!("{value} AS {name}")),
        );
        let filter = if conditions.is_empty() {
            String::new()
        } else {
            format!(" WHERE {}", conditions.join(" AND "))
        };
        format!("{with}SELECT {distinct}{} FROM {from}{filter}{tail}", list.join(", "))
    }
}
