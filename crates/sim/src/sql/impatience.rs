//! Clients that stop their own statements, by a timeout or a cancel.

use std::rc::Rc;
use std::time::Duration;

use baton_host::{now, sleep};
use baton_simhost::random::{below, millis, pick, within};
use futures::future::join;

use super::{Delivery, Program, Session, Statement};
use crate::checks::{Checker, LONGEST_STALL, Verdict, require};
use crate::cluster::Cluster;
use crate::history::Ending;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Impatience {
    /// A setting, in milliseconds.
    Timeout(&'static str, u64),
    /// It sends cancels, which may also reach a later statement than they were meant for.
    Cancels,
}

impl Impatience {
    pub(super) fn draw() -> Self {
        let limit = pick(&[1, 2, 5, 20, 100]);
        let [statement, lock] =
            ["statement_timeout", "lock_timeout"].map(|it| Self::Timeout(it, limit));
        pick(&[statement, statement, lock, Self::Cancels, Self::Cancels])
    }

    /// The error that it may get.
    pub(super) fn code(self) -> &'static str {
        match self {
            Self::Timeout("lock_timeout", _) => "55P03",
            _ => "57014",
        }
    }
}

/// Has a cancel race the session's next transaction.
pub(super) fn cancel_soon(session: &Session) {
    let (cancel, delay) = (session.cancel(), within(0..=pick(&[300, 3000, 30_000])));
    baton_host::spawn(async move {
        sleep(Duration::from_micros(delay)).await;
        cancel.await;
    });
}

/// On a healthy cluster, a long transaction ends soon after its timeout or a cancel, and is aborted.
pub async fn stop_long_transactions(cluster: &Rc<Cluster>) -> Verdict {
    for how in [Impatience::Timeout("statement_timeout", within(1..=50)), Impatience::Cancels] {
        let node = below(cluster.scenario.nodes);
        let Some(mut session) = Session::open_as(cluster, node, Some(how)).await else { continue };
        session.patience = 4 * LONGEST_STALL;
        let (id, began, cancel) = (session.begin_attempt(), now(), session.cancel());
        let statements =
            vec![Statement::sign_ledger(id, ""), Statement::plain("SELECT pg_sleep(10)")];
        let delivery = pick(&[Delivery::Pipelined, Delivery::Autocommit]);
        let cancel = async {
            if how == Impatience::Cancels {
                sleep(millis(200..400)).await;
                cancel.await;
            }
        };
        let work = session.run(id, Program { delivery, ..Program::autocommit(statements) });
        let (ending, took) = (join(work, cancel).await.0, began.elapsed());
        let has_stopped = !matches!(ending, Ending::Acknowledged(_)) && took <= LONGEST_STALL;
        require!(
            Checker::Interface,
            has_stopped,
            "{id} with {how:?} was {ending:?} after {took:?}"
        );
    }
    Ok(())
}
