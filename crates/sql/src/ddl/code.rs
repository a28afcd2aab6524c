//! Hands each statement about routines, triggers, domains and composite types to its module.

use baton_syntax::code::{Code, Object};
use baton_values::Result;

use super::types::{self, composite, domain};
use super::{Env, extension, routine, trigger};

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
        Code::CreateComposite { name, fields } => {
            Box::pin(composite::create(env, name, fields)).await
        }
        Code::CreateDomain(create) => Box::pin(domain::create(env, create)).await,
        Code::AlterDomain(name, change) => Box::pin(domain::alter(env, name, change)).await,
        Code::Alter(Object::Domain(name), how) => {
            domain::require_domain(env, name).await?;
            Box::pin(types::alter(env, name, how)).await
        }
        Code::Comment(Object::Domain(name), text) => {
            domain::require_domain(env, name).await?;
            Box::pin(types::comment(env, name, text)).await
        }
        Code::DropDomains { names, if_exists, cascade } => {
            for name in names {
                env.pace().await?;
                domain::require_domain(env, name).await?;
            }
            Box::pin(super::drop::run(env, baton_syntax::Kind::Type, names, *if_exists, *cascade))
                .await
        }
        Code::EventTrigger(command) => Box::pin(super::events::define::run(env, command)).await,
        Code::Publication(command) => Box::pin(super::publication::run(env, command)).await,
        Code::Policy(statement) => Box::pin(super::policy::run(env, statement)).await,
        Code::Extension(command) => Box::pin(extension::run(env, command)).await,
    }
}
