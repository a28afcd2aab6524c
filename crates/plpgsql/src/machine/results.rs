//! What a body returns. Unlike a row that is assigned, a row that is returned must have just the
//! types that its caller expects.

use std::sync::Arc;

use baton_catalog::{Declared, Language};
use baton_values::{Context, NO_TYPMOD, Result, Text, Type, Value, format_type, sql_error};

use super::convert::bare_types;
use super::rows::Rows;
use super::{Machine, Operand};
use crate::layout::Layout;
use crate::signature::Kind;
use crate::sql_body::{ResultForm, result_form};
use crate::{Host, Program, Signature};

/// Whether a value can be returned as it is.
pub(super) fn is_ready(signature: &Signature, operand: &Operand) -> bool {
    let result = signature.result;
    signature.returns_set || operand.ty == result.ty && operand.converts_at_once(result)
}

/// `what` starts the message.
fn require_types(
    context: &dyn Context,
    found: &[(Text, Type)],
    wanted: &[Type],
    what: &str,
) -> Result<()> {
    let name = |ty| format_type(context, ty, NO_TYPMOD);
    let differs = |&at: &usize| found[at].1 != wanted[at];
    let detail = match (0..found.len().min(wanted.len())).find(differs) {
        Some(at) => format!(
            "Returned type {} does not match expected type {} in column {}.",
            name(found[at].1),
            name(wanted[at]),
            at + 1
        ),
        None if found.len() == wanted.len() => return Ok(()),
        None => format!(
            "Number of returned columns ({}) does not match expected column count ({}).",
            found.len(),
            wanted.len()
        ),
    };
    Err(sql_error!(DATATYPE_MISMATCH, "{what}").with_detail(detail))
}

fn types_of(layout: &Layout) -> Vec<Type> {
    layout.fields.iter().map(|field| field.ty).collect()
}

impl<H: Host> Machine<H> {
    pub(super) fn push_outputs(&mut self, signature: &Signature) -> Result<()> {
        self.require_whole(|slot| signature.outputs().any(|it| it == slot))?;
        let mut outputs: Vec<_> =
            signature.outputs().map(|slot| self.values[slot].clone()).collect();
        let value = match (outputs.len(), &signature.columns) {
            (0, _) => Value::VOID,
            (1, _) if signature.kind != Kind::Procedure => outputs.swap_remove(0),
            (_, columns) => columns.as_ref().expect("outputs make a row").record(outputs)?,
        };
        self.push(value, signature.result.ty);
        Ok(())
    }

    /// The fields of the result, if it is a row and they are known.
    async fn result_layout(
        &mut self,
        host: &H,
        signature: &Signature,
    ) -> Result<Option<Arc<Layout>>> {
        match signature.result.ty {
            Type::Composite(oid) => self.row_type(host, oid).await.map(Some),
            _ => Ok(signature.columns.clone()),
        }
    }

    /// Leaves the body, and converts its result. No handler of its own sees an error in that.
    pub(super) async fn finish(
        &mut self,
        host: &H,
        program: &Program,
        result: Operand,
    ) -> Result<Value> {
        let finished = async {
            self.leave(host, program, 0)?;
            self.position.address.set(program.code.len() - 1);
            match is_ready(&program.signature, &result) || program.language == Language::Sql {
                true => Ok(result.value),
                false => self.convert_result(host, &program.signature, result).await,
            }
        };
        finished.await.map_err(|error| self.placed(error))
    }

    async fn convert_result(
        &mut self,
        host: &H,
        signature: &Signature,
        mut result: Operand,
    ) -> Result<Value> {
        match (&result.value, self.result_layout(host, signature).await?) {
            (Value::Record(record), Some(wanted)) if !Arc::ptr_eq(&record.shape, &wanted.shape) => {
                let what = match signature.kind {
                    Kind::Trigger => {
                        "returned row structure does not match the structure of the triggering table"
                    }
                    _ => "returned record type does not match expected record type",
                };
                require_types(host.env(), &record.shape, &types_of(&wanted), what)?;
                let value = self
                    .convert_row(host, bare_types(&record.shape), record.fields.clone(), &wanted)
                    .await?;
                result = Operand::new(value, signature.result.ty);
            }
            (Value::Record(_) | Value::Null, _) => {}
            _ if signature.result.ty.is_row() => {
                let message =
                    "cannot return non-composite value from function returning composite type";
                return Err(sql_error!(DATATYPE_MISMATCH, "{message}"));
            }
            _ => {}
        }
        self.convert(host, result, signature.result).await
    }

