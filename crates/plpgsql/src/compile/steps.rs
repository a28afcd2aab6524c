//! Lists of steps, branches, and the steps that hold no others.

use baton_syntax::ast::{Expr, Literal};
use baton_syntax::plpgsql::{self as tree, Action, Condition, Sql, Step};
use baton_values::meter::metered;
use baton_values::{Result, SqlError, Type, Value, sql_error};

use super::blocks::states;
use super::{Compiler, loops};
use crate::Host;
use crate::machine::SUBJECT_FIELD;
use crate::program::{Destination, Op, Part, Purpose, Raise};
use crate::signature::Kind;

/// The hidden variable that holds the subject of a `CASE`.
const SUBJECT: &str = "subject of CASE";

impl<H: Host> Compiler<'_, H> {
    /// Every recursion passes through here.
    pub(super) async fn steps(&mut self, steps: &[Step]) -> Result<()> {
        let outer = (self.line, self.activity);
        for Step { at, action } in steps {
            self.move_to(*at);
            self.activity = activity(action);
            self.host.pace().await?;
            match action {
                Action::Block(block) => Box::pin(self.block(block)).await?,
                Action::If { branches, otherwise } => {
                    Box::pin(self.choice(None, branches, Some(otherwise))).await?;
                }
                Action::Case { subject, branches, otherwise } => {
                    Box::pin(self.choice(subject.as_ref(), branches, otherwise.as_deref())).await?;
                }
                Action::Loop { label, turns, steps } => {
                    Box::pin(self.repetition(label, turns, steps)).await?;
                }
                simple => metered(|| self.simple_step(simple))?,
            }
        }
        (self.line, self.activity) = outer;
        Ok(())
    }

    async fn choice(
        &mut self,
        subject: Option<&Sql>,
        branches: &[(Sql, Vec<Step>)],
        otherwise: Option<&[Step]>,
    ) -> Result<()> {
        let (scope, mut ends) = (self.scope, Vec::new());
        if let Some(subject) = subject {
            self.evaluate(subject);
            let slot = self.declare(SUBJECT, Type::Record)?;
            self.emit(Op::StoreSubject(slot));
        }
        for (condition, steps) in branches {
            self.host.pace().await?;
            let skip = match subject {
                Some(_) => {
                    let list = condition.0.replacen("SELECT ", "", 1);
                    self.test(&Sql(format!("SELECT \"{SUBJECT}\".{SUBJECT_FIELD} IN ({list})")))
                }
                None => self.test(condition),
            };
            self.steps(steps).await?;
            ends.push(self.emit(Op::Jump(0)));
            self.land(skip);
        }
        match otherwise {
            Some(steps) => self.steps(steps).await?,
            None => {
                let error = sql_error!(CASE_NOT_FOUND, "case not found");
                self.emit(Op::Fail(error.with_hint("CASE statement is missing ELSE part.")));
            }
        }
        ends.into_iter().for_each(|jump| self.land(jump));
        self.scope = scope;
        Ok(())
    }

    #[inline(never)]
    fn simple_step(&mut self, action: &Action) -> Result<()> {
        match action {
            Action::Assign(variable, path, value) => self.assignment(variable, path, value)?,
            Action::Leave { continues, depth, condition } => {
                self.leave(*continues, *depth, condition.as_ref());
            }
            Action::Return(value) => self.plain_return(value.as_ref())?,
            Action::ReturnNext(value) => self.return_next(value.as_ref())?,
            Action::ReturnQuery(source) => {
                self.require_set("RETURN QUERY")?;
                self.run(source, Purpose::ReturnQuery);
            }
            Action::Raise(None) => _ = self.emit(Op::Reraise),
            Action::Raise(Some(raise)) => self.raise(raise)?,
            Action::Assert { condition, message } => self.assertion(condition, message.as_ref()),
            Action::Run { source, into: None } => self.run(source, Purpose::Effect),
            Action::Run { source, into: Some(into) } => {
                let destination = self.destination(&into.variables)?;
                self.run(source, Purpose::Into { destination, is_strict: into.is_strict });
            }
            Action::Perform(sql) => self.run(&tree::Source::Static(sql.clone()), Purpose::Discard),
            Action::Diagnostics { is_stacked, items } => {
                for (variable, item) in items {
                    if let Destination::Row(_) = self.destination(std::slice::from_ref(variable))? {
                        return Err(sql_error!(
                            SYNTAX_ERROR,
                            "\"{}\" is not a scalar variable",
                            variable.join(".")
                        ));
                    }
                    self.emit(Op::Diagnostic { item: item.clone(), is_stacked: *is_stacked });
                    self.emit(Op::Store(self.target(variable)?));
                }
            }
            Action::Open { cursor, opening } => self.open(cursor, opening)?,
            Action::Fetch { cursor, direction, into } => self.fetch(cursor, direction, into)?,
            Action::Close(cursor) => _ = self.emit(Op::Close(self.cursor(cursor)?)),
            &(Action::Commit { chain } | Action::Rollback { chain }) => {
                let commits = matches!(action, Action::Commit { .. });
                self.emit(Op::EndTransaction { commits, chain });
            }
            Action::Block(_) | Action::If { .. } | Action::Case { .. } | Action::Loop { .. } => {
                unreachable!("it holds other steps")
            }
        }
        Ok(())
    }

    fn assignment(
        &mut self,
        name: &tree::Variable,
        path: &[tree::Part],
        value: &Sql,
    ) -> Result<()> {
        let mut target = self.target(name)?;
        for part in path {
            match part {
                tree::Part::Field(name) => target.path.push(Part::Field(name.clone())),
                tree::Part::Element(subscript) => {
                    self.evaluate(subscript);
                    target.path.push(Part::Element);
                }
                tree::Part::Slice => {
                    self.emit(Op::Fail(SqlError::unsupported("assigning to a slice")));
                }
            }
        }
        // As a query's column a literal would be text, but here its target says how it is read.
        match quoted_literal(value) {
            Some(text) => _ = self.emit(Op::Push(text, Type::Unknown)),
            None => self.evaluate(value),
        }
        self.emit(Op::Store(target));
        Ok(())
    }

    fn plain_return(&mut self, value: Option<&Sql>) -> Result<()> {
        let signature = &self.program.signature;
        match value {
            Some(value) if self.needs_return_value() => self.evaluate(value),
            Some(_) if signature.kind == Kind::Procedure => {
                let message = "RETURN cannot have a parameter in a procedure";
                return Err(sql_error!(SYNTAX_ERROR, "{message}"));
            }
            Some(_) => {
                let kind = match signature.has_outputs() {
                    _ if signature.returns_set => "returning set",
                    true => "with OUT parameters",
                    false => "returning void",
                };
                let message = format!("RETURN cannot have a parameter in function {kind}");
                return Err(sql_error!(DATATYPE_MISMATCH, "{message}"));
            }
            None if self.needs_return_value() => {
                return Err(sql_error!(SYNTAX_ERROR, "RETURN must have a parameter"));
            }
            None => _ = self.emit(Op::Outputs),
        }
        self.emit(Op::Return);
        Ok(())
    }

    fn return_next(&mut self, value: Option<&Sql>) -> Result<()> {
        self.require_set("RETURN NEXT")?;
        match (value, self.program.signature.has_outputs()) {
            (Some(value), false) => self.evaluate(value),
            (None, true) => _ = self.emit(Op::Outputs),
            (Some(_), true) => {
                let message = "RETURN NEXT cannot have a parameter in function with OUT parameters";
                return Err(sql_error!(DATATYPE_MISMATCH, "{message}"));
            }
            (None, false) => {
                return Err(sql_error!(SYNTAX_ERROR, "RETURN NEXT must have a parameter"));
            }
        }
        self.emit(Op::ReturnNext);
        Ok(())
    }

    fn require_set(&self, what: &str) -> Result<()> {
        if self.program.signature.returns_set {
            return Ok(());
        }
        Err(sql_error!(DATATYPE_MISMATCH, "cannot use {what} in a non-SETOF function"))
    }

    fn raise(
        &mut self,
        tree::Raise { level, condition, format, options }: &tree::Raise,
    ) -> Result<()> {
        let written = |condition: &Condition| match condition {
            Condition::Named(name) => name.to_string(),
            Condition::State(code) => code.clone(),
        };
        let condition = condition.as_ref().map(|it| states(it).map(|all| (all[0], written(it))));
        let values = format.as_ref().map_or(&[][..], |(_, values)| values);
        let operands = values.iter().chain(options.iter().map(|(_, value)| value));
        operands.for_each(|value| self.evaluate(value));
        self.emit(Op::Raise(Box::new(Raise {
            level: *level,
            condition: condition.transpose()?,
            format: format.as_ref().map(|(text, _)| text.clone()),
            values: values.len(),
            options: options.iter().map(|(name, _)| name.clone()).collect(),
        })));
        Ok(())
    }

    fn assertion(&mut self, condition: &Sql, message: Option<&Sql>) {
        let skipped = self.emit(Op::SkipAssert(0));
        let (fails, holds) = (self.test(condition), self.emit(Op::Jump(0)));
        self.land(fails);
        match message {
            Some(message) => self.evaluate(message),
            None => _ = self.emit(Op::Push(Value::Null, Type::Text)),
        }
        self.emit(Op::FailAssert);
        [skipped, holds].into_iter().for_each(|jump| self.land(jump));
    }
}

