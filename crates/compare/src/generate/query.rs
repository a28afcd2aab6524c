//! Queries: selects, groups, windows, set operations, subqueries and common table expressions.

use super::from::numbered;
use super::literal::canonical;
use super::{Generator, Term, Type, list};

const FRAMES: &str = "||| ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING| ROWS UNBOUNDED PRECEDING\
    | ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING| ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING\
    | RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING| GROUPS 1 PRECEDING";

impl Generator {
    fn direction(&mut self) -> &'static str {
        self.one_of("||| DESC| DESC| NULLS FIRST| DESC NULLS LAST")
    }

    fn canonical_term(&mut self, scope: &[Term]) -> Term {
        let Term { sql, ty } = self.term(scope);
        Term { sql: canonical(sql, ty), ty }
    }

    /// Makes something that is written twice or grouped by, and so must have no subquery.
    fn without_subqueries<T>(&mut self, make: impl FnOnce(&mut Self) -> T) -> T {
        let saved = std::mem::take(&mut self.subqueries);
        let made = make(self);
        self.subqueries = saved;
        made
    }

    /// `FROM ... WHERE ...`, and the columns that it brings into scope.
    fn filtered(&mut self, outer: &[Term]) -> (String, Vec<Term>) {
        let (from, columns) = self.sources(outer);
        let mut conditions = Vec::new();
        if self.chance(70) {
            conditions.extend(self.link(&columns, outer));
        }
        if self.chance(if conditions.is_empty() { 42 } else { 20 }) {
            conditions.push(self.condition(&[&columns, outer].concat()));
        }
        let keyword = if conditions.is_empty() { "" } else { " WHERE " };
        (format!("FROM {from}{keyword}{}", conditions.join(" AND ")), columns)
    }

    fn aggregate(&mut self, kinds: &[&str], columns: &[Term]) -> Term {
        self.without_subqueries(|this| {
            let (depth, filter) = (this.pick(&[0, 0, 1]), this.chance(15));
            let mut term = this.of_kind(kinds, columns, depth);
            if filter {
                term.sql += &format!(" FILTER (WHERE {})", this.condition(columns));
            }
            term
        })
    }

    /// Like [`Self::filtered`], with GROUP BY and HAVING. Only keys and aggregates are in scope,
    /// and an aggregate's parameters must be used, so all of them are also returned as outputs.
    fn grouped(&mut self, outer: &[Term]) -> (String, Vec<Term>) {
        let (mut sql, columns) = self.filtered(outer);
        let parameters = self.parameters.take();
        let plain: Vec<_> = columns.iter().filter(|term| term.ty != "json").collect();
        let mut scope = self.without_subqueries(|this| {
            this.several(0, 2, |this| match this.canonical_term(&columns) {
                // A bare constant would be taken for a position.
                key if key.sql.contains('r') && key.sql.contains('.') => key,
                _ => {
                    let column = this.pick(&plain);
                    Term { sql: canonical(column.sql.clone(), column.ty), ty: column.ty }
                }
            })
        });
        if !scope.is_empty() {
            sql += &format!(" GROUP BY {}", list(&scope));
        }
        let aggregates =
            self.several(1, 3, |this| this.aggregate(&["aggregate", "sorted"], &columns));
        scope.extend(aggregates);
        self.parameters = parameters;
        let having = self.without_subqueries(|this| {
            this.maybe(15, |this| format!(" OR {}", this.condition(&scope)))
        });
        if !having.is_empty() {
            sql += &format!(" HAVING count(*) > 1{having}");
        } else if !sql.contains(" GROUP BY ") {
            sql += " HAVING count(*) >= 0";
        }
        (sql, scope)
    }

    pub(super) fn typed_select(&mut self, types: &[Type], outer: &[Term]) -> String {
        let is_grouped = self.chance(25);
        let (rest, scope) = if is_grouped { self.grouped(outer) } else { self.filtered(outer) };
        let scope = [&scope, outer].concat();
        let output = |this: &mut Self, (ty, name): (&Type, Term)| {
            let depth = this.pick(&[0, 0, 1]);
            let sql = this.without_subqueries(|this| this.expression(ty, &scope, depth));
            format!("{} AS {}", canonical(sql, ty), name.sql)
        };
        let outputs: Vec<_> =
            types.iter().zip(numbered(types)).map(|column| output(self, column)).collect();
        format!("SELECT {}{} {rest}", self.one_of("||||DISTINCT "), outputs.join(", "))
    }

    /// ORDER BY all of `count` outputs, and perhaps a limit.
    pub(super) fn ordering(&mut self, count: usize) -> String {
        let mut positions: Vec<_> = (1..=count).collect();
        self.random.shuffle(&mut positions);
        let keys: Vec<_> = positions.iter().map(|at| format!("{at}{}", self.direction())).collect();
        let limit = self.one_of("|| LIMIT 1| LIMIT 5| LIMIT 10 OFFSET 1| FETCH FIRST 3 ROWS ONLY");
        format!(" ORDER BY {}{limit}", keys.join(", "))
    }

    /// A query with canonical outputs of the given types, and whether its rows are ordered.
    pub(super) fn typed_query(&mut self, types: &[Type], outer: &[Term]) -> (String, bool) {
        let mut sql = self.typed_select(types, outer);
        while self.chance(15) {
            let operation = self.one_of(
                "UNION|UNION|UNION ALL|UNION ALL|EXCEPT|EXCEPT ALL|INTERSECT|INTERSECT ALL",
            );
            sql = format!("{sql} {operation} {}", self.typed_select(types, outer));
        }
        let ordering = self.maybe(40, |this| this.ordering(types.len()));
        (sql + &ordering, !ordering.is_empty())
    }

    pub(super) fn subquery_expression(&mut self, ty: Type, scope: &[Term]) -> String {
        let outer = if self.chance(70) { scope } else { &[] };
        if let Some(element) = ty.strip_suffix("[]") {
            return format!("ARRAY({} ORDER BY 1 LIMIT 5)", self.typed_select(&[element], outer));
        }
        if ty != "bool" {
            return format!(
                "({} ORDER BY 1{} LIMIT 1)",
                self.typed_select(&[ty], outer),
                self.direction()
            );
        }
        let compared = self.without_subqueries(|this| this.several(1, 2, |this| this.term(scope)));
        let types: Vec<_> = compared.iter().map(|term| term.ty).collect();
        let query = self.typed_query(&types, outer).0;
        let test = match compared.len() {
            1 => self.one_of("IN|IN|NOT IN|= ANY|< ANY|>= ALL|<> ALL"),
            _ => self.one_of("IN|NOT IN"),
        };
        let exists = self.one_of("EXISTS|NOT EXISTS");
        match self.random.u32(..3) {
            0 => format!("(({}) {test} ({query}))", list(&compared)),
            _ if list(&compared).contains('$') => {
                format!("(({}) {test} ({query}))", list(&compared))
            }
            _ => format!("({exists} ({query}))"),
        }
    }

    fn window(&mut self, columns: &[Term]) -> Term {
        let partition = self.maybe(50, |this| format!("PARTITION BY {} ", this.term(columns).sql));
        let order = format!("{}{}", self.canonical_term(columns).sql, self.direction());
        let key = &columns[0].sql;
        let (mut term, order) = match self.random.u32(..10) {
            0..4 => (
                self.of_kind(&["window"], columns, 0),
                format!("{order}, {key}{}", self.one_of(FRAMES)),
            ),
            4 => (Term { sql: self.one_of("rank()|dense_rank()").into(), ty: "int8" }, order),
            5 => (self.aggregate(&["aggregate"], columns), order),
            6 if !order.contains('$') => (
                self.aggregate(&["aggregate"], columns),
                format!("{key} RANGE BETWEEN 3 PRECEDING AND 2 FOLLOWING"),
            ),
            _ => (
                self.aggregate(&["aggregate"], columns),
                format!("{order}, {key}{}", self.one_of(FRAMES)),
            ),
        };
        term.sql += &format!(" OVER ({partition}ORDER BY {order})");
        term
    }

    /// A query of one table, which an index may serve or order.
    fn table_query(&mut self) -> (String, bool) {
        self.is_outermost = false;
        let (from, columns) = self.lone_source();
        let key = &columns[0].sql;
        let kind = self.random.u32(..10);
        // A risky expression gets no WHERE, or the planner could decide whether it runs at all.
        let filter = self.maybe(if kind == 4 { 0 } else { 60 }, |this| {
            format!(" WHERE {}", this.condition(&columns))
        });
        let sorted: Vec<_> = columns.iter().filter(|term| term.ty != "json").collect();
        let (first, direction) = (&self.pick(&sorted).sql, self.direction());
        let order = format!("ORDER BY {first}{direction}, {key}{}", self.one_of("| DESC"));
        let sql = match kind {
            0..3 => {
                let windows = self
                    .without_subqueries(|this| this.several(1, 3, |this| this.window(&columns)));
                format!("SELECT {key}, {} FROM {from}{filter} {order}", list(&windows))
            }
            3 => format!("SELECT DISTINCT ON ({first}) * FROM {from}{filter} {order}"),
            4 => {
                let risky = self.without_subqueries(|this| this.of_kind(&["risky"], &columns, 0));
                format!("SELECT {key}, {} FROM {from} {order}", risky.sql)
            }
            _ => {
                let tail = self
                    .one_of("| LIMIT 1| LIMIT 4| LIMIT 3 OFFSET 2| LIMIT 2 FOR UPDATE| FOR SHARE");
                format!("SELECT * FROM {from}{filter} {order}{tail}")
            }
        };
        (sql, true)
    }

    /// A WITH clause, whose name is then in scope like a view's.
    fn common_table(&mut self) -> String {
        let (name, types) = (self.name("w"), ["int4", self.ordered_type()]);
        let body = if self.chance(30) {
            let (start, union) = (self.literal(types[1]), self.one_of("UNION|UNION ALL"));
            // PostgreSQL would have to hash the rows, which it can't do for bit strings.
            let union = if types[1] == "varbit" { "UNION ALL" } else { union };
            let scope = [Term { sql: "c2".into(), ty: types[1] }];
            let step = self.without_subqueries(|this| this.expression(types[1], &scope, 0));
            format!(
                "RECURSIVE {name} (c1, c2) AS (SELECT 1, {start} {union} SELECT c1 + 1, {step} FROM {name} WHERE c1 < 6)"
            )
        } else {
            format!(
                "{name} AS {}({})",
                self.one_of("|MATERIALIZED "),
                self.typed_query(&types, &[]).0
            )
        };
        self.views.push((name, numbered(&types)));
        format!("WITH {body} ")
    }

    /// A join sorted by bare columns, whose order an index may give in part.
    fn sorted_join(&mut self) -> (String, bool) {
        let (rest, scope) = self.filtered(&[]);
        let is_canonical =
            |term: &&Term| term.ty != "json" && canonical(String::new(), term.ty).is_empty();
        let sortable: Vec<_> = scope.iter().filter(is_canonical).cloned().collect();
        let mut outputs = self.several(1, 3, |this| this.pick(&sortable));
        outputs.push(scope[0].clone());
        (format!("SELECT {} {rest}{}", list(&outputs), self.ordering(outputs.len())), true)
    }

    fn plain_query(&mut self) -> (String, bool) {
        match self.random.u32(..22) {
            20.. => self.sorted_join(),
            0..5 => self.table_query(),
            5..10 => {
                let types = self.several(1, 4, Self::ordered_type);
                self.typed_query(&types, &[])
            }
            10..13 => {
                let (rest, scope) = self.grouped(&[]);
                (format!("SELECT {} {rest}", list(&scope)), false)
            }
            _ => {
                let (rest, scope) =
                    if self.chance(85) { self.filtered(&[]) } else { Default::default() };
                self.is_outermost = false;
                let output = |this: &mut Self| {
                    let (ty, depth) = (this.any_type(), this.random.u32(1..=3));
                    this.expression(ty, &scope, depth)
                };
                (format!("SELECT {} {rest}", self.several(1, 4, output).join(", ")), false)
            }
        }
    }

    pub(super) fn top_query(&mut self) -> (String, bool) {
        let views = self.views.clone();
        let with = self.maybe(12, Self::common_table);
        if !with.is_empty() {
            self.views.drain(..views.len());
        }
        self.is_outermost = true;
        let (sql, is_ordered) = self.plain_query();
        self.is_outermost = false;
        self.views = views;
        (with + &sql, is_ordered)
    }
}
