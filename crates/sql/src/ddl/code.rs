//! Hands each statement about routines, triggers, domains and composite types to its module.

use baton_syntax::code::{Code, Object};
use baton_values::{Result, SqlError, sql_error};

use super::{Env, routine, skip_or_fail, trigger};

pub(super) async fn run(env: &Env, code: &Code) -> Result<()> {
    match code {
        Code::CreateRoutine(create) => Box::pin(routine::create(env, create)).await,
        Code::AlterRoutine(signature, options) => {
            Box::pin(routine::set_options(env, signature, options)).await
        }
        Code::Alter(Object::Routine(signature), how) => {
            Box::pin(routine::alter(env, signature, how)).await
        }
        Code::Comment(Object::Routine(signature), text) => {
            Box::pin(routine::comment(env, signature, text)).await
        }
        Code::DropRoutines { signatures, if_exists, cascade } => {
            Box::pin(routine::drop(env, signatures, *if_exists, *cascade)).await
        }
        Code::CreateTrigger(create) => Box::pin(trigger::create(env, create)).await,
        Code::Alter(Object::Trigger { name, table }, how) => {
            Box::pin(trigger::rename(env, name, table, how)).await
        }
        Code::Comment(Object::Trigger { name, table }, text) => {
            Box::pin(trigger::comment(env, name, table, text)).await
        }
        Code::DropTrigger { name, table, if_exists } => {
            Box::pin(trigger::drop(env, name, table, *if_exists)).await
        }
        Code::CreatePlPgSql { if_not_exists } => {
            let error = sql_error!(DUPLICATE_OBJECT, "extension \"plpgsql\" already exists");
            skip_or_fail(env, *if_not_exists, error)
        }
        Code::KeepPlPgSqlComment => env.require_superuser("comment on extension plpgsql"),
        other => Err(SqlError::unsupported(other.tag())),
    }
}
