//! Prepared statements, whether `Parse` or `PREPARE` made them.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::Declared;
use baton_syntax::{Explain, Query, Statement};
use baton_values::{FIRST_USER_OID, Oid, Result, Type, check_kept, sql_error};
use smallvec::SmallVec;

use super::plan::KeptPlan;
use super::{Plan, Source};
use crate::environment::Environment;

/// Each parameter's domain, if it has one.
pub(super) type Domains = SmallVec<[Option<Oid>; 8]>;

pub(crate) struct Prepared {
    pub source: Arc<Source>,
    /// Fixed when the statement is prepared, even if it is planned again.
    pub types: Vec<Type>,
    plan: Option<RefCell<KeptPlan>>,
    /// As it was when this session last planned the statement.
    plan_bytes: Cell<usize>,
    /// Once it has a name: the bytes of all its session's statements that have one.
    total: Option<Rc<Cell<usize>>>,
}

impl Drop for Prepared {
    fn drop(&mut self) {
        if let Some(total) = &self.total {
            total.update(|bytes| bytes - self.bytes());
        }
    }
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

    pub(super) fn planned(plan: Arc<Plan>, source: Arc<Source>) -> Self {
        Self {
            types: plan.prepared.parameters().to_vec(),
            plan_bytes: plan.bytes.into(),
            plan: Some(source.keep(plan).into()),
            source,
            total: None,
        }
    }

    /// For a statement that is no query, or is planned only for one run.
    pub fn unplanned(source: Arc<Source>) -> Self {
        let types = source.declared.iter().map(|ty| ty.unwrap_or(Type::Text)).collect();
        Self { source, types, plan: None, plan_bytes: 0.into(), total: None }
    }

    /// About how much memory it keeps in use.
    pub(super) fn bytes(&self) -> usize {
        self.source.bytes + self.plan_bytes.get()
    }

    /// Counts it in `total` for as long as it lives. Fails if the node has no room for so much.
    pub(super) fn count_in(&mut self, total: &Rc<Cell<usize>>) -> Result<()> {
        raise(total, total.get() + self.bytes())?;
        self.total = Some(total.clone());
        Ok(())
    }

    pub fn is_query(&self) -> bool {
        matches!(self.source.statement.as_deref(), Some(Statement::Query(_)))
    }

    /// The plan as it was last made, for its parameters and columns.
    pub fn last_plan(&self) -> Option<Arc<Plan>> {
        Some(self.plan.as_ref()?.borrow().get())
    }

    /// A parameter's type, with the domain that it had in the last plan.
    pub fn parameter(&self, env: &Environment, at: usize) -> Declared {
        declared(env, &self.domains(), at, self.types[at])
    }

    pub(super) fn domains(&self) -> Domains {
        self.last_plan().map(|plan| domains_in(&plan)).unwrap_or_default()
    }

    /// What gives another plan of its query the same parameters.
    pub fn declarations(&self, env: &Environment) -> Vec<Option<Type>> {
        declarations(env, &self.domains(), &self.types)
    }

    /// A plan that holds now, with its locks taken.
    pub async fn plan(&self, env: &Environment) -> Result<Arc<Plan>> {
        let last = self.last_plan().expect("only a query is planned");
        if last.holds(env).await? { Ok(last) } else { Box::pin(self.replan(env, &last)).await }
    }

    /// The plan of an `EXPLAIN` of its query.
    pub async fn explained(&self, env: &Environment, options: Explain) -> Result<Arc<Plan>> {
        let query = self.source.query().expect("only a query is explained");
        let query =
            Query { tree: query.tree.clone(), explain: Some(options), stored: None, ..*query };
        Plan::new(env, &query, &self.declarations(env)).await
    }

    async fn replan(&self, env: &Environment, last: &Plan) -> Result<Arc<Plan>> {
        let told = (&self.types[..], last.result_type());
        let plan = plan_again(env, &self.source, told, Some(domains_in(last))).await?;
        let kept = self.plan.as_ref().expect("it was planned");
        if let Some(total) = &self.total {
            let before = self.plan_bytes.get();
            let bytes = total.get() - before + plan.bytes;
            // A full node goes on running the statements that it has, unless DDL has made them far larger.
            if plan.bytes > 2 * before { raise(total, bytes)? } else { total.set(bytes) }
        }
        self.plan_bytes.set(plan.bytes);
        kept.replace(self.source.keep(plan.clone()));
        if plan.reading.is_some() || last.reading.is_some() || domains_in(&plan) != domains_in(last)
        {
            env.session.statements.note_new_meaning(self);
        }
        Ok(plan)
    }
}

fn raise(total: &Cell<usize>, bytes: usize) -> Result<()> {
    check_kept(bytes, "prepared statements").map(|()| total.set(bytes))
}

fn domains_in(plan: &Plan) -> Domains {
    plan.prepared.declared_parameters().iter().map(|it| it.domain).collect()
}

/// `ty`, or its domain if that still exists.
fn declared(env: &Environment, domains: &Domains, at: usize, ty: Type) -> Declared {
    let domain = domains.get(at).and_then(|&oid| env.access.directory().declared(oid?));
    domain.filter(|it| it.ty == ty).unwrap_or(ty.into())
}

fn declarations(env: &Environment, domains: &Domains, types: &[Type]) -> Vec<Option<Type>> {
    (0..).zip(types).map(|(at, &ty)| Type::from_oid(declared(env, domains, at, ty).oid())).collect()
}

/// Plans a query whose client has been told the types of its parameters and of its result. As in PostgreSQL,
/// the parameters keep their `domains` too. If those are unknown, they are what a new `Parse` would give.
pub(super) async fn plan_again(
    env: &Environment,
    source: &Source,
    (types, result_type): (&[Type], u64),
    domains: Option<Domains>,
) -> Result<Arc<Plan>> {
    let mut plan = source.plan(env).await;
    let domains = domains.or_else(|| plan.as_deref().ok().map(domains_in));
    let kept = declarations(env, &domains.unwrap_or_default(), types);
    let keeps_them = |plan: &Arc<Plan>| {
        plan.prepared.parameters() == types && declarations(env, &domains_in(plan), types) == kept
    };
    if !plan.as_ref().is_ok_and(keeps_them) {
        plan = Plan::new(env, source.query().expect("it was planned"), &kept).await;
    }
    let plan = plan?;
    if plan.result_type() != result_type || plan.prepared.parameters().len() != types.len() {
        return Err(sql_error!(FEATURE_NOT_SUPPORTED, "cached plan must not change result type")
            .with_routine("RevalidateCachedQuery"));
    }
    Ok(plan)
}

pub(crate) fn needs_catalog(ty: Type) -> bool {
    ty.oid() >= FIRST_USER_OID || ty.element().unwrap_or(ty).is_oid_alias()
}
