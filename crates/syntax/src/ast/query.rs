//! Queries, and the statements that change rows.

use baton_transactions::{RowLock, Wait};
use baton_values::Text;

use super::{Access, Call, Expr, SortItem, Span, TypeName, Window};
use crate::Name;

/// The clauses outside a query's parentheses have joined those inside.
#[derive(Clone, Debug, PartialEq)]
pub struct Query {
    pub with: Option<With>,
    pub body: Body,
    pub tail: Tail,
}

impl From<Body> for Query {
    fn from(body: Body) -> Self {
        Self { with: None, body, tail: Tail::default() }
    }
}

impl Query {
    /// The leftmost operand of its set operations, or else the query itself.
    pub fn leftmost(&self) -> &Query {
        match &self.body {
            Body::Combined(first, _) => first.leftmost(),
            _ => self,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Body {
    Select(Box<Select>),
    Values(Vec<Vec<Expr>>),
    /// Set operations, which apply from left to right.
    Combined(Box<Query>, Vec<SetOperation>),
    Insert(Box<Insert>),
    Change(Box<Change>),
    /// `CALL`, which is always a whole statement.
    Call(Box<Call>),
}

impl Body {
    pub fn changes_rows(&self) -> bool {
        matches!(self, Body::Insert(_) | Body::Change(_))
    }
}

/// The clauses that follow a body. One that changes rows has none.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tail {
    pub order: Vec<SortItem>,
    pub limit: Option<Box<Expr>>,
    pub with_ties: bool,
    pub offset: Option<Box<Expr>>,
    pub locks: Vec<Lock>,
}

impl Tail {
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
            && self.limit.is_none()
            && self.offset.is_none()
            && self.locks.is_empty()
    }
}

/// `FOR UPDATE` or one of its kin.
#[derive(Clone, Debug, PartialEq)]
pub struct Lock {
    pub mode: RowLock,
    /// Empty for every table.
    pub of: Vec<Text>,
    pub wait: Wait,
}

#[derive(Clone, Debug, PartialEq)]
pub struct With {
    pub recursive: bool,
    pub ctes: Vec<Cte>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Cte {
    pub alias: Alias,
    pub materialized: Option<bool>,
    pub query: Query,
}

#[derive(Clone, Debug, PartialEq)]
pub struct SetOperation {
    pub operator: SetOperator,
    pub all: bool,
    pub right: Query,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetOperator {
    Union,
    Intersect,
    Except,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Select {
    pub distinct: Option<Distinct>,
    pub targets: Vec<Target>,
    /// It is left here only where it is not allowed. Elsewhere the statement is a `CREATE TABLE`.
    pub into: Option<Name>,
    pub from: Vec<FromItem>,
    pub condition: Option<Expr>,
    pub group_by: Vec<Expr>,
    pub having: Option<Expr>,
    pub windows: Vec<(Text, Window)>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Distinct {
    Rows,
    On(Vec<Expr>),
}

/// An item of a select list or of `RETURNING`.
#[derive(Clone, Debug, PartialEq)]
pub struct Target {
    pub expr: Expr,
    pub alias: Option<Text>,
    /// That of the expression.
    pub span: Span,
}

#[derive(Clone, Debug, PartialEq)]
pub struct FromItem {
    pub source: Source,
    pub alias: Option<Alias>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Source {
    Relation(Name, Span),
    /// A call or a cast. It sees the items before it, whether or not it says `LATERAL`.
    Function {
        call: Expr,
        with_ordinality: bool,
        /// That of the call, and that of the call with its `WITH ORDINALITY`.
        spans: [Span; 2],
    },
    Subquery {
        lateral: bool,
        query: Box<Query>,
    },
    /// Joins, which apply from left to right.
    Joined(Box<FromItem>, Vec<Join>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Alias {
    pub name: Text,
    pub columns: Vec<Text>,
    /// One for each column if it defines the result of a function, and otherwise none.
    pub types: Vec<TypeName>,
    pub span: Span,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Join {
    pub kind: JoinKind,
    pub right: FromItem,
    pub condition: JoinCondition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    Inner,
    Left,
    Right,
    Full,
}

#[derive(Clone, Debug, PartialEq)]
pub enum JoinCondition {
    Cross,
    Natural,
    On(Expr),
    Using { columns: Vec<Text>, alias: Option<Text> },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Insert {
    pub table: Name,
    pub alias: Option<Text>,
    /// That of the table and its alias.
    pub span: Span,
    pub columns: Vec<Assignee>,
    pub overriding: Option<Overriding>,
    /// `None` for `DEFAULT VALUES`.
    pub source: Option<Query>,
    pub on_conflict: Option<OnConflict>,
    pub returning: Vec<Target>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overriding {
    System,
    User,
}

#[derive(Clone, Debug, PartialEq)]
pub struct OnConflict {
    pub arbiter: Option<Arbiter>,
    /// Empty for `DO NOTHING`.
    pub assignments: Vec<Assignment>,
    pub condition: Option<Expr>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Arbiter {
    Index { keys: Vec<Expr>, predicate: Option<Expr> },
    Constraint(super::Ident),
}

/// `UPDATE` or `DELETE`.
#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    pub table: Name,
    pub alias: Option<Text>,
    /// That of the table and its alias.
    pub span: Span,
    /// `None` for `DELETE`.
    pub assignments: Option<Vec<Assignment>>,
    /// The items of `FROM` or `USING`.
    pub others: Vec<FromItem>,
    pub condition: Option<Expr>,
    pub returning: Vec<Target>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Assignment {
    One(Assignee, Expr),
    /// `(a, b) = ...`.
    Row(Vec<Assignee>, Expr),
}

/// A column, or the part of one that `path` leads to.
#[derive(Clone, Debug, PartialEq)]
pub struct Assignee {
    pub column: Text,
    pub path: Vec<Access>,
}
