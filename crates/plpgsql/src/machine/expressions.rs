//! Computes a body's expressions. Only one with a subquery or a clause is run as a statement.

use baton_catalog::Declared;
use baton_syntax::Statement;
use baton_values::{Result, Type, Value, set_element, sql_error};

use super::Machine;
use crate::program::{Op, PieceId, Slot};
use crate::{Host, Planned, Program};

impl Program {
    /// The variable in which this instruction stores a value of that type, just as it is.
    #[inline]
    fn plain_store(&self, op: &Op, ty: Type) -> Option<Slot> {
        let Op::Store(target) = op else { return None };
        (target.path.is_empty() && self.variables[target.slot].ty == ty.into())
            .then_some(target.slot)
    }
}

impl<H: Host> Machine<H> {
    /// Pushes an expression's value, if it is a formula that has been checked. In the commonest cases
    /// it goes on to carry out the instruction that takes the value.
    #[inline]
    pub(super) fn evaluate_now(
        &mut self,
        host: &H,
        program: &Program,
        piece: PieceId,
    ) -> Result<bool> {
        let Some(bound) = self.checked(piece) else { return Ok(false) };
        let Some(formula) = &bound.formula else { return Ok(false) };
        let (declared @ Declared { ty, .. }, taker) =
            (formula.declared(), &program.code[self.next].op);
        match (formula.compute_integer(&self.values), taker) {
            (Some(truth), &Op::JumpUnless(to)) if ty == Type::Bool => {
                self.next = if truth == 0 { to } else { self.next + 1 };
            }
            (Some(truth), _) if ty == Type::Bool => self.push(Value::Bool(truth != 0), declared),
            (Some(number), _) if let Some(slot) = program.plain_store(taker, ty) => {
                self.set_integer(slot, number);
                self.next += 1;
            }
            (Some(number), _) => self.push(Value::Int(number), declared),
            // To copy the array each time would make a loop that fills it quadratic.
            _ if let Some((slot, ref item)) = bound.append
                && program.plain_store(taker, ty) == Some(slot) =>
            {
                let (item, array) =
                    (item.compute(host.env(), &self.values)?, &mut self.values[slot]);
                let last = if array.is_null() { 0 } else { array.as_array().upper() };
                set_element(array, &Value::Int(last + 1), item)?;
                self.next += 1;
            }
            _ => self.push(formula.compute(host.env(), &self.values)?, declared),
        }
        Ok(true)
    }

    /// The same for the last statement of a body in plain SQL, if its value needs no converting.
    pub(super) fn result_now(
        &mut self,
        host: &H,
        program: &Program,
        piece: PieceId,
    ) -> Result<bool> {
        let signature = &program.signature;
        let ty = self.checked(piece).and_then(|bound| Some(bound.formula.as_ref()?.declared().ty));
        let fits = ty.is_some_and(|ty| signature.result == ty.into() && !ty.is_row());
        Ok(fits && !signature.returns_set && self.evaluate_now(host, program, piece)?)
    }

    #[inline]
    pub(super) fn set_integer(&mut self, slot: Slot, number: i64) {
        match &mut self.values[slot] {
            Value::Int(old) => *old = number,
            other => *other = Value::Int(number),
        }
    }

    pub(super) async fn evaluate(
        &mut self,
        host: &H,
        program: &Program,
        piece: PieceId,
    ) -> Result<()> {
        let Statement::Query(query) = program.pieces[piece.0].statement(program)? else {
            return Err(sql_error!(SYNTAX_ERROR, "INTO is not allowed in an expression"));
        };
        let bound = self.bind(host, program, (piece, query)).await?;
        if self.evaluate_now(host, program, piece)? {
            return Ok(());
        }
        let ty = match bound.plan.prepared().columns().unwrap_or_default() {
            [only] => Declared { ty: only.ty, typmod: only.typmod, domain: only.domain },
            other => {
                return Err(sql_error!(SYNTAX_ERROR, "query returned {} columns", other.len()));
            }
        };
        let value = if bound.plan.prepared().is_expression() {
            host.evaluate(&bound.plan, &self.values).await?
        } else {
            self.position.sql.replace(Some(program.pieces[piece.0].text.clone()));
            Box::pin(self.only_value(host, &bound.plan)).await?
        };
        self.push(value, ty);
        Ok(())
    }

    async fn only_value(&self, host: &H, plan: &std::sync::Arc<H::Plan>) -> Result<Value> {
        let mut rows = host.start(plan, plan.prepared().parameters_from(&self.values)).await?;
        let value = rows.next().await?.map_or(Value::Null, |row| row[0].clone());
        let has_more = rows.next().await?.is_some();
        self.position.sql.take();
        if has_more {
            return Err(sql_error!(CARDINALITY_VIOLATION, "query returned more than one row"));
        }
        Ok(value)
    }
}
