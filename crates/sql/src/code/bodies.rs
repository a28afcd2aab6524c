//! Compiles routines' bodies, and keeps them.
//!
//! A body is compiled for each way in which it is called: its argument types or its trigger's table,
//! and the role and the search path, which decide what its names mean. Each worker keeps those
//! bodies for all of its sessions, and a transaction keeps the machines on which it has run them.

use std::sync::Arc;

use baton_catalog::{Actor, Dependencies, Language, Routine, Viewpoint};
use baton_model::{HashMap, heap};
use baton_plpgsql::{Compiled, Machine, Program, Signature};
use baton_query::CallTypes;
use baton_syntax::plpgsql::Conflicts;
use baton_values::{Category, Oid, Result, SqlError, Text, Type};

use super::host::Frame;
use super::stack;
use crate::environment::Environment;
use crate::runner::Plan;

/// A worker forgets all its bodies when their texts add up to more than this.
const CACHE_BYTES: usize = 1 << 20;
const BYTES_PER_BODY: usize = 256;

#[derive(Default)]
pub(crate) struct Bodies {
    by_routine: HashMap<Oid, Vec<Arc<Body>>>,
    bytes: usize,
}

struct Body {
    routine: Arc<Routine>,
    types: CallTypes,
    setting: Setting,
    /// The types that it declares its variables with.
    dependencies: Dependencies,
    compiled: Arc<Compiled<Plan>>,
}

/// What a session has a say in, when it compiles a body.
#[derive(PartialEq)]
struct Setting {
    actor: Actor,
    viewpoint: Arc<Viewpoint>,
    conflicts: Conflicts,
}

/// A machine, with a body whose locks were held in `epoch`.
pub(super) struct Ready {
    body: Arc<Body>,
    epoch: u64,
    pub machine: Machine<Frame>,
}

impl Body {
    fn is_for(&self, routine: &Arc<Routine>, types: &CallTypes) -> bool {
        (Arc::ptr_eq(&self.routine, routine) || self.routine == *routine) && self.types == *types
    }
}

impl Bodies {
    fn find(
        &self,
        routine: &Arc<Routine>,
        types: &CallTypes,
        setting: &Setting,
    ) -> Option<Arc<Body>> {
        let mut bodies = self.by_routine.get(&routine.oid)?.iter();
        bodies.find(|body| body.is_for(routine, types) && body.setting == *setting).cloned()
    }

    fn add(&mut self, new: Arc<Body>) {
        let stored: usize = new.routine.statements().iter().map(|sql| sql.text.len()).sum();
        let size = new.routine.body.len() + stored + BYTES_PER_BODY;
        if self.bytes + size > CACHE_BYTES {
            *self = Self::default();
        }
        self.bytes += size;
        let bodies = self.by_routine.entry(new.routine.oid).or_default();
        bodies.retain(|old| old.types != new.types || old.setting != new.setting);
        bodies.push(new);
    }
}

impl Frame {
    pub(super) async fn machine_for(
        &self,
        routine: &Arc<Routine>,
        types: &CallTypes,
    ) -> Result<Box<Ready>> {
        let frames = &self.runner.env.frames;
        let idle = {
            let mut idle = frames.idle.borrow_mut();
            idle.iter().rposition(|it| it.body.is_for(routine, types)).map(|at| idle.remove(at))
        };
        match idle {
            Some(ready) if ready.epoch == frames.epoch() => Ok(ready),
            _ => {
                let body = Box::pin(self.body_for(routine, types)).await?;
                let machine = Machine::new(body.compiled.clone());
                Ok(Box::new(Ready { body, epoch: frames.epoch(), machine }))
            }
        }
    }

