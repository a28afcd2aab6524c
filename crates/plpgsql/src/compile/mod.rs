//! Turns the tree of a PL/pgSQL body into instructions, and refuses what PostgreSQL refuses when a
//! routine is created: unknown variables, types and conditions, and a `RETURN` of the wrong form.

mod blocks;
mod cursors;
mod loops;
mod steps;

use baton_catalog::{Declared, Language};
use baton_syntax::ast::Span;
use baton_syntax::plpgsql::{self as tree, Conflicts, Sql};
use baton_values::meter::metered;
use baton_values::{Result, SqlError, Text, Type, sql_error};

use crate::program::*;
use crate::scope::{Entry, Scope};
use crate::{Host, Signature};

/// A name is found by going through those before it, and a statement copies a slot for each.
const MAX_VARIABLES: usize = 10_000;

struct Compiler<'a, H> {
    host: &'a H,
    program: Program,
    scope: Scope,
    /// The blocks and loops around this place, the innermost last.
    exits: Vec<Exit>,
    /// How many enclosures the machine will have here.
    depth: usize,
    /// Where each line of the body ends.
    line_ends: Vec<usize>,
    line: usize,
    activity: &'static str,
}

/// A block or a loop, as `EXIT` and `CONTINUE` need it.
struct Exit {
    /// The machine's enclosures outside it, and within it.
    outer_depth: usize,
    inner_depth: usize,
    next_turn: Address,
    /// The jumps to its end, which is not yet known.
    jumps: Vec<Address>,
}

/// `conflicts` holds unless the body says otherwise.
pub async fn compile(
    host: &impl Host,
    signature: Signature,
    body: &str,
    conflicts: Conflicts,
) -> Result<Program> {
    let name = signature.name.clone();
    let near = |error: SqlError, line: usize| {
        unplaced(error)
            .with_context(format!("compilation of PL/pgSQL function \"{name}\" near line {line}"))
    };
    let directory = host.env().access().directory();
    let database = directory.database_name();
    let tree = metered(|| tree::parse_in(Some(database), body)).map_err(|error: SqlError| {
        let before = body.chars().take(error.position.unwrap_or(0));
        near(error, 1 + before.filter(|it| *it == '\n').count())
    })?;
    let (program, scope) =
        Program::new(database, signature, Language::PlPgSql, tree.conflicts.unwrap_or(conflicts));
    let line_ends = body.match_indices('\n').map(|(at, _)| at).collect();
    let (exits, depth, line, activity) = (Vec::new(), 0, 1, "");
    let mut compiler = Compiler { host, program, scope, exits, depth, line_ends, line, activity };
    if let Signature { has_polymorphic_result: true, result, .. } = compiler.program.signature {
        compiler.declare("$0", result)?;
    }
    compiler.block(&tree.block).await.map_err(|error| near(error, compiler.line))?;
    compiler.finish();
    Ok(compiler.program)
}

