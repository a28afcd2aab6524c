//! Keeps the order of an inner join from changing how often a volatile `LATERAL` runs.
//!
//! It runs at most once for each row of the inputs that it names. Joining it right after those would
//! run it for rows that a later input throws away, and its locks and writes would stay. So it is
//! joined wherever that is cheapest, and if other inputs come before it, its rows are kept under the
//! *identity* of the rows that it names.

use std::collections::BTreeSet;

use baton_values::Type;

use super::Planner;
use crate::plan::*;

/// What a volatile input of a join names.
pub(super) struct Named {
    /// The inputs that it reads, directly or through others.
    pub inputs: BTreeSet<usize>,
    /// The values that tell their rows apart.
    identity: Vec<Expr>,
}

impl Planner<'_> {
    /// `Some` for each volatile input that names some of the others, and could come after the rest.
    pub(super) fn identify_named_rows(&mut self, nodes: &mut [Node]) -> Vec<Option<Named>> {
        let mut all = Vec::from_iter(nodes.iter().map(|_| None));
        if nodes.len() < 3 || !nodes.iter_mut().any(Node::is_volatile) {
            return all;
        }
        let mut needs: Vec<BTreeSet<usize>> = Vec::new();
        for at in 0..nodes.len() {
            let outer = nodes[at].outer_slots();
            let read = (0..at).filter(|it| outer.iter().any(|slot| nodes[*it].defines(*slot)));
            needs.push(read.flat_map(|it| needs[it].iter().copied().chain([it])).collect());
        }
        // Numbering an input's rows makes it volatile, so those that name it must come first.
        for at in (0..nodes.len()).rev() {
            let is_apart = |it| it != at && !needs[at].contains(&it) && !needs[it].contains(&at);
            if !needs[at].is_empty() && (0..nodes.len()).any(is_apart) && nodes[at].is_volatile() {
                let mut identity = Vec::new();
                needs[at].iter().for_each(|it| self.identify(&mut nodes[*it], &mut identity));
                all[at] = Some(Named { inputs: needs[at].clone(), identity });
            }
        }
        all
    }

    /// Makes `node` give values that tell its rows apart: the keys of its tables, or else numbers.
    fn identify(&mut self, node: &mut Node, identity: &mut Vec<Expr>) {
        match &mut node.operator {
            Operator::Scan(scan) => {
                *scan.wanted.last_mut().expect("the key follows the columns") = true;
                identity.push(Expr::slot(scan.row.key(), Type::Any));
            }
            Operator::Current(_)
            | Operator::Filter(_)
            | Operator::Extend(_)
            | Operator::Join(_) => {
                for input in &mut node.inputs {
                    crate::with_stack(|| self.identify(input, identity));
                }
            }
            _ => identity.push(self.number_rows(node)),
        }
    }

    /// Gives each row of `node` a new number.
    pub(super) fn number_rows(&mut self, node: &mut Node) -> Expr {
        let slot = self.new_slot();
        *node = node.take().extend(vec![(slot, Expr::apply(Op::Serial, Vec::new(), Type::Int8))]);
        Expr::slot(slot, Type::Int8)
    }

    /// Makes a planned input run once for each of its named rows, during one `run` of the join.
    pub(super) fn keep_by_identity(&mut self, node: Node, named: Named, run: Expr) -> Node {
        let (id, keys) = (self.new_slot(), named.identity);
        let materialize = Materialize {
            id,
            run: Some(run),
            keys,
            pushdown_below: Slot(0),
            is_lazy: false,
            reads: Vec::new(),
        };
        node.then(Operator::Materialize(Box::new(materialize)))
    }

    pub(super) fn new_slot(&mut self) -> Slot {
        *self.slots += 1;
        Slot(*self.slots - 1)
    }
}
