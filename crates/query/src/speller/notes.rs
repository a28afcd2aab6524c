//! What replaying stored text can tell about spelling it, beyond what its marks say.
//!
//! Whoever loads the spelled text resolves its names and reads its literals anew. Only the binder
//! knows what they stood for, so it takes these notes for [`crate::Speller`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use baton_catalog::Declared;
use baton_syntax::ast::Span;
use baton_values::{Oid, Text, Type, Value, quote_ident};

use crate::bind::StringOperand;

/// Each map goes by a place in the text, because parts of a query are bound twice. A relation is
/// given by the start of its mark.
#[derive(Default)]
pub(crate) struct Notes {
    /// Where an expression names its own table.
    pub own_references: Vec<Range<usize>>,
    /// The name of each item in `FROM`, and its relation if it is one.
    pub items: Vec<(Text, Option<Oid>)>,
    /// The relations that have an alias.
    pub aliased: Vec<usize>,
    pub references: BTreeMap<usize, Reference>,
    /// The columns of each `*` that a list can stand for.
    pub stars: BTreeMap<usize, Vec<StarColumn>>,
    /// The aliases of joins that list a dropped column, each spelled without it.
    pub join_aliases: BTreeMap<usize, (Range<usize>, String)>,
    /// The latest reading of each literal whose mark has several.
    pub readings: BTreeMap<usize, Reading>,
    /// The literals that give a number of rows, where the grammar may allow no cast.
    pub counts: Vec<usize>,
    /// By length first, so that each comes after those within it.
    pub rewrites: BTreeMap<(usize, usize, u8), Rewrite>,
    /// The names that stand alone in a select list or in a `ROW`.
    pub listed: BTreeSet<usize>,
    /// Those of the function in `FROM` that is being bound.
    pub fields: Vec<Field>,
    /// The slots of the items whose columns are taken by position.
    pub expanded: Vec<Range<usize>>,
    /// The indexes of the constraints that it relies on.
    pub keys: BTreeSet<Oid>,
    /// The names of constraints, each with its index.
    pub key_names: BTreeMap<usize, (Range<usize>, Oid)>,
    /// Whether it gives several records a common type.
    pub mixes_records: bool,
    /// A routine that it calls, and that no text could call now with these arguments.
    pub hidden_routine: Option<Oid>,
    /// Those of the `IN` or `BETWEEN` that is being bound.
    pub terms: Vec<Term>,
    /// The start of each relation's mark, by the relation's last slot.
    pub relations: BTreeMap<usize, usize>,
    /// Only [`StringOperand::all`] has these taken.
    pub strings: Vec<StringOperand>,
}

/// The name of a relation, before that of a column or for its whole row.
pub(crate) struct Reference {
    pub bytes: Range<usize>,
    pub relation: usize,
    pub has_schema: bool,
}

/// The item whose name comes before that of a column.
pub(crate) enum Owner {
    /// The table of the expression.
    Own,
    /// With its relation, if it is one.
    Item(Text, Option<usize>),
}

pub(crate) struct StarColumn {
    pub owner: Option<Owner>,
    pub name: Text,
    /// The name that it must come out under, if that is another.
    pub alias: Option<Text>,
}

impl StarColumn {
    /// `renamed` gives the name of a relation, in place of the one that the text has for it.
    pub fn spell<'n>(&self, own: &str, renamed: impl Fn(usize) -> Option<&'n String>) -> String {
        let owner = match &self.owner {
            None => return quote_ident(&self.name),
            Some(Owner::Own) => own.to_owned(),
            Some(Owner::Item(item, relation)) => {
                quote_ident(relation.and_then(renamed).map_or(item.as_str(), String::as_str))
            }
        };
        let column = format!("{owner}.{}", quote_ident(&self.name));
        match &self.alias {
            // Unlike a bare alias, this may stand in a `ROW` too.
            Some(alias) => format!("(SELECT {column} AS {})", quote_ident(alias)),
            None => column,
        }
    }
}

#[derive(Clone)]
pub(crate) struct Reading {
    pub bytes: Range<usize>,
    pub ty: Type,
    pub value: Value,
    /// The domain over `ty` that a polymorphic call gives it.
    pub domain: Option<Oid>,
    /// Whether the literal has been read as another type too.
    pub is_mixed: bool,
}

