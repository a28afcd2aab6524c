//! FROM clauses: tables, views, subqueries and functions, and the joins between them.

use super::{Generator, Term};

/// Puts columns under an alias.
pub fn qualified(alias: &str, columns: &[Term]) -> Vec<Term> {
    columns.iter().map(|term| Term { sql: format!("{alias}.{}", term.sql), ty: term.ty }).collect()
}

/// The columns `c1`, `c2` and so on that a query's outputs are named.
pub fn numbered(types: &[super::Type]) -> Vec<Term> {
    types.iter().zip(1..).map(|(ty, number)| Term { sql: format!("c{number}"), ty }).collect()
}

impl Generator {
    /// A table under a new alias, with its columns. The first of them is its key.
    pub(super) fn table_source(&mut self) -> (String, Vec<Term>) {
        let (table, alias) = (self.any_table(), self.name("r"));
        (format!("{} {alias}", table.name), qualified(&alias, &table.terms()))
    }

    /// Like [`Self::table_source`], but sometimes the large table.
    pub(super) fn lone_source(&mut self) -> (String, Vec<Term>) {
        let Some(table) = self.large.clone().filter(|_| self.chance(30)) else {
            return self.table_source();
        };
        let alias = self.name("r");
        (format!("{} {alias}", table.name), qualified(&alias, &table.terms()))
    }

    /// Two tables, either of which may be large, joined by columns that repeat little.
    fn key_join(&mut self) -> (String, Vec<Term>) {
        let ((left, mut columns), (right, added)) = (self.lone_source(), self.lone_source());
        let kind = self.one_of("JOIN|LEFT JOIN|RIGHT JOIN|FULL JOIN");
        let link = match self.random.usize(..4) {
            3 => "USING (id)".into(),
            column => format!("ON {} = {}", columns[column].sql, added[0].sql),
        };
        columns.extend(added);

        (format!("{left} {kind} {right} {link}"), columns)
    }

    /// One relation, which may refer to `outer`.
    fn source(&mut self, outer: &[Term]) -> (String, Vec<Term>) {
        let alias = self.name("r");
        let (relation, columns) = match self.random.u32(..24) {
            0..6 if self.subqueries > 0 => {
                self.subqueries -= 1;
                let mut types = self.several(0, 3, Self::ordered_type);
                types.insert(0, "int4");
                (format!("({})", self.typed_query(&types, outer).0), numbered(&types))
            }
            6..10 if !self.views.is_empty() => self.pick(&self.views.clone()),
            10 => {
                let stop = self.expression("int4", outer, 0);
                (format!("generate_series(0, {stop} % 7 + 2)"), numbered(&["int4"]))
            }
            11 => {
                let array = self.expression("int4[]", outer, 0);
                (format!("unnest({array} || 1) WITH ORDINALITY"), numbered(&["int4", "int8"]))
            }
            12 => {
                let json = self.expression("jsonb", outer, 0);
                let object = format!("jsonb_build_object('a', {json}, 'b', 2)");
                (format!("jsonb_each({object})"), numbered(&["text", "jsonb"]))
            }
            13 => {
                let ty = self.ordered_type();
                let row =
                    |this: &mut Self| format!("({}, {})", this.literal("int4"), this.literal(ty));
                (
                    format!("(VALUES {})", self.several(1, 5, row).join(", ")),
                    numbered(&["int4", ty]),
                )
            }
            _ => return self.table_source(),
        };
        (format!("{relation} AS {alias} ({})", super::list(&columns)), qualified(&alias, &columns))
    }

    /// An equality between the two sides, by keys if it can be.
    pub(super) fn link(&mut self, left: &[Term], right: &[Term]) -> Option<String> {
        let joinable = |a: &Term, b: &Term| {
            a.ty != "json"
                && (a.ty == b.ty || [a, b].iter().all(|t| ["int4", "int8"].contains(&t.ty)))
        };
        let reach = if self.chance(85) { 2 } else { usize::MAX };
        let pairs =
            left.iter().take(reach).flat_map(|a| right.iter().take(reach).map(move |b| (a, b)));
        let links: Vec<_> = pairs
            .filter(|(a, b)| joinable(a, b))
            .map(|(a, b)| format!("{} = {}", a.sql, b.sql))
            .collect();
        (!links.is_empty()).then(|| self.pick(&links))
    }

    /// A FROM clause without its keyword, and the columns that it brings into scope.
    pub(super) fn sources(&mut self, outer: &[Term]) -> (String, Vec<Term>) {
        if std::mem::take(&mut self.is_outermost) && self.chance(10) {
            return self.key_join();
        }
        let (mut sql, mut columns) = self.source(outer);
        let joins = if outer.is_empty() {
            self.pick(&[0, 0, 0, 1, 1, 2])
        } else {
            self.pick(&[0, 0, 0, 1])
        };
        for _ in 0..joins {
            let lateral = self.chance(25);
            let (relation, added) = self.source(if lateral { &columns } else { outer });
            let both = [&columns[..], &added].concat();
            let link = self.link(&columns, &added).filter(|_| !lateral);
            let kind = match link {
                Some(_) => self.one_of("JOIN|JOIN|LEFT JOIN|LEFT JOIN|RIGHT JOIN|FULL JOIN"),
                None => self.one_of("JOIN|LEFT JOIN"),
            };
            let keyword = if lateral && relation.contains(')') && !relation.starts_with(['v', 'w'])
            {
                " LATERAL"
            } else {
                ""
            };
            let condition = match link {
                // PostgreSQL refuses a FULL JOIN whose equality its planner has folded away.
                Some(link) if kind == "FULL JOIN" || self.chance(70) => link,
                Some(link) => format!("{link} AND {}", self.condition(&both)),
                None if relation.contains(')') => "true".into(),
                None => format!("{} < 4", added[0].sql),
            };
            sql = format!("{sql} {kind}{keyword} {relation} ON {condition}");
            columns = both;
        }
        (sql, columns)
    }
}
