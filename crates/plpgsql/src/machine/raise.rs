//! `RAISE` and `ASSERT`.

use baton_syntax::plpgsql::Level;
use baton_values::meter::metered;
use baton_values::{Context, Result, SqlError, SqlState, check_size, sql_error, to_text};

use super::{Machine, Operand};
use crate::Host;
use crate::program::Raise;

impl Operand {
    fn spell(&self, context: &dyn Context) -> Result<Option<String>> {
        metered(|| Ok((!self.value.is_null()).then(|| to_text(context, self.ty, &self.value))))
    }
}

/// Puts a value in place of each `%`.
fn fill(context: &dyn Context, format: &str, values: &[Operand]) -> Result<String> {
    let (mut text, mut rest, mut values) = (String::new(), format, values.iter());
    while let Some((before, after)) = rest.split_once('%') {
        text += before;
        rest = after.strip_prefix('%').unwrap_or(after);
        if after.starts_with('%') {
            text.push('%');
        } else {
            let value = values.next().expect("each has a value").spell(context)?;
            text += value.as_deref().unwrap_or("<NULL>");
            check_size(text.len())?;
        }
    }
    Ok(text + rest)
}

impl<H: Host> Machine<H> {
    pub(super) async fn raise(&mut self, host: &H, raise: &Raise) -> Result<()> {
        let (env, operands) = (host.env(), self.pop_many(raise.values + raise.options.len()));
        if operands.iter().any(|operand| operand.ty.names_listed_objects()) {
            env.load_relation_names().await?;
        }
        let (severity, usual) = match raise.level {
            Level::Debug => ("DEBUG", SqlState::SUCCESSFUL_COMPLETION),
            Level::Log => ("LOG", SqlState::SUCCESSFUL_COMPLETION),
            Level::Info => ("INFO", SqlState::SUCCESSFUL_COMPLETION),
            Level::Notice => ("NOTICE", SqlState::SUCCESSFUL_COMPLETION),
            Level::Warning => ("WARNING", SqlState::WARNING),
            Level::Exception => {
                return Err(compose(env, raise, &operands, SqlState::RAISE_EXCEPTION)?);
            }
        };
        host.notice(severity, compose(env, raise, &operands, usual)?);
        Ok(())
    }

    /// Takes the message.
    pub(super) fn failed_assertion(&mut self, host: &H) -> Result<SqlError> {
        let message = self.pop().spell(host.env())?.unwrap_or_else(|| "assertion failed".into());
        Ok(SqlError::raised(SqlState::ASSERT_FAILURE, message))
    }
}

/// The error has the `usual` state unless it is given another.
fn compose(
    context: &dyn Context,
    raise: &Raise,
    operands: &[Operand],
    usual: SqlState,
) -> Result<SqlError> {
    let (values, options) = operands.split_at(raise.values);
    let mut message =
        raise.format.as_ref().map(|format| fill(context, format, values)).transpose()?;
    let (mut state, mut condition) = raise.condition.clone().unzip();
    let mut error = SqlError::raised(usual, "");
    for (option, value) in raise.options.iter().zip(options) {
        let value = value.spell(context)?.ok_or_else(|| {
            sql_error!(NULL_VALUE_NOT_ALLOWED, "RAISE statement option cannot be null")
        })?;
        let field = match option.as_str() {
            "errcode" => &mut condition,
            "message" => &mut message,
            "detail" => &mut error.detail,
            "hint" => &mut error.hint,
            "column" => &mut error.column,
            "constraint" => &mut error.constraint,
            "datatype" => &mut error.datatype,
            "table" => &mut error.table,
            "schema" => &mut error.schema,
            _ => unreachable!("the grammar has no option {option}"),
        };
        if field.replace(value).is_some() {
            let option = option.to_uppercase();
            return Err(sql_error!(SYNTAX_ERROR, "RAISE option already specified: {option}"));
        }
    }
    if let (None, Some(written)) = (state, &condition) {
        state = match SqlState::from_code(written) {
            None => Some(SqlState::named(written)?[0]),
            code => code,
        };
    }
    error.state = state.filter(|it| *it != SqlState::SUCCESSFUL_COMPLETION).unwrap_or(usual);
    error.message = message.or(condition).unwrap_or_else(|| error.state.to_string());
    Ok(error)
}
