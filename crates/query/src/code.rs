//! How a statement calls users' routines, which the session runs.
//!
//! A call runs to its end before its statement goes on, so calls nest strictly. The session keeps
//! their frames on a stack of its own, and a caller need not say who called it in turn.

use std::sync::Arc;

use baton_catalog::{Events, Relation, Routine, Trigger};
use baton_spill::{Bookmark, Spool};
use baton_transactions::Statement;
use baton_values::{Result, Type, Value};

use crate::plan::Shape;
use crate::{Environment, Polymorphs};

/// One call of a function or a procedure. The caller has seen to `STRICT` and to privileges.
pub struct Invocation<'a> {
    pub routine: &'a Arc<Routine>,
    pub types: &'a CallTypes,
    /// One for each input, in the declared order. The variadic ones are one array.
    pub arguments: Vec<Value>,
    /// The caller's point of view, which a routine shares unless it is volatile.
    pub statement: Option<&'a Statement>,
}

/// What a routine's types are in one call. None is polymorphic.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CallTypes {
    /// One for each parameter, outputs included.
    pub arguments: Vec<Type>,
    /// That of each member, if the routine returns a set.
    pub result: Type,
    /// The fields of a `record` result, if the outputs or the call's column list give them.
    pub columns: Option<Shape>,
    pub polymorphs: Polymorphs,
}

/// One call of a trigger's function.
pub struct Firing<'a> {
    pub routine: &'a Arc<Routine>,
    pub trigger: &'a Trigger,
    pub relation: &'a Relation,
    /// Just one of them.
    pub event: Events,
    /// Rows have a value for each of the relation's columns, dropped ones included.
    pub old: Option<&'a [Value]>,
    pub new: Option<&'a [Value]>,
    /// The statement's old rows and its new ones, as arrays of records, if the trigger names either.
    pub tables: Option<[Value; 2]>,
    pub statement: Option<&'a Statement>,
}

/// What a set-returning function has returned.
#[derive(Default)]
pub struct Set {
    members: Spool,
    mark: Bookmark,
    taken: usize,
}

impl Set {
    pub async fn push(&mut self, env: &dyn Environment, member: Value) -> Result<()> {
        self.members.push(env, &[member]).await
    }

    pub async fn next(&mut self, env: &dyn Environment) -> Result<Option<Value>> {
        if self.taken == self.members.len() {
            return Ok(None);
        }
        let member = self.members.get(env, &mut self.mark, self.taken).await?[0].clone();
        self.taken += 1;
        Ok(Some(member))
    }
}
