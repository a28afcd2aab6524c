//! Bodies in plain SQL: a list of statements, the last of which gives the result.

use baton_catalog::{Language, Routine};
use baton_query::Environment;
use baton_syntax::Statement;
use baton_syntax::plpgsql::Conflicts;
use baton_values::{
    Cast, CastContext, NO_TYPMOD, Result, SqlError, Text, Type, Value, format_type, sql_error,
};

use crate::layout::Layout;
use crate::program::{Instruction, Op, Piece, PieceId, Purpose, Source};
use crate::scope::InSight;
use crate::signature::Kind;
use crate::{Program, Signature};

/// How the last statement's columns make the result.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ResultForm {
    OnlyColumn,
    WholeRow,
}

pub fn compile_sql(database: &str, mut signature: Signature, routine: &Routine) -> Result<Program> {
    // Outputs only shape the result here, and have neither names nor numbers.
    signature.parameters.retain(|parameter| parameter.mode.is_input());
    let has_result = signature.result.ty != Type::Void;
    let (mut program, scope) =
        Program::new(database, signature, Language::Sql, Conflicts::UseColumn);
    let mut statements = program.parse_outlined(&routine.body)?;
    for sql in routine.statements() {
        statements.extend(program.parse_outlined(&sql.text)?);
        if let Some((Statement::Query(query), _)) = statements.last_mut() {
            query.stored = Some(Box::new(sql.clone()));
        }
    }
    let count = statements.len();
    for (at, statement) in statements.into_iter().enumerate() {
        let line = at + 1;
        let purpose = if line == count && has_result { Purpose::Result } else { Purpose::Discard };
        let op = Op::Run(Source::Static(PieceId(at)), purpose);
        program.pieces.push(Piece { text: Text::new(), scope, parsed: statement.into() });
        program.code.push(Instruction { op, line, activity: "" });
    }
    let ending = match (has_result, count) {
        (true, 0) => Some(Op::Fail(no_final_query(&baton_values::NoSession, &program.signature))),
        (true, _) => None,
        (false, _) => Some(Op::Push(Value::Null, Type::Void)),
    };
    let ending = ending.into_iter().chain([Op::Return]);
    program.code.extend(ending.map(|op| Instruction { op, line: count, activity: "" }));
    Ok(program)
}

/// Binds each of the body's queries, as PostgreSQL does when such a function is created.
pub async fn check_sql(env: &dyn Environment, program: &Program) -> Result<()> {
    let (signature, mut columns) = (&program.signature, None);
    for piece in &program.pieces {
        let variables = InSight { program, scope: piece.scope, values: &[], layouts: &[] };
        columns = match piece.statement(program)? {
            Statement::Query(query) => baton_query::columns_of(env, query, &variables).await?,
            _ => None,
        };
    }
    if signature.result.ty == Type::Void {
        return Ok(());
    }
    let wanted = match signature.result.ty {
        Type::Composite(oid) => Some(Layout::of_type(&*env.access().row_type(oid).await?)),
        _ => signature.columns.clone(),
    };
    let found = columns.as_deref().map(Layout::of_columns);
    result_form(env, signature, wanted.as_deref(), found.as_deref()).map(drop)
}

fn mismatch(context: &dyn baton_values::Context, signature: &Signature) -> SqlError {
    let ty = format_type(context, signature.result.ty, NO_TYPMOD);
    sql_error!(
        INVALID_FUNCTION_DEFINITION,
        "return type mismatch in function declared to return {ty}"
    )
}

fn no_final_query(context: &dyn baton_values::Context, signature: &Signature) -> SqlError {
    mismatch(context, signature)
        .with_detail("Function's final statement must be SELECT or INSERT/UPDATE/DELETE RETURNING.")
}

/// `wanted` has the result's fields if they are known, and `found` the last statement's columns.
pub(crate) fn result_form(
    env: &dyn Environment,
    signature: &Signature,
    wanted: Option<&Layout>,
    found: Option<&Layout>,
) -> Result<ResultForm> {
    let (result, name) = (signature.result.ty, |ty| format_type(env, ty, NO_TYPMOD));
    let fails = |detail: String| Err(mismatch(env, signature).with_detail(detail));
    let converts = |from: Type, to: Type| match from.is_row() && to.is_row() {
        true => from == to || from == Type::Record || to == Type::Record,
        false => from == to || Cast::find(from, to, CastContext::Assignment).is_some(),
    };
    let found = &found.ok_or_else(|| no_final_query(env, signature))?.fields;
    match found[..] {
        [only] if signature.kind != Kind::Procedure && converts(only.ty, result) => {
            return Ok(ResultForm::OnlyColumn);
        }
        _ if result.is_row() => {}
        [only] => return fails(format!("Actual return type is {}.", name(only.ty))),
        _ => return fails("Final statement must return exactly one column.".into()),
    }
    let Some(Layout { fields: wanted, .. }) = wanted else { return Ok(ResultForm::WholeRow) };
    for (number, (from, to)) in (1..).zip(found.iter().zip(wanted)) {
        if !converts(from.ty, to.ty) {
            let (from, to) = (name(from.ty), name(to.ty));
            return fails(format!(
                "Final statement returns {from} instead of {to} at column {number}."
            ));
        }
    }
    if found.len() != wanted.len() {
        let amount = if found.len() < wanted.len() { "few" } else { "many" };
        return fails(format!("Final statement returns too {amount} columns."));
    }
    Ok(ResultForm::WholeRow)
}
