//! When block writes wait for each other, so as to share their syncs.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use baton_model::Lsn;
use baton_simhost::Delay;
use baton_storage::{MAX_WRITE, Session};
use futures::future::join_all;

use crate::rig::{Rig, admit, page, pattern, pause};

const SPACING: Duration = Duration::from_millis(10);

fn with_server(has_appends: bool, test: impl AsyncFnOnce(&Session) + 'static) {
    baton_simhost::run(1, async move {
        let mut rig = Rig::new("storage");
        rig.batch_spacing = SPACING;
        rig.machine.disk().set_delay(Some(Delay::exactly_micros(50)));
        rig.restart();
        let session = admit(&rig.connect().await).await;
        let appender = session.clone();
        let _appending = baton_host::spawn_task(async move {
            for at in (0..).step_by(10).take_while(|_| has_appends) {
                appender.append(Lsn(at), pattern(at, 10).into()).await.unwrap();
            }
        });
        session.write_blocks(vec![page(0, 1)]).await.unwrap();
        test(&session).await;
    });
}

/// How long twenty writes of so many pages take, one after another.
async fn in_turn(session: &Session, pages: usize) -> Duration {
    let began = baton_host::now();
    for version in 2..22 {
        let pages = (0..pages as u64).map(|id| page(id, version));
        session.write_blocks(pages.collect()).await.unwrap();
    }
    began.elapsed()
}

#[test]
fn beside_appends_a_trickle_of_writes_is_stored_in_few_batches() {
    with_server(true, async |session| {
        let batches = Rc::new(Cell::new(BTreeSet::new()));
        let seen = batches.clone();
        baton_simhost::on_observation(move |name, _| {
            if name == "block-stored" {
                let mut moments = seen.take();
                moments.insert(baton_host::now());
                seen.set(moments);
            }
        });
        let write = async |id| {
            pause(id).await;
            let began = baton_host::now();
            session.write_blocks(vec![page(id, 1)]).await.unwrap();
            assert!(began.elapsed() < 2 * SPACING);
        };
        join_all((1..=100).map(write)).await;
        let batches = batches.take().len();
        assert!((8..=20).contains(&batches), "{batches} batches");
    });
}

#[test]
fn a_node_with_a_backlog_is_not_held_up() {
    with_server(true, async |session| assert!(in_turn(session, MAX_WRITE).await < 12 * SPACING));
}

#[test]
fn nor_is_any_write_while_no_appends_come() {
    with_server(false, async |session| assert!(in_turn(session, 1).await < 12 * SPACING));
}
