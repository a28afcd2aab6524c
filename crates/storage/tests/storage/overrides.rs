//! What follows `--sole-survivor`, and what a backup is offered after a restart.

use std::time::Duration;

use baton_host::timeout;
use baton_model::{BlockId, Lsn};
use baton_simhost::DiskImage;
use baton_storage::Storage;

use crate::histories::go_on_alone;
use crate::rig::{Rig, Set, admit, in_sync, page, pause, secret};

const A_WHILE: Duration = Duration::from_secs(5);

async fn set_with_data() -> Set {
    let (set, storage) = Set::start().await;
    let session = admit(&storage).await;
    session.append(Lsn(0), "a change".into()).await.unwrap();
    session.write_blocks(vec![page(1, 7)]).await.unwrap();
    pause(1000).await;
    set
}

#[test]
fn an_override_that_is_left_in_the_options_is_refused() {
    baton_simhost::run(1, async {
        let set = set_with_data().await;
        let survivor = go_on_alone(&set, &set.0[0]).await;
        assert_eq!(survivor.stopped_by(), None);
        survivor.restart();
        pause(1000).await;
        assert!(survivor.stopped_by().is_some_and(|why| why.contains("leave out --sole-survivor")));
    });
}

#[test]
fn a_restarted_mirror_can_go_on_alone_as_soon_as_it_is_called_in_sync() {
    for seed in 0..4 {
        baton_simhost::run(seed, async {
            let (set, storage) = Set::start().await;
            let (session, lagging) = (admit(&storage).await, &set.0[2]);
            pause(1000).await;
            lagging.machine.kill();
            session.append(Lsn(0), "a change".into()).await.unwrap();
            session.write_blocks(vec![page(1, 7)]).await.unwrap();
            session.trim(Lsn(8)).await.unwrap();
            session.append(Lsn(8), "another".into()).await.unwrap();
            pause(2000).await;
            lagging.restart();
            in_sync(&storage).await;
            let survivor = go_on_alone(&set, lagging).await;
            assert_eq!(survivor.stopped_by(), None);
            let reader = admit(&survivor.connect().await).await;
            assert_eq!(reader.read_block(BlockId(1)).await, Ok(page(1, 7)));
        });
    }
}

#[test]
fn a_sole_survivor_is_backed_up_before_any_node_has_run() {
    baton_simhost::run(2, async {
        let set = set_with_data().await;
        let follower = go_on_alone(&set, &set.0[0]).await.connect().await.follow();
        let wanted = follower.begin().await.unwrap();
        let cut = timeout(A_WHILE, follower.cut(&wanted)).await.expect("it finds a cut").unwrap();
        assert_eq!(Vec::from_iter(cut.ends.into_values()), [Lsn(8)]);
    });
}

#[test]
fn one_folder_from_before_an_override_keeps_no_client_from_the_other_two() {
    baton_simhost::run(3, async {
        let set = set_with_data().await;
        let [a, b, c] = &set.0;
        let older = a.machine.disk().image();
        go_on_alone(&set, a).await;
        [b, c].into_iter().for_each(|rig| rig.restart_on(DiskImage::default()));
        a.restart();
        in_sync(&b.connect().await).await;
        a.restart_on(older);
        pause(2000).await;
        let storage = Storage::connect(&a.mirrors.join(","), &secret()).await.unwrap();
        assert_eq!(admit(&storage).await.read_block(BlockId(1)).await, Ok(page(1, 7)));
    });
}

#[test]
fn a_log_that_only_an_earlier_backup_holds_is_not_offered_to_the_next_after_a_restart() {
    baton_simhost::run(4, async {
        let (rig, storage, session) = Rig::with_session().await;
        session.append(Lsn(0), "a secret".into()).await.unwrap();
        let earlier = storage.follow();
        earlier.begin().await.unwrap();
        session.trim(Lsn(8)).await.unwrap();
        rig.restart();
        let wanted = storage.follow().begin().await.unwrap();
        assert_eq!(wanted.from[&session.life()], Lsn(8));
        assert_eq!(earlier.read_log(session.life(), Lsn(0)..Lsn(8)).await.unwrap(), ["a secret"]);
    });
}
