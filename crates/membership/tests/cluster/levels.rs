//! Programs of two releases in one cluster, and the step from one level to the next.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use baton_host::sleep;
use baton_membership::{
    Config, FinalizeError, Finalized, Membership, finalize, finalize_patiently,
};
use baton_model::{Level, NodeId};
use baton_simhost::Machine;
use baton_storage::map::{ExtentSize, Map};
use baton_storage::{
    BlockServer, BlockServerConfig, ConnectError, MirrorState, Server, ServerConfig, Storage,
};
use futures::future::{Either, select};

use crate::harness::{for_seeds, ms, secret};

/// Releases, counted from this one. They have level 2, 3, 4 and 5 as their newest.
const OLDER: i32 = -2;
const OLD: i32 = -1;
const NEW: i32 = 0;
const NEWER: i32 = 1;

/// Three mirrors, two nodes, and perhaps a block server.
struct Mixture {
    mirrors: [Machine; 3],
    nodes: [Machine; 2],
    blocks: Option<Machine>,
    /// What each process that has stopped by itself has said.
    last_words: Rc<RefCell<BTreeMap<Machine, String>>>,
}

impl Mixture {
    async fn start(release: i32) -> Self {
        Self::start_with(None, release).await
    }

    async fn start_with(blocks: Option<Machine>, release: i32) -> Self {
        let (mirrors, nodes) = (["a", "b", "c"].map(Machine::new), ["x", "y"].map(Machine::new));
        let cluster = Self { mirrors, nodes, blocks, last_words: Rc::default() };
        cluster.all().for_each(|machine| cluster.run(machine, release));
        cluster.settle().await;
        cluster
    }

    fn all(&self) -> impl Iterator<Item = Machine> {
        self.mirrors.into_iter().chain(self.nodes).chain(self.blocks)
    }

    fn addresses(&self) -> Vec<String> {
        self.mirrors.iter().map(|mirror| mirror.address(1).to_string()).collect()
    }

    /// Kills what runs on the machine, and starts this release.
    fn run(&self, machine: Machine, release: i32) {
        if machine.is_running() {
            machine.kill();
        }
        machine.set_releases_ahead(release);
        let (mirrors, last_words) = (self.addresses(), self.last_words.clone());
        let node = self.nodes.iter().position(|node| *node == machine);
        let first_map = self.blocks.map(|_| Arc::new(Map::new(1, 1, ExtentSize(4))));
        let serves_blocks = self.blocks == Some(machine);
        last_words.borrow_mut().remove(&machine);
        machine.start(2, async move {
            let address = machine.address(1).to_string();
            let words = match node {
                Some(node) => {
                    let config =
                        Config::new(NodeId(node as u16), &mirrors.join(","), &address, secret());
                    run_node(Config { buckets: 8, ..config }).await
                }
                None if serves_blocks => {
                    let config =
                        BlockServerConfig::tiny("/data", address, mirrors.join(","), secret());
                    match BlockServer::start(config).await {
                        Ok(server) => server.run().await.to_string(),
                        Err(error) => error.to_string(),
                    }
                }
                None => {
                    let config = ServerConfig::tiny("/data", address, secret(), 512);
                    match Server::start(ServerConfig { mirrors, first_map, ..config }).await {
                        Ok(server) => server.run().await.to_string(),
                        Err(error) => error.to_string(),
                    }
                }
            };
            last_words.borrow_mut().insert(machine, words);
        });
    }

    async fn roll(&self, machines: impl IntoIterator<Item = Machine>, release: i32) {
        for machine in machines {
            self.run(machine, release);
            self.settle().await;
        }
    }

    async fn operator(&self, release: i32) -> Result<Storage, ConnectError> {
        Machine::current().set_releases_ahead(release);
        Storage::connect(&self.addresses().join(","), &secret()).await
    }

