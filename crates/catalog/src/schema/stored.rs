//! A view's query, or an expression of a table, with the meaning that it had when it was made.
//!
//! The text is kept as it was written and never changes. Beside it is everything that the binder
//! took from the catalog or the session: which relation and which columns each name stood for, and
//! each literal's type and value. Later statements are given these and look nothing up by name, so
//! no rename, new column, search path or time zone can change what the text means.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use super::Declared;
use baton_values::{FIRST_USER_OID, Oid, Type, Value, quote_ident};

#[derive(Clone, Debug, PartialEq)]
pub struct StoredSql {
    pub text: String,
    /// `None` for text from catalog format 1 that the upgrade has not bound, which can't be used.
    pub binding: Option<Arc<Binding>>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Binding {
    /// The table that an expression belongs to, with only the columns that it reads.
    pub own_table: Option<Source>,
    /// In the order of the text, and without overlaps.
    pub marks: Vec<Mark>,
    /// The columns that a query names other than through their own tables.
    pub bare_names: Vec<String>,
    /// The names that a query gives its own columns.
    pub results: Vec<String>,
    /// Whether a relation's whole row has its row type. In text from earlier releases it is a `record`.
    pub has_row_types: bool,
    /// The relations whose row types it takes apart, with the fields that these had.
    pub row_types: Vec<Source>,
    /// Those of which it takes all fields, where no list of them could hide a new one.
    pub expanded_types: BTreeSet<Oid>,
}

/// What one stretch of the text stands for.
#[derive(Clone, Debug, PartialEq)]
pub struct Mark {
    pub bytes: Range<usize>,
    pub meaning: Meaning,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Meaning {
    /// A relation in `FROM`, with its alias.
    Relation(Source),
    /// The schema and its dot before a relation's name. Only earlier releases recorded it.
    SchemaOf(Oid),
    /// A `*`, and the list of columns that can take its place. There is none if two of them have
    /// one name, or if one has no name.
    Star(Option<String>),
    /// [`Binding::own_table`], as a whole row or before a system column.
    OwnTable,
    /// A position in the columns of [`Binding::own_table`].
    OwnColumn(usize),
    /// The name of a user's type, or that of its array type, by the type's own OID.
    Type(Oid),
    /// The name of a user's function. A function's name that has no mark is a built-in one's.
    Routine(Oid),
    /// The name of an input of the routine whose body it is in, by its position among the inputs.
    Parameter(usize),
    /// A quoted literal. It has several readings in `'2030-01-01' BETWEEN day AND moment`.
    Constant { readings: Vec<(Type, Value)>, is_cast: bool },
    /// It follows the text, and says what a new column would do to the text's meaning.
    Implied(Implied),
    /// The word `NULLIF`, where it keeps the type of a date or a time that it compares with one of
    /// another type. In text from earlier releases it gives the wider of the two.
    KeepsType,
    /// It follows the text, before any [`Meaning::Implied`], if that has a column which is named after
    /// the `*` of a subquery. In text from earlier releases, such a column has another name.
    NamesAfterStars,
}

/// What a query takes from its relations without naming columns. Each relation is given by the
/// start of its mark.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Implied {
    pub has_natural_join: bool,
    /// Those of which it takes all columns, with no list that could stand in their place. To spell
    /// the query, a subquery must hide their new columns.
    pub expanded: BTreeSet<usize>,
    /// Those for which no subquery can stand, because it reads their `tableoid` or their whole row,
    /// or groups by their primary key.
    pub needed_whole: BTreeSet<usize>,
    /// Those that it changes, whose columns can have no aliases.
    pub targets: BTreeSet<usize>,
}

/// A relation as the text knows it.
#[derive(Clone, Debug, PartialEq)]
pub struct Source {
    pub oid: Oid,
    pub schema: String,
    /// Its alias, or else the name that it had.
    pub name: String,
    pub columns: Vec<SourceColumn>,
    /// Whether it is `pg_stat_activity` as releases up to 0.6 had it, with a `client_addr` of type `text`.
    pub has_text_address: bool,
}

impl Source {
    /// The OID of `pg_stat_activity`.
    pub const ACTIVITY: Oid = 12222;