    async fn body_for(&self, routine: &Arc<Routine>, types: &CallTypes) -> Result<Arc<Body>> {
        let env = &self.runner.env;
        let access = &env.access;
        let setting = Setting {
            actor: access.actor(),
            viewpoint: access.viewpoint(),
            conflicts: env.conflicts(),
        };
        let known = env.plans().bodies.find(routine, types, &setting);
        if let Some(body) = known
            && access.still_hold(&body.dependencies, self.reads_at()).await?
        {
            return Ok(body);
        }
        access.start_recording(self.reads_at());
        let (program, bytes) = heap::weighed(Box::pin(self.compile(routine, types)).as_mut()).await;
        let dependencies = access.finish_recording();
        let (routine, types, compiled) =
            (routine.clone(), types.clone(), Compiled::new(program?).into());
        let body = Arc::new(Body { routine, types, setting, dependencies, compiled });
        heap::make_room_in_caches(bytes);
        env.plans().bodies.add(body.clone());
        Ok(body)
    }

    /// A trigger's function has its table's row type as the result among its `types`.
    async fn compile(&self, routine: &Routine, types: &CallTypes) -> Result<Program> {
        let env = &*self.runner.env;
        let signature = match (routine.result.ty, types.result) {
            (_, Type::Trigger | Type::EventTrigger) => {
                return Err(SqlError::unsupported("calling a trigger's function by its name"));
            }
            (Type::Trigger, _) => Signature::of_trigger(env, routine, types),
            (Type::EventTrigger, _) => Signature::of_event_trigger(env, routine),
            _ => Signature::of_call(env, routine, types),
        };
        match routine.language {
            Language::Sql => baton_plpgsql::compile_sql(&env.database.name, signature, routine),
            Language::C => unreachable!("an extension's function has no frame"),
            Language::PlPgSql => {
                baton_plpgsql::compile(self, signature, &routine.body, env.conflicts()).await
            }
        }
    }
}

/// Finds the faults that PostgreSQL finds when a routine is created, unless `check_function_bodies`
/// is off. The routine must have been stored, since it may call itself.
pub(crate) async fn check_body(env: &Environment, routine: &Routine) -> Result<()> {
    let is_off =
        || env.session.settings.borrow().current.get("check_function_bodies") == Some("off");
    // A dump turns the check off, and may then have clauses that name what it has yet to create.
    let _restore = (!is_off()).then(|| env.set_for_call(&routine.settings)).transpose()?;
    if is_off() {
        return Ok(());
    }
    // Any type will do for a polymorphic one, as long as no statement is bound.
    let example = |ty: Type| match ty {
        Type::AnyArray | Type::AnyCompatibleArray => Type::TEXT_ARRAY,
        Type::Trigger => Type::Record,
        Type::EventTrigger => Type::Void,
        Type::Record | Type::Void => ty,
        _ if ty.category() == Category::Pseudo => Type::Text,
        _ => ty,
    };
    let arguments: Vec<_> = routine.parameters.iter().map(|it| example(it.ty.ty)).collect();
    let is_polymorphic = routine.parameters.iter().zip(&arguments).any(|(it, ty)| it.ty.ty != *ty);
    let outputs: Vec<_> = routine.outputs().map(|it| (Text::new(), example(it.ty.ty))).collect();
    let is_row = outputs.len() > usize::from(!routine.is_procedure);
    let types = CallTypes {
        arguments,
        result: example(routine.result.ty),
        columns: is_row.then(|| outputs.into()),
        polymorphs: Default::default(),
    };
    env.access.refresh().await?;
    let frame = Frame::open(env, None)?;
    let program = stack::deep(frame.compile(routine, &types)).await?;
    if routine.language == Language::Sql && !is_polymorphic {
        let checked = baton_plpgsql::check_sql(env, &program).await;
        checked
            .map_err(|error| error.with_context(format!("SQL function \"{}\"", routine.name)))?;
    }
    Ok(())
}

impl Environment {
    /// `plpgsql.variable_conflict`.
    pub(super) fn conflicts(&self) -> Conflicts {
        self.session.settings.borrow().current.conflicts()
    }
}
