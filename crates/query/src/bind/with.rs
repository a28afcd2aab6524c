//! WITH: named queries, which may be recursive or change tables.
//!
//! One that reads no outer row runs at most once for the statement, as in PostgreSQL, however often
//! the subquery around it does. That shows only if something there is volatile: a second run of
//! `LIMIT 3 FOR UPDATE` would take three more rows. Such queries are moved to the statement's WITH.

use baton_syntax::ast;
use baton_transactions::TableLock;
use baton_values::meter::spend;
use baton_values::{Result, SqlError, Text, Type, sql_error};

use super::from::rename;
use super::scope::Source;
use super::{Binder, Bound, Output, refuse};
use crate::plan::{CombineKind, Cte, CteId, CteScan, Expr, Node, Operator, Slot};

pub(super) struct VisibleCte {
    name: Text,
    id: CteId,
    generation: Slot,
    readers: usize,
    /// Its columns, or why it can't be read now.
    columns: Result<Vec<Output>>,
    /// It is complete, and reads no outer row, not even through another.
    stands_alone: bool,
}

/// A CTE with its query.
pub(super) struct Definition {
    /// Greater than that of every CTE that it reads.
    rank: usize,
    cte: Cte,
    query: Node,
}

impl Definition {
    pub(super) fn each_expr(&mut self, visit: &mut dyn FnMut(&mut Expr)) {
        self.query.each_expr(visit);
        self.cte.outputs.iter_mut().for_each(visit);
    }
}

impl Binder<'_, '_> {
    /// Binds `body` with the queries of `with` in sight. `is_top` if it is the whole statement.
    pub(super) fn with(
        &mut self,
        with: Option<&ast::With>,
        is_top: bool,
        body: impl FnOnce(&mut Self) -> Result<Bound>,
    ) -> Result<Bound> {
        let Some(with @ ast::With { recursive, ctes: written }) = with else {
            let bound = body(self)?;
            if !is_top || self.moved_ctes.is_empty() {
                return Ok(bound);
            }
            return self.in_level(|binder| {
                let generation = binder.new_slot(Source::Other);
                let definitions = binder.with_moved(Vec::new())?;
                Ok(binder.enclose(generation, definitions, bound))
            });
        };
        self.in_level(|binder| {
            let generation = binder.new_slot(Source::Other);
            let (subqueries, moved) = (binder.subqueries.len(), binder.moved_ctes.len());
            let lock = std::mem::replace(&mut binder.table_lock, TableLock::AccessShare);
            // Each may be put in place of its reader, which may be the next.
            binder.deepen(2 * written.len())?;
            if *recursive {
                written.iter().try_for_each(|cte| binder.declare_cte(cte, generation))?;
            }
            let mut definitions = Vec::new();
            for at in 0..written.len() {
                definitions.push(binder.define_cte(with, at, generation, is_top)?);
            }
            binder.table_lock = lock;
            let mut bound = body(binder)?;
            binder.depth -= 2 * written.len();
            for (Definition { cte, .. }, visible) in
                definitions.iter_mut().zip(&binder.level().ctes)
            {
                cte.inline &= visible.readers == 1;
            }
            if is_top {
                definitions = binder.with_moved(definitions)?;
            } else if binder.moved_ctes.len() > moved
                || is_volatile(&mut bound.node, bound.columns.iter().map(|it| &it.expr))
                || definitions.iter_mut().any(|it| is_volatile(&mut it.query, &it.cte.outputs))
                || binder.subqueries[subqueries..]
                    .iter_mut()
                    .any(|it| is_volatile(&mut it.node, [&it.output]))
            {
                let mut alone = binder.levels.last().into_iter().flat_map(|level| &level.ctes);
                let stands_alone =
                    |_: &mut Definition| alone.next().is_some_and(|it| it.stands_alone);
                binder.moved_ctes.extend(definitions.extract_if(.., stands_alone));
            }
            Ok(binder.enclose(generation, definitions, bound))
        })
    }

    /// Brings a CTE's name into sight. It can't be read until it is defined.
    fn declare_cte(&mut self, cte: &ast::Cte, generation: Slot) -> Result<()> {
        let name = cte.alias.name.clone();
        spend(self.level().ctes.len());
        if self.level().ctes.iter().any(|other| other.name == name) {
            return Err(sql_error!(
                DUPLICATE_ALIAS,
                "WITH query name \"{name}\" specified more than once"
            ));
        }
        let columns = Err(SqlError::unsupported("reading a later WITH query"));
        let id = self.new_cte_id();
        self.level().ctes.push(VisibleCte {
            name,
            id,
            generation,
            readers: 0,
            columns,
            stands_alone: false,
        });
        Ok(())
    }

