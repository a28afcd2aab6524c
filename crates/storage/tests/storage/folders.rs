//! A server that comes back on the wrong folder.

use std::time::Duration;

use baton_model::Lsn;
use baton_simhost::{DiskImage, Machine};
use baton_storage::Session;

use crate::rig::{Rig, admit, page, pause};

/// Restarts the server on a disk from before `write`, which must be refused with `cause`.
/// An older copy stops the server as well.
fn is_refused(is_empty: bool, write: impl AsyncFn(&Session) + 'static, cause: &'static str) {
    baton_simhost::run(1, async move {
        let (rig, storage, session) = Rig::with_session().await;
        pause(100).await;
        let disk = rig.machine.disk();
        let older = if is_empty { DiskImage::default() } else { disk.image() };
        write(&session).await;
        let current = disk.image();

        rig.restart_on(older);
        // A client that knows no better moves the wrong folder on.
        let (link, local) = (Machine::current().link_to(rig.machine), rig.clone());
        link.cut();
        let naive = async move {
            let session = admit(&local.connect().await).await;
            session.append(Lsn(0), vec![1; 50_000].into()).await
        };
        assert_eq!(rig.machine.call(naive).await, Some(Ok(())));
        link.heal();
        let mut tick = Box::pin(session.tick(1));
        assert!(baton_host::timeout(Duration::from_secs(5), &mut tick).await.is_err());
        assert!(storage.trouble().unwrap().contains(cause), "{:?}", storage.trouble());
        assert_eq!(rig.stopped_by().map(|why| why.contains(cause)), (!is_empty).then_some(true));

        rig.restart_on(current);
        tick.await.unwrap();
        storage.view().await;
        assert_eq!(storage.trouble(), None);
    });
}

#[test]
fn an_empty_folder_is_refused() {
    is_refused(true, async |_| (), "empty folder");
}

#[test]
fn a_folder_that_lacks_one_append_is_refused() {
    is_refused(
        false,
        async |session| session.append(Lsn(0), "1".into()).await.unwrap(),
        "older copy",
    );
}

#[test]
fn a_folder_that_lacks_one_block_write_is_refused() {
    let write = async |session: &Session| session.write_blocks(vec![page(1, 1)]).await.unwrap();
    is_refused(false, write, "older copy");
}

#[test]
fn a_folder_whose_clock_is_behind_is_refused() {
    is_refused(false, async |session| assert!(session.tick(100_000).await.is_ok()), "older copy");
}

#[test]
fn servers_that_all_list_one_address_make_one_database() {
    baton_simhost::run(1, async {
        let mut rigs = ["a", "b"].map(Rig::new);
        let only = rigs[0].address();
        for rig in &mut rigs {
            rig.mirrors = vec![only.clone()];
            rig.restart();
        }
        pause(1000).await;
        assert_eq!(rigs[0].stopped_by(), None);
        assert!(rigs[1].stopped_by().is_some_and(|why| why.contains(&only)));
        assert_eq!(rigs[1].machine.disk().files(), []);
    });
}
