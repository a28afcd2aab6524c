//! Stored text with today's names and with typed literals.

use std::collections::BTreeMap;
use std::ops::Range;

use baton_values::{
    Context, NO_TYPMOD, NoSession, Type, Value, format_type, parse_text, quote_ident, to_text,
    unlimited_type_name,
};

use super::{Mark, Meaning, StoredSql, Table};

/// A text, and what takes the place of some stretches of it.
pub struct Spelling<'t> {
    text: &'t str,
    /// The end of each stretch and its replacement, by its start. None overlaps another.
    edits: BTreeMap<usize, (usize, String)>,
}

impl Spelling<'_> {
    /// It supersedes the replacements within these bytes.
    pub fn replace(&mut self, bytes: Range<usize>, replacement: String) {
        self.edits.extract_if(bytes.clone(), |_, _| true).for_each(drop);
        self.edits.insert(bytes.start, (bytes.end, replacement));
    }

    /// Leaves the stretch that starts here as it was written.
    pub fn restore(&mut self, start: usize) {
        self.edits.remove(&start);
    }

    pub fn of(&self, bytes: Range<usize>) -> String {
        let (mut spelled, mut copied) = (String::new(), bytes.start);
        // SQL needs no space between a word and a quote or a star, but a name does.
        let mut push = |piece: &str| {
            let is_word = |c: char| c.is_alphanumeric() || matches!(c, '_' | '"');
            if spelled.ends_with(is_word) && piece.starts_with(is_word) {
                spelled.push(' ');
            }
            spelled.push_str(piece);
        };
        for (&start, (end, replacement)) in self.edits.range(bytes.clone()) {
            push(&self.text[copied..start]);
            push(replacement);
            copied = *end;
        }
        push(&self.text[copied..bytes.end]);
        spelled
    }

    pub fn whole(&self) -> String {
        self.of(0..self.text.len())
    }
}

impl StoredSql {
    /// An expression, with today's names of its table and columns too.
    pub fn spelling_over(&self, context: &dyn Context, table: &Table) -> Spelling<'_> {
        self.spelling(context, |mark| self.own_name(mark, table))
    }

    /// Today's name of the expression's table or of its column, if the mark is for one of those.
    pub fn own_name(&self, mark: &Mark, table: &Table) -> Option<String> {
        let own = self.binding.as_ref().and_then(|binding| binding.own_table.as_ref());
        match &mark.meaning {
            Meaning::OwnTable => Some(quote_ident(&table.name)),
            Meaning::OwnColumn(at) => {
                Some(quote_ident(&table.columns[own?.columns[*at].position].name))
            }
            _ => None,
        }
    }

    /// The text with today's names of its types and functions, and of its constants that have one
    /// reading, and with whatever `other` gives for the rest of its marks.
    pub fn spelling(
        &self,
        context: &dyn Context,
        other: impl Fn(&Mark) -> Option<String>,
    ) -> Spelling<'_> {
        let mut spelling = Spelling { text: &self.text, edits: BTreeMap::new() };
        for mark in self.marks() {
            let replacement = match &mark.meaning {
                Meaning::Type(oid) => {
                    Type::from_oid(*oid).map(|ty| format_type(context, ty, NO_TYPMOD))
                }
                Meaning::Routine(oid) => context.function_name(*oid),
                Meaning::Constant { readings, is_cast } if let [(ty, value)] = &readings[..] => {
                    Some(spell_constant(context, *ty, value, *is_cast))
                }
                _ => other(mark),
            };
            replacement.into_iter().for_each(|it| spelling.replace(self.stretch(mark), it));
        }
        spelling
    }
}

/// What stands for these columns in place of `star`, which is `*`, `table.*` or the word `TABLE`.
pub fn spell_star(star: &str, columns: impl Iterator<Item = String>) -> String {
    let list = columns.collect::<Vec<_>>().join(", ");
    if star.eq_ignore_ascii_case("TABLE") { format!("SELECT {list} FROM") } else { list }
}

/// A constant as PostgreSQL shows it. `is_cast` says that the text around it gives its type.
pub fn spell_constant(context: &dyn Context, ty: Type, value: &Value, is_cast: bool) -> String {
    let mut text = to_text(context, ty, value);
    // A session's zone may be further from UTC than a literal can say.
    if ty.element().unwrap_or(ty) == Type::Timestamptz
        && parse_text(context, ty, &text).ok().as_ref() != Some(value)
    {
        text = to_text(&NoSession, ty, value);
    }
    let quoted = format!("'{}'", text.replace('\'', "''"));
    let is_unsigned = text.starts_with(|c: char| c.is_ascii_digit());
    match (ty, value) {
        _ if is_cast => quoted,
        (_, Value::Bool(flag)) => flag.to_string(),
        (Type::Int4, _) if is_unsigned => text,
        (Type::Numeric, _) if is_unsigned && text.contains('.') => text,
        _ => format!("{quoted}::{}", unlimited_type_name(context, ty)),
    }
}
