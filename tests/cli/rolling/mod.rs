//! Replacing every process in turn under load, for a new release or a new secret.
//!
//! These tests assert no speeds. The simulator's story `upgrades` bounds the waits of the same steps.

mod fleet;
mod payers;

use std::process::Command;

use baton_model::Levels;
use rustix::process::Signal;

use crate::harness::{SECRET, assert_advises, eventually, get, output};
use fleet::{Fleet, Kind, Name, OF_EACH, Program, numbered};
use payers::Payers;

const THIS: Program = Program::ahead(0);
const NEXT: Program = Program::ahead(1);
const NEXT_BUT_ONE: Program = Program::ahead(2);

fn restart(fleet: &mut Fleet, payers: &Payers, name: Name, signal: Signal, program: Program) {
    if let (Kind::Proxy, number) = name {
        payers.expect_end_of_proxy(number, signal);
    }
    fleet.stop(name, signal);
    fleet.run(name, program);
    fleet.await_whole();
    payers.await_progress();
}

fn roll(fleet: &mut Fleet, payers: &Payers, names: impl Iterator<Item = Name>, program: Program) {
    names.for_each(|name| restart(fleet, payers, name, Signal::TERM, program));
}

fn kill_one_of_each(fleet: &mut Fleet, payers: &Payers, number: usize) {
    for name in numbered(number..number + 1) {
        restart(fleet, payers, name, Signal::KILL, fleet.server(name).program);
    }
}

/// The root learns of a block server's release at its next check-in.
fn finalize_until(fleet: &Fleet, says: &str) {
    eventually(says, || {
        let said = fleet.operator(NEXT, "finalize").output().unwrap();
        String::from_utf8_lossy(&[said.stdout, said.stderr].concat()).contains(says).then_some(())
    });
}

/// Every kind of process and command says `why` in one line, and no file changes.
fn assert_all_refuse(fleet: &mut Fleet, program: Program, why: &str) {
    let backup = format!("backup --to {}", fleet.dir.path().join("refused").display());
    for words in ["status", "check", "finalize", "reset-password", "evict --nodes 1", &backup] {
        assert_advises(&mut fleet.operator(program, words), why);
    }
    for name in numbered(0..1) {
        let folder = fleet.folder(name);
        std::fs::create_dir_all(&folder).unwrap();
        let digests = ["-type", "f", "-exec", "cksum", "{}", "+"];
        let files = || output(Command::new("find").arg(&folder).args(digests));
        fleet.stop(name, Signal::TERM);
        let before = files();
        assert_advises(fleet.command(name, program).env("BATON_LOG", "error"), why);
        assert_eq!(files(), before, "{name:?}");
        fleet.run(name, fleet.server(name).program);
        fleet.await_whole();
    }
}

#[test]
fn a_cluster_under_load_goes_halfway_back_forward_and_on_to_the_next_level() {
    let fleet = &mut Fleet::start(THIS);
    let (payers, level) = (Payers::start(fleet), Levels::SUPPORTED.newest);
    roll(fleet, &payers, numbered(0..2), NEXT);
    kill_one_of_each(fleet, &payers, 0);
    finalize_until(fleet, "is not yet supported by");
    roll(fleet, &payers, numbered(0..2).rev(), THIS);

    roll(fleet, &payers, numbered(0..OF_EACH), NEXT);
    assert_eq!(fleet.status(THIS)["level"], level.0);
    finalize_until(fleet, &format!("now at level {}", level.next()));
    payers.await_progress();
    kill_one_of_each(fleet, &payers, 1);

    // The backup replays logs of the new level.
    let [backup, restored] = ["backup", "restored"].map(|name| fleet.dir.path().join(name));
    output(fleet.operator(NEXT, "backup").arg("--to").arg(&backup));
    // A proxy is too old only for nodes that have dropped its level.
    roll(fleet, &payers, (0..OF_EACH).map(|number| (Kind::Node, number)), NEXT_BUT_ONE);
    payers.stop_and_audit(fleet);
    let restore = format!("restore --from {} --dir {}", backup.display(), restored.display());
    assert_advises(&mut THIS.command(&restore), "this program is too old");
    output(&mut NEXT.command(&restore));
    assert_all_refuse(fleet, THIS, "this program is too old");
}

#[test]
fn a_program_that_skips_a_release_is_refused() {
    assert_all_refuse(&mut Fleet::start(THIS), NEXT_BUT_ONE, "this program is too new");
}

#[test]
fn the_secret_is_replaced_under_load_and_the_old_one_then_opens_nothing() {
    const NEW: &str = "the next secret";
    let fleet = &mut Fleet::start(THIS);
    let payers = Payers::start(fleet);
    let passes =
        [[SECRET, NEW], [NEW, SECRET], [NEW, ""]].map(|secrets| Program { secrets, ..THIS });
    for program in passes {
        // Proxies have no secret, so each client keeps one connection from start to end.
        roll(fleet, &payers, numbered(0..OF_EACH).filter(|it| it.0 != Kind::Proxy), program);
    }
    payers.stop_and_audit(fleet);

    for name @ (kind, _) in numbered(0..OF_EACH) {
        let server = fleet.server(name);
        if matches!(kind, Kind::Mirror | Kind::Blocks) {
            let status = format!("status --storage {}", server.address);
            assert_advises(&mut THIS.command(&status), "another secret");
        } else if kind == Kind::Node {
            let page = |program: Program| {
                let key = output(&mut program.command("page-key"));
                get(&server.http, "/cluster.json", key.trim()).map(|answer| answer.0)
            };
            assert_eq!([THIS, passes[2]].map(|it| eventually("the page", || page(it))), [403, 200]);
            let (peer, storage) = (&server.peer, &fleet.server((Kind::Mirror, 0)).address);
            let refusal = baton_host::run(1, async {
                let [old, new] = [SECRET, NEW].map(baton_wire::Secret::new);
                let storage = baton_storage::Storage::connect(storage, &new).await.unwrap();
                baton_node::check(&storage, peer, &old, drop).await.err()
            });
            assert!(refusal.is_some_and(|it| it.to_string().contains("another secret")));
        }
    }
}