/// A field of the rows of a function in `FROM`, compared with those that the text knows.
pub(crate) enum Field {
    Kept(Text),
    Dropped,
    New(Text),
}

/// A function in `FROM` whose row type has changed.
pub(crate) struct FunctionItem {
    /// Up to its alias.
    pub call: Range<usize>,
    pub name: Text,
    /// Those that it has now. The kept ones have the names that the text gives them.
    pub columns: Vec<Field>,
    pub slots: Range<usize>,
}

pub(crate) enum Rewrite {
    /// What stands for a name or a `*` today.
    Name(String),
    /// A bare name for the row of the expression's table, or for `OLD` or `NEW`, which are aliases.
    OwnRow {
        alias: Option<Text>,
        is_listed: bool,
    },
    /// Such a row, of which only these columns are to be expanded. The `.*` may be its own, or follow.
    OwnFields {
        columns: Vec<StarColumn>,
        is_star: bool,
    },
    /// The bare name of a built-in function, which these routines have too.
    BuiltIn {
        name: Text,
        rivals: Vec<Oid>,
    },
    /// A row, of which this field is taken.
    Field(Text),
    /// An argument that is converted to this type.
    Argument(Declared),
    /// The arguments of a variadic parameter, and its type if an array of them would have another.
    Variadic(Option<Declared>),
    /// The argument of a cast to this type that is written as a call.
    Target(Oid),
    Function(FunctionItem),
    /// A relation's row with these columns, which is a `record` here, but would not be today.
    PlainRow(Vec<Text>),
    /// An expression that has this name without an alias to say so.
    Named {
        expr: Range<usize>,
        name: Text,
    },
    /// A call that gives this type here, but would not if it were written today.
    Cast(Type),
    /// An `IN` or a `BETWEEN` whose comparisons read a literal in its value as different types.
    Split {
        value: Range<usize>,
        negated: bool,
        terms: Vec<Term>,
    },
    /// A `CASE` whose branches do the same to a literal in its operand, which is then a row.
    Branches {
        value: Range<usize>,
        terms: Vec<Term>,
    },
}

/// One comparison of that value.
pub(crate) struct Term {
    /// What joins it to the term before it.
    pub junction: &'static str,
    pub operator: &'static str,
    pub operands: Vec<Range<usize>>,
    pub readings: Vec<Reading>,
}

impl Notes {
    pub fn rewrite(&mut self, bytes: Range<usize>, rewrite: Rewrite) {
        // Of two for the same stretch, the later is put around the earlier.
        let turn = match rewrite {
            Rewrite::Argument(_) | Rewrite::Target(_) | Rewrite::Field(_) => 1,
            Rewrite::Variadic(_) => 2,
            Rewrite::Named { .. } | Rewrite::Function(_) => 3,
            _ => 0,
        };
        self.rewrites.insert((bytes.len(), bytes.start, turn), rewrite);
    }

    /// A comparison of `value`, with its literals as they were last read.
    pub fn term(
        &self,
        junction: &'static str,
        (value, operator, operands): (Span, &'static str, &[Span]),
    ) -> Term {
        let readings = self.readings.range(value.bytes()).map(|(_, it)| it.clone()).collect();
        Term {
            junction,
            operator,
            operands: operands.iter().map(|it| it.bytes()).collect(),
            readings,
        }
    }

    /// If the terms read a literal in `value` as different types, it is theirs to spell from now on.
    pub fn if_mixed(&mut self, value: Range<usize>, mut terms: Vec<Term>) -> Option<Vec<Term>> {
        let mixed: BTreeMap<_, _> = self.readings.extract_if(value, |_, it| it.is_mixed).collect();
        for term in &mut terms {
            term.readings.retain(|reading| mixed.contains_key(&reading.bytes.start));
        }
        (!mixed.is_empty()).then_some(terms)
    }

    pub fn read(&mut self, bytes: Range<usize>, ty: Type, value: Value) {
        let is_mixed = self.readings.get(&bytes.start).is_some_and(|it| {
            it.is_mixed || it.ty != ty || !crate::plan::identical(&it.value, &value)
        });
        self.readings.insert(bytes.start, Reading { bytes, ty, value, domain: None, is_mixed });
    }
}
