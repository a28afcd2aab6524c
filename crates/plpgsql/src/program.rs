//! A compiled body: its variables, its pieces of SQL, and the instructions of a small stack machine.
//!
//! Branches and loops are jumps, so running a body takes no recursion, and so no future for each
//! block. An instruction takes its operands from the stack, where the last one is on top.

use std::sync::OnceLock;

use baton_catalog::{Declared, Language};
use baton_syntax::plpgsql::{Conflicts, Level};
use baton_syntax::{Movement, Outline, Statement};
use baton_values::meter::metered;
use baton_values::{Result, SqlError, SqlState, Text, Type, Value};

use crate::Signature;
use crate::scope::{Entry, Names, Scope};
use crate::signature::Kind;

/// A variable's position among all those of its body.
pub(crate) type Slot = usize;
/// An instruction's position.
pub(crate) type Address = usize;

#[derive(Debug)]
pub struct Program {
    /// The name of the one that it runs in.
    pub(crate) database: String,
    pub(crate) signature: Signature,
    pub(crate) language: Language,
    pub(crate) conflicts: Conflicts,
    pub(crate) variables: Vec<Declaration>,
    pub(crate) names: Names,
    pub(crate) pieces: Vec<Piece>,
    pub(crate) code: Vec<Instruction>,
    /// The slot of `FOUND`.
    pub(crate) found: Slot,
}

#[derive(Debug)]
pub(crate) struct Declaration {
    pub name: Text,
    pub ty: Declared,
    pub is_constant: bool,
    pub not_null: bool,
    pub cursor: Option<BoundCursor>,
}

/// A cursor that was declared with its query.
#[derive(Clone, Debug)]
pub(crate) struct BoundCursor {
    pub arguments: Vec<Slot>,
    pub query: PieceId,
    pub scroll: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct PieceId(pub usize);

/// One statement or expression of SQL within a body.
#[derive(Debug)]
pub(crate) struct Piece {
    /// An expression's starts with `SELECT`.
    pub text: Text,
    pub scope: Scope,
    pub parsed: OnceLock<(Statement, Outline)>,
}

#[derive(Debug)]
pub(crate) struct Instruction {
    pub op: Op,
    /// In plain SQL, the number of the statement. Zero if it stands for no part of the text.
    pub line: usize,
    /// As an error's context says it.
    pub activity: &'static str,
}

#[derive(Debug)]
pub(crate) enum Op {
    /// Pushes an expression's value.
    Evaluate(PieceId),
    Push(Value, Type),
    /// Takes the target's subscripts, and then its value.
    Store(Target),
    /// Keeps the subject of a `CASE`, whose type only the run can tell, as a record of one field.
    StoreSubject(Slot),
    Jump(Address),
    JumpUnless(Address),
    /// Ends the enclosures beyond the first `keep`.
    Leave {
        keep: usize,
    },
    /// Starts a block that has handlers. `SQLERRM` has the slot after `sqlstate`.
    Protect {
        handlers: Vec<Handler>,
        sqlstate: Slot,
    },
    /// Starts a loop, taking its first value, its last, and its step.
    StartCount {
        reverse: bool,
    },
    /// Starts a loop over an array.
    StartElements,
    /// Starts a loop over a cursor that has just been opened.
    StartFetching(Slot),
    /// Starts the next turn of the innermost loop, or jumps.
    Turn {
        into: Destination,
        done: Address,
    },
    Run(Source, Purpose),
    /// A movement that is `counted` takes a number, which multiplies its own.
    Fetch {
        cursor: Slot,
        movement: Movement,
        counted: bool,
        into: Option<Destination>,
    },
    Close(Slot),
    /// Pushes the value that the output parameters make together.
    Outputs,
    Return,
    ReturnNext,
    Raise(Box<Raise>),
    /// Raises the error that is being handled.
    Reraise,
    /// Jumps if `plpgsql.check_asserts` is off.
    SkipAssert(Address),
    /// Takes its message.
    FailAssert,
    Fail(SqlError),
    /// Pushes an item of `GET DIAGNOSTICS`.
    Diagnostic {
        item: Text,
        is_stacked: bool,
    },
    EndTransaction {
        commits: bool,
        chain: bool,
    },
}

/// A variable, or a part of one.
#[derive(Debug)]
pub(crate) struct Target {
    pub slot: Slot,
    pub path: Vec<Part>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Part {
    Field(Text),
    Element,
}

/// Where a row goes.
#[derive(Debug)]
pub(crate) enum Destination {
    Row(Slot),
    Each(Vec<Target>),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Source {
    Static(PieceId),
    /// Takes the statement's text, and then so many parameters.
    Dynamic {
        using: usize,
    },
}

/// What becomes of a statement's rows.
#[derive(Debug)]
pub(crate) enum Purpose {
    /// It should have none.
    Effect,
    Discard,
    Into {
        destination: Destination,
        is_strict: bool,
    },
    Loop,
    Cursor {
        variable: Slot,
        scroll: bool,
    },
    ReturnQuery,
    /// They are the result of a body in plain SQL.
    Result,
}

#[derive(Debug)]
pub(crate) struct Handler {
    /// `None` is `OTHERS`.
    pub conditions: Vec<Option<SqlState>>,
    pub start: Address,
}

/// It takes a value for each `%` of its format, and then one for each option.
#[derive(Debug)]
pub(crate) struct Raise {
    pub level: Level,
    /// With the name or code that was written.
    pub condition: Option<(SqlState, String)>,
    pub format: Option<String>,
    pub values: usize,
    pub options: Vec<Text>,
}

impl From<Slot> for Target {
    fn from(slot: Slot) -> Self {
        Self { slot, path: Vec::new() }
    }
}

impl Piece {
    /// SQL that Baton lacks is refused only here, so that it may stand in a branch that never runs.
    pub fn statement(&self, program: &Program) -> Result<&Statement> {
        self.outlined(program).map(|(statement, _)| statement)
    }

