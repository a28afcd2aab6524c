//! The transaction behind one write, with what it asks for and what it has learned of others.

use std::cell::RefMut;
use std::sync::Arc;

use crate::commit::knowledge::{Knowledge, LATEST, Standing};
use crate::database::NodeState;
use crate::leaves::Leaves;
use crate::row::cell::{Cell, Locker};
use crate::row::request::Request;
use crate::session::SessionId;
use crate::{Connection, Result, Transaction, Xid};

pub struct Requester<'a> {
    pub transaction: &'a Transaction,
    pub node: &'a Arc<NodeState>,
    pub request: Request<'a>,
    pub knowledge: Knowledge,
    /// No mark will do for its row, so it takes a snapshot before any wait.
    pub needs_snapshot: bool,
}

impl<'a> Requester<'a> {
    pub fn new(transaction: &'a Transaction, request: Request<'a>) -> Self {
        let (node, knowledge) = (transaction.node(), Knowledge::new(LATEST));
        Self { transaction, node, request, knowledge, needs_snapshot: false }
    }

    pub fn connection(&self) -> &'a Connection {
        self.transaction.connection()
    }

    pub fn session(&self) -> SessionId {
        self.connection().0.session.id
    }

    pub fn leaves(&self) -> RefMut<'a, Leaves> {
        self.connection().0.leaves.borrow_mut()
    }

    pub fn look(&mut self, xid: Xid) -> Standing {
        self.knowledge.look(self.node, self.transaction.xid_if_assigned(), xid)
    }

    /// Keeps its next questions to those whose answers could matter. A sharer that it does not
    /// conflict with is no concern of its, and a popular row has new ones at every visit.
    pub fn ignore_sharers(&mut self, cell: &Cell<'_>) {
        let matters = |it: &&Locker| !it.waiting && it.mode.conflicts_with(self.request.mode);
        let lockers = cell.lockers.iter().filter(matters).map(|locker| locker.xid);
        let adders = cell.adders().filter(|_| self.request.mode.bars_additions());
        self.knowledge.ask_only(cell.writers().chain(lockers).chain(adders));
    }

    /// An addition that must end before the request can go on, best one that is known to be open. A
    /// commit that is only queued counts too, since it can't be folded without its timestamp.
    pub fn adder_in_the_way(&mut self, cell: &Cell<'_>) -> Option<Xid> {
        if !self.request.mode.bars_additions() {
            return None;
        }
        let ranked = cell.adders().filter_map(|xid| match self.look(xid) {
            Standing::Open => Some((0, xid)),
            Standing::Unknown => Some((1, xid)),
            Standing::Queued(..) => Some((2, xid)),
            _ => None,
        });
        ranked.min_by_key(|&(rank, _)| rank).map(|(_, xid)| xid)
    }

    /// The lock that it wants. This gives the transaction an ID if it has none.
    pub fn locker(&self) -> Result<Locker> {
        let (xid, step) =
            (self.transaction.xid()?, self.transaction.0.boundaries.borrow().current());
        Ok(Locker::holder(xid, self.request.step.unwrap_or(step), self.request.mode))
    }
}