    /// Whether the text takes this `inet` column for a `text` with its host's address.
    pub fn reads_host_of(&self, position: usize) -> bool {
        const CLIENT_ADDR: usize = 7;
        self.has_text_address
            && position == CLIENT_ADDR
            && self.columns.iter().any(|it| it.position == position && it.is_read)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct SourceColumn {
    pub position: usize,
    pub name: String,
    pub is_read: bool,
}

impl StoredSql {
    pub fn marks(&self) -> &[Mark] {
        self.binding.as_ref().map_or(&[], |binding| &binding.marks)
    }

    /// The bytes that a mark stands for. Releases up to 0.7 marked the whole call of a user's
    /// `substring` or `overlay`, and not only its name.
    pub(super) fn stretch(&self, Mark { bytes, meaning }: &Mark) -> Range<usize> {
        let call = self.text[bytes.clone()].strip_suffix(')');
        match (meaning, call.and_then(|it| it.find(|c: char| !c.is_ascii_alphabetic()))) {
            (Meaning::Routine(_), Some(length)) => bytes.start..bytes.start + length,
            _ => bytes.clone(),
        }
    }

    /// Whether expressions of two tables differ in nothing but the names that they call those by.
    pub fn means_the_same_as(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|sql| {
            let own = sql.binding.as_ref().and_then(|it| it.own_table.as_ref());
            // A whole row that is written with a star has no mark.
            let star = own.map_or_else(String::new, |it| quote_ident(&it.name)) + ".*";
            let (mut pieces, mut start) = (Vec::new(), 0);
            for mark in sql.marks() {
                let bytes = sql.stretch(mark);
                let meaning = Some(&mark.meaning).filter(|it| !matches!(it, Meaning::Star(_)));
                pieces.push((sql.text[start..bytes.start].replace(&star, ".*"), meaning));
                start = bytes.end;
            }
            pieces.push((sql.text[start..].replace(&star, ".*"), None));
            (own.map(|it| &it.columns), pieces)
        });
        let is_copy = self.text == other.text && self.marks() == other.marks();
        ours.0 == theirs.0 && (is_copy || ours.1 == theirs.1)
    }

    /// The relations in `FROM`.
    pub fn sources(&self) -> impl Iterator<Item = &Source> {
        self.marks().iter().filter_map(|mark| match &mark.meaning {
            Meaning::Relation(source) => Some(source),
            _ => None,
        })
    }

    pub fn implied(&self) -> Option<&Implied> {
        match &self.marks().last()?.meaning {
            Meaning::Implied(implied) => Some(implied),
            _ => None,
        }
    }

    /// Whether no SQL could say what this query means once the relation has another column.
    pub fn forbids_new_columns(&self, relation: Oid) -> bool {
        let Some(Implied { expanded, needed_whole, .. }) = self.implied() else { return false };
        self.marks().iter().any(|Mark { bytes, meaning }| {
            matches!(meaning, Meaning::Relation(source) if source.oid == relation)
                && expanded.contains(&bytes.start)
                && needed_whole.contains(&bytes.start)
        })
    }

    pub fn changes(&self, relation: Oid) -> bool {
        self.marks().iter().any(|Mark { bytes, meaning }| {
            matches!(meaning, Meaning::Relation(source) if source.oid == relation)
                && self.implied().is_some_and(|it| it.targets.contains(&bytes.start))
        })
    }

    /// Whether a query reads this column of a relation, or any text this field of its row type.
    pub fn reads(&self, relation: Oid, position: usize) -> bool {
        let row_types = self.binding.iter().flat_map(|binding| &binding.row_types);
        let sources = self.sources().chain(row_types).filter(|source| source.oid == relation);
        sources.flat_map(|source| &source.columns).any(|it| it.position == position && it.is_read)
    }

    /// The enums that it has values of.
    pub fn enums(&self) -> impl Iterator<Item = Oid> {
        let readings = self.marks().iter().flat_map(|mark| match &mark.meaning {
            Meaning::Constant { readings, .. } => &readings[..],
            _ => &[],
        });
        readings.filter_map(|(ty, _)| enum_of(ty.oid()))
    }

    /// The users' types that it names or has values of, the routines that it calls, and the objects
    /// that its constants name. A row type is given by its relation.
    pub fn objects(&self) -> Vec<Oid> {
        let mut objects = Vec::new();
        for mark in self.marks() {
            match &mark.meaning {
                Meaning::Type(oid) => objects.extend(definer(*oid)),
                Meaning::Routine(oid) => objects.push(*oid),
                Meaning::Constant { readings, .. } => {
                    for (ty, value) in readings {
                        objects.extend(definer(ty.oid()));
                        let values = match value {
                            Value::Array(array) => &array.items[..],
                            single => std::slice::from_ref(single),
                        };
                        let oids = values.iter().filter_map(|value| match value {
                            Value::Int(oid) => Some(*oid as Oid),
                            _ => None,
                        });
                        match ty.element().unwrap_or(*ty) {
                            Type::RegClass | Type::RegNamespace | Type::RegRole => {
                                objects.extend(oids)
                            }
                            Type::RegProc | Type::RegProcedure => {
                                objects.extend(oids.filter(|oid| *oid >= FIRST_USER_OID))
                            }
                            Type::RegType => objects.extend(oids.filter_map(definer)),
                            _ => {}
                        }
                    }
                }
                _ => {}
            }
        }
        objects.sort_unstable();
        objects.dedup();
        objects
    }
}

/// The enum that a type is, or is an array of.
fn enum_of(ty: Oid) -> Option<Oid> {
    match Type::from_oid(ty).map(|ty| ty.element().unwrap_or(ty))? {
        Type::Enum(oid) => Some(oid),
        _ => None,
    }
}

/// See [`Declared::object`].
fn definer(ty: Oid) -> Option<Oid> {
    Declared::from(Type::from_oid(ty)?).object()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_mark_of_a_whole_call_stands_for_its_name() {
        let [old, new] = [0..13, 0..7].map(|bytes| {
            let marks = vec![
                Mark { bytes, meaning: Meaning::Routine(FIRST_USER_OID) },
                Mark { bytes: 8..9, meaning: Meaning::OwnColumn(0) },
            ];
            let binding = Binding { marks, ..Binding::default() };
            StoredSql { text: "overlay(n, 1)".into(), binding: Some(binding.into()) }
        });
        assert!(old.means_the_same_as(&new));
    }
}
