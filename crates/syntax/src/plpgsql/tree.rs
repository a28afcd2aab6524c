//! The syntax tree of a PL/pgSQL body.

use baton_catalog::Collation;
use baton_values::Text;

use crate::DeclaredType;
use crate::ast::{Ident, Span};

#[derive(Debug, PartialEq)]
pub struct Program {
    /// From `#variable_conflict`.
    pub conflicts: Option<Conflicts>,
    pub block: Block,
}

/// What a name means if it could be a variable or a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conflicts {
    Error,
    UseVariable,
    UseColumn,
}

/// One whole statement of SQL. An expression has `SELECT` put before it, since it may go on with
/// `FROM` and the other clauses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sql(pub String);

/// A variable, with the label of its block before it or the name of a field after it, or both.
pub type Variable = Vec<Text>;

#[derive(Debug, PartialEq)]
pub struct Block {
    pub label: Option<Text>,
    pub declarations: Vec<(Ident, Declaration)>,
    pub steps: Vec<Step>,
    pub handlers: Vec<Handler>,
}

#[derive(Debug, PartialEq)]
pub enum Declaration {
    Variable {
        ty: DeclaredType,
        collation: Option<Collation>,
        is_constant: bool,
        not_null: bool,
        default: Option<Sql>,
    },
    Alias(Variable),
    Cursor {
        scroll: Option<bool>,
        arguments: Vec<(Text, DeclaredType)>,
        query: Sql,
    },
}

#[derive(Debug, PartialEq)]
pub struct Handler {
    pub conditions: Vec<Condition>,
    pub steps: Vec<Step>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Condition {
    /// Such as `unique_violation` or `others`.
    Named(Text),
    /// Five digits or capital letters.
    State(String),
}

#[derive(Debug, PartialEq)]
pub struct Step {
    /// Where it begins, for the line that an error names.
    pub at: Span,
    pub action: Action,
}

#[derive(Debug, PartialEq)]
pub enum Action {
    Block(Box<Block>),
    /// The parts are those from the first subscript on.
    Assign(Variable, Vec<Part>, Sql),
    /// `IF` and its `ELSIF`s.
    If {
        branches: Vec<(Sql, Vec<Step>)>,
        otherwise: Vec<Step>,
    },
    /// With a `subject`, each branch selects the values to compare it with. Without `otherwise`, one
    /// must match.
    Case {
        subject: Option<Sql>,
        branches: Vec<(Sql, Vec<Step>)>,
        otherwise: Option<Vec<Step>>,
    },
    Loop {
        label: Option<Text>,
        turns: Box<Turns>,
        steps: Vec<Step>,
    },
    /// `EXIT` or `CONTINUE`, of the block or loop that has so many others between it and this step.
    Leave {
        continues: bool,
        depth: usize,
        condition: Option<Sql>,
    },
    Return(Option<Sql>),
    ReturnNext(Option<Sql>),
    ReturnQuery(Source),
    /// With no parts, it raises the error that is being handled again.
    Raise(Option<Box<Raise>>),
    Assert {
        condition: Sql,
        message: Option<Sql>,
    },
    Run {
        source: Source,
        into: Option<Destination>,
    },
    Perform(Sql),
    Diagnostics {
        is_stacked: bool,
        items: Vec<(Variable, Text)>,
    },
    Open {
        cursor: Variable,
        opening: Opening,
    },
    /// With no variables, it is `MOVE`.
    Fetch {
        cursor: Variable,
        direction: Direction,
        into: Vec<Variable>,
    },
    Close(Variable),
    Commit {
        chain: bool,
    },
    Rollback {
        chain: bool,
    },
}

/// A step into the variable that is assigned to.
#[derive(Debug, PartialEq, Eq)]
pub enum Part {
    Field(Text),
    Element(Sql),
    Slice,
}

/// What makes a loop go round.
#[derive(Debug, PartialEq)]
pub enum Turns {
    Endless,
    While(Sql),
    Count { variable: Text, reverse: bool, from: Sql, to: Sql, by: Option<Sql> },
    Rows { into: Vec<Variable>, source: Source },
    Cursor { variable: Text, cursor: Text, arguments: Vec<CursorArgument> },
    Elements { into: Vec<Variable>, slice: i32, array: Sql },
}

#[derive(Debug, PartialEq, Eq)]
pub enum Source {
    Static(Sql),
    /// `EXECUTE`, whose `command` computes the text of the statement.
    Dynamic {
        command: Sql,
        using: Vec<Sql>,
    },
}

#[derive(Debug, PartialEq, Eq)]
pub struct Destination {
    pub is_strict: bool,
    pub variables: Vec<Variable>,
}

/// A value, and the name of the cursor's argument if one was given.
pub type CursorArgument = (Option<Text>, Sql);

#[derive(Debug, PartialEq, Eq)]
pub enum Opening {
    Declared(Vec<CursorArgument>),
    For { scroll: Option<bool>, source: Source },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Direction {
    Next,
    Prior,
    First,
    Last,
    Absolute(Sql),
    Relative(Sql),
    /// With no count, to the end.
    Forward(Option<Sql>),
    Backward(Option<Sql>),
}

#[derive(Debug, PartialEq, Eq)]
pub struct Raise {
    pub level: Level,
    pub condition: Option<Condition>,
    /// A text, and a value for each of its `%`s.
    pub format: Option<(String, Vec<Sql>)>,
    /// `USING`, by the names in lower case.
    pub options: Vec<(Text, Sql)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Level {
    Debug,
    Log,
    Info,
    Notice,
    Warning,
    Exception,
}
