//! Expressions, and the names of types.

use std::fmt;

use baton_values::Text;

use super::{Query, Span};
use crate::Name;

#[derive(Clone, Debug, PartialEq)]
pub enum Expr {
    Literal(Literal),
    /// `$1`, with its number.
    Parameter(usize),
    /// `column`, `table.column` or `schema.table.column`.
    Column(Vec<Ident>),
    /// `*`, with the names before it.
    Star(Vec<Ident>, Span),
    Default,
    /// In parentheses.
    Nested(Box<Expr>),
    /// Only [`crate::placed_expression`] makes these.
    Placed(Box<Expr>, Span),
    Access(Box<Expr>, Vec<Access>),
    Prefix(Text, Box<Expr>),
    Binary(Box<Expr>, Text, Box<Expr>),
    Not(Box<Expr>),
    And(Vec<Expr>),
    Or(Vec<Expr>),
    Is {
        value: Box<Expr>,
        negated: bool,
        test: Test,
    },
    IsDistinct {
        left: Box<Expr>,
        negated: bool,
        right: Box<Expr>,
    },
    Between {
        value: Box<Expr>,
        negated: bool,
        symmetric: bool,
        low: Box<Expr>,
        high: Box<Expr>,
        written: Box<Operands>,
    },
    InList {
        value: Box<Expr>,
        negated: bool,
        list: Vec<Expr>,
        written: Box<Operands>,
    },
    InQuery {
        value: Box<Expr>,
        negated: bool,
        query: Box<Query>,
    },
    Like {
        value: Box<Expr>,
        negated: bool,
        kind: LikeKind,
        pattern: Box<Expr>,
        escape: Option<Box<Expr>>,
    },
    /// `value operator ANY (among)` or `ALL`, among a subquery's rows or an array's elements.
    Quantified {
        value: Box<Expr>,
        operator: Text,
        all: bool,
        among: Box<Expr>,
    },
    /// The start and end of one period, and then those of the other.
    Overlaps(Box<[Expr; 4]>),
    AtTimeZone(Box<Expr>, Box<Expr>),
    /// `value::type`, `CAST(value AS type)` or `type 'value'`.
    Cast(Box<Expr>, Box<TypeName>),
    Collate(Box<Expr>, Box<Name>),
    Case {
        operand: Option<Box<(Expr, Operands)>>,
        branches: Vec<(Expr, Expr)>,
        otherwise: Option<Box<Expr>>,
    },
    Array(Vec<Expr>),
    /// It is `explicit` if written with `ROW`.
    Row {
        fields: Vec<Expr>,
        explicit: bool,
    },
    Subquery(SubqueryKind, Box<Query>),
    Call(Box<Call>),
}

impl Expr {
    pub fn column(name: impl Into<Text>) -> Self {
        Expr::Column(vec![Ident { name: name.into(), span: Span::default() }])
    }

    /// What stands inside any parentheses.
    pub fn unnested(&self) -> &Expr {
        match self {
            Expr::Nested(inner) | Expr::Placed(inner, _) => inner.unnested(),
            other => other,
        }
    }
}

/// Where the parts of a `BETWEEN`, an `IN` or a `CASE` with an operand were written.
#[derive(Clone, Debug, PartialEq)]
pub struct Operands {
    pub whole: Span,
    pub value: Span,
    /// What the value is compared with.
    pub others: Vec<Span>,
}

