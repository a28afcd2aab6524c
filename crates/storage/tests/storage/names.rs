//! Mirrors that are listed by names, whose addresses change.

use crate::load::passes;
use crate::rig::{Rig, Set, in_sync, pause};

#[test]
fn mirrors_that_start_under_each_others_stale_names_exit_and_come_back() {
    let story = async || {
        let mut set = Set(["a", "b", "c"].map(Rig::new));
        for rig in &mut set.0 {
            rig.mirrors = ["a:7000", "b:7000", "c:7000"].map(String::from).into();
            rig.restart();
        }
        in_sync(&set.0[0].connect().await).await;
        set.0.iter().for_each(|rig| rig.machine.kill());
        let [first, second, third] = &set.0;
        let [a, c] = [first, third].map(|rig| rig.machine.disk().image());
        first.restart_on(c);
        second.restart();
        third.restart_on(a);
        pause(2000).await;
        first.machine.rename("c");
        third.machine.rename("a");
        pause(6000).await;
        for rig in [first, third] {
            assert!(rig.stopped_by().is_some_and(|it| it.contains("start it again")));
            rig.restart();
        }
        in_sync(&second.connect().await).await;
    };
    assert!((0..3).all(|seed| passes(seed, None, story())));
    assert!(!passes(0, Some("mirrors-keep-a-stale-name"), story()));
}