    /// Binds the query of one of the CTEs, and lets those that follow read it.
    fn define_cte(
        &mut self,
        with: &ast::With,
        at: usize,
        generation: Slot,
        is_top: bool,
    ) -> Result<Definition> {
        let cte @ ast::Cte { alias, query, materialized } = &with.ctes[at];
        let writes = query.body.changes_rows();
        refuse([(writes && !is_top, "changing a table in a WITH that is not at the top level")])?;
        let tied_reads = self.reads_of_tied_ctes();
        let mut bound = self.cte_query(cte, with.recursive.then_some(at))?;
        self.resolve_unknowns(&mut bound)?;
        rename(&mut bound.columns, Some(alias))?;
        if !with.recursive {
            self.declare_cte(cte, generation)?;
        }
        let mut outputs: Vec<_> = bound.columns.iter().map(|column| column.expr.clone()).collect();
        let (mut is_correlated, mut reads_outer_row) = (false, false);
        let mut note = |expr: &mut Expr| {
            is_correlated |= expr.reads(|slot| !self.is_local(slot));
            reads_outer_row |= expr.reads(|slot| self.is_of_outer_row(slot, generation));
        };
        bound.node.each_expr(&mut note);
        outputs.iter_mut().for_each(note);
        let inline = !is_correlated
            && *materialized != Some(true)
            && !is_volatile(&mut bound.node, &outputs);
        self.level().ctes[at].readers = 0;
        let stands_alone = !reads_outer_row && self.reads_of_tied_ctes() == tied_reads;
        let rank = self.new_cte_id().0;
        let visible = &mut self.level().ctes[at];
        visible.stands_alone = stands_alone;
        visible.columns = match writes && outputs.is_empty() {
            true => Err(SqlError::unsupported("reading a WITH query that has no RETURNING")),
            false => Ok(bound.columns),
        };
        let cte = Cte { id: visible.id, name: visible.name.to_string(), outputs, inline, writes };
        Ok(Definition { rank, cte, query: bound.node })
    }

    /// The statement's own CTEs and those that were moved there, each after those that it reads.
    fn with_moved(&mut self, mut definitions: Vec<Definition>) -> Result<Vec<Definition>> {
        definitions.append(&mut self.moved_ctes);
        definitions.sort_by_key(|definition| definition.rank);
        self.deepen(2 * definitions.len())?;
        self.depth -= 2 * definitions.len();
        Ok(definitions)
    }

    fn enclose(&mut self, generation: Slot, definitions: Vec<Definition>, body: Bound) -> Bound {
        let (ctes, mut inputs): (_, Vec<_>) =
            definitions.into_iter().map(|it| (it.cte, it.query)).unzip();
        // The columns may have subqueries that read the CTEs, so they are computed within.
        let (Bound { node, mut columns }, mut values) = (body, Vec::new());
        for column in columns.iter_mut().filter(|column| column.expr.may_wait()) {
            self.compute(&mut column.expr, Source::Other, &mut values);
        }
        inputs.push(node.extend(values));
        Bound { node: Node::new(Operator::With { generation, ctes }, inputs), columns }
    }

    fn visible_ctes(&self) -> impl Iterator<Item = &VisibleCte> {
        self.levels.iter().flat_map(|level| &level.ctes).inspect(|_| spend(1))
    }

    /// How many scans there are of the CTEs in sight that may give other rows at another time.
    fn reads_of_tied_ctes(&self) -> usize {
        self.visible_ctes().filter(|cte| !cte.stands_alone).map(|cte| cte.readers).sum()
    }

    /// Whether a slot holds a value from outside the WITH that has this `generation`.
    fn is_of_outer_row(&self, slot: Slot, generation: Slot) -> bool {
        (slot < generation || !self.is_local(slot))
            && self.visible_ctes().all(|cte| cte.generation != slot)
    }

    fn new_cte_id(&mut self) -> CteId {
        self.ctes += 1;
        CteId(self.ctes)
    }