/// One part of a column's name.
#[derive(Clone, Debug, PartialEq)]
pub struct Ident {
    pub name: Text,
    pub span: Span,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Literal {
    Null,
    Bool(bool),
    /// A minus sign is part of it, so `-2147483648` is an integer.
    Number(Text),
    String(Text, Span),
    /// A `b` and binary digits, or an `x` and hexadecimal ones.
    Bits(Text),
    /// The field that `EXTRACT` takes, which is text whether or not it has quotes.
    Field(Text),
}

/// A step into a record or an array.
#[derive(Clone, Debug, PartialEq)]
pub enum Access {
    Field(Ident),
    /// `.*`, which is always the last step.
    AllFields,
    Index(Expr),
    Slice(Option<Expr>, Option<Expr>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Test {
    Null,
    True,
    False,
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LikeKind {
    Like,
    ILike,
    Similar,
}

impl LikeKind {
    /// The operator that it stands for. That of `SIMILAR TO` takes a converted pattern.
    pub fn operator(self, negated: bool) -> &'static str {
        let names = match self {
            LikeKind::Like => ["~~", "!~~"],
            LikeKind::ILike => ["~~*", "!~~*"],
            LikeKind::Similar => ["~", "!~"],
        };
        names[usize::from(negated)]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SubqueryKind {
    Scalar,
    Exists,
    Array,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Call {
    pub name: Name,
    pub form: CallForm,
    /// Empty for `*`.
    pub args: Vec<Expr>,
    /// Where each argument of a plain call is, without its name.
    pub arg_spans: Vec<Span>,
    /// The names of the last arguments, as in `days => 1`.
    pub arg_names: Vec<Text>,
    /// `VARIADIC` stands before the last argument, which is an array of all the remaining ones.
    pub is_variadic: bool,
    pub star: bool,
    pub distinct: bool,
    pub order: Vec<SortItem>,
    pub within_group: Vec<SortItem>,
    pub filter: Option<Expr>,
    pub over: Option<Over>,
    /// All of a special form that has parentheses, or the name of a plain call.
    pub span: Span,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallForm {
    Plain,
    /// A function with a syntax of its own, such as `COALESCE(a, b)` or `POSITION(a IN b)`. The
    /// call has the name and the arguments of the function that it stands for.
    Special,
    /// `CURRENT_DATE` and its like. Those that give a time may have a precision as their argument.
    Keyword,
}

impl Call {
    pub fn new(name: Name, form: CallForm, args: Vec<Expr>) -> Self {
        Self {
            name,
            form,
            args,
            arg_spans: Vec::new(),
            arg_names: Vec::new(),
            is_variadic: false,
            star: false,
            distinct: false,
            order: Vec::new(),
            within_group: Vec::new(),
            filter: None,
            over: None,
            span: Span::default(),
        }
    }

    /// Whether it has a clause that only an aggregate may have.
    pub fn has_aggregate_clause(&self) -> bool {
        self.star
            || self.distinct
            || !self.order.is_empty()
            || !self.within_group.is_empty()
            || self.filter.is_some()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct SortItem {
    pub expr: Expr,
    pub descending: bool,
    pub nulls_first: Option<bool>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Over {
    Named(Text),
    Window(Box<Window>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Window {
    /// The window whose clauses it adds to.
    pub base: Option<Text>,
    pub partition: Vec<Expr>,
    pub order: Vec<SortItem>,
    pub frame: Option<Frame>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    pub units: FrameUnits,
    pub start: FrameBound,
    pub end: FrameBound,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameUnits {
    Rows,
    Range,
    Groups,
}

/// An offset of `None` is `UNBOUNDED`.
#[derive(Clone, Debug, PartialEq)]
pub enum FrameBound {
    Preceding(Option<Expr>),
    CurrentRow,
    Following(Option<Expr>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct TypeName {
    pub base: BaseType,
    pub modifiers: Vec<i32>,
    /// As in PostgreSQL, an array's bounds and the number of its dimensions mean nothing here.
    pub is_array: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum BaseType {
    /// One that SQL spells with keywords, such as `timestamp with time zone`.
    Keywords(&'static str),
    Named(Name, Span),
}

impl TypeName {
    /// The type of its elements if it is an array, and otherwise itself.
    pub fn element(&self) -> Self {
        Self { is_array: false, ..self.clone() }
    }
}

/// As SQL spells it.
impl fmt::Display for TypeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let zone = match &self.base {
            BaseType::Named(name, _) => f.write_str(&name.quoted()).map(|()| "")?,
            BaseType::Keywords(words) => {
                let (name, zone) = words.split_at(words.find(" with").unwrap_or(words.len()));
                f.write_str(name).map(|()| zone)?
            }
        };
        if !self.modifiers.is_empty() {
            let modifiers: Vec<_> = self.modifiers.iter().map(i32::to_string).collect();
            write!(f, "({})", modifiers.join(","))?;
        }
        write!(f, "{zone}{}", if self.is_array { "[]" } else { "" })
    }
}