    pub(super) async fn return_next(&mut self, host: &H, signature: &Signature) -> Result<()> {
        let mut member = self.pop();
        if member.value.is_null()
            && let Some(layout) = self.result_layout(host, signature).await?
        {
            member = Operand::new(layout.record(layout.nulls())?, signature.result.ty);
        }
        let member = self.convert_result(host, signature, member).await?;
        self.set.push(host.env(), member).await
    }

    pub(super) async fn return_query(
        &mut self,
        host: &H,
        program: &Program,
        mut rows: Rows,
    ) -> Result<()> {
        let (signature, mut count) = (&program.signature, 0);
        let Some(found) = rows.layout.clone() else {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "RETURN QUERY needs a statement that returns rows"
            ));
        };
        let wanted = self.result_layout(host, signature).await?;
        let (form, types) = match signature.result.ty.is_row() {
            true => (ResultForm::WholeRow, types_of(wanted.as_ref().unwrap_or(&found))),
            false => (ResultForm::OnlyColumn, vec![signature.result.ty]),
        };
        let what = "structure of query does not match function result type";
        require_types(host.env(), &found.shape, &types, what)?;
        while let Some(row) = rows.next(host.env()).await? {
            let member =
                self.result_from(host, signature, (form, &found, wanted.as_deref()), row).await?;
            self.set.push(host.env(), member).await?;
            count += 1;
        }
        self.position.sql.take();
        self.note_rows(program, count);
        Ok(())
    }

    /// Pushes the result of a body in plain SQL: its first row, unless it returns a set.
    pub(super) async fn take_result(
        &mut self,
        host: &H,
        signature: &Signature,
        mut rows: Rows,
    ) -> Result<()> {
        let (wanted, found) = (self.result_layout(host, signature).await?, rows.layout.clone());
        let form = result_form(host.env(), signature, wanted.as_deref(), found.as_deref())?;
        let (found, mut result) = (found.expect("it has a form"), Value::Null);
        while let Some(row) = rows.next(host.env()).await? {
            result =
                self.result_from(host, signature, (form, &found, wanted.as_deref()), row).await?;
            if !signature.returns_set {
                break;
            }
            self.set.push(host.env(), std::mem::take(&mut result)).await?;
        }
        self.push(result, signature.result.ty);
        Ok(())
    }

    /// Makes a result of a statement's row, whose columns are `found`.
    async fn result_from(
        &mut self,
        host: &H,
        signature: &Signature,
        (form, found, wanted): (ResultForm, &Layout, Option<&Layout>),
        mut row: Vec<Value>,
    ) -> Result<Value> {
        let mut ty = Declared::from(signature.result.ty);
        let value = match (form, wanted) {
            (ResultForm::WholeRow, Some(wanted)) => {
                self.convert_row(host, found.fields.iter().copied(), row, wanted).await?
            }
            (ResultForm::WholeRow, None) => found.record(row)?,
            (ResultForm::OnlyColumn, Some(wanted)) if let Value::Record(record) = &row[0] => {
                if record.fields.len() != wanted.fields.len() || ty.ty == Type::Record {
                    let what = "function return row and query-specified return row do not match";
                    require_types(host.env(), &record.shape, &types_of(wanted), what)?;
                }
                self.convert_row(host, bare_types(&record.shape), record.fields.clone(), wanted)
                    .await?
            }
            (ResultForm::OnlyColumn, _) => {
                ty = found.fields[0];
                row.swap_remove(0)
            }
        };
        self.convert(host, Operand::new(value, ty), signature.result).await
    }
}
