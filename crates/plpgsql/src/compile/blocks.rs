//! Blocks, with their declarations and handlers.

use baton_catalog::Declared;
use baton_syntax::DeclaredType;
use baton_syntax::plpgsql::{self as tree, Condition};
use baton_values::{Category, Result, SqlError, SqlState, Text, Type, Value, sql_error};

use super::{Compiler, Exit};
use crate::Host;
use crate::program::{Handler, Op};
use crate::scope::Entry;

impl<H: Host> Compiler<'_, H> {
    pub(super) async fn block(&mut self, block: &tree::Block) -> Result<()> {
        let (scope, depth) = (self.scope, self.depth);
        self.add_name(Entry::Start(block.label.clone()));
        for (name, declaration) in &block.declarations {
            self.move_to(name.span);
            self.activity = "during statement block local variable initialization";
            self.host.pace().await?;
            self.declaration(&name.name, declaration).await?;
        }
        self.start_exit(depth);
        if block.handlers.is_empty() {
            self.steps(&block.steps).await?;
        } else {
            self.protected(block).await?;
        }
        self.finish_exit();
        self.scope = scope;
        Ok(())
    }

    /// Call it where `CONTINUE` would go on.
    pub(super) fn start_exit(&mut self, outer_depth: usize) {
        let (inner_depth, next_turn) = (self.depth, self.here());
        self.exits.push(Exit { outer_depth, inner_depth, next_turn, jumps: Vec::new() });
    }

    /// Ends the innermost block or loop, and with it whatever an `EXIT` has come from.
    pub(super) fn finish_exit(&mut self) {
        let Exit { outer_depth, jumps, .. } = self.exits.pop().expect("it was started");
        jumps.iter().for_each(|&jump| self.land(jump));
        if self.depth > outer_depth || !jumps.is_empty() {
            self.emit(Op::Leave { keep: outer_depth });
        }
        self.depth = outer_depth;
    }

    async fn protected(&mut self, block: &tree::Block) -> Result<()> {
        let (start, mut handlers) = (self.emit(Op::Jump(0)), Vec::new());
        self.depth += 1;
        self.steps(&block.steps).await?;
        let sqlstate = self.declare("sqlstate", Type::Text)?;
        self.declare("sqlerrm", Type::Text)?;
        self.program.variables[sqlstate..].iter_mut().for_each(|it| it.is_constant = true);
        for handler in &block.handlers {
            self.exit(0);
            let mut conditions = Vec::new();
            for condition in &handler.conditions {
                self.host.pace().await?;
                match condition {
                    Condition::Named(name) if name == "others" => conditions.push(None),
                    _ => conditions.extend(states(condition)?.into_iter().map(Some)),
                }
            }
            handlers.push(Handler { conditions, start: self.here() });
            self.steps(&handler.steps).await?;
        }
        self.program.code[start].op = Op::Protect { handlers, sqlstate };
        Ok(())
    }

    async fn declaration(&mut self, name: &Text, declaration: &tree::Declaration) -> Result<()> {
        match declaration {
            tree::Declaration::Variable { ty, collation, is_constant, not_null, default } => {
                let ty = self.variable_type(name, ty).await?;
                let base = ty.ty.element().unwrap_or(ty.ty);
                if collation.is_some() && base.category() != Category::String {
                    let message = format!("collations are not supported by type {base}");
                    return Err(sql_error!(DATATYPE_MISMATCH, "{message}"));
                }
                // The variable is not yet in sight of its own default.
                match default {
                    Some(default) => self.evaluate(default),
                    None if *not_null => {
                        return Err(sql_error!(
                            NULL_VALUE_NOT_ALLOWED,
                            "variable \"{name}\" must have a default value, since it's declared NOT NULL"
                        ));
                    }
                    None => _ = self.emit(Op::Push(Value::Null, ty.ty)),
                }
                let slot = self.declare(name, ty)?;
                let variable = &mut self.program.variables[slot];
                (variable.is_constant, variable.not_null) = (*is_constant, *not_null);
                self.emit(Op::Store(slot.into()));
            }
            tree::Declaration::Alias(other) => {
                let slot = self.whole_variable(other).ok_or_else(|| {
                    sql_error!(UNDEFINED_OBJECT, "variable \"{}\" does not exist", other.join("."))
                })?;
                self.add_name(Entry::Variable(name.clone(), slot));
            }
            tree::Declaration::Cursor { scroll, arguments, query } => {
                self.declare_cursor(name, *scroll == Some(true), arguments, query).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn variable_type(&self, name: &str, ty: &DeclaredType) -> Result<Declared> {
        if let DeclaredType::Of(other) = ty
            && let Some(slot) = self.whole_variable(other)
        {
            return Ok(self.program.variables[slot].ty);
        }
        let declared = Box::pin(self.host.declared_type(ty)).await?;
        if declared.ty.category() == Category::Pseudo && declared.ty != Type::Record {
            let message = format!("variable \"{name}\" has pseudo-type {}", declared.ty);
            return Err(SqlError::raised(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        Ok(declared)
    }
}

/// There is at least one. A few names stand for two.
pub(super) fn states(condition: &Condition) -> Result<Vec<SqlState>> {
    match condition {
        Condition::State(code) => Ok(vec![SqlState::from_code(code).expect("it has been read")]),
        Condition::Named(name) => SqlState::named(name),
    }
}
