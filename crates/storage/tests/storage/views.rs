//! The view, the requests to join, and the fence.

use std::time::Duration;

use baton_model::{BlockId, Lsn, NodeId};
use baton_simhost::Machine;
use baton_storage::{Error, Joiner, Swap};

use crate::rig::{Rig, add_member, admit, evict, next_view, page, pause};

fn joiner(token: u64) -> Joiner {
    Joiner {
        node: NodeId(1),
        token,
        sql: String::new(),
        peer: String::new(),
        levels: baton_model::Levels::SUPPORTED,
    }
}

#[test]
fn a_fenced_life_can_do_nothing_even_after_a_restart() {
    baton_simhost::run(1, async {
        let (rig, storage, session) = Rig::with_session().await;
        evict(&storage, session.life()).await;
        assert_eq!(session.tick(1).await, Err(Error::Fenced));
        rig.restart();
        let session = storage.session(session.life());
        assert_eq!(session.tick(1).await, Err(Error::Fenced));
        assert_eq!(session.append(Lsn(0), "late".into()).await, Err(Error::Fenced));
        assert_eq!(session.write_blocks(vec![page(1, 1)]).await, Err(Error::Fenced));
        assert_eq!(session.read_block(BlockId(1)).await, Err(Error::Fenced));

        let revived = next_view(&*storage.view().await, |view| {
            view.last_life.0 -= 1;
            add_member(view, 0);
        });
        assert!(matches!(storage.swap_view(revived, &[]).await, Err(Error::Invalid(_))));
        let survivor = admit(&storage).await;
        assert_eq!(survivor.read_block(BlockId(1)).await, Ok(page(1, 0)));
        assert_eq!(survivor.log_extent(session.life()).await, Ok(Lsn(0)..Lsn(0)));
    });
}

#[test]
fn one_of_two_rival_views_wins() {
    baton_simhost::run(2, async {
        let rig = Rig::start();
        let (one, other) = (rig.connect().await, rig.connect().await);
        let proposal = |token| next_view(&one.roster().view, |view| add_member(view, token));
        let swaps =
            futures::join!(one.swap_view(proposal(1), &[]), other.swap_view(proposal(2), &[]));
        let (winner, shown) = match swaps {
            (Ok(Swap::Installed), Ok(Swap::Outdated(shown))) => (1, shown),
            (Ok(Swap::Outdated(shown)), Ok(Swap::Installed)) => (2, shown),
            other => panic!("{other:?}"),
        };
        assert_eq!(shown.view.members[0].token, winner);
    });
}

#[test]
fn a_view_must_count_everyone_who_asks_to_join() {
    baton_simhost::run(3, async {
        let rig = Rig::start();
        let (watcher, asker) = (rig.connect().await, rig.connect().await);
        let before = watcher.roster();
        asker.ask_to_join(Some(joiner(7)));
        assert_eq!(watcher.watch(&before).await.joiners, [joiner(7)]);
        rig.restart();
        pause(1000).await;

        let next = next_view(&before.view, |view| add_member(view, 7));
        assert!(matches!(watcher.swap_view(next.clone(), &[]).await, Ok(Swap::Outdated(_))));
        assert_eq!(watcher.swap_view(next, &[joiner(7)]).await, Ok(Swap::Installed));
        assert_eq!(watcher.roster().joiners, []);

        asker.ask_to_join(Some(joiner(8)));
        let asking = watcher.watch(&watcher.roster()).await;
        drop(asker);
        assert_eq!(watcher.watch(&asking).await.joiners, []);
    });
}

#[test]
fn storage_says_whom_it_hears() {
    baton_simhost::run(4, async {
        let rig = Rig::start();
        let (storage, node) = (rig.connect().await, Machine::new("node"));
        node.start(1, async move {
            let storage = rig.connect().await;
            let _session = admit(&storage).await;
            std::future::pending().await
        });
        let hears = async |millis| {
            pause(millis).await;
            let contact = storage.contacts().await[0];
            (contact.closed, contact.silent_for < Duration::from_millis(100))
        };
        assert_eq!(hears(1000).await, (false, true));
        node.pause();
        assert_eq!(hears(200).await, (false, false));
        node.resume();
        assert_eq!(hears(200).await, (false, true));
        node.kill();
        assert_eq!(hears(10).await, (true, true));
    });
}
