//! Expressions, made by filling the holes of the forms in `expressions.txt`.

use std::sync::LazyLock;

use super::literal::canonical;
use super::{Generator, Term, Type};

struct Form {
    kind: &'static str,
    ty: Type,
    sql: &'static str,
}

static FORMS: LazyLock<Vec<Form>> = LazyLock::new(|| {
    let lines = include_str!("expressions.txt").lines();
    let forms = lines.filter(|line| !line.is_empty() && !line.starts_with('#')).map(|line| {
        let parts: Vec<_> = line.splitn(3, ' ').collect();
        Form { kind: parts[0], ty: parts[1], sql: parts[2] }
    });
    forms.collect()
});

impl Generator {
    /// `variable` is the type of the holes that say `T`.
    pub(super) fn fill(
        &mut self,
        mut form: &'static str,
        variable: Type,
        scope: &[Term],
        depth: u32,
    ) -> String {
        let (mut sql, mut last) = (String::new(), String::new());
        while let Some((plain, rest)) = form.split_once('{') {
            let hole;
            (hole, form) = rest.split_once('}').expect("a closed hole");
            let ty = Some(hole.trim_start_matches(['~', '\'']))
                .filter(|ty| *ty != "T")
                .unwrap_or(variable);
            last = match hole.as_bytes()[0] {
                _ if hole.contains('|') => self.one_of(hole).into(),
                b'^' => last,
                b'~' => canonical(self.expression(ty, scope, depth), ty),
                b'\'' => {
                    let text = self.text_of(ty);
                    self.untyped(text)
                }
                _ => self.expression(ty, scope, depth),
            };
            sql.extend([plain, &last]);
        }
        sql + form
    }

    /// An instance of a form of one of `kinds`, of any type.
    pub(super) fn of_kind(&mut self, kinds: &[&str], scope: &[Term], depth: u32) -> Term {
        let forms: Vec<_> = FORMS.iter().filter(|form| kinds.contains(&form.kind)).collect();
        let (form, variable) = (self.pick(&forms), self.likely_type(scope));
        let ty = if form.ty == "T" { variable } else { form.ty };
        Term { sql: self.fill(form.sql, variable, scope, depth), ty }
    }

    /// A type that can be sorted, and is usually that of something in scope.
    pub(super) fn likely_type(&mut self, scope: &[Term]) -> Type {
        let found = (!scope.is_empty() && self.chance(80)).then(|| self.pick(scope).ty);
        found.filter(|ty| *ty != "json").unwrap_or_else(|| self.ordered_type())
    }

    /// An expression of exactly this type, which never fails.
    pub(super) fn expression(&mut self, ty: Type, scope: &[Term], depth: u32) -> String {
        let columns: Vec<_> = scope.iter().filter(|term| term.ty == ty).collect();
        if depth == 0 || (ty != "bool" && !columns.is_empty() && self.chance(35)) {
            let use_column = !columns.is_empty() && self.chance(80);
            return if use_column { self.pick(&columns).sql.clone() } else { self.literal(ty) };
        }
        if self.subqueries > 0 && ty != "json" && self.chance(25) {
            self.subqueries -= 1;
            return self.subquery_expression(ty, scope);
        }
        let wanted = if ty != "json" && self.chance(12) { "T" } else { ty };
        let forms: Vec<_> =
            FORMS.iter().filter(|form| form.kind == "safe" && form.ty == wanted).collect();
        let variable = if wanted == "T" { ty } else { self.likely_type(scope) };
        let form = self.pick(&forms);
        self.fill(form.sql, variable, scope, depth - 1)
    }

    /// An expression of some type that can be sorted.
    pub(super) fn term(&mut self, scope: &[Term]) -> Term {
        let (ty, depth) = (self.likely_type(scope), self.pick(&[0, 0, 1, 1, 2]));
        Term { sql: self.expression(ty, scope, depth), ty }
    }

    /// A test of a column against a constant, as an index could serve.
    fn restriction(&mut self, scope: &[Term]) -> String {
        let keys: Vec<_> = scope.iter().filter(|term| term.ty != "json").collect();
        if keys.is_empty() {
            return "true".into();
        }
        // The first columns are the keys.
        let column = if self.chance(30) { keys[0] } else { self.pick(&keys) };
        let form = match (column.ty, self.random.u32(..10)) {
            ("int4" | "int8" | "int2", 0) => "{=|<|>=} {int8}",
            ("int4" | "int8" | "int2", 1) => "{<|>|<=} {numeric}",
            ("int4" | "int8" | "int2", 2) => "IN ({'T}, {'T}, 3)",
            ("int4" | "int8", 3) => "= ANY ({int4[]})",
            ("text" | "varchar", 0 | 1) => "LIKE {'a%'|'ab%'|'b%'}",
            ("jsonb", 0..3) => "@> {'T}",
            ("jsonb", 3) => "? {'a'|'b'|'cc'}",
            ("int4[]" | "text[]", 0..4) => "{@>|<@|&&} {'T}",
            (_, 4) => "IS {NULL|NOT NULL|NOT NULL|NOT NULL}",
            (_, 5) => "BETWEEN SYMMETRIC {'T} AND {'T}",
            _ => "{=|<|<=|<=|>|>=|>=|<>|<>} {'T}",
        };
        format!("{} {}", column.sql, self.fill(form, column.ty, &[], 0))
    }

    /// Tests that an index of several columns could serve together.
    fn composite_restriction(&mut self, scope: &[Term]) -> String {
        let keys: Vec<_> = scope.iter().filter(|term| term.ty != "json").collect();
        if keys.is_empty() {
            return "true".into();
        }
        let [(a, x), (b, y)] = [(); 2].map(|()| {
            let column = self.pick(&keys);
            (&column.sql, self.fill("{'T}", column.ty, &[], 0))
        });
        let test = self.one_of("<|<=|>|>=");
        match self.random.u32(..4) {
            0 => format!("({a} = {x} OR {b} {test} {y})"),
            1 => format!("{a} >= {x} AND {b} {test} {y}"),
            _ => format!("({a}, {b}) {test} ({x}, {y})"),
        }
    }

    pub(super) fn condition(&mut self, scope: &[Term]) -> String {
        match self.random.u32(..22) {
            20.. => self.composite_restriction(scope),
            0..6 => self.restriction(scope),
            6 => format!("{} AND {}", self.restriction(scope), self.restriction(scope)),
            7..11 => {
                format!("({} OR {})", self.restriction(scope), self.expression("bool", scope, 2))
            }
            11 | 12 => self.expression("bool", scope, 2),
            // Most rows pass these, so that few results are empty.
            _ => {
                let (test, which) =
                    (self.expression("bool", scope, 2), self.one_of("NOT TRUE|NOT FALSE"));
                format!("({test} IS {which} OR {})", self.restriction(scope))
            }
        }
    }
}
