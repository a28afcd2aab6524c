//! A whole set is started at new addresses, stopped at once, and taken back to its old ones.

use std::time::Duration;

use baton_host::{sleep, timeout};
use baton_model::BlockId;
use baton_storage::{ConnectError, Storage};

use crate::load::passes;
use crate::rig::{Rig, Set, admit, in_sync, page, secret};

async fn go_away_and_back(step: u64) -> Set {
    let (home, storage) = Set::start().await;
    admit(&storage).await.write_blocks(vec![page(1, 7)]).await.unwrap();
    drop(storage);
    let away = Set::of(["x", "y", "z"].map(Rig::new));
    let carry = |from: &Set, to: &Set| {
        from.0.iter().for_each(|rig| rig.machine.kill());
        from.0.iter().zip(&to.0).for_each(|(from, to)| to.restart_on(from.machine.disk().image()));
    };
    carry(&home, &away);
    sleep(Duration::from_micros(700 * step)).await;
    carry(&away, &home);
    home
}

#[test]
fn a_set_that_was_stopped_while_it_took_a_new_identity_serves_at_its_old_addresses() {
    let story = async |step: u64| {
        let home = go_away_and_back(step).await;
        let is_whole = async {
            sleep(Duration::from_secs(2)).await;
            in_sync(&home.0[0].connect().await).await;
        };
        assert!(timeout(Duration::from_secs(10), is_whole).await.is_ok(), "at step {step}");
        let reader = admit(&home.0[0].connect().await).await;
        assert_eq!(reader.read_block(BlockId(1)).await, Ok(page(1, 7)));
    };
    assert!((0..40).all(|step| passes(step, None, story(step))));
    assert!((0..40).any(|step| !passes(step, Some("mirrors-at-home-miss-a-rename"), story(step))));
}

#[test]
fn a_client_that_meets_a_half_renamed_set_is_told_to_try_again() {
    let story = async |step: u64| {
        let Set([a, b, c]) = go_away_and_back(step).await;
        // The first two answer the client before they have heard each other, and the third is late.
        c.machine.kill();
        a.machine.link_to(b.machine).cut_both_ways();
        sleep(Duration::from_millis(50)).await;
        let error = Storage::connect(&a.mirrors.join(","), &secret()).await.err();
        assert!(!error.as_ref().is_some_and(ConnectError::is_permanent), "step {step}: {error:?}");
    };
    assert!((0..40).all(|step| passes(step, None, story(step))));
}
