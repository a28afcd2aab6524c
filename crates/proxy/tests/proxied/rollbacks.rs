//! A proxy may outlast a return to an older folder, whose new lives have the numbers of lost ones.

use crate::stage::{Stage, millis, tell_against};

impl Stage {
    /// Storage and the first node die, and come back after `meanwhile`.
    async fn start_anew(&self, meanwhile: impl FnOnce()) {
        self.nodes[0].machine.kill();
        self.cluster.storage.kill();
        meanwhile();
        baton_testbed::Cluster::on(self.cluster.storage, 8192, Default::default(), |it| it);
        millis(1000).await;
        self.start_node(0);
        millis(10_000).await;
    }
}

#[test]
fn a_session_of_a_lost_history_is_not_taken_for_a_new_one() {
    tell_against(&["lives-count-from-zero"], async |stage| {
        stage.nodes[1].stop().await;
        stage.nodes[2].stop().await;
        let (disk, mut older) = (stage.cluster.storage.disk(), None);
        stage.start_anew(|| older = Some(disk.image())).await;
        let mut lost = stage.client().await;
        let pid = lost.value("SELECT pg_backend_pid()").await;
        stage.proxy.machine.pause();
        stage.start_anew(|| disk.restore(older.unwrap())).await;
        let mut new = stage.direct().await;
        assert_eq!(new.value("SELECT pg_backend_pid()").await, pid, "the numbers come again");
        new.say("BEGIN; INSERT INTO paid VALUES (1)").await;
        stage.proxy.machine.resume();
        assert_eq!(lost.say("SELECT 1").await, "E(57P01) closed");
        assert_eq!(new.say("COMMIT").await, "C Z(I)");
    });
}