    /// Gives the processes time to find each other, and returns the level at which they all run.
    async fn settle(&self) -> Level {
        sleep(ms(3000)).await;
        assert_eq!(*self.last_words.borrow(), BTreeMap::new());
        let storage =
            self.operator(self.mirrors[0].releases_ahead().clamp(OLD, NEW)).await.unwrap();
        assert!(storage.mirrors().await.iter().all(|mirror| mirror.state == MirrorState::InSync));
        let view = storage.view().await;
        assert_eq!((view.members.len(), storage.roster().joiners.len()), (2, 0));
        view.level
    }

    async fn finalize(&self) -> Result<Finalized, FinalizeError> {
        finalize(&self.operator(NEW).await.unwrap()).await
    }

    async fn assert_refused(&self, machine: Machine, cause: &str) {
        sleep(ms(3000)).await;
        let words = self.last_words.borrow()[&machine].clone();
        assert!(words.starts_with(cause) && !words.contains('\n'), "{words}");
    }
}

async fn run_node(config: Config) -> String {
    let membership = match Membership::start(config).await {
        Ok(membership) => membership,
        Err(error) => return error.to_string(),
    };
    loop {
        match select(Box::pin(membership.join()), Box::pin(membership.storage().outdated())).await {
            Either::Left((life, _)) => {
                life.start();
                life.ended().await;
            }
            Either::Right((error, _)) => return error.to_string(),
        }
    }
}

#[test]
fn a_new_database_starts_at_the_newest_level() {
    baton_simhost::run(1, async {
        let cluster = Mixture::start(NEW).await;
        assert_eq!(cluster.finalize().await, Ok(Finalized::Already(Level(4))));
    });
}

async fn go_forward_back_and_forward() {
    let cluster = Mixture::start(OLD).await;
    let ([a, b, c], [x, y]) = (cluster.mirrors, cluster.nodes);
    cluster.roll([a, b, c, x, y], NEW).await;
    cluster.roll([y, c], OLD).await;
    let behind = vec![format!("the mirror at {}", c.address(1)), "node 1".to_owned()];
    let refusal = FinalizeError::Behind { level: Level(4), behind };
    assert_eq!(cluster.finalize().await, Err(refusal), "a process was left behind");
    assert_eq!(cluster.settle().await, Level(3));

    cluster.roll([y], NEW).await;
    c.kill();
    assert_eq!(cluster.finalize().await, Err(FinalizeError::Unreachable(c.address(1).to_string())));
    cluster.roll([c], NEW).await;
    let members = async || cluster.operator(NEW).await.unwrap().view().await.members.clone();
    let before = members().await;
    assert_eq!(cluster.finalize().await, Ok(Finalized::Raised(Level(4))));
    assert_eq!((cluster.settle().await, members().await), (Level(4), before));
    cluster.all().for_each(|machine| cluster.run(machine, NEWER));
    assert_eq!(cluster.settle().await, Level(4));
}

#[test]
fn any_process_can_go_back_until_the_level_is_raised_which_needs_them_all() {
    baton_simhost::run(1, go_forward_back_and_forward());
}

#[test]
fn the_level_is_not_raised_on_the_last_word_of_a_block_server_that_has_died() {
    baton_simhost::run(1, async {
        let server = Machine::new("blocks");
        let cluster = Mixture::start_with(Some(server), OLD).await;
        cluster.roll(cluster.all(), NEW).await;
        server.kill();
        let refusal = FinalizeError::Unreachable(server.address(1).to_string());
        assert_eq!(cluster.finalize().await, Err(refusal));
        cluster.roll([server], NEW).await;
        assert_eq!(cluster.finalize().await, Ok(Finalized::Raised(Level(4))));
    });
}

