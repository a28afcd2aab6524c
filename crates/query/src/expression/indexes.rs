//! The expressions and predicates of a table's indexes.
//!
//! The catalog asks for their values where it can't wait, and a user's function may have to. So those
//! that call one are computed ahead, for the rows that are about to be asked about.

use std::borrow::Cow;
use std::cell::RefCell;
use std::sync::Arc;

use baton_catalog::{IndexExpressions, Table};
use baton_values::{Context, Oid, Result, SqlError, Value, sql_error};
use futures::FutureExt;
use futures::future::LocalBoxFuture;

use crate::Environment;
use crate::bind::{self, Binder, Lookups};
use crate::exec::{self, Run};
use crate::plan::{Expr, IndexExprs, identical};

pub struct TableExpressions<'a> {
    env: &'a dyn Environment,
    indexes: Cow<'a, [IndexExprs]>,
    /// The role that functions run as, unless that is the session's.
    owner: Option<Oid>,
    computed: RefCell<Vec<Computed>>,
}

/// What one index makes of one row. A failure counts only if the index turns out to need the row.
struct Computed {
    index: usize,
    row: Vec<Value>,
    /// Its parts, or `None` if it fails the predicate.
    parts: Result<Option<Vec<Value>>>,
}

impl<'a> TableExpressions<'a> {
    /// For building or checking indexes. As in PostgreSQL, that runs the table's functions with its
    /// owner's rights, so that nobody can borrow those of a superuser who maintains it.
    pub async fn bind(env: &'a dyn Environment, table: &Arc<Table>) -> Result<Self> {
        let bind = |binder: &mut Binder| binder.own_rules(table);
        let indexes = bind::run(Lookups::new(env), bind).await?.computed_indexes.into();
        Ok(Self { env, indexes, owner: Some(table.owner), computed: RefCell::default() })
    }

    pub(crate) fn new(env: &'a dyn Environment, indexes: &'a [IndexExprs]) -> Self {
        Self { env, indexes: indexes.into(), owner: None, computed: RefCell::default() }
    }

    /// See [`IndexExpressions::compute_ahead`].
    pub(crate) async fn compute(&self, only: Option<usize>, rows: &[&[Value]]) -> Result<()> {
        let mut computed = Vec::new();
        for exprs in self.running_code(only) {
            for row in rows {
                let parts = self.parts_of(exprs, row);
                let parts = match exprs.computed_as {
                    Some(owner) => Box::pin(self.env.access().maintaining(owner, parts)).await,
                    None => parts.await,
                };
                match parts {
                    Err(error) if error.state.is_trouble_of_cluster() => return Err(error),
                    parts => {
                        computed.push(Computed { index: exprs.index, row: row.to_vec(), parts })
                    }
                }
            }
        }
        self.computed.replace(computed);
        Ok(())
    }

    fn running_code(&self, only: Option<usize>) -> impl Iterator<Item = &IndexExprs> {
        self.indexes.iter().filter(move |it| it.runs_code && only.is_none_or(|at| at == it.index))
    }

    async fn parts_of(&self, exprs: &IndexExprs, row: &[Value]) -> Result<Option<Vec<Value>>> {
        let (run, mut parts) = (Run::bare(self.env), Vec::new());
        for condition in &exprs.predicate {
            if !run.context().eval_on(condition, row).await?.is_true() {
                return Ok(None);
            }
        }
        for part in &exprs.parts {
            parts.push(run.context().eval_on(part, row).await?);
        }
        Ok(Some(parts))
    }

    fn recall(&self, index: usize, row: &[Value]) -> Result<Option<Vec<Value>>> {
        let exprs = self.index(index);
        let is_it = |it: &&Computed| {
            let differs = |expr: &Expr| expr.reads(|at| !identical(&it.row[at.0], &row[at.0]));
            it.index == index && !exprs.parts.iter().chain(&exprs.predicate).any(differs)
        };
        match self.computed.borrow().iter().find(is_it) {
            Some(computed) => computed.parts.clone(),
            None => Err(sql_error!(INTERNAL_ERROR, "an index's function was not called ahead")),
        }
    }

    fn index(&self, index: usize) -> &IndexExprs {
        let found = self.indexes.iter().find(|exprs| exprs.index == index);
        found.expect("every index with an expression or a predicate is bound")
    }
}

impl IndexExpressions for TableExpressions<'_> {
    fn context(&self) -> &dyn Context {
        self.env
    }

    fn may_show(&self, table: &Table) -> bool {
        self.env.access().may_read(table)
    }

    fn naming(&self, table: &Table, error: SqlError) -> SqlError {
        self.env.access().naming(table, error)
    }

    fn compute_ahead<'r>(
        &'r self,
        index: Option<usize>,
        row: &'r [Value],
    ) -> Option<LocalBoxFuture<'r, Result<()>>> {
        self.running_code(index).next()?;
        let compute = async move { self.compute(index, &[row]).await };
        Some(match self.owner {
            Some(owner) => self.env.access().maintaining(owner, compute).boxed_local(),
            None => compute.boxed_local(),
        })
    }

    fn part(&self, index: usize, part: usize, row: &[Value]) -> Result<Value> {
        let exprs = self.index(index);
        if exprs.runs_code {
            return Ok(self.recall(index, row)?.map_or(Value::Null, |mut it| it.swap_remove(part)));
        }
        exec::eval_immutable(self.env, &exprs.parts[part], row)
    }

    fn predicate(&self, index: usize, row: &[Value]) -> Result<bool> {
        let exprs = self.index(index);
        if exprs.runs_code {
            return Ok(self.recall(index, row)?.is_some());
        }
        for condition in &exprs.predicate {
            if !exec::eval_immutable(self.env, condition, row)?.is_true() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
