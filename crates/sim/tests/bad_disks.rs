//! The random workload on disks that stay full, hung or unreadable. `SEEDS=100..200` runs others.

use baton_sim::{Scenario, Stack, Weather, random_run, simulate};

#[test]
fn the_cluster_keeps_its_promises_on_bad_disks() {
    if let Ok(filter) = std::env::var("BATON_SIM_LOG") {
        baton_sim::print_logs(filter.parse().expect("BATON_SIM_LOG is a level or a list of them"));
    }
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..8".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is like 0..1000");
    let failures = (first.parse().unwrap()..end.parse().unwrap()).filter_map(|seed| {
        let scenario = Scenario {
            weather: Weather::BadDisks,
            faults: 1,
            grows: false,
            ends_in_disaster: false,
            ..Scenario::draw(Stack::Sql, seed)
        };
        let violation = simulate(scenario, random_run).verdict.err()?;
        Some(format!("seed {seed}: {violation}"))
    });
    let failures = Vec::from_iter(failures);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