#[test]
fn the_level_is_not_raised_while_an_older_program_follows_the_logs() {
    for_seeds(|| async {
        let cluster = Mixture::start(OLD).await;
        let [old, new] =
            [cluster.operator(OLD).await.unwrap(), cluster.operator(NEW).await.unwrap()];
        let [old, new] = [old.follow(), new.follow()];
        let wanted = old.begin().await.unwrap();
        cluster.roll(cluster.all(), NEW).await;
        // At first the mirrors have only the saved hold to go by.
        for _ in 0..2 {
            let refusal = cluster.finalize().await.unwrap_err().to_string();
            assert!(refusal.contains("an archive"), "{refusal}");
            old.hold(&wanted).await.unwrap();
        }
        new.begin().await.unwrap();
        old.release().await.unwrap();
        assert_eq!(cluster.finalize().await, Ok(Finalized::Raised(Level(4))));
    });
}

#[test]
fn an_older_program_that_has_stopped_following_is_waited_out() {
    baton_simhost::run(1, async {
        let cluster = Mixture::start(OLD).await;
        let [old, new] =
            [cluster.operator(OLD).await.unwrap(), cluster.operator(NEW).await.unwrap()];
        let old = old.follow();
        let wanted = old.begin().await.unwrap();
        cluster.roll(cluster.all(), NEW).await;
        let following = baton_host::spawn_task(async move {
            loop {
                old.hold(&wanted).await.unwrap();
                sleep(ms(1000)).await;
            }
        });
        let refusal = finalize_patiently(&new, || {}).await.unwrap_err().to_string();
        assert!(refusal.contains("an archive"), "{refusal}");
        drop(following);
        assert_eq!(finalize_patiently(&new, || {}).await, Ok(Finalized::Raised(Level(4))));
    });
}

#[test]
#[should_panic(expected = "a process was left behind")]
fn a_finalize_that_leaves_a_process_behind_is_noticed() {
    let planted = Some("finalize-leaves-a-process-behind".to_owned());
    let config = baton_simhost::Config { planted, ..baton_simhost::Config::new(1) };
    baton_simhost::run_with(config, go_forward_back_and_forward());
}

#[test]
fn a_program_that_is_too_old_or_too_new_says_so_and_leaves_its_folder_alone() {
    for (running, refused, cause) in
        [(NEW, OLD, "this program is too old"), (OLD, NEWER, "this program is too new")]
    {
        baton_simhost::run(1, async move {
            let cluster = Mixture::start(running).await;
            let (mirror, node) = (cluster.mirrors[0], cluster.nodes[0]);
            assert!(
                cluster.operator(refused).await.is_err_and(|it| it.to_string().starts_with(cause))
            );
            cluster.run(node, refused);
            cluster.assert_refused(node, cause).await;

            mirror.kill();
            let disk = mirror.disk();
            let before = contents(mirror);
            cluster.run(mirror, refused);
            cluster.assert_refused(mirror, cause).await;
            assert!(contents(mirror) == before, "the folder was changed");

            disk.restore(Machine::new("blank").disk().image());
            cluster.run(mirror, refused);
            cluster.assert_refused(mirror, cause).await;
        });
    }
}

#[test]
fn a_node_that_has_dropped_a_level_is_refused_by_mirrors_that_still_have_it() {
    baton_simhost::run(1, async {
        let cluster = Mixture::start(OLD).await;
        cluster.roll(cluster.mirrors, NEW).await;
        cluster.run(cluster.nodes[0], NEWER);
        cluster.assert_refused(cluster.nodes[0], "this program is too new for the cluster").await;
    });
}

/// Either the level stays, or the old program stops. It never runs on at a level that it lacks.
#[test]
fn a_process_that_goes_back_while_the_level_is_raised_never_runs_above_its_own() {
    for_seeds(|| async {
        let cluster = Mixture::start(OLD).await;
        cluster.all().for_each(|machine| cluster.run(machine, NEW));
        cluster.settle().await;
        let victim = cluster.all().nth(baton_host::random_u64() as usize % 5).unwrap();
        let operator = cluster.operator(NEW).await.unwrap();
        let go_back = async {
            sleep(ms(baton_host::random_u64() % 8)).await;
            cluster.run(victim, OLD);
        };
        match futures::join!(finalize(&operator), go_back).0 {
            Ok(_) => cluster.assert_refused(victim, "this program is too old").await,
            Err(_) => assert_eq!(cluster.settle().await, Level(3)),
        }
    });
}