    /// `recursive` is the position of the CTE in this level, if it may read itself.
    fn cte_query(&mut self, cte: &ast::Cte, recursive: Option<usize>) -> Result<Bound> {
        let (query, name) = (&cte.query, &cte.alias.name);
        let misplaced = || {
            sql_error!(
                INVALID_RECURSION,
                "query \"{name}\" may read itself only once, in the FROM of the second half of a UNION"
            )
        };
        if let Some(at) = recursive {
            self.level().ctes[at].columns = Err(misplaced());
        }
        let (Some(at), ast::Body::Combined(leftmost, rest)) = (recursive, &query.body) else {
            return self.query(query);
        };
        let [rest @ .., ast::SetOperation { operator: ast::SetOperator::Union, all, right }] =
            &rest[..]
        else {
            return self.query(query);
        };
        let (level, has_tail) = (self.levels.len() - 1, !query.tail.is_empty());
        let (own_id, work_id) = (self.level().ctes[at].id, self.new_cte_id());
        let (mut is_recursive, subqueries, moved) =
            (true, self.subqueries.len(), self.moved_ctes.len());
        let bound = self.with(query.with.as_ref(), false, |binder| {
            let mut first = binder.in_level(|binder| binder.set_operations(leftmost, rest))?;
            binder.resolve_unknowns(&mut first)?;
            let mut columns = first.columns.clone();
            rename(&mut columns, Some(&cte.alias))?;
            let work = &mut binder.levels[level].ctes[at];
            (work.id, work.columns) = (work_id, Ok(columns));
            let step = binder.query(right)?;
            let readers = binder.levels[level].ctes[at].readers;
            is_recursive = readers > 0;
            if !is_recursive {
                return Ok(first);
            }
            if readers > 1 || !reads_plainly(&step.node, work_id) {
                return Err(misplaced());
            }
            refuse([(has_tail, "ORDER BY, LIMIT or FOR UPDATE in a recursive query")])?;
            let types: Vec<_> = first.columns.iter().map(|c| (c.expr.ty, c.expr.typmod)).collect();
            let depth = binder.depth;
            let bound = binder.combine(CombineKind::Recursive(work_id), *all, first, step)?;
            binder.depth = depth;
            for (number, (column, first)) in (1..).zip(bound.columns.iter().zip(types)) {
                let (ty, overall) = (first.0, column.expr.ty);
                if (overall, column.expr.typmod) != first && ty != Type::Record {
                    return Err(sql_error!(
                        DATATYPE_MISMATCH,
                        "recursive query \"{name}\" column {number} has type {ty} in non-recursive term but type {overall} overall"
                    ));
                }
            }
            Ok(bound)
        })?;
        self.level().ctes[at].id = own_id;
        if is_recursive {
            return Ok(bound);
        }
        self.subqueries.truncate(subqueries);
        self.moved_ctes.truncate(moved);
        self.query(query)
    }

    /// A scan of the CTE of this name, if one is in sight.
    pub(super) fn cte_scan(&mut self, name: &str) -> Result<Option<Bound>> {
        let found = self.visible_levels().find_map(|level| {
            spend(self.levels[level].ctes.len());
            Some((level, self.levels[level].ctes.iter().position(|cte| cte.name == name)?))
        });
        let Some((level, at)) = found else { return Ok(None) };
        let cte = &mut self.levels[level].ctes[at];
        cte.readers += 1;
        let (id, generation) = (cte.id, Expr::slot(cte.generation, Type::Int8));
        let (mut columns, mut slots) = (cte.columns.clone()?, Vec::new());
        for column in &mut columns {
            let slot = self.new_slot(Source::Input);
            column.expr.kind = crate::plan::Kind::Slot(slot);
            column.expr.collation = column.expr.collation.implicit();
            slots.push(slot);
        }
        let scan = CteScan { id, name: name.to_string(), slots, generation };
        Ok(Some(Bound { node: Node::new(Operator::CteScan(scan), []), columns }))
    }
}

fn is_volatile<'e>(node: &mut Node, outputs: impl IntoIterator<Item = &'e Expr>) -> bool {
    node.is_volatile() || outputs.into_iter().any(Expr::is_volatile)
}

/// Whether the recursive term reads the last round's rows in a way that allows them to come a
/// round at a time: not in a subquery, an aggregate, or the far side of an outer join or EXCEPT.
fn reads_plainly(node: &Node, work: CteId) -> bool {
    use crate::plan::JoinKind;
    let inputs = match &node.operator {
        Operator::CteScan(scan) => return scan.id == work,
        Operator::Aggregate { .. } => &[],
        Operator::Join(join) if join.kind == JoinKind::Full => &[],
        Operator::Join(join) if join.kind == JoinKind::Left => &node.inputs[..1],
        Operator::Combine(combine) if combine.kind == CombineKind::Except => &node.inputs[..1],
        _ => &node.inputs[..],
    };
    inputs.iter().any(|input| reads_plainly(input, work))
}