impl<H: Host> Compiler<'_, H> {
    /// What happens if the body ends without a `RETURN`. The last instruction is never run, and
    /// only gives its context to an error in converting the result.
    fn finish(&mut self) {
        (self.line, self.activity) = (0, "");
        if self.needs_return_value() {
            let message = "control reached end of function without RETURN";
            self.emit(Op::Fail(sql_error!(FUNCTION_EXECUTED_NO_RETURN_STATEMENT, "{message}")));
        } else {
            self.emit(Op::Outputs);
            self.emit(Op::Return);
        }
        self.activity = "while casting return value to function's return type";
        self.emit(Op::Return);
    }

    fn needs_return_value(&self) -> bool {
        let signature = &self.program.signature;
        !(signature.returns_set || signature.has_outputs() || signature.result.ty == Type::Void)
    }

    fn move_to(&mut self, place: Span) {
        self.line = 1 + self.line_ends.partition_point(|&end| end < place.bytes().start);
    }

    fn here(&self) -> Address {
        self.program.code.len()
    }

    fn emit(&mut self, op: Op) -> Address {
        self.program.code.push(Instruction { op, line: self.line, activity: self.activity });
        self.here() - 1
    }

    /// Makes an earlier instruction jump to the next one.
    fn land(&mut self, jump: Address) {
        let here = self.here();
        match &mut self.program.code[jump].op {
            Op::Jump(to) | Op::JumpUnless(to) | Op::SkipAssert(to) | Op::Turn { done: to, .. } => {
                *to = here;
            }
            other => unreachable!("{other:?} doesn't jump"),
        }
    }

    fn piece(&mut self, Sql(text): &Sql) -> PieceId {
        let (text, scope) = (text.as_str().into(), self.scope);
        self.program.pieces.push(Piece { text, scope, parsed: Default::default() });
        PieceId(self.program.pieces.len() - 1)
    }

    fn evaluate(&mut self, sql: &Sql) {
        let piece = self.piece(sql);
        self.emit(Op::Evaluate(piece));
    }

    /// Returns the jump that is taken unless the condition holds.
    fn test(&mut self, condition: &Sql) -> Address {
        self.evaluate(condition);
        self.emit(Op::JumpUnless(0))
    }

    fn run(&mut self, source: &tree::Source, purpose: Purpose) {
        let source = match source {
            tree::Source::Static(sql) => Source::Static(self.piece(sql)),
            tree::Source::Dynamic { command, using } => {
                [command].into_iter().chain(using).for_each(|sql| self.evaluate(sql));
                Source::Dynamic { using: using.len() }
            }
        };
        self.emit(Op::Run(source, purpose));
    }

    fn add_name(&mut self, entry: Entry) {
        self.program.names.add(&mut self.scope, entry);
    }

    fn declare(&mut self, name: &str, ty: impl Into<Declared>) -> Result<Slot> {
        let slot = self.program.variables.len();
        if slot >= MAX_VARIABLES {
            let message = format!("a routine may have at most {MAX_VARIABLES} variables");
            return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"));
        }
        self.program.variables.push(Declaration::new(name.into(), ty.into()));
        self.add_name(Entry::Variable(name.into(), slot));
        Ok(slot)
    }

    /// The variable that the whole of a name stands for.
    fn whole_variable(&self, name: &[Text]) -> Option<Slot> {
        let (slot, parts) = self.program.find(self.scope, name)?;
        (parts == name.len()).then_some(slot)
    }

    fn target(&self, name: &[Text]) -> Result<Target> {
        self.program.target(self.scope, name)?.ok_or_else(|| unknown_variable(name))
    }

    fn destination(&self, names: &[tree::Variable]) -> Result<Destination> {
        let targets = names.iter().map(|name| self.target(name)).collect::<Result<Vec<_>>>()?;
        let is_row =
            |it: &&Target| it.path.is_empty() && self.program.variables[it.slot].ty.ty.is_row();
        match targets.iter().find(is_row) {
            None => Ok(Destination::Each(targets)),
            Some(row) if targets.len() == 1 => Ok(Destination::Row(row.slot)),
            Some(_) => Err(sql_error!(
                SYNTAX_ERROR,
                "record variable cannot be part of multiple-item INTO list"
            )),
        }
    }
}

impl Program {
    /// What a dotted name stands for, if it starts with a variable. That must not be a constant.
    pub(crate) fn target(&self, scope: Scope, name: &[Text]) -> Result<Option<Target>> {
        let Some((slot, parts)) = self.find(scope, name) else { return Ok(None) };
        self.variables[slot].require_assignable()?;
        Ok(Some(Target { slot, path: name[parts..].iter().cloned().map(Part::Field).collect() }))
    }
}

impl Declaration {
    pub(crate) fn require_assignable(&self) -> Result<()> {
        if self.is_constant {
            let name = &self.name;
            return Err(sql_error!(
                ERROR_IN_ASSIGNMENT,
                "variable \"{name}\" is declared CONSTANT"
            ));
        }
        Ok(())
    }
}

fn unknown_variable(name: &[Text]) -> SqlError {
    sql_error!(SYNTAX_ERROR, "\"{}\" is not a known variable", name.join("."))
}