fn contents(machine: Machine) -> impl PartialEq {
    let disk = machine.disk();
    Vec::from_iter(disk.files().iter().map(|(path, _)| disk.read(path)))
}

#[test]
fn a_running_cluster_of_the_second_level_refuses_this_release_and_names_the_step() {
    for running in [OLDER, OLD] {
        baton_simhost::run(1, async move {
            let cluster = Mixture::start_with(Some(Machine::new("blocks")), OLDER).await;
            cluster.roll(cluster.all(), running).await;
            for machine in [cluster.mirrors[0], cluster.blocks.unwrap(), cluster.nodes[0]] {
                machine.kill();
                let before = contents(machine);
                cluster.run(machine, NEW);
                sleep(ms(3000)).await;
                let words = cluster.last_words.borrow()[&machine].clone();
                assert!(words.contains("release 0.9 and run its `baton finalize`"), "{words}");
                assert!(contents(machine) == before, "the folder was changed");
                cluster.roll([machine], running).await;
            }

            let mirror = cluster.mirrors[0];
            mirror.kill();
            mirror.disk().restore(Machine::new("blank").disk().image());
            cluster.run(mirror, NEW);
            cluster.assert_refused(mirror, "this program is too new").await;
            cluster.roll([mirror], running).await;

            // Its nodes alone hold the level too.
            cluster.mirrors.into_iter().for_each(Machine::kill);
            cluster.run(mirror, NEW);
            cluster.assert_refused(mirror, "this program is too new").await;
            cluster.mirrors.into_iter().for_each(|it| cluster.run(it, running));
            assert_eq!(cluster.settle().await, Level::SECOND);
        });
    }
}

#[test]
fn a_stopped_database_of_the_second_level_rises_to_the_third_whenever_it_crashes() {
    for_seeds(|| async {
        let cluster = Mixture::start_with(Some(Machine::new("blocks")), OLDER).await;
        for _ in 0..4 {
            cluster.all().for_each(Machine::kill);
            cluster.all().for_each(|machine| cluster.run(machine, NEW));
            sleep(ms(baton_host::random_u64() % 150)).await;
            assert_eq!(*cluster.last_words.borrow(), BTreeMap::new());
        }
        assert_eq!(cluster.settle().await, Level::THIRD);
        cluster.roll(cluster.all(), OLD).await;
        cluster.roll(cluster.all(), NEW).await;
        assert_eq!(cluster.finalize().await, Ok(Finalized::Raised(Level::FOURTH)));
    });
}

#[test]
fn a_mirror_that_dies_while_the_level_rises_follows_the_others() {
    for_seeds(|| async {
        let cluster = Mixture::start(OLDER).await;
        let late = cluster.mirrors[0];
        cluster.all().for_each(Machine::kill);
        cluster.all().for_each(|machine| cluster.run(machine, NEW));
        sleep(ms(baton_host::random_u64() % 150)).await;
        late.kill();
        sleep(ms(3000)).await;
        cluster.run(late, NEW);
        assert_eq!(cluster.settle().await, Level::THIRD);
    });
}

/// The new mirror starts first, and so can't tell that the others are of the last release.
#[test]
fn a_mirror_that_starts_before_a_cluster_of_the_second_level_does_not_break_it() {
    for_seeds(|| async {
        let cluster = Mixture::start(OLDER).await;
        let first = cluster.mirrors[0];
        cluster.all().for_each(Machine::kill);
        cluster.run(first, NEW);
        sleep(ms(3000)).await;
        cluster.all().filter(|it| *it != first).for_each(|machine| cluster.run(machine, OLD));
        sleep(ms(3000)).await;
        cluster.run(first, OLD);
        assert!(cluster.settle().await <= Level::THIRD);
    });
}
