//! Prepared statements, whether `Parse` or `PREPARE` made them.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use baton_syntax::Statement;
use baton_values::{FIRST_USER_OID, Result, Type, sql_error};

use super::names::{ByName, check_count};
use super::{Caller, Plan, Source, Undo};
use crate::environment::Environment;

pub(crate) struct Prepared {
    pub source: Arc<Source>,
    /// Fixed when the statement is prepared, even if it is planned again.
    pub types: Vec<Type>,
    plan: Option<RefCell<Arc<Plan>>>,
}

impl Prepared {
    /// If it has a query to plan, a statement must have been started.
    pub async fn new(env: &Environment, source: Arc<Source>) -> Result<Self> {
        match source.query() {
            Some(_) => Ok(Self::planned(source.plan(env).await?, source)),
            None => Ok(Self::unplanned(source)),
        }
    }

    /// With the last plan that any session made, which may no longer hold.
    pub fn unchecked(source: Arc<Source>) -> Option<Self> {
        match source.query() {
            Some(_) => Some(Self::planned(source.unchecked_plan()?, source)),
            None => Some(Self::unplanned(source)),
        }
    }

    fn planned(plan: Arc<Plan>, source: Arc<Source>) -> Self {
        Self { source, types: plan.prepared.parameters().to_vec(), plan: Some(plan.into()) }
    }

    fn unplanned(source: Arc<Source>) -> Self {
        let types = source.declared.iter().map(|ty| ty.unwrap_or(Type::Text)).collect();
        Self { source, types, plan: None }
    }

    pub fn is_query(&self) -> bool {
        matches!(self.source.statement.as_deref(), Some(Statement::Query(_)))
    }

    /// The plan as it was last made, for its parameters and columns.
    pub fn last_plan(&self) -> Option<Arc<Plan>> {
        Some(self.plan.as_ref()?.borrow().clone())
    }

    /// A plan that holds now, with its locks taken.
    pub async fn plan(&self, env: &Environment) -> Result<Arc<Plan>> {
        let last = self.last_plan().expect("only a query is planned");
        if last.holds(env).await? { Ok(last) } else { Box::pin(self.replan(env, &last)).await }
    }

    async fn replan(&self, env: &Environment, last: &Plan) -> Result<Arc<Plan>> {
        let mut plan = self.source.plan(env).await;
        if !plan.as_ref().is_ok_and(|plan| plan.prepared.parameters() == self.types) {
            let types: Vec<_> = self.types.iter().copied().map(Some).collect();
            plan = Plan::new(env, self.source.query().expect("it was planned"), &types).await;
        }
        let plan = plan?;
        let shape = |plan: &Plan| {
            let columns = plan.prepared.columns().unwrap_or_default();
            columns.iter().map(|it| (it.name.clone(), it.ty, it.typmod)).collect::<Vec<_>>()
        };
        if shape(&plan) != shape(last) {
            return Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "cached plan must not change result type"
            )
            .with_routine("RevalidateCachedQuery"));
        }
        self.plan.as_ref().expect("it was planned").replace(plan.clone());
        Ok(plan)
    }
}

/// A session's statements. Each follows from its text and its types, so they can be made again anywhere.
#[derive(Default)]
pub(crate) struct PreparedStatements(RefCell<ByName<Rc<Prepared>>>);

impl PreparedStatements {
    pub fn find(&self, name: &[u8]) -> Option<Rc<Prepared>> {
        self.0.borrow().get(name).cloned()
    }

    pub fn get(&self, name: &[u8]) -> Result<Rc<Prepared>> {
        self.find(name).ok_or_else(|| {
            let message = match name {
                b"" => "unnamed prepared statement does not exist".to_owned(),
                _ => format!("prepared statement \"{}\" does not exist", name.escape_ascii()),
            };
            sql_error!(INVALID_SQL_STATEMENT_NAME, "{message}")
        })
    }

    pub fn add(&self, caller: &mut impl Caller, name: &[u8], prepared: Prepared) -> Result<()> {
        if self.find(name).is_some() {
            let message = format!("prepared statement \"{}\" already exists", name.escape_ascii());
            return Err(sql_error!(DUPLICATE_PREPARED_STATEMENT, "{message}"));
        }
        check_count(self.0.borrow().len(), "prepared statements")?;
        self.put(name, Some(Rc::new(prepared)));
        caller.note_undo(name, Undo::Statement(None));
        Ok(())
    }

    pub fn close(&self, caller: &mut impl Caller, name: &[u8]) {
        let closed = self.0.borrow_mut().remove(name);
        if closed.is_some() {
            caller.note_undo(name, Undo::Statement(closed));
        }
    }

    pub(super) fn close_all_named(&self, caller: &mut impl Caller) {
        let names: Vec<_> = self.0.borrow().names().map(<[u8]>::to_vec).collect();
        names.iter().for_each(|name| self.close(caller, name));
    }

    /// For a change that can't be taken back, or that takes another back.
    pub fn put(&self, name: &[u8], prepared: Option<Rc<Prepared>>) {
        match prepared {
            Some(prepared) => self.0.borrow_mut().insert(name, prepared),
            None => drop(self.0.borrow_mut().remove(name)),
        }
    }
}

pub(crate) fn needs_catalog(ty: Type) -> bool {
    ty.oid() >= FIRST_USER_OID || ty.element().unwrap_or(ty).is_oid_alias()
}
