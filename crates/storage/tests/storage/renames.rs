//! A whole set is started at new addresses, stopped at once, and taken back to its old ones.

use std::time::Duration;

use baton_host::{sleep, timeout};
use baton_model::BlockId;

use crate::load::passes;
use crate::rig::{Rig, Set, admit, in_sync, page};

#[test]
fn a_set_that_was_stopped_while_it_took_a_new_identity_serves_at_its_old_addresses() {
    let story = async |step: u64| {
        let (home, storage) = Set::start().await;
        admit(&storage).await.write_blocks(vec![page(1, 7)]).await.unwrap();
        drop(storage);
        let away = Set::of(["x", "y", "z"].map(Rig::new));
        let carry = |from: &Set, to: &Set| {
            from.0.iter().for_each(|rig| rig.machine.kill());
            from.0
                .iter()
                .zip(&to.0)
                .for_each(|(from, to)| to.restart_on(from.machine.disk().image()));
        };
        carry(&home, &away);
        sleep(Duration::from_micros(700 * step)).await;
        carry(&away, &home);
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