    /// As [`Program::parse_outlined`] gives it.
    pub fn outlined(&self, program: &Program) -> Result<&(Statement, Outline)> {
        if let Some(statement) = self.parsed.get() {
            return Ok(statement);
        }
        let statement = program.parse_outlined(&self.text)?.pop().expect("a piece is not empty");
        Ok(self.parsed.get_or_init(|| statement))
    }
}

/// A position would be taken for one in the client's own text.
pub(crate) fn unplaced(mut error: SqlError) -> SqlError {
    error.position = None;
    error
}

impl Program {
    pub(crate) fn parse(&self, text: &str) -> Result<Vec<Statement>> {
        metered(|| baton_syntax::parse_in(&self.database, text)).map_err(unplaced)
    }

    /// A query's outline may be empty, since only other statements are audited by theirs.
    pub(crate) fn parse_outlined(&self, text: &str) -> Result<Vec<(Statement, Outline)>> {
        let statements = self.parse(text)?;
        let outlines = match statements.iter().all(|it| matches!(it, Statement::Query(_))) {
            true => Vec::new(),
            false => metered(|| baton_syntax::parse_with_outlines(&self.database, text))?.1,
        };
        let outlines = outlines.into_iter().chain(std::iter::repeat_with(Outline::default));
        Ok(statements.into_iter().zip(outlines).collect())
    }

    /// One with no code yet, and the scope in which its parameters are in sight.
    pub(crate) fn new(
        database: &str,
        signature: Signature,
        language: Language,
        conflicts: Conflicts,
    ) -> (Self, Scope) {
        let (mut names, mut scope, mut variables) = (Names::default(), Scope::default(), vec![]);
        names.add(&mut scope, Entry::Start(Some(signature.name.clone())));
        for (slot, parameter) in signature.parameters.iter().enumerate() {
            let number = Text::from(format!("${}", slot + 1));
            if signature.kind != Kind::Trigger {
                names.add(&mut scope, Entry::Variable(number.clone(), slot));
            }
            if let Some(name) = &parameter.name {
                names.add(&mut scope, Entry::Variable(name.clone(), slot));
            }
            variables
                .push(Declaration::new(parameter.name.clone().unwrap_or(number), parameter.ty));
        }
        let (found, pieces, code) = (variables.len(), Vec::new(), Vec::new());
        variables.push(Declaration::new("found".into(), Type::Bool.into()));
        if language == Language::PlPgSql {
            names.add(&mut scope, Entry::Variable("found".into(), found));
        }
        let database = database.to_owned();
        (
            Self {
                database,
                signature,
                language,
                conflicts,
                variables,
                names,
                pieces,
                code,
                found,
            },
            scope,
        )
    }
}

impl Declaration {
    pub fn new(name: Text, ty: Declared) -> Self {
        Self { name, ty, is_constant: false, not_null: false, cursor: None }
    }
}