fn activity(action: &Action) -> &'static str {
    match action {
        Action::Block(_) => "at statement block",
        Action::Assign(..) => "at assignment",
        Action::If { .. } => "at IF",
        Action::Case { .. } => "at CASE",
        Action::Loop { turns, .. } => loops::activity(turns),
        Action::Leave { continues: true, .. } => "at CONTINUE",
        Action::Leave { .. } => "at EXIT",
        Action::Return(_) => "at RETURN",
        Action::ReturnNext(_) => "at RETURN NEXT",
        Action::ReturnQuery(_) => "at RETURN QUERY",
        Action::Raise(_) => "at RAISE",
        Action::Assert { .. } => "at ASSERT",
        Action::Run { source: tree::Source::Static(Sql(text)), .. } => {
            let is_call = text.get(..4).is_some_and(|word| word.eq_ignore_ascii_case("call"));
            if is_call { "at CALL" } else { "at SQL statement" }
        }
        Action::Run { .. } => "at EXECUTE",
        Action::Perform(_) => "at PERFORM",
        Action::Diagnostics { is_stacked: true, .. } => "at GET STACKED DIAGNOSTICS",
        Action::Diagnostics { .. } => "at GET DIAGNOSTICS",
        Action::Open { .. } => "at OPEN",
        Action::Fetch { into, .. } if into.is_empty() => "at MOVE",
        Action::Fetch { .. } => "at FETCH",
        Action::Close(_) => "at CLOSE",
        Action::Commit { .. } => "at COMMIT",
        Action::Rollback { .. } => "at ROLLBACK",
    }
}

/// The text of an expression that is nothing but a quoted literal.
fn quoted_literal(Sql(query): &Sql) -> Option<Value> {
    let written = query.strip_prefix("SELECT ").filter(|it| it.contains(['\'', '$']))?;
    match metered(|| baton_syntax::expression(written)).ok()?.unnested() {
        Expr::Literal(Literal::String(text, _)) => Some(Value::Text(text.clone())),
        _ => None,
    }
}
