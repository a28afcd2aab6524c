//! `baton bench failover`, which checks Ferrowing's books through each kind of fault.

use std::process::Command;

use crate::stage::ONE_AT_A_TIME;

#[test]
fn the_books_are_correct_after_a_kill_a_freeze_and_a_cold_start() {
    let _turn = ONE_AT_A_TIME.lock();
    let folder = tempfile::tempdir().unwrap();
    let arguments = "bench failover --accounts 2000 --rate 200 --connections 30 --cache 16MiB \
                     --node-threads 1 --warmup 0 --repeat 1 --down 1.5 \
                     --faults kill,freeze,kill-all --json results.json";
    let mut command = Command::new(env!("CARGO_BIN_EXE_baton"));
    let output = command.args(arguments.split_whitespace()).current_dir(&folder).output().unwrap();
    let said =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap()).concat();
    assert!(output.status.success() && said.contains("\nbooks: correct\n"), "{said}");

    let read = |name| std::fs::read_to_string(folder.path().join(name)).unwrap();
    let results: serde_json::Value = serde_json::from_str(&read("results.json")).unwrap();
    let faults = results["faults"].as_array().unwrap();
    assert_eq!(faults.len(), 3);
    // A frozen node's clients cannot move on before their timeout.
    assert!(faults[1]["orphan_ms"].as_f64().unwrap() >= 1000.0, "{said}");
    assert_eq!(faults[0]["phases"][0]["name"], "detect and fence");
    assert!(read("failover.svg").contains("detect and fence"));
}

#[test]
fn running_balances_and_refusals_are_correct_after_kills() {
    let _turn = ONE_AT_A_TIME.lock();
    let folder = tempfile::tempdir().unwrap();
    let arguments = "bench failover --accounts 100 --history 3 --payment locking --rate 200 \
                     --connections 30 --cache 16MiB --node-threads 1 --warmup 0 --repeat 1 --down 0.5";
    let mut command = Command::new(env!("CARGO_BIN_EXE_baton"));
    let output = command.args(arguments.split_whitespace()).current_dir(&folder).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && said.contains("\nbooks: correct\n"), "{output:?}");
    assert!(said.contains("\nrefused overdrafts: "), "{said}");
}

#[test]
fn the_books_are_correct_after_a_kill_with_everything_encrypted() {
    let _turn = ONE_AT_A_TIME.lock();
    let folder = tempfile::tempdir().unwrap();
    let arguments = "bench failover --accounts 2000 --rate 200 --connections 30 --cache 16MiB \
                     --node-threads 1 --warmup 0 --repeat 1 --down 0.5";
    let mut command = Command::new(env!("CARGO_BIN_EXE_baton"));
    command.args(arguments.split_whitespace()).env("BATON_ENCRYPT_LOOPBACK", "1");
    let output = command.current_dir(&folder).output().unwrap();
    let is_correct = String::from_utf8_lossy(&output.stdout).contains("\nbooks: correct\n");
    assert!(output.status.success() && is_correct, "{output:?}");
}
